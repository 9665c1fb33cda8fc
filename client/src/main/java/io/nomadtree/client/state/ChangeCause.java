package io.nomadtree.client.state;

/** Why the local view, the outbox or the list of refusals changed. */
public enum ChangeCause {
  /** A transaction is durable in the outbox. It is not committed yet. */
  TRANSACTION_SAVED,
  /** Verdicts arrived, or the server reported that a refusal was resolved. */
  VERDICTS_RECEIVED,
  /** The replica moved to a new watermark. */
  DOWNLOAD_APPLIED,
  CACHE_RESET,
  /** A part of the replica is unreadable. The next sync downloads the whole replica again. */
  REPLICA_DAMAGED,
  /** The token has another subject, whose outbox and replica the device now shows. */
  SUBJECT_CHANGED,
  /** A sync found lost transactions in pages that are readable again. They become refusals. */
  RETRY_QUEUED,
  /** The next sync requests other subscriptions. */
  SUBSCRIPTIONS_CHANGED
}
