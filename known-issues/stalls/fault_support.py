"""The placement of replicas, a lock in doubt, and a live-update stream."""

import json
import threading
import time
import urllib.request
from signal import SIGCONT, SIGSTOP

from load_support import Client, SyncError, create_nonce, log_message, read_metric, signal_node
from support import OPENER, wait_until

FAILING_HOME_KEY = 0xF << 60


def list_replica_nodes(cluster, shard_id, metric="nomadtree_shard_term"):
    return [node["id"] for node in cluster.get_nodes() if read_metric(cluster, node["id"], metric).get(f'shard="{shard_id}"')]


def leave_lock_in_doubt(cluster, create_operations):
    """Kills two nodes of shard 2 while an upload of `create_operations()` that it coordinates is prepared on shard 1."""
    healthy_ids = list_replica_nodes(cluster, 1)
    leader_ids = list_replica_nodes(cluster, 2, "nomadtree_shard_leader")
    failing_ids = sorted(list_replica_nodes(cluster, 2), key=lambda node_id: node_id not in leader_ids)[:2]
    is_killed = threading.Event()

    def upload_until_killed(index):
        client = Client(cluster, FAILING_HOME_KEY + index, leader_ids)
        while not is_killed.is_set():
            try:
                client.sync_once([client.encode_transaction(create_nonce(), create_operations())])
            except SyncError:
                return

    for index in range(24):
        threading.Thread(target=upload_until_killed, args=[index], daemon=True).start()
    time.sleep(2)
    for _ in range(10):
        for node_id in failing_ids:
            signal_node(cluster, node_id, SIGSTOP)
        time.sleep(0.3)
        if all(read_metric(cluster, node_id, "nomadtree_shard_prepared_attempts")['shard="1"'] for node_id in healthy_ids):
            for node_id in failing_ids:
                signal_node(cluster, node_id)
            is_killed.set()
            return
        for node_id in failing_ids:
            signal_node(cluster, node_id, SIGCONT)
        time.sleep(2)
    raise RuntimeError("ten tries left no lock in doubt")


class WatchStream:
    """Counts the `changed` frames of POST /v1/watch for `path`."""

    def __init__(self, cluster, node_id, path):
        url = next(node["url"] for node in cluster.get_nodes() if node["id"] == node_id)
        request = urllib.request.Request(
            url + "/v1/watch",
            json.dumps({"subscriptions": [{"path": path}]}).encode(),
            {"Authorization": "Bearer " + cluster.get_token(), "Content-Type": "application/json"},
        )
        self.change_count, self.has_ended = 0, False
        threading.Thread(target=self.read_frames, args=[OPENER.open(request)], daemon=True).start()
        if not wait_until(lambda: self.change_count, 30):
            raise RuntimeError(f"the stream of {path} sent no first frame")

    def is_change_reported(self, commit_change, timeout_seconds=30):
        """Returns whether a frame or the end of the stream follows `commit_change()`. After either, an SDK syncs."""
        time.sleep(2)
        previous_count = self.change_count
        commit_change()
        start_time = time.monotonic()
        is_reported = wait_until(lambda: self.change_count > previous_count or self.has_ended, timeout_seconds)
        log_message(f"notified: {is_reported}, after {time.monotonic() - start_time:.1f} s")
        return is_reported

    def read_frames(self, response):
        try:
            for line in response:
                self.change_count += b'"changed"' in line
        except Exception:
            pass
        self.has_ended = True
