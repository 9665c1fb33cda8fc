"""After one bit of the replica's index changes, a device omits an order from its lists and totals, without an error.

The bit is in the parent's ID in one entry of the index `nodes_by_parent`. With --control no bit changes.
"""

from support import IS_CONTROL, compare_result, run_check
from tablet_support import open_tablet

ORDER_COUNT = 50
RUNTIMES = ("java",)


def check_totals(workspace):
    cluster = workspace.start_cluster()
    nodes = cluster.commit_operations(
        {"op": "insert", "parent": "/", "name": "orders", "as": "orders"},
        *(
            {"op": "insert", "parent": "$orders", "name": f"order-{index:02}", "fields": {"amount": 100}, "as": str(index)}
            for index in range(ORDER_COUNT)
        ),
    )["nodes"]
    results = []
    for runtime in RUNTIMES:
        tablet = open_tablet(cluster, runtime)
        tablet.run_request("subscribe", paths=["/"])
        tablet.run_request("sync")
        tablet.close_process()

        (file,) = (workspace.root / runtime).glob("replica-*.sqlite")
        content = bytearray(file.read_bytes())
        entry = bytes.fromhex(nodes["orders"]) + b"order-49" + bytes.fromhex(nodes["49"])
        if entry not in content:
            raise RuntimeError(f"{file.name} has no index entry for order-49")
        if not IS_CONTROL:
            content[content.rindex(entry) + 19] ^= 0x80
        file.write_bytes(content)

        tablet = open_tablet(cluster, runtime)
        reply = tablet.send_request("queryTotals", pattern="/orders/*", sum={"amount": "amount"})
        print(f"{runtime}: {reply}")
        results.append("error" in reply or compare_result(f"{runtime}: the count of orders", ORDER_COUNT, reply["groups"][0]["count"]))
    return all(results)


run_check(check_totals)
