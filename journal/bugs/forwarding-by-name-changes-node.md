# Resent work that a merge forwards by name landed on another node

- **Found by:** a model, testing restores, as the part of N7 that its first fix had missed. Script `forwarded_resend_changes_node`.
- **How it showed:** a merge forwarded an order from `/duplicate/current` to `/acme/current`. Another device renamed that node, and inserted a new `current`.
  After a restore the two returned in the other order, both committed, and the order was in the wrong node.
- **Cause:** the forwarding depends on who holds each name below the survivor. The contract, the server and the checker had that conflict only for the last name of an `ensure`, and only in one direction.
- **Fix:** each lookup by recovered work conflicts with a successor that has ended, moved or renamed a holder of that name. It also marks the holder, so that an earlier change of it waits.
  The mark is a flag on the operation's reference entry, because the same operation can write a live reference to that node.
- **Rejected, without a build:** claiming the redirects of the first commit. It would give the original result without a person, but not for the stores of SDK 0.4.0.
- **Cost:** such a resend locks the survivor's partition exclusively, and writes one more record.
- **Limit:** if the forwarded work returns first, it has committed on the earlier holder when the rename waits. A person has to move it.
  By reading, a name whose holder a merge has ended, and which an insert then takes, still has no conflict.
- **Test:** `ForwardedResendScriptTest`.
