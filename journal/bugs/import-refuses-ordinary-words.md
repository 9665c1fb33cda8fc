# The importer took "Summer hat" for a total

N24. Found by a model, testing [the fix for short subtotals](import-short-totals.md).

**How it showed.** The ranks 1 to 5 stopped the import if the third name was `Summer hat`, `Summary pad` or `Totally nuts`.

**Cause.** A stem such as `summe` counted anywhere in a word. A narrower pattern had been reverted, because it imported subtotals labelled `Summenzeile`.

**Fix.** The stems stay, except in "summer" and "totally". If all numbers of the file are its rows' ranks, that explains the sum, and only a whole word counts.

**Cost.** A subtotal labelled `Summenzeile` is imported, and reported, in a file whose numbers are exactly 1, 2, 3 and so on. `Summary pad` with a chance sum among other numbers is ambiguous, and still stops the import with its line.

**Test.** `ImportKnownIssuesTest`: the three `importsRankWhoseName` tests, `importsAChanceSumWhoseNameIsAnOrdinaryWord`, `rejectsAWordForTotalsAmongRanks`.
