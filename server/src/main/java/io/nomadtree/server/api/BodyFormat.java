package io.nomadtree.server.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import com.google.protobuf.util.JsonFormat;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.protocol.SyncFrame;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The two encodings of the API's messages. */
enum BodyFormat {
  BINARY("application/x-protobuf") {
    @Override
    ByteString convertToBinary(ByteString bytes, Message prototype) {
      return bytes;
    }

    @Override
    ByteString encodeMessage(Message message) {
      return message.toByteString();
    }

    @Override
    ByteString encodeDelimited(Message message) {
      ByteString.Output output = ByteString.newOutput();
      try {
        message.writeDelimitedTo(output);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return output.toByteString();
    }

    // A chunk is not copied, because many devices can share it.
    @Override
    ByteString encodeFrame(SyncFrame frame) {
      int frameSize = frame.getSerializedSize();
      ByteString chunk = frame.getChunk();
      byte[] prefix =
          new byte[CodedOutputStream.computeUInt32SizeNoTag(frameSize) + frameSize - chunk.size()];
      CodedOutputStream output = CodedOutputStream.newInstance(prefix);
      try {
        output.writeUInt32NoTag(frameSize);
        if (frame.hasChunk()) {
          output.writeTag(SyncFrame.CHUNK_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
          output.writeUInt32NoTag(chunk.size());
        } else {
          frame.writeTo(output);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return UnsafeByteOperations.unsafeWrap(prefix).concat(chunk);
    }
  },

  JSON("application/json") {
    @Override
    ByteString convertToBinary(ByteString bytes, Message prototype) throws IOException {
      if (!bytes.isValidUtf8()) {
        throw new IOException("the text is not UTF-8");
      }
      Message.Builder builder = prototype.newBuilderForType();
      JsonFormat.parser().merge(bytes.toStringUtf8(), builder);
      Message message = builder.build();
      ByteString binary = message.toByteString();
      // The binary encoding would silently replace an unpaired surrogate with "?".
      if (!message.equals(prototype.getParserForType().parseFrom(binary))) {
        throw new IOException("a string has an unpaired surrogate");
      }
      return binary;
    }

    @Override
    ByteString encodeMessage(Message message) {
      try {
        return ByteString.copyFromUtf8(
            JsonFormat.printer().omittingInsignificantWhitespace().print(message) + "\n");
      } catch (InvalidProtocolBufferException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    ByteString encodeFrame(SyncFrame frame) {
      return encodeMessage(
          frame.hasChunk()
              ? SyncFrame.newBuilder().setChanges(Chunks.decode(frame.getChunk())).build()
              : frame);
    }
  };

  private final String mediaType;

  BodyFormat(String mediaType) {
    this.mediaType = mediaType;
  }

  /** Returns the format of a Content-Type header, whose parameters are ignored. */
  static Optional<BodyFormat> findByContentType(@Nullable String contentType) {
    String requestedType = contentType == null ? "" : contentType.split(";", 2)[0].strip();
    for (BodyFormat format : values()) {
      if (format.mediaType.equalsIgnoreCase(requestedType)) {
        return Optional.of(format);
      }
    }
    return Optional.empty();
  }

  String getMediaType() {
    return mediaType;
  }

  abstract ByteString convertToBinary(ByteString bytes, Message prototype) throws IOException;

  abstract ByteString encodeMessage(Message message);

  /** Returns {@code message} with its delimiter in a stream. */
  ByteString encodeDelimited(Message message) {
    return encodeMessage(message);
  }

  /** Returns {@code frame} with its delimiter in a sync reply. */
  abstract ByteString encodeFrame(SyncFrame frame);
}
