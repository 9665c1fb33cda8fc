# TypeScript never rewrote a lost copy of the identity

- **Found by:** a second model's testing of [the kept home key](recovered-order-commits-twice.md) (`identity_copy`).
- **Symptom:** a kill or a full disk interrupted the write of `copies/identity`. The store then worked normally. Later, a whole LevelDB table failed during one open.
  The retry of a recovered order applied its `add` a second time, or the next subject got the order and could commit it.
- **Cause:** the copy was written only when the identity changed.
- **Fix:** opening a subject's store rewrites its copy if that differs, as in Java. The script's four failing cases now pass.
- **Cost:** one or two small reads for each open and each change of the subject. No time was measured.
- **Test:** "an open rewrites a copy of the identity" in `log-recovery.test.ts`, whose three cases failed before the fix.

A second model's testing on real processes found no fault.
