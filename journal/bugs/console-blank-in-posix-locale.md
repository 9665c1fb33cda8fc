# The console was blank if `navigator.language` was no language tag

Script: `clients/console_blank_in_posix_locale`. Found by a model's testing of the clients.

**How it showed.** WebKitGTK in the locale C.UTF-8 showed a blank page, and kept the token in the address bar.

**Cause.** uPlot passes `navigator.language`, there `C`, to `Intl.NumberFormat` while its module loads, which throws.

**Fix.** `language-fallback.ts` loads before uPlot, and replaces an invalid value with `en`. No other code of the pages reads the property.

**Cost.** None.

**Test.** "the console starts if navigator.language is not a language tag" in `web/test/sign-in.test.ts`.

A second model's testing reran the script in WebKitGTK, and it passed.
