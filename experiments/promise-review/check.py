#!/usr/bin/env python3
"""Replays the commits of a record in timestamp order, and compares every recorded reply with the result."""

import argparse
import bisect
import collections
import itertools
import json
from pathlib import Path

from common import Json, compute_digest

ROOT = "0" * 40
VERDICT_KEYS = ("transaction", "status", "commitTimestamp", "fallbacks", "operationIndex", "guardFailure")


class Model:
    def __init__(self) -> None:
        self.nodes: dict[str, Json] = {}
        self.children: dict[str, set[str]] = collections.defaultdict(set)
        self.digests: dict[str, int] = {}
        self.field_changes: dict[str, dict[str, Json]] = collections.defaultdict(dict)
        self.end_timestamps: dict[str, str] = {}
        self.merge_targets: dict[str, str] = {}
        self.nodes[ROOT] = {"id": ROOT, "name": None, "validFrom": None, "fields": {}, "parent": None}

    def invalidate_digests(self, node_id: str | None) -> None:
        while node_id and self.digests.pop(node_id, None) is not None:
            node_id = self.nodes[node_id]["parent"]

    def get_digest(self, node_id: str) -> int:
        if node_id not in self.digests:
            self.digests[node_id] = compute_digest(self.nodes[node_id], map(self.get_digest, self.children[node_id]))
        return self.digests[node_id]

    def resolve_path(self, path: str) -> str | None:
        if not path.startswith("/"):
            return path if path in self.nodes else None
        node_id = ROOT
        for name in path.split("/")[1:]:
            node_id = next((child for child in self.children[node_id] if self.nodes[child]["name"] == name), None)
        return node_id

    def list_subtree(self, node_id: str) -> list[str]:
        return [node_id, *(descendant for child in self.children[node_id] for descendant in self.list_subtree(child))]

    def set_parent(self, node: Json, parent: str | None) -> None:
        self.invalidate_digests(node["parent"])
        self.invalidate_digests(parent)
        self.children[node["parent"]].discard(node["id"])
        node["parent"] = parent
        if parent:
            self.children[self.nodes[parent]["id"]].add(node["id"])

    def apply_effect(self, effect: Json, timestamp: str) -> None:
        """Raises KeyError if `effect` needs a node that does not exist."""
        kind = effect["op"]
        if kind in ("insert", "ensure"):
            if effect["id"] not in self.nodes:
                node = {"id": effect["id"], "name": effect.get("name"), "validFrom": timestamp,
                        "fields": dict(effect.get("fields") or {}), "parent": None}
                self.nodes[node["id"]] = node
                self.set_parent(node, effect["parent"])
            return
        # A repeated delete or merge commits, and changes nothing.
        is_repeated_merge = kind == "merge" and self.merge_targets.get(effect["node"]) == effect["into"]
        if (kind == "delete" or is_repeated_merge) and effect["node"] not in self.nodes:
            return
        node = self.nodes[effect["node"]]
        if kind == "merge":
            self.merge_targets[node["id"]] = effect["into"]
        self.invalidate_digests(node["id"])
        if kind in ("delete", "merge"):
            self.set_parent(node, None)
            for node_id in self.list_subtree(node["id"]):
                del self.nodes[node_id], self.children[node_id]
                self.digests.pop(node_id, None)
                self.end_timestamps[node_id] = timestamp
        elif kind == "move":
            self.set_parent(node, effect["parent"])
        elif kind == "rename":
            node["name"] = effect["name"]
        else:
            old_value = node["fields"].pop(effect["field"], None)
            value = (old_value or 0) + effect["delta"] if kind == "add" else effect["value"]
            if kind == "max" and old_value is not None:
                value = max(value, old_value)
            if value is not None:
                node["fields"][effect["field"]] = value
            if value != old_value:
                self.field_changes[node["id"]].setdefault(timestamp, {})[effect["field"]] = {"before": old_value, "after": value}


