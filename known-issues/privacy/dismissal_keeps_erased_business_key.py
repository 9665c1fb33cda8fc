"""Once the state is erased, no stored transaction may have the name that was the business key of erased work.

A rep adds a contact offline, with its e-mail address as the name and the business key. The account is erased, the
contact is refused, and the office dismisses it, as the report demands.
--control commits the contact before the erasure.
"""

import json

from privacy_support import call_checked, complete_erasure, create_insert, open_synced_device, save_transaction, start_erasure, sync_device
from support import IS_CONTROL, compare_result, run_check

ADDRESS = "kari.nordmann@example.com"


def check_business_key(workspace):
    cluster = workspace.start_cluster()
    cluster.commit_operations(create_insert("/", "acme"))
    device = open_synced_device(cluster, "tablet", ["/"])
    transaction = save_transaction(
        device, create_insert("/acme", ADDRESS, phone="555-0100"), metadata={"label": "contact", "businessKey": ADDRESS}
    )
    if IS_CONTROL:
        sync_device(device)
    erasure_id = start_erasure(cluster, "/acme")
    if not IS_CONTROL:
        sync_device(device)
        cluster.run_command("transactions", "dismiss", transaction)
    complete_erasure(cluster, erasure_id, device)
    events = [event for event in call_checked(cluster, "/v1/feed")["events"] if ADDRESS in json.dumps(event)]
    return compare_result("the metadata of the events with the address", [], [event["metadata"] for event in events])


run_check(check_business_key)
