# Find showed wrong, stale and partial matches

C18, C22. Found by a model, testing the web pages.

**How it showed.** A range of postal codes, which are texts, found nothing. Back lost page 2, a search dropped the `path` of its link, the matches of a dropped index stayed, and a large node showed a part of its fields as all.

**Cause.** The API reads bounds as numbers if it can, and the form had neither `type` nor `path`. The page was component state, and `hasMoreFields` was ignored.

**Fix.** Without a type, the texts within such bounds follow the numbers, from the same snapshot. The form has both inputs, the address has the page, a change of the index repeats the query, and a partial match says so.

**Rejected or failed.** Both types in the API, on paper: `min=100` would give a program every text from "100" on. The first build keyed the request by the parent's address and sent the child's cursor,
which updates one microtask later, so page 2 showed page 1. The test caught that.

**Cost.** One more query for such a range. The API and `query` still need `type=text`, as documented.

**Test.** `console.test.ts`: "a range of digits finds the numbers and then the texts…", "a match says that it shows only a part of its fields", "creates an index…".
