package io.nomadtree.server.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.codec.WireWriter;
import io.nomadtree.server.replication.proto.Entry;
import io.nomadtree.server.storage.StorageException;
import java.util.HexFormat;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Parses and encodes stored records and messages without copying their payloads. */
final class Records {
  private Records() {}

  /** The {@code bytes} fields of the result share memory with {@code encoded}. */
  static <T> T parse(Parser<T> parser, ByteString encoded) throws InvalidProtocolBufferException {
    CodedInputStream input = encoded.newCodedInput();
    input.enableAliasing(true);
    return parser.parseFrom(input);
  }

  /** The result shares memory with the payload, which is its last field. */
  static ByteString encodeEntry(Entry entry) {
    if (!entry.hasPayload()) {
      return entry.toByteString();
    }
    ByteString otherFields = entry.toBuilder().clearPayload().build().toByteString();
    ByteString payload = entry.getPayload();
    byte[] head =
        new WireWriter(otherFields.size() + WireWriter.computeVarintSize(payload.size()))
            .addContent(otherFields)
            .beginField(Entry.PAYLOAD_FIELD_NUMBER, payload.size())
            .build();
    return UnsafeByteOperations.unsafeWrap(head).concat(payload);
  }

  static <T> Optional<T> read(
      Function<byte[], byte @Nullable []> store, byte[] key, Parser<T> parser) {
    byte[] value = store.apply(key);
    if (value == null) {
      return Optional.empty();
    }
    try {
      return Optional.of(parse(parser, UnsafeByteOperations.unsafeWrap(value)));
    } catch (InvalidProtocolBufferException e) {
      throw new StorageException(
          "Cannot parse the value of key=" + HexFormat.of().formatHex(key), e);
    }
  }
}
