"""The manual's query for unconverted values must work if another column of a row has U+0000. --control leaves it out."""

from postgres_support import Mirror, Postgres, insert_accounts
from support import IS_CONTROL, compare_result, run_check


def check_query(workspace):
    with Postgres(workspace) as postgres:
        cluster = workspace.start_cluster()
        insert_accounts(cluster, {"acme": {"total": "on request"}, "bolt": {"barcode": "4006381" + ("" if IS_CONTROL else "\0")}})
        Mirror(cluster, {"total": "numeric", "barcode": "text"}).run_once()
        result = postgres.run_query(
            "SELECT node_name FROM nomadtree.accounts WHERE total IS NULL AND source_values -> 'total' IS NOT NULL", check=False
        )
        print(result.stderr, end="")
        return compare_result("the accounts with an unconverted total", "acme", result.stdout.strip())


run_check(check_query)
