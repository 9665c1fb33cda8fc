package io.nomadtree.importer;

import io.nomadtree.protocol.ReadResponse;
import org.jspecify.annotations.Nullable;

/**
 * What the operator states about the order of an update and the work that devices resend after a
 * restore.
 *
 * @param precedesResends whether the update may run before any resend
 * @param resentEpoch the epoch in which the stores that are newer than the backup have synced. It
 *     names one restore, so an option that stays in a script does not apply to the next one
 */
public record ResendOrder(boolean precedesResends, @Nullable Integer resentEpoch) {
  public static final ResendOrder UNKNOWN = new ResendOrder(false, null);

  /**
   * Throws unless an update may change or delete nodes.
   *
   * @param status the response to a read with {@code checks_resends}
   */
  void checkUpdate(ReadResponse status) {
    if (precedesResends || !status.getAwaitsResends()) {
      return;
    }
    String risk =
        "so the update could delete the parents of their orders, or count their additions twice";
    String alternative = "or pass --before-resends if the file sets no field that devices add to";
    if (status.getAwaitsKnownStore()) {
      throw new IllegalStateException(
          "this run changed nothing: some devices have not resent their work since a restore, %s; import a current file once they have synced or are retired, %s"
              .formatted(risk, alternative));
    }
    if (resentEpoch == null || resentEpoch != status.getEpoch()) {
      throw new IllegalStateException(
          "this run changed nothing: the cluster cannot tell whether devices that were set up after its backup have resent their work, %s; once they have synced, import a current file with --after-resends %d, %s"
              .formatted(risk, status.getEpoch(), alternative));
    }
  }
}
