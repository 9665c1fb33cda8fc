"""A text of 4,000 characters in a column with a user's index must not stop the mirror. --control uses 40 characters."""

import base64
import random

from archive_support import describe_result
from postgres_support import Mirror, Postgres, insert_accounts
from support import IS_CONTROL, compare_result, run_check

LONG_TEXT = base64.b64encode(random.Random(1).randbytes(3000)).decode()


def check_mirror(workspace):
    with Postgres(workspace) as postgres:
        cluster = workspace.start_cluster()
        insert_accounts(cluster, {"acme": {"website": "acme.example"}})
        mirror = Mirror(cluster, {"website": "text"})
        mirror.run_once()
        postgres.run_query("CREATE INDEX ON nomadtree.accounts (website)")
        insert_accounts(cluster, {"bolt": {"website": LONG_TEXT[:40] if IS_CONTROL else LONG_TEXT}})
        insert_accounts(cluster, {"crane": {"website": "crane.example"}})
        for arguments in ([], [], ["--recopy"]):
            print(arguments, describe_result(mirror.run_once(*arguments, check=False)))
        return compare_result(
            "the rows of the later account", "1", postgres.query_text("SELECT count(*) FROM nomadtree.accounts WHERE node_name = 'crane'")
        )


run_check(check_mirror)
