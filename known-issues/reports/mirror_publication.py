"""The mirror must work in a database that publishes all tables for logical replication. --control has no publication."""

from archive_support import describe_result
from postgres_support import Mirror, Postgres, insert_accounts
from support import IS_CONTROL, compare_result, run_check


def check_mirror(workspace):
    with Postgres(workspace) as postgres:
        cluster = workspace.start_cluster()
        insert_accounts(cluster, {"acme": {"balance": 1}})
        mirror = Mirror(cluster, {"balance": "numeric"})
        mirror.run_once()
        if not IS_CONTROL:
            postgres.run_query("CREATE PUBLICATION warehouse FOR ALL TABLES")
        insert_accounts(cluster, {"bolt": {"balance": 2}})
        for arguments in ([], ["--recopy"]):
            print(arguments, describe_result(mirror.run_once(*arguments, check=False)))
        return compare_result("the row count", "2", postgres.query_text("SELECT count(*) FROM nomadtree.accounts"))


run_check(check_mirror)
