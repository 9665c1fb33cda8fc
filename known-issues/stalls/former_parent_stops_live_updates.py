"""A stream must report a change in its scope on a healthy shard, although another node there once had a parent on a dead shard.

Six nodes form two copysets with one shard each. All of /west is on shard 1, but /west/moved has come from /east, on shard 2.
Two nodes of shard 2 are killed. /west/moved and then /west/acme change. With --control, /west/moved was created in /west.
"""

import time

from fault_support import FAILING_HOME_KEY, WatchStream, list_replica_nodes
from load_support import NODE_OPTIONS, ROOT_ID, Client, signal_node
from support import IS_CONTROL, compare_result, run_check

WEST_KEY, ACCOUNT_KEY, MOVED_KEY = (index << 40 for index in range(1, 4))


def check_stream(workspace):
    cluster = workspace.start_cluster(*NODE_OPTIONS, node_count=6, shard_count=2)
    healthy_ids = list_replica_nodes(cluster, 1)
    client = Client(cluster, ACCOUNT_KEY, healthy_ids)
    west, east = client.insert_node(ROOT_ID, "west", WEST_KEY), client.insert_node(ROOT_ID, "east", FAILING_HOME_KEY)
    account = client.insert_node(west, "acme", ACCOUNT_KEY)
    moved = client.insert_node(west if IS_CONTROL else east, "moved", MOVED_KEY)
    if not IS_CONTROL:
        cluster.commit_operations({"op": "move", "node": "/east/moved", "parent": "/west"})
    time.sleep(2)
    for node_id in list_replica_nodes(cluster, 2)[:2]:
        signal_node(cluster, node_id)
    time.sleep(5)
    stream = WatchStream(cluster, healthy_ids[0], "/west/acme")
    if not stream.is_change_reported(lambda: client.insert_node(account, "first")):
        raise RuntimeError("the stream reported no change before that of /west/moved")
    client.insert_node(moved, "note")
    is_reported = stream.is_change_reported(lambda: client.insert_node(account, "second"))
    return compare_result("the stream of /west/acme has reported its change", True, is_reported)


run_check(check_stream)
