#!/usr/bin/env python3
"""Plants one error at a time in a correct record, and fails unless the checker reports it."""

import sys
from pathlib import Path
from typing import Callable

from check import Checker, read_records
from common import Json

Records = dict[str, list[Json]]


def find_commit(records: Records, label: str, has_fallback: bool = False) -> Json:
    """Returns the last such commit, whose effects the final audit has probably read."""
    transactions = {work["transaction"] for work in records["sent"] if work["label"] == label}
    return next(event for event in reversed(records["event"]) if event["transaction"] in transactions
                and event["effects"] and bool(event["verdict"].get("fallbacks")) == has_fallback)


def find_work(records: Records, label: str) -> Json:
    transaction = find_commit(records, label)["transaction"]
    return next(work for work in records["sent"] if work["transaction"] == transaction)


def repeat_addition(records: Records) -> None:
    effects = find_commit(records, "order")["effects"]
    effects.append(effects[-1])


def swap_events(records: Records) -> None:
    records["event"][5:7] = reversed(records["event"][5:7])


def delay_read(records: Records) -> None:
    next(read for read in records["replica"] if read["path"] == "/w/stock")["startTime"] += 10**6


def fail_commit(records: Records, label: str = "order", status: str = "refused") -> None:
    event = find_commit(records, label)
    event["verdict"].update(status=status, conflict={"transaction": event["transaction"]})


def drop_version(records: Records) -> None:
    versions = next(history["versions"] for history in records["history"]
                    if len(history["versions"]) > 2 and all(history["versions"].values()))
    del versions[sorted(versions)[1]]


ERRORS: list[tuple[str, Callable[[Records], object]]] = [
    ("feed has exactly the sent transactions", lambda records: records["event"].remove(find_commit(records, "order"))),
    ("feed has each verdict once", lambda records: records["event"].append(records["event"][-1])),
    ("feed order", swap_events),
    ("verdict is final", lambda records: records["resend"][0]["verdict"].update(commitTimestamp="0")),
    ("snapshot equals the model", repeat_addition),
    ("replica equals the model", lambda records: records["replica"][-1].update(digest=1)),
    ("read covers acknowledged commits", delay_read),
    ("watermark covers own commits", lambda records: records["replica"][-1].update(timestamp="0")),
    ("effects are the sent operations", lambda records: find_commit(records, "order")["effects"].pop(1)),
    ("fallback iff the bound breaks", lambda records: find_commit(records, "order", True)["verdict"].pop("fallbacks")),
    ("no unseen value is overwritten", lambda records: find_work(records, "edit").update(seenValue=1, operations=[
        find_work(records, "edit")["operations"][0] | {"value": 2}])),
    ("no unseen data is deleted", lambda records: find_work(records, "delete")["seenFields"].popitem()),
    ("order of a live account commits", fail_commit),
    ("edit of the seen value commits", lambda records: fail_commit(records, "edit")),
    ("invalid work names a node that had ended at its base", lambda records: fail_commit(records, status="invalid")),
    ("refusal names an earlier commit", fail_commit),
    ("history equals the model", drop_version),
]


def main() -> None:
    for promise, plant_error in ERRORS:
        records = read_records(Path(sys.argv[1]))
        plant_error(records)
        if promise not in Checker(records).find_violations():
            raise SystemExit(f"not reported: {promise}")
        print("reported:", promise)


if __name__ == "__main__":
    main()
