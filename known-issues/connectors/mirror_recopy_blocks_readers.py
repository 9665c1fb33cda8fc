"""During `--recopy` with one more column, a report must see the former rows. It has a lock_timeout of 1 s.

--control repeats the copy with the same mapping.
"""

import time

from postgres_support import Mirror, Postgres, insert_accounts
from support import IS_CONTROL, LAUNCHER, compare_result, run_check

ACCOUNT_COUNT = 200_000


def check_readers(workspace):
    cluster = workspace.start_cluster("--archive", "none")
    for start_index in range(0, ACCOUNT_COUNT, 20_000):
        insert_accounts(cluster, {f"a{index}": {"balance": 1} for index in range(start_index, start_index + 20_000)})
    with Postgres(workspace) as postgres:
        Mirror(cluster, {"balance": "numeric"}).run_once()
        mirror = Mirror(cluster, {"balance": "numeric", **({} if IS_CONTROL else {"phone": "text"})})
        process = workspace.start_process([LAUNCHER, *mirror.arguments, "--recopy", "--cluster", cluster.directory])
        errors, query_count, start_time = [], 0, time.monotonic()
        while process.poll() is None and time.monotonic() - start_time < 120:
            result = postgres.run_query("SET lock_timeout = '1s'; SELECT sum(balance) FROM nomadtree.accounts", check=False)
            query_count += 1
            if result.stdout.split()[-1:] != [str(ACCOUNT_COUNT)]:
                errors.append(result.stderr.split("\n")[0])
        if process.poll() != 0:
            raise RuntimeError(f"the copy has the exit code {process.poll()}")
        print(f"{len(errors)} of {query_count} reports failed during {time.monotonic() - start_time:.1f} s")
        return compare_result("errors of the reports", set(), set(errors))


run_check(check_readers)
