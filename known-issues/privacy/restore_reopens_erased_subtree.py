"""After a restore to a cut before an erasure, a late note for the erased account must not stay once the state is erased.

The script dismisses whatever the inbox has, as the report demands. --control takes a cut after the erasure.
"""

from privacy_support import (
    call_checked,
    complete_erasure,
    create_insert,
    is_in_feed,
    issue_token,
    open_synced_device,
    read_node,
    save_transaction,
    start_erasure,
    summarize_subtree,
    sync_device,
    wait_for_rewrite,
)
from support import BASE_PORT, IS_CONTROL, Cluster, compare_result, run_check, wait_until

NOTE = "Kari Nordmann is on sick leave"


def check_late_note(workspace):
    archive = workspace.root / "archive"
    cluster = workspace.start_cluster("--archive", archive)
    cluster.commit_operations(create_insert("/", "west"), create_insert("/west", "acme"))
    if not wait_until(lambda: cluster.run_command("restore", archive, "--verify-only", check=False).returncode == 0, 60):
        raise RuntimeError("the archive had no base backup within 60 s")
    token_file = issue_token(cluster, "ana", "--write", "/west")
    device = open_synced_device(cluster, "tablet", ["/west"], token_file)
    save_transaction(device, create_insert("/west/acme", "visit-1", text=NOTE))
    device.close_process()

    earlier_cut = cluster.commit_operations(create_insert("/", "before-erasure"))["commitTimestamp"]
    erasure_id = start_erasure(cluster, "/west/acme")
    wait_for_rewrite(cluster, erasure_id)
    later_cut = cluster.commit_operations(create_insert("/", "after-erasure"))["commitTimestamp"]
    cluster.stop_nodes()

    restored = Cluster(workspace, "restored")
    workspace.clusters.append(restored)
    restored.start_nodes(
        "--nodes", 1, "--shards", 1, "--base-port", BASE_PORT + 100, "--archive", archive, "--for-restore", "--keys-from", cluster.directory
    )
    print(restored.run_command("restore", archive, "--at", later_cut if IS_CONTROL else earlier_cut).stdout)
    device = restored.open_device("tablet", "--token-file", token_file)
    print(sync_device(device))
    call_checked(restored, "/v1/inbox/bulk", {"action": "dismiss", "author": "ana"})
    complete_erasure(restored, erasure_id, device)
    print(f"/west: {summarize_subtree(read_node(restored, '/west'))}")
    return compare_result("the feed has the note", False, is_in_feed(restored, NOTE))


run_check(check_late_note)
