package io.nomadtree.server.shard;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.tree.FieldVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link FieldQuery}.
 *
 * @param versions newest first, without the value that the insert gave
 * @param initialValue that value if there are fewer versions than the limit, or else null
 */
public record FieldFact(List<FieldVersion> versions, @Nullable Value initialValue) {
  public static FieldFact read(PackedReader input) {
    int versionCount = input.readInt();
    List<FieldVersion> versions = List.of();
    if (versionCount > 0) {
      FieldVersion[] array = new FieldVersion[versionCount];
      for (int i = 0; i < versionCount; i++) {
        array[i] = FieldVersion.read(input.readMessage());
      }
      versions = List.of(array);
    }
    return new FieldFact(versions, input.readBoolean() ? input.readValue() : null);
  }

  /** Encodes an answer. Versions and the value are copied as stored. */
  static void write(
      PackedWriter output, List<ByteString> storedVersions, @Nullable ByteString initialValue) {
    output.writeInt(storedVersions.size());
    for (int i = 0; i < storedVersions.size(); i++) {
      output.writeBytes(storedVersions.get(i));
    }
    output.writeBoolean(initialValue != null);
    if (initialValue != null) {
      output.writeBytes(initialValue);
    }
  }

  /** Returns whether this tells more than another answer for the same field and timestamp. */
  public boolean isMoreCompleteThan(FieldFact other) {
    return initialValue != null || versions.size() > other.versions.size();
  }
}
