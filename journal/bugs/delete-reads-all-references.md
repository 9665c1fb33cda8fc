# A delete read all references to its nodes

- **Found by:** a model, testing storage and read paths, and another, testing limits. Script `engine/delete_of_referenced_node_exhausts_heap`.
- **How it showed:** a device deleted five nodes that 3.2 million live references named. The leader exited with `OutOfMemoryError`, and the resend ended the next one.
- **Cause:** the tree's reader returned all references of a node as one list, and no limit counted it. The query for a subtree could not leave them out, although the hash of a delete, which reads from timestamp 0, needs none.
  An erasure and a revert listed them too. An erasure also read all versions of an indexed field and all values of a node, and each insert all former holders of its name.
- **Fix:** the tree's readers return an iterator, call an action or take a limit, and a participant counts each child, reference and field name before it reads the next.
  A query carries a `ListSelection`. The hash selects no references. The guard of references selects the newest 1,024, and 64 times as many while none refuses, so its verdict is the same as with all of them.
  The guards of recovered work select the presence marks and the changed children. A node of 0.4.0 ignores the selection and sends a superset, and its own queries select everything.
- **Failed attempt:** the first fix counted children only by their encoded size. A device's delete of a node with 1.2 million `spread` children then still cost a node of 1 GiB its leadership, and got no verdict,
  because each listed child becomes a lock and a query. An attempt now takes at most 200,000 of those, which is more than the effects of a delete allow.
- **Rejected:** counting the references only. The delete would have become `invalid`, or reported unobserved data falsely.
- **Cost:** a further round if over 2,048 references lie above the base and the newest are out of date. The lists of one attempt are limited to 48 MiB, where they shared the 120 MiB of all facts or were not counted.
  A node of 0.4.0 that leads or coordinates still has the bug.
- **Test:** `ManyReferencesScriptTest`, `FactReaderTest`, `WorkingTreeTest`, `EdgeReaderTest`. No test bounds the heap of the erasure's and the revert's readers.
