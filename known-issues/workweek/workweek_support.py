"""Builds operations, drives devices and awaits erasures, for the scripts of this directory."""


def create_insert(parent, name, /, **fields):
    return {"op": "insert", "parent": parent, "name": name, "fields": fields}


def create_set(node, field, value):
    return {"op": "set", "node": node, "field": field, "value": value}


def create_add(node, field, delta):
    return {"op": "add", "node": node, "field": field, "delta": delta}


def read_fields(cluster, path):
    """Returns the fields of the node at `path`, or None if no node has that path."""
    node = cluster.call_api("/v1/tree", node=path, depth=0)["node"]
    return None if node is None else node["fields"]


def issue_token(cluster, subject, *grants):
    """Writes a token of `subject` to the workspace, replacing any earlier one, and returns its file."""
    token_file = cluster.workspace.root / f"{subject}.token"
    cluster.run_command("token", "issue", "--subject", subject, *grants, "--output", token_file)
    return token_file


def sync_device(device):
    """Returns the verdicts of one sync, and raises if it is incomplete."""
    reply = device.send_request("sync")
    if not reply.get("complete"):
        raise RuntimeError(f"sync did not complete: {reply}")
    return reply["verdicts"]


def save_transaction(device, *operations, **properties):
    reply = device.send_request("transact", operations=operations, **properties)
    if "error" in reply:
        raise RuntimeError(f"transaction was not saved: {reply}")
    return reply["transaction"]


def open_synced_device(cluster, name, paths, *arguments):
    device = cluster.open_device(name, *arguments)
    device.send_request("subscribe", paths=paths)
    sync_device(device)
    return device
