#!/usr/bin/env python3
"""Runs clients against a cluster, and records what they send and receive as JSON lines."""

import argparse
import http.client
import json
import multiprocessing
import random
import ssl
import subprocess
import time
import urllib.parse
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable, Iterator

from common import Json, compute_tree_digest

TERRITORY_COUNT = 8
ACCOUNT_COUNT = 12
KEY_ACCOUNT_COUNT = 6
PRODUCT_COUNT = 2500
STOCK_COUNT = 6
TERRITORIES = [f"/w/t{index}" for index in range(TERRITORY_COUNT)]


def list_nodes(tree: Json) -> Iterator[Json]:
    yield tree
    for child in tree["children"]:
        yield from list_nodes(child)


def create_text(length: int) -> str:
    return random.randbytes(length // 2).hex()


def create_insert(parent: str, name: str | None, fields: Json, label: str | None = None, **options: str) -> Json:
    operation = {"op": "insert", "parent": parent, "name": name, "fields": fields, "as": label, **options}
    return {key: value for key, value in operation.items() if value is not None}


def create_account(parent: str, name: str, label: str, **options: str) -> Json:
    return create_insert(parent, name, {"sales": 0, "phone": "0"}, label, **options)


def create_order(account: Json, stock_ids: list[str]) -> list[Json]:
    quantity = random.randint(1, 9)
    line_count = random.choice([1, 2, 3, 4, 5, 6, 7, 45] if random.random() < 0.1 else [1, 2, 3])
    note = create_text(random.choice([10, 10, 200, 2000]))
    return [
        create_insert(account["id"], random.choice([None, create_text(12)]), {"total": quantity, "note": note}, "order"),
        *(create_insert("$order", None, {"quantity": index}) for index in range(line_count)),
        {"op": "add", "node": account["id"], "field": "sales", "delta": quantity},
        {"op": "max", "node": account["id"], "field": "visit", "value": int(time.time()) + random.randint(-5, 5)},
        {"op": "add", "node": random.choice(stock_ids), "field": "available", "delta": -quantity, "min": 0,
         "otherwise": [{"op": "set", "node": "$order", "field": "status", "value": "backorder"}]},
    ]


def create_work(account: Json, other_id: str, territory_id: str, stock_ids: list[str]) -> Json:
    """Returns a random transaction on `account`, with what its author saw of the data that it discards."""
    order = random.choice(account["children"]) if account["children"] else None
    choice = random.random()
    is_removable = account["name"].startswith("x")
    if is_removable and choice < 0.3 and other_id != account["id"]:
        if choice < 0.2:
            operation = {"op": "merge", "node": account["id"], "into": other_id, "withChildren": True}
            return {"label": "merge", "operations": [operation]}
        return create_delete(account)
    if choice < 0.45 or order is None:
        return {"label": "order", "operations": create_order(account, stock_ids)}
    if choice < 0.7:
        node = random.choice([account, order, *order["children"][:1]])
        field = "phone" if node is account else random.choice(["note", "remark"])
        value = random.choice([None, create_text(8), create_text(8), create_text(1000)])
        return {"label": "edit", "seenValue": node["fields"].get(field),
                "operations": [{"op": "set", "node": node["id"], "field": field, "value": value}]}
    if choice < 0.84:
        return create_delete(order)
    if choice < 0.9:
        operations = [{"op": "move", "node": order["id"], "parent": other_id}]
    elif choice < 0.92:
        operations = [{"op": "rename", "node": order["id"], "name": create_text(12)}]
    elif choice < 0.94:
        operations = [{"op": "ensure", "parent": account["id"], "name": "log", "as": "log"},
                      create_insert("$log", None, {"text": create_text(40)})]
    elif choice < 0.95 and account["name"][0] != "k":
        operations = [{"op": "move", "node": account["id"], "parent": territory_id}]
    elif choice < 0.97:
        operations = [create_account(territory_id, "x" + create_text(10), "account", placement="near")]
    else:
        operations = [{"op": "add", "node": random.choice(stock_ids), "field": "available", "delta": 75}]
    return {"label": operations[0]["op"], "operations": operations}


def create_delete(tree: Json) -> Json:
    return {"label": "delete", "operations": [{"op": "delete", "node": tree["id"]}],
            "seenFields": {node["id"]: {name: str(value)[:16] for name, value in node["fields"].items()}
                           for node in list_nodes(tree)}}


class Client:
    def __init__(self, options: argparse.Namespace, name: str):
        self.options = options
        self.name = name
        self.deadline = time.monotonic() + options.seconds
        self.urls = [node["url"] for node in json.loads((options.cluster / "cluster.json").read_text())["nodes"]]
        self.token = (options.cluster / "admin.token").read_text().strip()
        self.connections: dict[str, http.client.HTTPConnection] = {}
        self.output = (options.output / f"{name}.jsonl").open("a", buffering=1)

    def write_record(self, kind: str, **values) -> None:
        self.output.write(json.dumps({"kind": kind, "client": self.name, "time": time.monotonic(), **values}) + "\n")

    def is_running(self) -> bool:
        return time.monotonic() < self.deadline

    def open_connection(self, url: str) -> http.client.HTTPConnection:
        scheme, host = url.split("://")
        if scheme == "http":
            return http.client.HTTPConnection(host, timeout=8)
        context = ssl.create_default_context(cafile=self.options.cluster / "ca.pem")
        return http.client.HTTPSConnection(host, timeout=8, context=context)

    def send_request(self, route: str, body: Json | None = None, **parameters) -> Json:
        """Resends to random nodes until one gives a definite reply, which can be an error."""
        while True:
            url = random.choice(self.urls)
            try:
                if url not in self.connections:
                    self.connections[url] = self.open_connection(url)
                connection = self.connections[url]
                target = route + ("?" + urllib.parse.urlencode(parameters) if parameters else "")
                connection.request("POST" if body else "GET", target, body and json.dumps(body),
                                   {"Authorization": f"Bearer {self.token}"})
                response = connection.getresponse()
                reply = json.loads(response.read())
                if response.status != 200:
                    self.write_record("error", route=route, parameters=parameters, **reply)
                if response.status < 500 and response.status != 429:
                    return reply
            except (OSError, http.client.HTTPException):
                self.connections.pop(url).close()
            time.sleep(0.2)

    def run_transaction(self, work: Json, base: str | None = None) -> None:
        body = {"idempotencyKey": uuid.uuid4().hex, "metadata": {"label": work["label"]}, "operations": work["operations"]}
        if base:
            body["base"] = base
        reply = self.send_request("/v1/transact", body)
        if "status" in reply:
            self.write_record("sent", transaction=reply["transaction"], key=body["idempotencyKey"], base=base, **work)
            self.write_record("verdict", verdict=reply)
        if "status" in reply and random.random() < 0.1:
            self.resend_transaction(body, reply["transaction"])

    def resend_transaction(self, body: Json, transaction: str) -> None:
        self.write_record("resend", transaction=transaction, verdict=self.send_request("/v1/transact", body))

    def read_snapshot(self, path: str, timestamp: str = "latest") -> Json | None:
        start_time = time.monotonic()
        reply = self.send_request("/v1/tree", node=path, at=timestamp)
        if "node" in reply:
            self.write_record("snapshot", path=path, timestamp=reply["timestamp"], digest=compute_tree_digest(reply["node"]),
                              startTime=start_time if timestamp == "latest" else None)
        return reply if reply.get("node") else None

    def list_children(self, path: str) -> list[Json]:
        reply = self.send_request("/v1/tree", node=path, depth=1)
        return reply["node"]["children"] if reply.get("node") else []

    def list_child_ids(self, path: str) -> list[str]:
        return [child["id"] for child in self.list_children(path)]

    def list_territory_ids(self) -> list[str]:
        return [child["id"] for child in self.list_children("/w") if child["name"][0] == "t"]


def load_tree(client: Client) -> None:
    client.send_request("/v1/consumers/create", {"name": "review", "subject": "admin", "from": "earliest"})
    operations = [create_insert("/", "w", {}, "w", placement="spread")]
    names = [path.removeprefix("/w/") for path in TERRITORIES]
    operations += [create_insert("$w", name, {}, name, placement="spread") for name in [*names, "key", "prices", "stock"]]
    operations += [create_account(f"${name}", f"a{name}{index}", f"a{name}{index}", placement="near")
                   for name in names for index in range(ACCOUNT_COUNT)]
    operations += [create_account("$key", f"k{index}", f"k{index}") for index in range(KEY_ACCOUNT_COUNT)]
    operations += [create_insert("$prices", f"p{index}", {"price": index}) for index in range(PRODUCT_COUNT)]
    operations += [create_insert("$stock", f"s{index}", {"available": 500}) for index in range(STOCK_COUNT)]
    client.run_transaction({"label": "load", "operations": operations})


def run_office(client: Client) -> None:
    stock_ids, territory_ids = client.list_child_ids("/w/stock"), client.list_territory_ids()
    while client.is_running():
        account_ids = client.list_child_ids(random.choice([*TERRITORIES, "/w/key"]))
        snapshot = account_ids and client.read_snapshot(random.choice(account_ids))
        for _ in range(3 if snapshot else 0):
            work = create_work(snapshot["node"], random.choice(account_ids), random.choice(territory_ids), stock_ids)
            client.run_transaction(work, snapshot["timestamp"])
        time.sleep(client.options.delay)


def run_repricing(client: Client) -> None:
    """Also renames a territory, so that subscribed paths stop resolving and resolve again."""
    product_ids, territory_id = client.list_child_ids("/w/prices"), client.list_territory_ids()[-1]
    while client.is_running():
        operations = [{"op": "set", "node": node, "field": "price", "value": random.randint(1, 10**6)}
                      for node in random.sample(product_ids, random.choice([1, 5, 40, 300, PRODUCT_COUNT]))]
        client.run_transaction({"label": "repricing", "operations": operations})
        name = random.choice(["t7", "t7", "t7", "t7-old"])
        client.run_transaction({"label": "rename", "operations": [{"op": "rename", "node": territory_id, "name": name}]})
        time.sleep(1)


def run_reader(client: Client) -> None:
    """Reads timestamps of the last 40 s again, and so also those near the retention horizon."""
    snapshots: list[tuple[float, str]] = []
    while client.is_running():
        account_ids = client.list_child_ids(random.choice([*TERRITORIES, "/w/key"]))
        paths = [*TERRITORIES, "/w/prices", "/w/stock", "/w/key/k0", *account_ids]
        if snapshot := client.read_snapshot("/w/stock"):
            snapshots.append((time.monotonic(), snapshot["timestamp"]))
        snapshots = [entry for entry in snapshots if entry[0] > time.monotonic() - 40]
        for _ in range(6 if snapshots else 0):
            client.read_snapshot(random.choice(paths), random.choice(snapshots)[1])
        reply = client.send_request("/v1/history", node=random.choice([*account_ids, "/w/stock/s0"]), limit=40)
        if "versions" in reply:
            client.write_record("history", node=reply["node"], horizon=reply["horizon"],
                                versions={version["timestamp"]: version["fields"] for version in reply["versions"]})
        time.sleep(client.options.delay)


def run_feed(client: Client) -> None:
    position = {"consumer": "review"}
    while True:
        is_last_round = (client.options.output / "writers.done").exists()
        reply = client.send_request("/v1/feed", limit=1000, waitMillis=0 if is_last_round else 500, **position)
        for event in reply["events"]:
            client.write_record("event", **{key: event[key] for key in ("transaction", "timestamp", "verdict", "effects")})
        position = {"cursor": reply["cursor"]}
        client.send_request("/v1/consumers/acknowledge", {"name": "review", **position})
        if is_last_round and not reply["hasMore"]:
            return


class Device:
    def __init__(self, client: Client):
        self.client = client
        options = client.options
        token_file = options.output / f"{client.name}.token"
        subprocess.run([options.command, "token", "issue", "--cluster", options.cluster, "--subject", client.name,
                        "--write", "/w", "--output", token_file], check=True, stdout=subprocess.DEVNULL)
        self.process = subprocess.Popen(
            [options.command, "device", "--cluster", options.cluster, "--token-file", token_file,
             "--store", options.output / f"{client.name}.store"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def run_command(self, command: str, **arguments) -> Json:
        print(json.dumps({"command": command, **arguments}), file=self.process.stdin, flush=True)
        reply = json.loads(self.process.stdout.readline())
        if "error" in reply:
            self.client.write_record("error", route=command, **reply["error"])
        return reply

    def read_node(self, node: str, **arguments) -> Json | None:
        return self.run_command("read", node=node, **arguments).get("node")

    def sync_replica(self, paths: list[str]) -> None:
        self.run_command("subscribe", paths=paths)
        while True:
            start_time = time.monotonic()
            reply = self.run_command("sync", timeoutMillis=15000)
            for verdict in reply.get("verdicts", []):
                self.client.write_record("verdict", verdict=verdict)
            if reply.get("complete"):
                break
            time.sleep(0.2)
        for path in paths:
            self.client.write_record("replica", path=path, timestamp=reply["watermark"], startTime=start_time,
                                     digest=compute_tree_digest(self.read_node(path)))


def run_device(client: Client) -> None:
    device = Device(client)
    stock_ids = client.list_child_ids("/w/stock")
    paths: list[str] = []
    while client.is_running():
        if not paths or random.random() < 0.03:
            first, second, third = random.sample(TERRITORIES, 3)
            key_path = random.choice(["/w/key", f"/w/key/k{random.randrange(KEY_ACCOUNT_COUNT)}", "/w/key/k0"])
            paths = [first, second, f"{third}/a{third[3:]}0", key_path, "/w/stock", random.choice(["/w/prices", "/w/prices/p7"])]
        if random.random() < 0.01:
            device.run_command("resetCache")
        device.sync_replica(paths)
        territories = [tree for path in paths[:2] if (tree := device.read_node(path, depth=1))]
        account_ids = [account["id"] for tree in territories for account in tree["children"]]
        key_account = paths[3] if paths[3] != "/w/key" else "/w/key/k1"
        for _ in range(random.choice([0, 1, 3, 10, 25]) if account_ids else 0):
            if account := device.read_node(key_account if random.random() < 0.1 else random.choice(account_ids)):
                work = create_work(account, random.choice(account_ids), random.choice(territories)["id"], stock_ids)
                reply = device.run_command("transact", operations=work["operations"], metadata={"label": work["label"]})
                if "transaction" in reply:
                    client.write_record("sent", transaction=reply["transaction"], **work)
        time.sleep(random.choice([25] + [3] * 5 + [client.options.delay] * 60))
    device.sync_replica(paths)
    device.process.communicate()


def audit_cluster(options: argparse.Namespace) -> None:
    """Reads the whole tree, and resends a sample of the JSON transactions up to `options.backup_timestamp`."""
    client = Client(options, "restored" if options.backup_timestamp else "audit")
    for node in client.list_children("/w"):
        reply = client.send_request("/v1/tree", node=node["id"])
        for tree in [reply["node"]] if "node" in reply else []:
            client.write_record("snapshot", path=node["id"], timestamp=options.backup_timestamp or reply["timestamp"],
                                digest=compute_tree_digest(tree), startTime=None)
    records = [json.loads(line) for file in options.output.glob("office*.jsonl") for line in file.open()]
    decided = {record["verdict"]["transaction"] for record in records if record["kind"] == "verdict"
               and record["verdict"].get("commitTimestamp", "g") <= (options.backup_timestamp or "g")}
    sent = [record for record in records if record["kind"] == "sent" and record["transaction"] in decided]

    def resend_records(sample: list[Json]) -> None:
        sender = Client(options, f"{client.name}-{uuid.uuid4().hex[:6]}")
        for record in sample:
            sender.resend_transaction({"idempotencyKey": record["key"], "metadata": {"label": record["label"]},
                                       "operations": record["operations"], "base": record["base"]}, record["transaction"])

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(resend_records, [random.sample(sent, min(len(sent), 250)) for _ in range(8)]))


def start_clients(options: argparse.Namespace, function: Callable[[Client], None], count: int) -> list[multiprocessing.Process]:
    processes = [multiprocessing.Process(target=function, args=(Client(options, f"{function.__name__[4:]}{index}"),))
                 for index in range(count)]
    for process in processes:
        process.start()
    return processes


def run_clients(options: argparse.Namespace) -> None:
    options.output.mkdir(parents=True)
    load_tree(Client(options, "load"))
    [feed] = start_clients(options, run_feed, 1)
    counts = {run_office: options.office_count, run_device: options.device_count, run_repricing: 1, run_reader: 3}
    processes = [process for function, count in counts.items() for process in start_clients(options, function, count)]
    for process in processes:
        process.join()
    (options.output / "writers.done").touch()
    feed.join()
    audit_cluster(options)
    if any(process.exitcode for process in [feed, *processes]):
        raise SystemExit("a client process exited with a nonzero code")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", type=Path, required=True)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--command", default="./nomadtree")
    parser.add_argument("--seconds", type=int, default=180)
    parser.add_argument("--office-count", type=int, default=8)
    parser.add_argument("--device-count", type=int, default=10)
    parser.add_argument("--delay", type=float, default=0.1, help="seconds between a client's rounds")
    parser.add_argument("--backup-timestamp", help="only audit a cluster that was restored from this backup")
    options = parser.parse_args()
    (audit_cluster if options.backup_timestamp else run_clients)(options)


if __name__ == "__main__":
    main()
