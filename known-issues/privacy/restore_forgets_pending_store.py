"""After a restore to an earlier cut, the report must still list a store that has the erased value.

A tablet makes its first download after the cut, and goes offline. The office erases a phone number, and the report waits for
that tablet. The cluster is then restored with --at. --control takes a cut after the tablet's download.
"""

import json
import time

from privacy_support import (
    call_checked,
    create_insert,
    issue_token,
    list_pending_copies,
    open_synced_device,
    read_report,
    start_erasure,
    wait_for_rewrite,
)
from support import BASE_PORT, IS_CONTROL, Cluster, compare_result, run_check, wait_until

PHONE_NUMBER = "555-0100"


def commit_marker(cluster, name):
    return cluster.commit_operations(create_insert("/", name))["commitTimestamp"]


def check_report(workspace):
    archive = workspace.root / "archive"
    cluster = workspace.start_cluster("--archive", archive)
    cluster.commit_operations(create_insert("/", "acme", phone=PHONE_NUMBER))
    if not wait_until(lambda: is_restorable(cluster, archive), 60):
        raise RuntimeError("the archive had no base backup within 60 s")
    earlier_cut = commit_marker(cluster, "before-download")
    time.sleep(2)
    open_synced_device(cluster, "tablet", ["/"], issue_token(cluster, "new-rep", "--read", "/")).close_process()
    time.sleep(2)
    later_cut = commit_marker(cluster, "after-download")
    erasure_id = start_erasure(cluster, "/acme", "phone")
    wait_for_rewrite(cluster, erasure_id)
    if "devices" not in list_pending_copies(cluster, erasure_id):
        raise RuntimeError("the report does not wait for the tablet before the restore")
    cluster.stop_nodes()

    restored = Cluster(workspace, "restored")
    workspace.clusters.append(restored)
    restored.start_nodes(
        "--nodes", 1, "--shards", 1, "--base-port", BASE_PORT + 100, "--archive", archive, "--for-restore", "--keys-from", cluster.directory
    )
    print(restored.run_command("restore", archive, "--at", later_cut if IS_CONTROL else earlier_cut).stdout)
    call_checked(restored, "/v1/erasures/expire-archive", {"id": erasure_id})
    wait_until(lambda: read_report(restored, erasure_id)["state"] == "erased", 40)
    report = read_report(restored, erasure_id)
    print(f"report: {json.dumps(report)}")

    tablet = restored.open_device("tablet", "--token-file", workspace.root / "new-rep.token")
    if tablet.send_request("read", node="/acme")["node"]["fields"].get("phone") != PHONE_NUMBER:
        raise RuntimeError("the tablet does not have the phone number")
    return compare_result(
        "the state is erased, and the report omits the tablet", False, report["state"] == "erased" and "new-rep" not in json.dumps(report)
    )


def is_restorable(cluster, archive):
    return cluster.run_command("restore", archive, "--verify-only", check=False).returncode == 0


run_check(check_report)
