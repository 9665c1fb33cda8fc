"""Runs saturated storms with TLS, rules, the archive, indexes and the mirror while nodes fail, and checks every answer."""

import argparse
import collections
import contextlib
import itertools
import json
import random
import re
import shutil
import subprocess
import threading
import time
import traceback
import uuid
from pathlib import Path
from typing import Callable

from cluster import NODE_IDS, Cluster, FaultInjector, Json, print_progress
from comparison import (
    INDEXES,
    TABLES,
    Tree,
    check_forgeries,
    compare_index,
    compare_table,
    list_indexed_nodes,
    read_export,
    read_json_lines,
)

SCRIPT_DIRECTORY = Path(__file__).resolve().parent


class FaultCheck:
    def __init__(self, options: argparse.Namespace):
        self.options, self.directory = options, options.directory
        self.cluster = Cluster(options.command, self.directory / "cluster", options.base_port)
        self.injector = FaultInjector(self.cluster, options.seed)
        self.violations: list[str] = []
        self.counts: collections.Counter[str] = collections.Counter()
        self.has_ended = threading.Event()
        self.mirror: subprocess.Popen | None = None
        self.mirror_log_offset = 0
        self.mirror_start_time = 0.0
        self.samples: list[Path] = []

    def report_violations(self, violations: list[str], context: str = "") -> None:
        for violation in violations:
            self.violations.append(f"{context}{violation}"[:2000])
            print_progress(f"VIOLATED: {self.violations[-1]}")

    def is_storm_running(self) -> bool:
        return (self.directory / "storm").exists()

    def start_loop(self, function: Callable[[], object]) -> threading.Thread:
        """Calls `function` repeatedly while a storm runs."""

        def run_loop() -> None:
            while not self.has_ended.wait(0.2):
                try:
                    if self.is_storm_running():
                        function()
                except Exception:
                    self.report_violations([traceback.format_exc()[-1500:]])
                    time.sleep(5)

        thread = threading.Thread(target=run_loop, daemon=True)
        thread.start()
        return thread

    def list_mirror_arguments(self) -> list[str | Path]:
        return ["mirror", "--mapping", SCRIPT_DIRECTORY / "tables.json", "--to", self.options.database]

    def restart_mirror(self) -> None:
        self.stop_mirror()
        with (self.directory / "mirror.log").open("a") as log:
            self.mirror_log_offset = log.tell()
            self.mirror_start_time = time.monotonic()
            self.mirror = subprocess.Popen(
                [self.options.command, *self.list_mirror_arguments(), "--follow", "--cluster", self.cluster.directory],
                stdout=log,
                stderr=log,
            )
        self.counts["starts of the mirror"] += 1

    def stop_mirror(self) -> None:
        """A mirror may exit only with the error of a cluster that is down at its start, while this check's requests fail too."""
        if self.mirror and self.mirror.poll() is not None:
            output = (self.directory / "mirror.log").read_bytes()[self.mirror_log_offset :].decode()
            was_cluster_down = self.cluster.last_failure_time > self.mirror_start_time
            if (
                self.mirror.returncode != 1
                or not was_cluster_down
                or not output.startswith("nomadtree: the cluster is unavailable at the start: ")
            ):
                self.report_violations([f"the mirror exited by itself with code {self.mirror.returncode}: {output[-1000:]}"])
        if self.mirror:
            self.mirror.kill()
            self.mirror.wait()
        self.mirror = None

    def query_index(self, name: str, **parameters: object) -> tuple[str, list[Json]]:
        pages = list(self.cluster.list_pages("/v1/query", index=name, limit=1000, type=INDEXES[name].type, **parameters))
        if "matches" not in pages[-1]:
            raise ValueError(f"page {len(pages)} of index {name} with {parameters} is {pages[-1]}")
        return pages[0]["timestamp"], [match for page in pages for match in page["matches"]]

    def read_territory(self, path: str, timestamp: str) -> Tree:
        return Tree(
            (node for page in self.cluster.list_pages("/v1/nodes", node=path, at=timestamp, depth=2) for node in page["nodes"]), path
        )

    def probe_index(self) -> None:
        """Queries a value that one territory has just had, and compares the matches with a read of their timestamp."""
        name, path = random.choice(["balance", "phone"]), f"/territories/territory-{random.randrange(100)}"
        value = random.choice(list_indexed_nodes(self.read_territory(path, "latest"), name))["fields"][INDEXES[name].field]
        timestamp, matches = self.query_index(name, path=path, equals=value)
        self.report_violations(compare_index(self.read_territory(path, timestamp), name, matches, value), f"in {path} at {timestamp}, ")
        self.counts["index probes"] += 1

    def probe_rules(self) -> None:
        """A rep may only subtract from stock. A resend gets the same verdict."""
        request = {
            "idempotencyKey": uuid.uuid4().hex,
            "operations": [{"op": "add", "node": "/stock/warehouse-0/sku-0", "field": "available", "delta": 1}],
        }
        token = (self.directory / "rep.token").read_text().strip()
        first, second = (self.cluster.send_request("/v1/transact", request, token) | {"archived": None} for _ in range(2))
        if first.get("error", {}).get("code") != "RULE_VIOLATED" or first != second:
            self.report_violations([f"a rule violation got {first}, and its resend {second}"])
        self.counts["rule probes"] += 1
        time.sleep(0.5)

    def record_sample(self) -> Path:
        """Dumps the mirror's tables in one SQL transaction."""
        directory = self.directory / f"sample-{time.strftime('%H%M%S')}"
        directory.mkdir()
        script = "".join(
            f"\\o {directory}/{table}.jsonl\nSELECT to_json(t) FROM nomadtree.{table} t;\n" for table in ["nomadtree_mirror", *TABLES]
        )
        subprocess.run(
            [self.options.psql, "-qAt", "-v", "ON_ERROR_STOP=1", "-v", "FETCH_COUNT=10000", self.options.database],
            check=True,
            text=True,
            input=f"BEGIN ISOLATION LEVEL REPEATABLE READ;\n{script}COMMIT;\n",
        )
        self.samples.append(directory)
        return directory

    def read_mirror_timestamp(self) -> bytes:
        return subprocess.check_output(
            [self.options.psql, "-qAtc", "SELECT timestamp FROM nomadtree.nomadtree_mirror", self.options.database]
        )

    def sample_and_kill_mirror(self) -> None:
        """Waits for two commits of the mirror. With a fixed interval, a starved mirror would never finish a batch."""
        for _ in range(2):
            timestamp = self.read_mirror_timestamp()
            while self.read_mirror_timestamp() == timestamp:
                if self.has_ended.wait(0.5):
                    return
                if self.mirror and self.mirror.poll() is not None:
                    self.restart_mirror()
            self.has_ended.wait(3)
        self.record_sample()
        if len(self.samples) > self.options.sample_count:
            shutil.rmtree(self.samples.pop(random.randrange(len(self.samples))))
        self.restart_mirror()

    def check_sample(self, directory: Path) -> tuple[Tree, str]:
        """The tables must equal the tree just before the first event after their cursor."""
        [state] = read_json_lines(directory / "nomadtree_mirror.jsonl")
        page = {"cursor": state["cursor"], "events": [], "hasMore": True}
        while page["hasMore"] and not page["events"]:
            page = self.cluster.send_request("/v1/feed", cursor=page["cursor"], limit=1)
        timestamp = (
            f"{int(page['events'][0]['timestamp'], 16) - 1:016x}"
            if page["events"]
            else self.cluster.send_request("/v1/tree", node="/", depth=0, at="latest")["timestamp"]
        )
        self.cluster.run_command("export", "/", directory / "export.jsonl", "--timestamp", timestamp)
        tree = read_export(directory / "export.jsonl")
        rows = {name: list(read_json_lines(directory / f"{name}.jsonl")) for name in TABLES}
        for name in TABLES:
            self.report_violations(compare_table(tree, name, rows[name]), f"at {timestamp}, ")
            self.counts["rows of the mirror"] += len(rows[name])
        matches = self.check_indexes(tree, timestamp, *INDEXES)
        self.report_violations(check_forgeries(tree, rows["accounts"], matches["balance"]))
        print_progress(f"compared {directory.name} at {timestamp}: {len(tree.paths)} nodes")
        return tree, timestamp

    def check_indexes(self, tree: Tree, timestamp: str, *names: str) -> dict[str, list[Json]]:
        matches = {name: self.query_index(name, at=timestamp, min=INDEXES[name].lowest_value)[1] for name in names}
        for name in names:
            self.report_violations(compare_index(tree, name, matches[name]), f"at {timestamp}, ")
            self.counts["matches of the indexes"] += len(matches[name])
        return matches

    def check_other_replicas(self, tree: Tree, timestamp: str) -> None:
        """Only leaders answer, so each node is down in turn."""
        for node_id in NODE_IDS:
            self.injector.end_node(node_id)
            self.check_indexes(tree, timestamp, "balance")
            self.cluster.start_node(node_id)
            self.cluster.wait_until_ready()

    def check_archive(self, export_file: Path) -> None:
        """Destroys the cluster and restores its archive."""
        if not self.cluster.send_request(
            "/v1/transact",
            {"idempotencyKey": "last", "operations": [{"op": "expect", "node": "/stock", "field": "absent", "equals": None}]},
        ).get("archived"):
            self.report_violations(["the idle cluster's archive does not catch up"])
        self.cluster.stop()
        for node_id in NODE_IDS:
            shutil.rmtree(self.injector.get_data_directory(node_id))
        restored = Cluster(self.options.command, self.directory / "restored", self.options.base_port + 100)
        try:
            restored.run_command(
                "cluster",
                "start",
                "--shards",
                3,
                "--base-port",
                restored.base_port,
                "--for-restore",
                "--keys-from",
                self.cluster.directory,
                "--archive",
                self.cluster.directory / "archive",
                "--jvm-option=-Dnomadtree.warmUpSeconds=0",
            )
            restored.run_command("restore", self.cluster.directory / "archive")
            restored.run_command("export", "/", self.directory / "restored.jsonl")
        finally:
            restored.run_command("cluster", "stop", check=False)
        with export_file.open() as expected, (self.directory / "restored.jsonl").open() as actual:
            # The first line has the timestamp, which a restore raises.
            pairs = itertools.islice(itertools.zip_longest(expected, actual), 1, None)
            self.report_violations(
                [
                    f"the restored export has {pair[1]}, expected {pair[0]}"
                    for pair in itertools.islice((pair for pair in pairs if pair[0] != pair[1]), 1)
                ]
            )

    def run_simulator(self) -> None:
        (self.directory / "seed.json").write_text(json.dumps({"seed": self.options.seed}))
        workloads = [SCRIPT_DIRECTORY / "workload.json", self.directory / "seed.json", *self.options.workload]
        storm_file, loaded_file, report_file = (self.directory / name for name in ("storm", "loaded", "report.json"))
        with (self.directory / "simulator.log").open("w") as log:
            simulator = subprocess.Popen(
                [
                    self.options.command,
                    "simulate",
                    *(f"--workload={file}" for file in workloads),
                    "--cluster",
                    self.cluster.directory,
                    "--report",
                    report_file,
                    "--work-dir",
                    self.directory / "simulator",
                    "--after-load",
                    f"touch '{loaded_file}'",
                    "--before-storm",
                    f"touch '{storm_file}'",
                    "--after-storm",
                    f"rm '{storm_file}'",
                ],
                stdout=log,
                stderr=log,
            )
        try:
            while simulator.poll() is None:
                if loaded_file.exists():
                    loaded_file.unlink()
                    self.restart_mirror()
                if self.is_storm_running():
                    self.injector.inject_next_fault()
                self.cluster.restart_exited_nodes()
                time.sleep(0.1)
        finally:
            simulator.terminate()
            simulator.wait()
        if not report_file.exists():
            raise SystemExit(f"simulate exited with {simulator.returncode}: {(self.directory / 'simulator.log').read_text()[-1800:]}")
        report = json.loads(report_file.read_text())
        self.report_violations([str(failure) for failure in report["failures"]])
        print_progress(json.dumps({key: report[key] for key in ("check", "feed", "syncsPerSecond", "phaseSeconds")}))

    def run_check(self) -> None:
        self.cluster.start()
        self.cluster.run_command("token", "issue", "--subject", "probe", "--add", "/stock", "--output", self.directory / "rep.token")
        for name, index in INDEXES.items():
            self.cluster.run_command("index", "create", name, "--path", index.pattern, "--on", index.field)
        threads = [*map(self.start_loop, (self.probe_index, self.probe_rules, self.sample_and_kill_mirror))]
        self.run_simulator()
        self.has_ended.set()
        for thread in threads:
            thread.join()
        self.cluster.wait_until_ready()
        self.stop_mirror()
        if not self.samples:
            self.report_violations(["the mirror committed nothing after the first storm began"])
        for sample in self.samples:
            self.check_sample(sample)
        self.cluster.run_command(*self.list_mirror_arguments())
        self.check_other_replicas(*self.check_sample(self.record_sample()))
        self.cluster.restart_exited_nodes()
        self.check_archive(self.samples[-1] / "export.jsonl")
        self.report_violations(self.cluster.unexpected_exits)
        self.report_violations(
            [f"the fault {name} was never injected; use more devices" for name, count in self.injector.counts.items() if not count]
        )

    def count_logged_errors(self) -> collections.Counter[str]:
        return collections.Counter(
            re.sub(r"\d+", "N", line.partition("ERROR")[2].strip())[:160]
            for file in self.directory.glob("*/node-*/node.log*")
            for line in file.open()
            if " ERROR " in line
        )


