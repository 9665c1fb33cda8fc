# The rep app lost a notice when the browser was killed

Found by a model's testing of the web pages, with the script `notice_lost_after_browser_kill`.

**How it showed.** The office dismissed an order, and the browser was killed 2 s after the notice appeared. After the restart
the app said that all work was committed. Drafts and a sign-out had the same window.

**Cause.** Chromium writes `localStorage` seconds later, but the SDK deletes the refusal with strict durability.

**Fix.** Each change also goes to IndexedDB with a revision, and a start repeats those that `localStorage` lacks. The store's
writes wait for that copy. Tokens are not copied, only their removal.

**What failed.** A model's test of the first fix found three gaps. A kill undid a sign-in, so the app started as the former rep
(`kill_restores_former_rep`); the rep's name is now copied too. A hold's notice followed its verdict, so a kill between them lost it
(`hold_notice_lost_after_kill`), and a resumed tab wrote it again (`frozen_tab_repeats_notice`). The app now uses a commit listener,
which runs only in the tab that syncs, before the verdict is stored.

**Rejected by reading.** If the SDK awaited its resolution listeners, one that awaits a sync would deadlock.

**Cost.** One IndexedDB write for each change of a draft or notice. No time was measured.

**Test.** "a notice, a draft and a sign-out outlast a kill that sets localStorage back" and the two tests after it in `app.test.ts`.
