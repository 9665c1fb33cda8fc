"""Helpers for the scripts of this directory."""


def read_fields_by_path(cluster, path, **query):
    """Returns the fields of each node of the subtree at `path`."""
    fields_by_path = {}

    def add_subtree(node, node_path):
        fields_by_path[node_path] = node["fields"]
        for child in node["children"]:
            add_subtree(child, f"{node_path.rstrip('/')}/{child['name']}")

    top = cluster.call_api("/v1/tree", node=path, **query)["node"]
    if top:
        add_subtree(top, path)
    return fields_by_path
