"""Compares recorded rows of the mirror and matches of the indexes with an export of the same timestamp."""

import decimal
import json
from pathlib import Path
from typing import Any, Iterable, Iterator, NamedTuple

from cluster import Json

TABLES: dict[str, Json] = json.loads(Path(__file__).with_name("tables.json").read_text())["tables"]


class Index(NamedTuple):
    pattern: str
    field: str
    type: str
    lowest_value: object


INDEXES = {
    "phone": Index("/territories/*/*/*", "phone", "text", " "),
    "balance": Index("/territories/*/*", "balance", "number", -(10**12)),
    "status": Index("/territories/*/*/orders/*", "status", "text", " "),
    "total": Index("/territories/*/*/orders/*", "total", "number", -(10**12)),
}


class Tree:
    """`nodes` are in pre-order, and the first has the path `root_path`."""

    def __init__(self, nodes: Iterable[Json], root_path: str = "/"):
        root_ancestors = tuple({"name": name} for name in root_path.split("/")[1:] if name)
        self.paths: dict[str, tuple[Json, ...]] = {}
        for node in nodes:
            self.paths[node["id"]] = (
                (*self.paths[node["parent"]], node) if self.paths else (*root_ancestors[:-1], node)[: len(root_ancestors)]
            )

    def list_matches(self, pattern: str) -> Iterator[tuple[Json, ...]]:
        """Yields the path of each matching node, as the nodes below the root."""
        segments = pattern.split("/")[1:]
        names = [(depth, segment) for depth, segment in enumerate(segments) if segment[0] not in "*{"]
        return (
            path
            for path in self.paths.values()
            if len(path) == len(segments) and all(path[depth].get("name") == name for depth, name in names)
        )


def read_json_lines(file: Path) -> Iterator[Any]:
    with file.open() as lines:
        yield from (json.loads(line, parse_float=decimal.Decimal) for line in lines)


def read_export(file: Path) -> Tree:
    return Tree(line for line in read_json_lines(file) if "id" in line)


def list_differences(subject: str, expected: list[Json], actual: list[Json]) -> list[str]:
    for position, (expected_item, actual_item) in enumerate(zip(expected + [None], actual + [None])):
        if expected_item != actual_item:
            return [
                f"{subject} has {len(actual)} items, expected {len(expected)}; item {position} is {actual_item}, expected {expected_item}"
            ]
    return []


def compare_table(tree: Tree, name: str, rows: list[Json]) -> list[str]:
    table, expected = TABLES[name], []
    for path in tree.list_matches(table["path"]):
        node = path[-1]
        row = {"id": node["id"], "parent_id": node["parent"], "node_name": node["name"] or None, "source_values": None}
        for segment, ancestor in zip(table["path"].split("/")[1:], path):
            if segment[0] == "{":
                row |= {segment[1:-1]: ancestor.get("name"), f"{segment[1:-1]}_id": ancestor["id"]}
        for column in table["columns"]:
            value = node["fields"].get(column)
            row[column] = value["ref"] if isinstance(value, dict) else value
        expected.append(row)
    return list_differences(f"table {name}", *(sorted(items, key=lambda row: row["id"]) for items in (expected, rows)))


def summarize_match(match: Json) -> Json:
    """Leaves out references, which an export spells differently."""
    fields = {name: value for name, value in match["fields"].items() if not isinstance(value, dict)}
    return {"id": match["id"], "parent": match["parent"], "name": match["name"] or None, "fields": fields}


def list_indexed_nodes(tree: Tree, name: str) -> list[Json]:
    index = INDEXES[name]
    nodes = [path[-1] for path in tree.list_matches(index.pattern) if index.field in path[-1]["fields"]]
    return sorted(nodes, key=lambda node: (node["fields"][index.field], node["id"]))


def compare_index(tree: Tree, name: str, matches: list[Json], value: object = None) -> list[str]:
    """`matches` are all that the index has in the tree, or those with `value`, in the server's order."""
    nodes = [node for node in list_indexed_nodes(tree, name) if value in (None, node["fields"][INDEXES[name].field])]
    return list_differences(f"index {name}", [*map(summarize_match, nodes)], [*map(summarize_match, matches)])


def list_forgeries(items: list[Json], field_holder: str | None, field: str) -> dict[str, list[Json]]:
    """Returns copies of `items` with one error each. The item's key `field_holder`, or else the item, has `field`."""
    first, rest = items[0], items[1:]
    changed = first | ({field_holder: first[field_holder] | {field: "forged"}} if field_holder else {field: "forged"})
    return {
        "a missing item": rest,
        "a repeated item": [first, *items],
        "a wrong value": [changed, *rest],
        "an item that the tree lacks": [*items, first | {"id": "f" * 40}],
        "a wrong parent": [first | {"parent" if field_holder else "parent_id": "f" * 40}, *rest],
        **({"a wrong order": [*rest, first]} if field_holder else {}),
    }


def check_forgeries(tree: Tree, rows: list[Json], matches: list[Json]) -> list[str]:
    """Plants errors in correct rows of `accounts` and matches of `balance`, and returns those that are not reported."""
    return [
        f"the comparison accepts a table with {error}"
        for error, forged in list_forgeries(rows, None, "balance").items()
        if not compare_table(tree, "accounts", forged)
    ] + [
        f"the comparison accepts an index with {error}"
        for error, forged in list_forgeries(matches, "fields", "balance").items()
        if not compare_index(tree, "balance", forged)
    ]
