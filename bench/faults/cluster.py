"""Node processes with TLS and an archive, a relay on each link between them, and the faults."""

import decimal
import http.client
import itertools
import json
import os
import random
import shutil
import signal
import ssl
import subprocess
import sys
import time
import urllib.parse
from pathlib import Path
from typing import Any, Iterator

Json = dict[str, Any]
NODE_IDS = (1, 2, 3, 4)
NODE_JVM_OPTIONS = "-Xmx1500m -Dnomadtree.warmUpSeconds=0"
REQUEST_TIMEOUT_SECONDS = 600


def print_progress(message: str) -> None:
    print(time.strftime("%T"), message, flush=True)


class Cluster:
    def __init__(self, command: Path, directory: Path, base_port: int):
        self.last_failure_time = 0.0
        self.command, self.directory, self.base_port = command, directory, base_port
        self.nodes: dict[int, subprocess.Popen] = {}
        self.relays: dict[tuple[int, int], subprocess.Popen] = {}
        self.unexpected_exits: list[str] = []

    def run_command(self, *arguments: object, check: bool = True) -> subprocess.CompletedProcess:
        with (self.directory.parent / "commands.log").open("a") as log:
            return subprocess.run([self.command, *map(str, arguments), "--data-dir", self.directory], check=check, stdout=log, stderr=log)

    def start(self) -> None:
        self.run_command(
            "cluster",
            "init",
            "--hosts",
            ",".join(["127.0.0.1"] * len(NODE_IDS)),
            "--shards",
            8,
            "--base-port",
            self.base_port,
            "--archive",
            self.directory / "archive",
        )
        relay_ports = itertools.count(self.base_port + 10)
        for node_id in NODE_IDS:
            file = self.directory / f"node-{node_id}/node.json"
            configuration = json.loads(file.read_text())
            configuration["tuning"] |= {"cacheMegabytes": 128, "storageMemoryMegabytes": 128}
            for peer in configuration["cluster"]["nodes"]:
                if peer["id"] != node_id:
                    target_port, peer["peerPort"] = peer["peerPort"], next(relay_ports)
                    self.relays[node_id, peer["id"]] = subprocess.Popen(
                        [sys.executable, Path(__file__).with_name("relay.py"), str(peer["peerPort"]), str(target_port)]
                    )
            file.write_text(json.dumps(configuration))
            self.start_node(node_id)
        deadline = time.monotonic() + 120
        while self.run_command("cluster", "found", check=time.monotonic() > deadline).returncode:
            time.sleep(1)
        self.wait_until_ready()

    def stop(self) -> None:
        for process in [*self.nodes.values(), *self.relays.values()]:
            process.kill()
            process.wait()

    def start_node(self, node_id: int) -> None:
        directory = self.directory / f"node-{node_id}"
        with (directory / "node.out").open("a") as log:
            self.nodes[node_id] = subprocess.Popen(
                [self.command, "server", "--config", directory / "node.json"],
                stdout=log,
                stderr=log,
                env=os.environ | {"NOMADTREE_JAVA_OPTS": NODE_JVM_OPTIONS},
            )

    def restart_exited_nodes(self) -> None:
        for node_id, process in self.nodes.items():
            if process.poll() is not None:
                self.unexpected_exits.append(f"node {node_id} exited by itself with code {process.returncode}")
                print_progress(self.unexpected_exits[-1])
                self.start_node(node_id)

    def send_to_node(self, node_id: int, target: str, body: Json | None = None, token: str | None = None) -> tuple[int, bytes]:
        """Returns the HTTP status and the body. The status is 503 if the connection fails."""
        context = ssl.create_default_context(cafile=self.directory / "ca.pem")
        connection = http.client.HTTPSConnection("127.0.0.1", self.base_port + node_id - 1, timeout=20, context=context)
        token = token or (self.directory / "admin.token").read_text().strip()
        try:
            connection.request("POST" if body else "GET", target, json.dumps(body) if body else None, {"Authorization": f"Bearer {token}"})
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            return 503, str(error).encode()
        finally:
            connection.close()

    def send_request(self, route: str, body: Json | None = None, token: str | None = None, **parameters: object) -> Json:
        """Resends to random nodes until one gives a definite reply, which can be an error."""
        target, deadline = f"{route}?{urllib.parse.urlencode(parameters)}".rstrip("?"), time.monotonic() + REQUEST_TIMEOUT_SECONDS
        while True:
            status, reply = self.send_to_node(random.choice(NODE_IDS), target, body, token)
            if status < 500 and status != 429:
                return json.loads(reply, parse_float=decimal.Decimal)
            self.last_failure_time = time.monotonic()
            if time.monotonic() > deadline:
                raise TimeoutError(f"{target} got HTTP status {status} for {REQUEST_TIMEOUT_SECONDS} s: {reply!r}")
            time.sleep(0.2)

    def list_pages(self, route: str, **parameters: Any) -> Iterator[Json]:
        page = self.send_request(route, **parameters)
        yield page
        while page.get("nextPageToken"):
            page = self.send_request(route, **parameters, pageToken=page["nextPageToken"])
            yield page

    def is_ready(self) -> bool:
        return all(self.send_to_node(node_id, "/ready")[0] == 200 for node_id in NODE_IDS)

    def wait_until_ready(self) -> None:
        deadline = time.monotonic() + REQUEST_TIMEOUT_SECONDS
        while not self.is_ready():
            self.restart_exited_nodes()
            if time.monotonic() > deadline:
                raise TimeoutError(f"/ready did not answer 200 on all nodes for {REQUEST_TIMEOUT_SECONDS} s")
            time.sleep(0.5)