def main() -> int:
    parser = argparse.ArgumentParser(prog="check-faults", description=__doc__)
    parser.add_argument("--command", type=Path, required=True, help="the nomadtree launcher")
    parser.add_argument("--directory", type=Path, required=True, help="an empty directory for the cluster and the record")
    parser.add_argument("--database", required=True, help="the URL of an empty PostgreSQL database")
    parser.add_argument("--psql", default="psql")
    parser.add_argument("--base-port", type=int, default=7400, help="the first of 160 ports")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="of the workload and the faults; random by default")
    parser.add_argument("--sample-count", type=int, default=2, help="dumps of the mirror during the storms to compare")
    parser.add_argument("--workload", type=Path, action="append", default=[], help="overrides workload.json; repeatable")
    check = FaultCheck(parser.parse_args())
    print_progress(f"seed {check.options.seed}")
    with contextlib.ExitStack() as stack:
        stack.callback(check.cluster.stop)
        stack.callback(check.stop_mirror)
        check.run_check()
    print_progress(f"faults: {check.injector.counts}; checked: {dict(check.counts)}; logged errors: {dict(check.count_logged_errors())}")
    print_progress(f"{len(check.violations)} violations")
    return int(bool(check.violations))


if __name__ == "__main__":
    raise SystemExit(main())
