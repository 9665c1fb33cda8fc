"""Once the state is erased, a device that the report counts must not have the attachment of an erased order.

An offline order with a signature is refused, because its account was erased. The office dismisses it, as the report demands.
The device syncs, and has not uploaded the signature yet. --control uploads it after the first sync.
"""

from privacy_support import call_checked, create_insert, open_synced_device, read_report, save_transaction, start_erasure, sync_device
from support import IS_CONTROL, compare_result, run_check, wait_until

SIGNATURE = b"the signature of Kari Nordmann"


def list_files_with_signature(directory):
    return [str(path.relative_to(directory)) for path in directory.rglob("*") if path.is_file() and SIGNATURE in path.read_bytes()]


def check_store(workspace):
    cluster = workspace.start_cluster()
    cluster.commit_operations(create_insert("/", "acme"))
    device = open_synced_device(cluster, "tablet", ["/"])
    signature_file = workspace.root / "signature.png"
    signature_file.write_bytes(SIGNATURE)
    order = save_transaction(
        device,
        {**create_insert("/acme", "order-1", total=10), "as": "order"},
        {"op": "attach", "node": "$order", "field": "signature", "file": str(signature_file)},
    )
    if not list_files_with_signature(workspace.root / "tablet"):
        raise RuntimeError("the search does not find the signature before the erasure")

    erasure_id = start_erasure(cluster, "/acme")
    sync_device(device)
    if IS_CONTROL:
        device.send_request("uploadAttachments")
    cluster.run_command("transactions", "dismiss", order)
    call_checked(cluster, "/v1/erasures/expire-archive", {"id": erasure_id})

    def is_erased():
        sync_device(device)
        return read_report(cluster, erasure_id)["state"] == "erased"

    has_ended = wait_until(is_erased, 90)
    report = read_report(cluster, erasure_id)
    print(f"report: {report}")
    if not has_ended:
        return compare_result("the report waits for the store", True, "devices" in [entry["copy"] for entry in report["pending"]])
    return compare_result("the store's files with the signature", [], list_files_with_signature(workspace.root / "tablet"))


run_check(check_store)
