# A resent order went on hold without a notice

Found by a model's testing of the web pages, with the script `resend_hold_has_no_notice`.

**How it showed.** After a restore, others used the stock and the credit before a tablet resent its acknowledged order. The order
went on hold, and the outbox said only that all work was committed.

**Cause.** The app looked a verdict's transaction up among the pending ones, and a resent one is not pending.

**Fix.** The TypeScript SDK's `addCommitListener` reports each commit with its transaction. A resend without a fallback removes the earlier notice.

**Cost.** A resend that is on hold again is announced again.

**Test.** The restore case of `server-faults.test.ts`.
