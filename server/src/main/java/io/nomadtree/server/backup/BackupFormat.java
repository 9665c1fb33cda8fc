package io.nomadtree.server.backup;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;

/**
 * The version of a backup. The nodes write and read its pages, and the command writes and checks
 * the version in its manifest, so both must have the same one.
 */
public final class BackupFormat {
  /**
   * Version 2 adds packed blocks, version 3 the headers of server-side merges and retries, and
   * version 4 the records of data directory 5.
   */
  public static final int VERSION = 4;

  private BackupFormat() {}

  /** Throws {@code UNSUPPORTED_VERSION} if they differ. Releases before 0.3.0 send 0. */
  public static void checkVersions(int commandVersion, int nodeVersion) {
    if (commandVersion != nodeVersion) {
      throw new NomadtreeException(
          ErrorCode.UNSUPPORTED_VERSION,
          "the command has backup format %s and the cluster has %s; use the cluster's release"
              .formatted(formatVersion(commandVersion), formatVersion(nodeVersion)));
    }
  }

  private static String formatVersion(int version) {
    return version == 0 ? "3 or earlier" : Integer.toUnsignedString(version);
  }
}
