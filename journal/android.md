# The Android artifact

## Problem

The manual said that the SDK avoids what Android lacks, and nothing checked it. Against the signatures of API level 26, it used
`VarHandle`, `Arrays.equals` on ranges, `Stream.toList`, `String.strip` and `CompletableFuture.delayedExecutor`. The jars of SQLite and
Zstandard had no Android libraries, and `okhttp-jvm` is not OkHttp's Android build.

## Options

| Question | Options | Choice |
|---|---|---|
| Minimum level | 21 needs every app to desugar `java.nio.file` and `java.time` | 26, which has both |
| Format | An AAR can declare the level and the permission, but Maven builds one only with an extension. A jar can carry `lib/ABI/*.so` and R8 rules | A jar |
| `VarHandle` and range comparisons | Portable code for all would slow the server's hottest path | Two small classes have a second version in the module `android` |
| SQLite | Android's own would need a second store, and its version varies | The same driver. Version 3.54.1.0 had no `natives-android` jar in the repository, so Android gets 3.53.4.0 |
| Zstandard | Neither 1.6.0-1 nor 1.5.7-17 had an AAR there | 1.5.7-6 |

Since those versions differ from the server's, the SDK's tests run again on the packaged jar with their desktop builds.

No Android SDK, emulator or device was used. docs/android.md lists what that leaves unchecked.
