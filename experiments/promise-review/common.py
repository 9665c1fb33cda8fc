"""The digest of a subtree, which the recorder and the checker both compute."""

import hashlib
import json
from typing import Any, Iterable

Json = dict[str, Any]


def compute_digest(node: Json, child_digests: Iterable[int]) -> int:
    content = [node["id"], node["name"], node["validFrom"], node["fields"], sum(child_digests)]
    return int.from_bytes(hashlib.sha256(json.dumps(content, sort_keys=True).encode()).digest()[:8], "big")


def compute_tree_digest(tree: Json | None) -> int | None:
    return tree and compute_digest(tree, map(compute_tree_digest, tree["children"]))
