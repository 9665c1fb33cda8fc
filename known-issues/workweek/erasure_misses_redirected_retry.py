"""Erasing a field must cover, or report, the refused first attempt of the redirected retry that wrote its value.

--control lets the device write the value to the second account directly.
"""

from support import IS_CONTROL, compare_result, run_check
from workweek_support import (
    complete_erasure,
    create_insert,
    create_set,
    erase_phone,
    is_in_feed,
    open_synced_device,
    read_fields,
    save_transaction,
    sync_device,
)

PHONE_NUMBER = "555-0111"


def check_erasure(workspace):
    cluster = workspace.start_cluster()
    closed_id = cluster.commit_operations({**create_insert("/", "closed"), "as": "closed"}, create_insert("/", "acme"))["nodes"]["closed"]
    device = open_synced_device(cluster, "tablet", ["/"])
    edit_id = save_transaction(device, create_set("/acme" if IS_CONTROL else "/closed", "phone", PHONE_NUMBER))
    cluster.commit_operations({"op": "delete", "node": "/closed"})
    sync_device(device)
    if not IS_CONTROL:
        cluster.run_command("transactions", "retry", edit_id, "--redirect", f"{closed_id}=/acme")
    if read_fields(cluster, "/acme") != {"phone": PHONE_NUMBER}:
        raise RuntimeError("the phone number did not reach /acme")
    report = complete_erasure(cluster, erase_phone(cluster, "/acme"), device)
    return compare_result(
        "the feed has the phone number, and notCovered is empty",
        False,
        is_in_feed(cluster, PHONE_NUMBER) and not any(report["notCovered"].values()),
    )


run_check(check_erasure)
