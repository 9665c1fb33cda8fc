# A checked exception from the token supplier blocked saves

Found by a model's testing of the Java SDK, with the script `checked_token_error_blocks_saves`.

**How it showed.** Offline, a supplier threw an undeclared `IOException`, as Kotlin code does. Saves and `Device.open` failed,
and both threads of `LiveSync` ended.

**Cause.** Only `RuntimeException` was caught. A failure listener that threw also ended a thread.

**Fix.** Both places catch every exception, and the failure listener is called like the other listeners. No cost is known.

**Test.** `TokenSupplierTest`.
