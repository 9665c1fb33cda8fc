# No single choice restores a set that returns behind a later max

Open. A model's review of the restore tests found it (N9), with `backup/reordered_max_lost`.

- **Symptom:** a field holds 10, a rep sets 5, and the office's `max 8` gives 8. After a restore the `max` returns first and changes nothing, and the `set` waits. Skip leaves 10, and consent gives 5.
- **Today:** the work is in the inbox, and its `later-writes` list the later commits. A person consents, and enters the `max` again in a second transaction.
- **Cause:** the original value is a function of both operations, and a retry can only apply or omit its own.

These options were designed, and none was built.

| Option | Obstacle |
|---|---|
| The `set` writes the recomputed value | That was [0.3.0](../recovered-work.md#problem). An event's operation then differs from its effect. Successors are also overestimated without claims or with wrong clocks, which would become wrong values |
| The retry may append the successors' operations | The server's part is small: a further match in `ClaimResolver`. But the JSON API, the command line and the console have no amendments, so it is a new choice in five places. A repeated `add` would also appear twice in the feed |
| Consent appends them by itself | It changes what existing calls and bulk consents do |

`ResendScriptTest.skipOrConsentRestoresASetThatReturnsBehindALaterMaximum` is expected to fail.
