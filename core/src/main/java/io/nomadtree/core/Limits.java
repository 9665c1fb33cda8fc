package io.nomadtree.core;

/** The input limits of docs/reference/limits.md. The SDK and the server both enforce them. */
public final class Limits {
  /** Raise it whenever a node of the previous release would misread a sync of this one. */
  public static final int PROTOCOL_VERSION = 3;

  /** Devices stay offline across an upgrade, so a node accepts the syncs of earlier SDKs. */
  public static final int OLDEST_PROTOCOL_VERSION = 1;

  public static final int MAX_NAME_BYTES = 255;
  public static final int MAX_TEXT_BYTES = 1 << 20;
  public static final int MAX_DECIMAL_LENGTH = 100;
  public static final int MAX_FIELDS_PER_INSERT = 10_000;
  public static final int MAX_OPERATIONS_PER_TRANSACTION = 250_000;

  /** The fields of all inserts, plus the entries of all {@code otherwise} lists. */
  public static final int MAX_NESTED_FIELDS_PER_TRANSACTION = 500_000;

  public static final int MAX_TRANSACTION_BYTES = 16 << 20;

  /** A retry adds a {@code resolve} to the operations of the first attempt. */
  public static final int MAX_OPERATIONS_PER_RETRY = MAX_OPERATIONS_PER_TRANSACTION + 1;

  /** A retry adds under 30 bytes to each operation: a flag, and the ID of an inserted node. */
  public static final int MAX_RETRY_BYTES = 24 << 20;

  public static final int MAX_METADATA_BYTES = 1024;
  public static final int MAX_DEPTH = 128;
  public static final int MAX_EPOCH_ORIGINS = 1000;

  /** Subscriptions plus their excluded paths. */
  public static final int MAX_SUBSCRIPTION_PATHS = 10_000;

  /** A value that a sync request names by its digest. */
  public static final int MAX_NAMED_VALUE_BYTES = 1 << 20;

  /** Applies to a request body before and after decompression. */
  public static final int MAX_REQUEST_BYTES = 32 << 20;

  private Limits() {}
}
