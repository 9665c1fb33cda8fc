# The test of the app's update waits for Chromium

**Found by** `unsent-work.test.ts`, which failed once in a full run on a loaded machine.

**Cause.** The new service worker was installed, but Chromium did not activate it while the former one ran, despite `skipWaiting`. We saw that in 6 of 28 repetitions under load, within 25 s.
Probably a request of the reloaded page reaches the former worker just as it is to stop. The app is not at fault: the former version keeps working until the browser activates the update.

**Fix.** While the update waits, the test stops the former worker, as the browser does later. Its assertions are unchanged. It then passed 24 of 24 repetitions under load, of which 11 stopped the worker.
