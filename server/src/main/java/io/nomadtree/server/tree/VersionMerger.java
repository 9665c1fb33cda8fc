package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.server.proto.StoredFieldVersion;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.RangeCursor;
import java.util.ArrayList;
import java.util.List;

/**
 * Turns field writes into serialized {@link StoredFieldVersion}s, each with its absolute value.
 * Writes under a shared lock can arrive out of timestamp order, so a write also recomputes the few
 * versions that follow it.
 */
final class VersionMerger {
  private VersionMerger() {}

  /**
   * Returns the versions that {@code writes} add or change, oldest first. A write that already has
   * its version changes nothing.
   *
   * @param stored oldest first: the last version before the first write and all later ones. It can
   *     be empty if the field is as that write's coordinator read it
   * @param writes to one field, in commit order
   */
  static List<ByteString> merge(List<ByteString> stored, List<EncodedFieldWrite> writes) {
    List<ByteString> versions = new ArrayList<>(stored.size() + writes.size());
    versions.addAll(stored);
    int firstChanged = Integer.MAX_VALUE;
    for (EncodedFieldWrite write : writes) {
      int index = versions.size();
      EncodedVersion previous = null;
      for (; index > 0; index--) {
        previous = new EncodedVersion(versions.get(index - 1));
        if (previous.compareTo(write) <= 0) {
          break;
        }
        previous = null;
      }
      if (previous != null && previous.compareTo(write) == 0) {
        continue;
      }
      versions.add(index, write.encodeVersion(previous));
      firstChanged = Math.min(firstChanged, index);
      for (int i = index + 1; i < versions.size(); i++) {
        versions.set(
            i,
            parse(versions.get(i))
                .rebase(parse(versions.get(i - 1)).value())
                .toStored()
                .toByteString());
      }
    }
    return versions.subList(Math.min(firstChanged, versions.size()), versions.size());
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
