"""A revert must keep each account's balance equal to its orders, after they have moved to another account with their amounts.

With --control, nothing moves.
"""

from connector_support import read_fields_by_path
from support import IS_CONTROL, compare_result, run_check


def check_reverts(workspace):
    cluster = workspace.start_cluster()

    def check_revert(name, operations, moved_path, moved_amount):
        first, second = f"/{name}/first", f"/{name}/second"
        cluster.commit_operations(
            {"op": "insert", "parent": "/", "name": name},
            {"op": "insert", "parent": f"/{name}", "name": "first", "fields": {"balance": 100}},
            {"op": "insert", "parent": f"/{name}", "name": "second", "fields": {"balance": 0}},
            {"op": "insert", "parent": first, "name": "site"},
            {"op": "insert", "parent": f"{first}/site", "name": "4711", "fields": {"total": 100}},
        )
        transaction_id = cluster.commit_operations(*operations, {"op": "add", "node": first, "field": "balance", "delta": 50})[
            "transaction"
        ]
        if not IS_CONTROL:
            cluster.commit_operations(
                {"op": "move", "node": first + moved_path, "parent": second},
                {"op": "add", "node": first, "field": "balance", "delta": -moved_amount},
                {"op": "add", "node": second, "field": "balance", "delta": moved_amount},
            )
        print(name, cluster.call_api("/v1/revert", {"transaction": transaction_id})["results"][0]["outcome"])
        trees = [read_fields_by_path(cluster, account) for account in (first, second)]
        return compare_result(
            "balances",
            [sum(fields.get("total", 0) for fields in tree.values()) for tree in trees],
            [trees[0][first]["balance"], trees[1][second]["balance"]],
        )

    return all(
        [
            check_revert("amended", [{"op": "add", "node": "/amended/first/site/4711", "field": "total", "delta": 50}], "/site/4711", 150),
            check_revert(
                "line", [{"op": "insert", "parent": "/line/first/site/4711", "name": "2", "fields": {"total": 50}}], "/site/4711", 150
            ),
            check_revert("order", [{"op": "insert", "parent": "/order/first/site", "name": "4712", "fields": {"total": 50}}], "/site", 150),
        ]
    )


run_check(check_reverts)
