# The scan of a table without an index skipped intact blocks

Found by one failure of "uploads the intact orders of a table that has lost a block and its index", which lost 12 orders
where fewer than 8 were damaged. It passed in 60 further runs, so the cause was found by reading.

**Cause.** After a damaged block, the scan took the first bytes that looked like restart points for its end. Zeros in a value can look so.
Blocks of equal layout then repeat the wrong guess, up to the table's end.

**Fix.** A guess counts only if an intact block follows it.

**Cost.** One pass over the rest of that table for each wrong guess. No time was measured.

**Test.** "finds the blocks after a lost one in a table of zeros without an index" in `damaged-store.test.ts`. Without the fix it
finds 0 of 19 intact records.
