package io.nomadtree.server.api;

/**
 * The classes into which a node divides the work of syncs. Uploads have a class for each home
 * shard, so that a slow or unavailable shard holds few permits. First syncs have small limits,
 * because each costs as much as tens of other syncs.
 *
 * @param shardId the home shard, or 0 for a download
 */
record SyncClass(Kind kind, int shardId) implements PermitQueue.WorkClass {
  static final SyncClass PAGE = new SyncClass(Kind.PAGE, 0);
  static final SyncClass FIRST_SYNC_PAGE = new SyncClass(Kind.FIRST_SYNC_PAGE, 0);

  private static final int MAX_UPLOAD_COUNT = 16;

  /** Most uploads of a shard arrive at its leader, which needs this many to fill its batches. */
  private static final int MAX_LOCAL_UPLOAD_COUNT = 48;

  private static final int MAX_FIRST_SYNC_PIN_COUNT = 2;
  private static final int MAX_FIRST_SYNC_PAGE_COUNT =
      Math.max(2, Runtime.getRuntime().availableProcessors() / 2);

  enum Kind {
    UPLOAD,
    /** An upload whose home shard this node leads. */
    LOCAL_UPLOAD,
    /** The upload phase of a first sync without transactions, which only writes the pin. */
    FIRST_SYNC_PIN,
    /** One page of a download from a cursor. */
    PAGE,
    FIRST_SYNC_PAGE
  }

  static boolean isDownload(PermitQueue.WorkClass workClass) {
    return workClass.equals(PAGE) || workClass.equals(FIRST_SYNC_PAGE);
  }

  @Override
  public int getMaxActiveCount() {
    return switch (kind) {
      case UPLOAD -> MAX_UPLOAD_COUNT;
      case LOCAL_UPLOAD -> MAX_LOCAL_UPLOAD_COUNT;
      case FIRST_SYNC_PIN -> MAX_FIRST_SYNC_PIN_COUNT;
      case PAGE -> Integer.MAX_VALUE;
      case FIRST_SYNC_PAGE -> MAX_FIRST_SYNC_PAGE_COUNT;
    };
  }

  /** A sync that has started is finished before another one starts. */
  @Override
  public boolean hasPriority() {
    return kind == Kind.PAGE;
  }
}
