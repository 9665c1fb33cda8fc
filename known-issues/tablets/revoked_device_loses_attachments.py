"""A revoked device's visit is kept for review, but its signature is rejected, so the office's retry commits no content.

With --control the visit is refused because its account was deleted, and the device is not revoked.
"""

from support import IS_CONTROL, compare_result, run_check
from tablet_support import attach_photo, create_content, get_download_result, issue_token, open_tablet

RUNTIMES = ("java",)


def check_retry(workspace):
    cluster = workspace.start_cluster()
    office, results = open_tablet(cluster, "office"), []
    for runtime in RUNTIMES:
        nodes = cluster.commit_operations(
            *({"op": "insert", "parent": "/", "name": f"{runtime}-{label}", "as": label} for label in ("account", "successor"))
        )["nodes"]
        tablet = open_tablet(cluster, runtime, issue_token(cluster, runtime, "--write", "/"))
        tablet.run_request("subscribe", paths=["/"])
        tablet.run_request("sync")
        transaction, value = attach_photo(tablet, nodes["account"], "visit", create_content(workspace, 20_000))
        if IS_CONTROL:
            cluster.commit_operations({"op": "delete", "node": nodes["account"]})
        else:
            cluster.run_command("devices", "revoke", runtime)
        print(runtime, "sync:", tablet.send_request("sync").get("error"))
        print(runtime, "uploadAttachments:", tablet.send_request("uploadAttachments"))
        cluster.run_command("transactions", "retry", transaction, "--redirect", f"{nodes['account']}={nodes['successor']}")
        tablet.send_request("sync")
        tablet.send_request("uploadAttachments")
        if office.run_request("read", node=f"/{runtime}-successor/visit", at="latest")["node"]["fields"] != {"photo": value}:
            raise RuntimeError(f"the retry of runtime={runtime} has not written the value")
        results.append(
            compare_result(f"the office's download from the {runtime} device", "intact", get_download_result(workspace, office, value))
        )
    return all(results)


run_check(check_retry)
