package io.nomadtree.server.api;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import io.nomadtree.core.codec.BackingArray;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Estimates how many objects parsing a body would allocate, without allocating them. The size of a
 * body is no bound: two bytes encode an empty message, which can take 76 bytes of heap.
 */
final class ObjectCounter {
  record Estimate(long objectCount, long heapBytes) {}

  /** The least that an object counts. A message with many fields counts more. */
  private static final int BYTES_PER_OBJECT = 56;

  /** A message's header, cached values and presence bits, its padding, and its slot in a list. */
  private static final int MESSAGE_OVERHEAD_BYTES = 40;

  /** A parser keeps an unknown field in a map entry with five lists. */
  private static final int OBJECTS_PER_UNKNOWN_FIELD = 8;

  /** The JSON parser builds a tree of maps before it builds the message. */
  private static final int OBJECTS_PER_JSON_TOKEN = 3;

  /** More than any message has fields. It bounds the memory that detects repeated keys. */
  private static final int MAX_JSON_PROPERTY_COUNT = 100;

  private static final JsonFactory JSON_FACTORY =
      JsonFactory.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .streamReadConstraints(StreamReadConstraints.builder().maxNestingDepth(32).build())
          .build();

  private static final Map<Descriptor, TagTable> TABLES_BY_TYPE = new ConcurrentHashMap<>();

  private static final int WIRE_TYPE_BITS = 3;

  private ObjectCounter() {}

  static Estimate countObjects(BodyFormat format, ByteString body, Descriptor type)
      throws IOException {
    return switch (format) {
      case BINARY ->
          new BinaryWalk(body).countBody(TABLES_BY_TYPE.computeIfAbsent(type, TagTable::new));
      case JSON -> {
        long objectCount = OBJECTS_PER_JSON_TOKEN * countJsonTokens(body);
        yield new Estimate(objectCount, objectCount * BYTES_PER_OBJECT);
      }
    };
  }

  /** Also checks the syntax, because protobuf's parser drops repeated keys and trailing text. */
  private static long countJsonTokens(ByteString body) throws IOException {
    try (JsonParser parser = JSON_FACTORY.createParser(body.newInput())) {
      long tokenCount = 0;
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        JsonStreamContext context = parser.getParsingContext();
        if (context.inRoot() && context.getEntryCount() > 1) {
          throw new IOException("there is more than one JSON value");
        }
        if (context.inObject() && context.getEntryCount() > MAX_JSON_PROPERTY_COUNT) {
          throw new IOException("an object has over " + MAX_JSON_PROPERTY_COUNT + " properties");
        }
        tokenCount += token.isStructEnd() ? 0 : 1;
      }
      return tokenCount;
    } catch (JsonProcessingException e) {
      throw new IOException(e.getOriginalMessage(), e);
    }
  }

  /** The fields of a oneof share one reference and one case number. */
  private static int estimateInstanceBytes(Descriptor type) {
    int byteCount = MESSAGE_OVERHEAD_BYTES + 2 * Integer.BYTES * type.getRealOneofs().size();
    for (FieldDescriptor field : type.getFields()) {
      if (field.getRealContainingOneof() == null) {
        boolean isWide = field.getJavaType() == FieldDescriptor.JavaType.LONG || field.isPackable();
        byteCount += isWide ? Long.BYTES : Integer.BYTES;
      }
    }
    return byteCount;
  }

  /**
   * What each tag of a message type allocates. Asking the descriptor for each field instead took a
   * third of the decoding time. No request type may contain itself.
   */
  private static final class TagTable {

    private final int[] objectCountsByTag;
    private final @Nullable TagTable[] nestedTablesByTag;

    /** By how much an instance of the type exceeds {@link #BYTES_PER_OBJECT}. */
    private final int excessBytes;

    TagTable(Descriptor type) {
      excessBytes = Math.max(0, estimateInstanceBytes(type) - BYTES_PER_OBJECT);
      int maxNumber =
          type.getFields().stream().mapToInt(FieldDescriptor::getNumber).max().orElse(0);
      objectCountsByTag = new int[(maxNumber + 1) << WIRE_TYPE_BITS];
      nestedTablesByTag = new TagTable[objectCountsByTag.length];
      Arrays.fill(objectCountsByTag, OBJECTS_PER_UNKNOWN_FIELD);
      for (FieldDescriptor field : type.getFields()) {
        int firstTag = field.getNumber() << WIRE_TYPE_BITS;
        int wireType = field.getLiteType().getWireType();
        objectCountsByTag[firstTag | wireType] = 0;
        if (wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED || field.isPackable()) {
          objectCountsByTag[firstTag | WireFormat.WIRETYPE_LENGTH_DELIMITED] = 1;
        }
        if (field.getType() == FieldDescriptor.Type.MESSAGE) {
          nestedTablesByTag[firstTag | wireType] = new TagTable(field.getMessageType());
        }
      }
    }
  }

  /** One pass over a binary body. It takes half the time of one with a {@code CodedInputStream}. */
  private static final class BinaryWalk {
    private final byte[] bytes;
    private final int bodyEnd;
    private int position;
    private long excessBytes;

    BinaryWalk(ByteString body) {
      BackingArray array = BackingArray.of(body);
      bytes = array.getBytes();
      position = array.getStart();
      bodyEnd = position + body.size();
    }

    Estimate countBody(TagTable table) throws IOException {
      long objectCount = countMessage(table, bodyEnd);
      return new Estimate(objectCount, objectCount * BYTES_PER_OBJECT + excessBytes);
    }

    private long countMessage(TagTable table, int end) throws IOException {
      long objectCount = 0;
      while (position < end) {
        int tag = readVarint(end);
        boolean isInTable = tag >= 0 && tag < table.objectCountsByTag.length;
        objectCount += isInTable ? table.objectCountsByTag[tag] : OBJECTS_PER_UNKNOWN_FIELD;
        int length = readContentLength(tag, end);
        if (length < 0 || length > end - position) {
          throw new IOException("field " + WireFormat.getTagFieldNumber(tag) + " is truncated");
        }
        TagTable nestedTable = isInTable ? table.nestedTablesByTag[tag] : null;
        if (nestedTable != null) {
          excessBytes += nestedTable.excessBytes;
          objectCount += countMessage(nestedTable, position + length);
        } else {
          position += length;
        }
      }
      return objectCount;
    }

    /** Returns how many bytes of the field remain. */
    private int readContentLength(int tag, int end) throws IOException {
      int wireType = WireFormat.getTagWireType(tag);
      if (wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        return readVarint(end);
      }
      return switch (wireType) {
        case WireFormat.WIRETYPE_VARINT -> {
          readVarint(end);
          yield 0;
        }
        case WireFormat.WIRETYPE_FIXED64 -> Long.BYTES;
        case WireFormat.WIRETYPE_FIXED32 -> Integer.BYTES;
        default ->
            throw new IOException(
                "field %d is a group, or has the invalid wire type %d"
                    .formatted(WireFormat.getTagFieldNumber(tag), wireType));
      };
    }

    /** Returns the low 32 bits, as protobuf's parser does for a tag or a length. */
    private int readVarint(int end) throws IOException {
      return position < end && bytes[position] >= 0 ? bytes[position++] : readLongVarint(end);
    }

    private int readLongVarint(int end) throws IOException {
      long value = 0;
      for (int shift = 0; shift < Long.SIZE && position < end; shift += 7) {
        byte next = bytes[position++];
        value |= (long) (next & 0x7f) << shift;
        if (next >= 0) {
          return (int) value;
        }
      }
      throw new IOException("a varint is truncated or longer than 10 bytes");
    }
  }
}
