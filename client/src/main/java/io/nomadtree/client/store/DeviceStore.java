package io.nomadtree.client.store;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a device keeps: metadata, outbox, staged download and replica.
 *
 * <p>The SDK calls one method at a time, from any thread. Each write is atomic, is durable when it
 * returns, and replaces the metadata with its {@code state}. A chunk is in the encoding of {@link
 * io.nomadtree.core.codec.Chunks}. Failures are {@link StoreException}s.
 */
public interface DeviceStore extends Replica, AutoCloseable {
  /** Returns the last state written, or the default instance. */
  DeviceState readState();

  /** Returns up to {@code maxCount} entries from {@code firstSequence} on, in sequence order. */
  List<OutboxEntry> readEntries(long firstSequence, int maxCount);

  /** Returns the entry whose transaction ID has {@code nonce}, or null. */
  @Nullable OutboxEntry findEntry(long nonce);

  /**
   * Returns, in sequence order, the entries that a repair can have dropped and that are readable
   * now. They can include current and deleted ones.
   */
  default List<OutboxEntry> readReplacedEntries() {
    return List.of();
  }

  /** Adds {@code entries}, replacing those with the same sequence numbers. */
  void writeEntries(DeviceState state, List<OutboxEntry> entries);

  /** Removes entries that the SDK no longer retains. */
  void deleteEntries(List<Long> sequences);

  /** Appends {@code chunks} to the staged download. The replica does not change. */
  void stageChunks(DeviceState state, List<ByteString> chunks);

  void discardStagedChunks(DeviceState state);

  /**
   * Applies the staged chunks and then {@code lastChunks} to the replica as one download, in the
   * order that {@link io.nomadtree.protocol.Changes} specifies, and discards the staged chunks.
   *
   * @param clearsReplica whether to remove all nodes first
   */
  void applyDownload(DeviceState state, List<ByteString> lastChunks, boolean clearsReplica);

  /** Removes the replica and the staged chunks, so that no file keeps their bytes. */
  default void eraseReplica(DeviceState state) {
    discardStagedChunks(readState().toBuilder().clearResumeToken().build());
    applyDownload(state, List.of(), /* clearsReplica= */ true);
  }

  /**
   * Rewrites the files, so that none keeps data that has been replaced or deleted. The SDK calls it
   * after an erasure. A store that has files must override it.
   */
  default void purgeFiles() {}

  /**
   * Clears the state's cursor if the replica is damaged, so that the next download replaces it. The
   * SDK calls it before each download.
   */
  default void verifyReplica() {}

  /** Returns null, as by default, if the store cannot hold attachments. */
  default @Nullable AttachmentStorage findAttachmentStorage() {
    return null;
  }

  /** Returns whether files hold downloaded data although the state has no scope. */
  default boolean hasUnreadableReplica() {
    return false;
  }

  /**
   * Opens or creates the separate store of another token subject who uses this device. The SDK
   * closes it before this one. The default throws, so that only one subject can use the store.
   */
  default DeviceStore openSubjectStore(String subject) {
    throw new StoreException(
        "the store belongs to token subject \""
            + readState().getSubject()
            + "\", and has no separate store for \""
            + subject
            + "\"",
        null);
  }

  @Override
  void close();
}
