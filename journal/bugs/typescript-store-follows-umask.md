# Other users could read a TypeScript store

Found by a model's review of the device stores.

**How it showed.** With the usual umask, a new `DirectoryStorage` had mode 0755. A Java store has 0700.

**Cause.** `mkdir` got no mode.

**Fix.** It gets 0700, also for missing parents. As in Java, an existing directory keeps its mode, which its owner can have chosen.

**Test.** "only its owner can enter the directory of a new store" in `store-access.test.ts`.
