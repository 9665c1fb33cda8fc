# The console called a live node "the deleted node"

A lead from a model's reading of the clients, reproduced by the test below.

**How it showed.** A rep moved an order into an account, and the office deleted that account's territory. The refusal's card offered
to replace the order instead of the account, so no retry from the console could commit.

**Cause.** A conflict names the root of the deleted subtree. If the failed operation did not name that root, the card took the
operation's first node. It also ignored live references in values.

**Fix.** If several nodes can have ended, the card reads the last version of each.

**A gap in that fix.** A model's testing of the devices (`console_redirects_merged_parent.mjs`) found that a merged parent, which only forwards an insert,
was offered in place of the ended target of its reference. The card now follows the merges of a parent or a reference's target, and skips it if the survivor is live.
Preferring the node that the conflict's transaction had ended failed, because the verdict can name that merge. The test is "redirects an ended reference target, and not the merged parent".

**Cost.** Those reads, for such cards only. Not timed.

**Test.** "redirects the destination of a move that ended with its ancestor" in `console.test.ts`.
