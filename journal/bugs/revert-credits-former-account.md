# A revert credits the former account of a moved order

- **Found by:** a model that tested the changed reverts on real processes.
- **How it shows:** an order, or its container, has moved to another account together with its amount. The revert of the order deletes it there, and takes the amount from the former account.
- **Open:** no fix has been tried.
- **Test:** `known-issues/connectors/revert_credits_former_account.py`, which is expected to fail.
