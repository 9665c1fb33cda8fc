# An erased source invalidates a queued order

- **Found by:** a model that tested the changed erasures on real processes.
- **How it shows:** an order copies a value under a `copyOf` rule. That source is erased before the order arrives, and the order gets `RULE_VIOLATED`.
- **Open:** skipping the comparison would let a client choose any price, so it was not tried.
- **Test:** `known-issues/privacy/erased_source_invalidates_order.py`, which is expected to fail.
