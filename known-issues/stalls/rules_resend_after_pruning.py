"""If a resend of POST /v1/rules/set returns 200, the shards must enforce those rules.

The node that took the first copy is killed after the commit, and before it has installed the rules. The retention is 2 s, and the
resend follows once the commit is pruned. With --control, the retention is the default.
"""

import threading
import time

from delay_support import restart_with_delay
from fault_support import list_replica_nodes
from load_support import NODE_OPTIONS, Client, log_message, read_metric, signal_node
from support import IS_CONTROL, compare_result, run_check, wait_until

ONE_WAY_DELAY_SECONDS = 0.1
REQUEST = {"idempotencyKey": "rules-1", "rules": [{"path": "/stock", "fields": {"available": {"type": "integer", "min": 0}}}]}


def check_resend(workspace):
    cluster = workspace.start_cluster(*NODE_OPTIONS, *(() if IS_CONTROL else ("--retention", "2s")), "--archive", "none", node_count=4)
    cluster.commit_operations({"op": "insert", "parent": "/", "name": "stock", "fields": {"available": 0}})
    restart_with_delay(cluster, ONE_WAY_DELAY_SECONDS, *NODE_OPTIONS)
    replica_ids = list_replica_nodes(cluster, 1)
    (leader_id,) = list_replica_nodes(cluster, 1, "nomadtree_shard_leader")
    (url,) = (node["url"] for node in cluster.get_nodes() if node["id"] == leader_id)
    (accepting_id,) = (node["id"] for node in cluster.get_nodes() if node["id"] not in replica_ids)
    threading.Thread(target=Client(cluster, node_ids=[accepting_id]).send_request, args=["/v1/rules/set", REQUEST], daemon=True).start()
    deadline = time.monotonic() + 60
    while not cluster.call_api("/v1/tree", url=url, node="/.rules").get("node"):
        if time.monotonic() > deadline:
            raise RuntimeError("/.rules was not committed within 60 s")
    signal_node(cluster, accepting_id)
    time.sleep(2)
    log_message("after the kill:", cluster.call_api("/v1/rules", url=url))
    commit_time = time.time()

    def is_commit_below_horizon():
        return read_metric(cluster, leader_id, "nomadtree_shard_horizon_timestamp_seconds").get('shard="1"', 0) > commit_time

    if not IS_CONTROL and not wait_until(is_commit_below_horizon, 150):
        raise RuntimeError("the horizon has not passed the commit within 150 s")
    time.sleep(5)
    reply = cluster.call_api("/v1/rules/set", REQUEST, url=url)
    log_message("the resend:", reply)
    if "code" in reply:
        return compare_result("the resend's error is transient", False, reply["code"] in ("UNAVAILABLE", "OVERLOADED"))
    sale = cluster.call_api(
        "/v1/transact",
        {"idempotencyKey": "sale", "operations": [{"op": "add", "node": "/stock", "field": "available", "delta": -5}]},
        url=url,
    )
    return compare_result("the status of a sale that breaks the rule", "invalid", sale["status"])


run_check(check_resend)
