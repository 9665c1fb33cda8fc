# A diff has no change from 10.5 to 10.50, as specified

Script: `clients/diff_omits_scale_change`. Reported by a model's testing of the clients.

**How it showed.** After a `set` from 10.5 to 10.50, reads return the new spelling, but `/v1/diff` has no change, and the version in the history has empty `fields`.

**Decision.** It is no bug. A diff lists the nodes that differ, and `tree.proto` defines the equality of decimals: "10.5 equals 10.50".
Guards, observed hashes and `import --update` follow the same definition. The code is unchanged, and docs/back-office.md now repeats the definition.