class Checker:
    def __init__(self, records: dict[str, list[Json]]):
        self.records = records
        self.model = Model()
        self.violations: dict[str, list[str]] = collections.defaultdict(list)
        self.sent = {record["transaction"]: record for record in records["sent"]}
        self.events = {event["transaction"]: event for event in records["event"]}

    def expect(self, condition: object, promise: str, *details: object) -> None:
        if not condition:
            self.violations[promise].append(" ".join(map(str, details))[:700])

    def check_verdicts(self) -> None:
        events = self.records["event"]
        self.expect(len(self.events) == len(events), "feed has each verdict once")
        for previous, event in itertools.pairwise(events):
            self.expect(previous["timestamp"] < event["timestamp"], "feed order", event["transaction"])
        for transaction in self.sent.keys() ^ self.events.keys():
            self.expect(False, "feed has exactly the sent transactions", transaction, self.sent.get(transaction))
        for record in self.records["verdict"] + self.records["resend"]:
            event = self.events.get(record.get("transaction") or record["verdict"]["transaction"], {"verdict": {}})
            self.expect(all((record["verdict"].get(key) or None) == (event["verdict"].get(key) or None) for key in VERDICT_KEYS),
                        "verdict is final", record, event["verdict"])

    def check_refusal(self, event: Json, work: Json) -> None:
        verdict = event["verdict"]
        if verdict["status"] == "refused" and not verdict.get("dependsOn"):
            cause = self.events.get(verdict["conflict"]["transaction"])
            self.expect(cause and cause["verdict"]["status"] == "committed"
                        and (work.get("base") or "") < cause["timestamp"] < event["timestamp"], "refusal names an earlier commit", verdict)
        operation = work["operations"][0]
        if verdict["status"] == "invalid" and not verdict.get("dependsOn"):
            self.expect(any(self.model.end_timestamps.get(operation.get(key), "g") <= (work.get("base") or "")
                            for key in ("node", "parent", "into")), "invalid work names a node that had ended at its base", verdict)
        if "seenValue" in work and (node := self.model.nodes.get(operation["node"])):
            self.expect(node["fields"].get(operation["field"]) != work["seenValue"], "edit of the seen value commits", verdict)
        if work["label"] == "order":
            self.expect(operation["parent"] not in self.model.nodes, "order of a live account commits", verdict)

    def check_commit(self, event: Json, work: Json) -> None:
        nodes, verdict = self.model.nodes, event["verdict"]
        effects = collections.defaultdict(list)
        for effect in event["effects"]:
            effects[effect["operationIndex"]].append(effect)
        redirects = {redirect["from"]: redirect["to"] for redirect in verdict.get("redirects", [])}
        for index, operation in enumerate(work["operations"]):
            node = nodes.get(redirects.get(operation.get("node"), operation.get("node")))
            if "otherwise" in operation:
                is_bound_broken = node["fields"][operation["field"]] + operation["delta"] < operation["min"]
                self.expect(is_bound_broken == (index in verdict.get("fallbacks", [])), "fallback iff the bound breaks", verdict)
                operation = operation["otherwise"][0] if is_bound_broken else operation
            expected = {key: operation[key] for key in ("op", "name", "fields", "field", "value", "delta") if key in operation}
            for key in ("node", "parent"):
                if len(operation.get(key, "")) == len(ROOT):
                    expected[key] = redirects.get(operation[key], operation[key])
            is_optional = operation["op"] in ("ensure", "delete", "merge", "move", "rename") and not effects[index]
            self.expect(is_optional or any(expected.items() <= effect.items() for effect in effects[index]),
                        "effects are the sent operations", verdict, expected, effects[index])
            if node and "seenValue" in work:
                self.expect(node["fields"].get(operation["field"]) in (work["seenValue"], operation["value"]),
                            "no unseen value is overwritten", verdict, work, node)
            if node and "seenFields" in work:
                for node_id in self.model.list_subtree(node["id"]):
                    seen_fields = work["seenFields"].get(node_id)
                    self.expect(seen_fields is not None and all(seen_fields.get(name) == str(value)[:16]
                                                                for name, value in nodes[node_id]["fields"].items()),
                                "no unseen data is deleted", verdict, seen_fields, nodes[node_id])

    def replay_event(self, event: Json) -> None:
        work = self.sent.get(event["transaction"])
        if work:
            (self.check_commit if event["verdict"]["status"] == "committed" else self.check_refusal)(event, work)
        for effect in event["effects"]:
            try:
                self.model.apply_effect(effect, event["timestamp"])
            except KeyError:
                self.expect(False, "effects need live nodes", event["transaction"], effect)

    def check_reads(self) -> None:
        reads = self.records["snapshot"] + self.records["replica"]
        for record in sorted(self.records["event"] + reads, key=lambda record: (record["timestamp"], record["kind"])):
            if record["kind"] == "event":
                self.replay_event(record)
            else:
                node_id = self.model.resolve_path(record["path"])
                expected = node_id and self.model.get_digest(node_id)
                self.expect(record["digest"] == expected, f"{record['kind']} equals the model", record, "expected", expected)

    def check_freshness(self) -> None:
        """A read must cover each commit in its path that was acknowledged before the read began."""
        commits = sorted((record["verdict"]["commitTimestamp"], record["time"], record["verdict"]["transaction"])
                         for record in self.records["verdict"] if record["verdict"]["status"] == "committed")
        earliest_times = list(itertools.accumulate((commit[1] for commit in reversed(commits)), min))[::-1]
        for read in self.records["snapshot"] + self.records["replica"]:
            index = bisect.bisect(commits, read["timestamp"], key=lambda commit: commit[0])
            while read["startTime"] and index < len(commits) and earliest_times[index] < read["startTime"]:
                _, acknowledgement_time, transaction = commits[index]
                effects = self.events.get(transaction, {"effects": []})["effects"]
                is_in_scope = any(f"{effect['path']}/".startswith(read["path"] + "/") or effect.get("node") == read["path"]
                                  for effect in effects)
                self.expect(acknowledgement_time >= read["startTime"] or not is_in_scope, "read covers acknowledged commits", read, transaction)
                index += 1
        watermarks: dict[str, str] = {}
        for record in sorted(self.records["replica"] + self.records["verdict"], key=lambda record: record["time"]):
            previous = watermarks.get(record["client"], "")
            timestamp = record.get("timestamp") or record["verdict"].get("commitTimestamp", previous)
            self.expect(timestamp >= previous or not record["client"].startswith("device"), "watermark covers own commits", record)
            watermarks[record["client"]] = timestamp

    def check_histories(self) -> None:
        for record in self.records["history"]:
            versions = record["versions"]
            first, last = min(versions, default="g"), max(versions, default="")
            for timestamp, changes in self.model.field_changes[record["node"]].items():
                if first <= timestamp <= last:
                    self.expect(versions.get(timestamp) == changes, "history equals the model", record["node"], timestamp,
                                changes, versions.get(timestamp))

    def find_violations(self) -> dict[str, list[str]]:
        self.check_verdicts()
        self.check_reads()
        self.check_freshness()
        self.check_histories()
        return self.violations


def read_records(directory: Path) -> dict[str, list[Json]]:
    records = collections.defaultdict(list)
    for file in sorted(directory.glob("*.jsonl")):
        for line in file.open():
            record = json.loads(line)
            records[record["kind"]].append(record)
    return records


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    records = read_records(parser.parse_args().directory)
    checker = Checker(records)
    violations = checker.find_violations()
    print({kind: len(entries) for kind, entries in records.items()}, "live nodes:", len(checker.model.nodes))
    print(dict(collections.Counter((event["verdict"]["status"], event["verdict"].get("error", {}).get("code")) for event in records["event"])))
    print(dict(collections.Counter(f"{error['route']} {error['code']}" for error in records["error"])))
    horizon = max((record["horizon"] or "" for record in records["history"]), default="")
    print("verdicts below the last horizon:", sum(event["timestamp"] < horizon for event in records["event"]))
    for promise, details in violations.items():
        print(f"VIOLATED {len(details)} times: {promise}", *details[:2], sep="\n  ")
    raise SystemExit(1 if violations else 0)


if __name__ == "__main__":
    main()
