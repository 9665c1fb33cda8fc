"""A queued order must commit although an erasure has removed the value that a copyOf rule compares it with.

The source is a field in one case, and a whole node in the other. --control clears that field and deletes that node instead.
"""

from privacy_support import (
    create_insert,
    create_set,
    issue_token,
    open_synced_device,
    save_transaction,
    set_rules,
    start_erasure,
    sync_device,
    wait_for_rewrite,
)
from support import IS_CONTROL, compare_result, run_check

NAMES = ("kari", "ola")


def check_orders(workspace):
    cluster = workspace.start_cluster()
    cluster.commit_operations(
        create_insert("/", "agreements"), create_insert("/", "orders"), *(create_insert("/agreements", name, price=5) for name in NAMES)
    )
    set_rules(
        cluster,
        {
            "name": "prices",
            "path": "/orders/*",
            "fields": {"price": {"copyOf": {"reference": "agreement", "path": "/agreements/*", "field": "price"}}},
        },
    )
    device = open_synced_device(cluster, "tablet", ["/"], issue_token(cluster, "ana", "--write", "/"))
    for name in NAMES:
        save_transaction(device, create_insert("/orders", name, price=5, agreement={"ref": f"/agreements/{name}", "pinned": True}))
    if IS_CONTROL:
        cluster.commit_operations(create_set("/agreements/kari", "price", None), {"op": "delete", "node": "/agreements/ola"})
    else:
        wait_for_rewrite(cluster, start_erasure(cluster, "/agreements/kari", "price"))
        wait_for_rewrite(cluster, start_erasure(cluster, "/agreements/ola"))
    verdicts = sync_device(device)
    print(verdicts)
    return all(
        [
            compare_result(f"the order that pins {name}", "committed", verdict["status"])
            for name, verdict in zip(NAMES, verdicts, strict=True)
        ]
    )


run_check(check_orders)
