package io.nomadtree.server.shard;

import com.google.protobuf.ByteString;
import io.nomadtree.server.proto.LockTarget;
import java.util.ArrayList;
import java.util.List;

/** The encoding of the locks that one round of an attempt takes on one shard. It is logged. */
public final class PackedLocks {
  private PackedLocks() {}

  /** Appends a lock, whose key must differ from those of the others. */
  public static void write(PackedWriter output, LockKey key, Lock lock) {
    output.writeInt(key.target().getNumber());
    output.writeNode(key.node());
    output.writeText(key.name());
    lock.writeTo(output);
  }

  /** Unless the attempt {@code declaresAllWrites}, it can write to each partition that it locks. */
  static List<LockEntry> decode(ByteString serialized, boolean declaresAllWrites) {
    List<LockEntry> entries = new ArrayList<>();
    for (PackedReader input = new PackedReader(serialized); input.hasNext(); ) {
      LockKey key =
          new LockKey(LockTarget.forNumber(input.readInt()), input.readNode(), input.readText());
      Lock lock = Lock.read(input);
      boolean canHideWrite = key.isPartition() && !declaresAllWrites;
      entries.add(
          new LockEntry(
              key, canHideWrite ? lock.widen(Lock.WRITE, /* isPartition= */ true) : lock));
    }
    return entries;
  }
}
