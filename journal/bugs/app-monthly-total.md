# The app's monthly total was wrong

P13 to P15. Found by a model, testing the web pages.

**How it showed.** It kept January on February 1, counted an order of January 31 in Portland for February, and showed "$0.00" beside an order in the outbox after an offline sign-in.

**Cause.** The month was computed in UTC, and only during a render. Without a replica, the query has no account to find orders under.

**Fix.** The query takes the bounds of the local month, which the app checks each second. There is no total before the first download.

**Cost.** One timer.

**Test.** `app.test.ts`: "the monthly total follows the tablet's calendar". `full-storage.test.ts`: "a sign-out erases the accounts…".