class FaultInjector:
    """Injects one fault at a time. At most one node lacks data, so every acknowledged commit must survive."""

    def __init__(self, cluster: Cluster, seed: int):
        self.cluster, self.random = cluster, random.Random(seed)
        self.old_disk_node_id = self.random.choice(NODE_IDS)
        faults = [
            self.pause_node,
            self.kill_node,
            self.isolate_node,
            self.restore_old_disk,
            self.cut_link,
            self.empty_disk,
            self.pause_node,
            self.kill_all_nodes,
            self.isolate_node,
            self.stop_node,
        ]
        self.faults = itertools.cycle(faults)
        self.rejoining_node_id: int | None = None
        self.counts = dict.fromkeys((fault.__name__ for fault in faults), 0)

    def inject_next_fault(self) -> None:
        self.cluster.restart_exited_nodes()
        fault = next(self.faults)
        self.counts[fault.__name__] += 1
        print_progress(f"{fault.__name__}: {fault(self.random.choice(NODE_IDS))}")
        time.sleep(self.random.uniform(2, 5))

    def get_data_directory(self, node_id: int) -> Path:
        return self.cluster.directory / f"node-{node_id}/data"

    def end_node(self, node_id: int, signal_number: int = signal.SIGKILL) -> None:
        self.cluster.nodes[node_id].send_signal(signal_number)
        self.cluster.nodes[node_id].wait()

    def pause_processes(self, processes: list[subprocess.Popen]) -> None:
        for process in processes:
            process.send_signal(signal.SIGSTOP)
        time.sleep(self.random.uniform(1, 5))
        for process in processes:
            process.send_signal(signal.SIGCONT)

    def pause_node(self, node_id: int) -> int:
        self.pause_processes([self.cluster.nodes[node_id]])
        return node_id

    def isolate_node(self, node_id: int) -> int:
        """Clients still reach the node."""
        self.pause_processes([relay for link, relay in self.cluster.relays.items() if node_id in link])
        return node_id

    def cut_link(self, node_id: int) -> tuple[int, int]:
        link = node_id, node_id % len(NODE_IDS) + 1
        self.pause_processes([self.cluster.relays[link], self.cluster.relays[link[::-1]]])
        return link

    def kill_node(self, _: int) -> int:
        """Also copies the node's disk for `restore_old_disk`."""
        node_id = self.old_disk_node_id
        self.end_node(node_id)
        shutil.copytree(self.get_data_directory(node_id), self.cluster.directory / "old-disk")
        self.cluster.start_node(node_id)
        return node_id

    def stop_node(self, node_id: int) -> int:
        self.end_node(node_id, signal.SIGTERM)
        self.cluster.start_node(node_id)
        return node_id

    def kill_all_nodes(self, _: int) -> tuple[int, ...]:
        for process in self.cluster.nodes.values():
            process.kill()
        for node_id in NODE_IDS:
            self.cluster.nodes[node_id].wait()
            self.cluster.start_node(node_id)
        self.cluster.wait_until_ready()
        return NODE_IDS

    def remove_disk(self, node_id: int) -> None:
        if self.rejoining_node_id not in (None, node_id):
            self.cluster.wait_until_ready()
        self.rejoining_node_id = node_id
        self.end_node(node_id)
        shutil.rmtree(self.get_data_directory(node_id))

    def restore_old_disk(self, next_node_id: int) -> int:
        node_id, self.old_disk_node_id = self.old_disk_node_id, next_node_id
        self.remove_disk(node_id)
        (self.cluster.directory / "old-disk").rename(self.get_data_directory(node_id))
        self.cluster.start_node(node_id)
        return node_id

    def empty_disk(self, node_id: int) -> int:
        self.remove_disk(node_id)
        self.cluster.start_node(node_id)
        return node_id
