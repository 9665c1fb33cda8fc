# An expired or revoked link replaced a sign-in of the rep app

Script: `clients/app_invalid_link_replaces_sign_in`. Found by a model's testing of the clients.

**How it showed.** After an expired link was opened offline, or a revoked subject's link online, the app showed "Not syncing".

**Cause.** Offline, `isValidReplacement` compared only the lengths of the signatures. Online it rejected only status 401, and `DEVICE_REVOKED` has 403.

**Fix.** It rejects that code. Offline, it rejects a token that has expired by the tablet's clock and expires before the stored one.
The second condition keeps a clock that is ahead from rejecting a renewal.

**Cost.** None.

**Test.** "a link that is %s does not replace a sign-in" in `web/test/sign-in.test.ts`.

A second model's testing reran the script, and found no bug with six valid and two invalid links in Chromium, offline or with a clock that is ahead among them.
