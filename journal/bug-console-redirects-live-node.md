# The console called a live node "the deleted node"

A lead from a model's reading of the clients, reproduced by the test below.

**How it showed.** A rep moved an order into an account, and the office deleted that account's territory. The refusal's card offered
to replace the order instead of the account, so no retry from the console could commit.

**Cause.** A conflict names the root of the deleted subtree. If the failed operation did not name that root, the card took the
operation's first node. It also ignored live references in values.

**Fix.** If several nodes can have ended, the card reads the last version of each.

**Cost.** Those reads, for such cards only. Not timed.

**Test.** "redirects the destination of a move that ended with its ancestor" in `console.test.ts`.
