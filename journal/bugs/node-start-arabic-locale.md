# A node did not start in a locale with other digits

Script: `field/node_start_arabic_locale`. Found by a model's testing of the field area.

**How it showed.** Under `ar_EG` it took its data directory for that of another cluster, or RocksDB rejected
its options.

**Cause.** `formatted` uses the default locale.

**Fix.** Nodes and commands set the default locale to the root one.

**Cost.** None is known.

**Test.** `ProcessEnvironmentTest.startsNodeInALocaleWithOtherDigits`.
