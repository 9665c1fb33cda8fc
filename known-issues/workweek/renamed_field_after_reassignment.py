"""A retry must apply an order under its field's new name, also if the account has moved since the order was saved.

--control does not move the account.
"""

from support import IS_CONTROL, compare_result, run_check
from workweek_support import create_add, create_insert, issue_token, open_synced_device, read_fields, save_transaction, sync_device


def check_retry(workspace):
    cluster = workspace.start_cluster()
    cluster.commit_operations(create_insert("/", "west"), create_insert("/", "east"), create_insert("/west", "acme"))
    device = open_synced_device(cluster, "tablet", ["/west"], "--token-file", issue_token(cluster, "rep", "--write", "/west"))
    order_id = save_transaction(device, create_insert("/west/acme", "4711", total=9), create_add("/west/acme", "revenue", 9))
    if not IS_CONTROL:
        cluster.commit_operations({"op": "move", "node": "/west/acme", "parent": "/east"})
    cluster.call_api("/v1/rules/set", {"rules": [{"path": "/*/*", "fields": {"revenue": {"renamedTo": "turnover"}}}]})
    if sync_device(device)[0]["error"]["code"] != "RULE_VIOLATED":
        raise RuntimeError("the order did not violate the rule")
    for arguments in (("retry", order_id, "--dry-run"), ("bulk", "retry", "--reason", "RULE_VIOLATED"), ("retry", order_id)):
        result = cluster.run_command("transactions", *arguments, check=False)
        print(f"transactions {' '.join(arguments)}: exit code {result.returncode}\n{result.stdout}")
    return compare_result(
        "fields of the account after the retries", {"turnover": 9}, read_fields(cluster, "/west/acme" if IS_CONTROL else "/east/acme")
    )


run_check(check_retry)
