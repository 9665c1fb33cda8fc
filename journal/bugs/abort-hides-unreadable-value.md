# An abort hid that a browser's value was unreadable

- **Found by:** a run of all tests beside other load. In `browser-missing-files.test.ts`, an open failed once with `AbortError`, and not for its unreadable key.
- **Cause,** by reading: Chromium loads a large value after its request has run. If that fails before the commit, the error event reaches the transaction, whose own error is still null.
  `IndexedDbCache` waited for the transaction first, and so reported the library's generic abort. That open kept all data, but did not try the key's other copies.
- **Fix:** a generic abort gives way to the request's error. It costs nothing.
- **Test:** that file. The order of the two events cannot be forced, so it shows the bug only now and then.

Before the fix, 6 of 1,500 reads of a missing file gave `AbortError`. "each read of a missing file reports that cause" in `browser-missing-files.test.ts` repeats that loop.
