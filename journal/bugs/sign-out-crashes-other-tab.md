# A sign-out could crash another tab in Chromium

- **Found by:** a model's run of "Sign out removes every rep's token and accounts, in every tab" in `app.test.ts`.
- **Symptom:** the second tab crashed in 4 of 110 runs of those steps.
- **Suspected cause:** each `storage` event started a reload. In 67 traced runs the tab made two navigation requests, and both crashes came after the second, before the new page.
- **Fix:** the tab reloads once. The crash is too rare to have proved that this removes it.
- **Failed attempts:** neither bursts of `storage` events nor repeated sign-outs with three tabs in one browser caused a crash.
- **Test:** the one above, which failed now and then. A second model added "the storage events of a sign-out in another tab start one reload", which counts two reloads without the fix.
