"""The placement of replicas, a lock in doubt, and a live-update stream."""

import json
import threading
import time
import urllib.request

from load_support import log_message, read_metric
from support import OPENER, wait_until

FAILING_HOME_KEY = 0xF << 60


def list_replica_nodes(cluster, shard_id, metric="nomadtree_shard_term"):
    return [node["id"] for node in cluster.get_nodes() if read_metric(cluster, node["id"], metric).get(f'shard="{shard_id}"')]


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
