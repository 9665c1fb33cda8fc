# The history of a reused path selected a later node

Script: `tree/history_of_reused_path`. Found by a model's testing of the tree area.

**How it showed.** With `to` before the reuse, the reply was "has never existed".

**Cause.** The last holder of the name was read at the latest timestamp.

**Fix.** It is read at `to`.

**Cost.** None is known.

**Test.** `ReusedPathTest`.
