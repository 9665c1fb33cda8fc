package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.server.proto.StoredFieldVersion;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.RangeCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Turns field writes into serialized {@link StoredFieldVersion}s, each with its absolute value.
 * Writes under a shared lock can arrive out of timestamp order, so a write also recomputes the
 * versions that follow it.
 */
final class VersionMerger {
  private VersionMerger() {}

  /**
   * Returns the versions that {@code writes} add or change, oldest first. A write that already has
   * its version changes nothing, unless it is relative and has its result.
   *
   * @param stored oldest first: the last version before the first write and all later ones. It can
   *     be empty if the field is as that write's coordinator read it
   * @param writes to one field, in commit order
   */
  static List<ByteString> merge(List<ByteString> stored, List<EncodedFieldWrite> writes) {
    List<ByteString> versions = new ArrayList<>(stored.size() + writes.size());
    versions.addAll(stored);
    // The versions above the current write. Each is rebased when it returns to versions.
    Deque<ByteString> later = new ArrayDeque<>(0);
    int firstChanged = Integer.MAX_VALUE;
    for (EncodedFieldWrite write : writes) {
      while (!later.isEmpty() && new EncodedVersion(later.getFirst()).compareTo(write) <= 0) {
        appendVersion(versions, later.removeFirst(), firstChanged);
      }
      EncodedVersion previous = null;
      while (!versions.isEmpty()) {
        previous = new EncodedVersion(versions.getLast());
        if (previous.compareTo(write) <= 0) {
          break;
        }
        previous = null;
        later.addFirst(versions.removeLast());
      }
      boolean isRepeated = previous != null && previous.compareTo(write) == 0;
      if (isRepeated && write.isRelative() && !write.needsPreviousValue()) {
        // A migration has repeated a write whose predecessor it did not find.
        versions.removeLast();
        isRepeated = false;
      }
      if (!isRepeated) {
        firstChanged = Math.min(firstChanged, versions.size());
        versions.add(write.encodeVersion(previous));
      }
    }
    for (ByteString version : later) {
      appendVersion(versions, version, firstChanged);
    }
    return versions.subList(Math.min(firstChanged, versions.size()), versions.size());
  }

  private static void appendVersion(
      List<ByteString> versions, ByteString version, int firstChanged) {
    versions.add(
        versions.size() <= firstChanged
            ? version
            : parse(version).rebase(parse(versions.getLast()).value()).toStored().toByteString());
  }

  /** Returns the {@code stored} argument of {@link #merge}, from an index. */
  static List<ByteString> readVersionsFrom(RangeCursor index, EncodedFieldWrite write) {
    byte[] prefix = TreeKeys.createVersionsPrefix(write.getCell());
    List<ByteString> versions = new ArrayList<>(2);
    for (index.seek(prefix); index.isWithin(prefix); index.next()) {
      versions.add(UnsafeByteOperations.unsafeWrap(index.getValue()));
      if (new EncodedVersion(versions.getLast()).compareTo(write) < 0) {
        break;
      }
    }
    return versions.reversed();
  }

  private static FieldVersion parse(ByteString version) {
    return FieldVersion.of(Messages.parse(StoredFieldVersion.parser(), version));
  }
}
