package io.nomadtree.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdOutputStream;
import com.google.protobuf.ByteString;
import io.nomadtree.core.Limits;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Add;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Expect;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Value;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class RequestDecoderTest {
  private static final RequestDecoder BINARY = new RequestDecoder(BodyFormat.BINARY, false);
  private static final RequestDecoder COMPRESSED = new RequestDecoder(BodyFormat.BINARY, true);
  private static final RequestDecoder JSON = new RequestDecoder(BodyFormat.JSON, false);
  private static final int FUZZ_ITERATION_COUNT = 5_000;
  private static final SyncRequest REQUEST =
      SyncRequest.newBuilder()
          .setProtocolVersion(1)
          .setHomeKey(-7)
          .addUnresolvedNonces(5)
          .addSubscriptions(Subscription.newBuilder().setPath("/west").setDepth(2))
          .addTransactions(
              Transaction.newBuilder()
                  .setBase(12)
                  .addOperations(Operation.newBuilder().setAdd(Add.newBuilder().setDelta("-5")))
                  .addOperations(
                      Operation.newBuilder()
                          .setInsert(
                              Insert.newBuilder()
                                  .setParent(ByteString.copyFrom(new byte[20]))
                                  .addFields(
                                      Field.newBuilder()
                                          .setName("größe")
                                          .setValue(Value.newBuilder().setDecimal("1.50"))))))
          .build();

  private final AtomicLong reservedBytes = new AtomicLong();

  /** Otherwise the SDK could queue a transaction that gets no verdict and blocks its outbox. */
  @Test
  void admitsTheMostObjectsThatAValidTransactionCanHave() throws IOException {
    Value reference = Values.ofPinnedReference(NodeId.ROOT, 1);
    SetField fallback =
        SetField.newBuilder()
            .setNode(NodeId.ROOT.toBytes())
            .setField("f")
            .setValue(reference)
            .build();
    int operationCount = Limits.MAX_OPERATIONS_PER_TRANSACTION;
    Expect.Builder expect =
        Expect.newBuilder()
            .setNode(NodeId.ROOT.toBytes())
            .setField("f")
            .setMin(Values.ofText("a"))
            .setMax(Values.ofText("b"))
            .addAllOtherwise(
                Collections.nCopies(
                    Limits.MAX_NESTED_FIELDS_PER_TRANSACTION / operationCount, fallback));
    ByteString operation = Operation.newBuilder().setExpect(expect).build().toByteString();

    long objectsPerOperation =
        1
            + ObjectCounter.countObjects(BodyFormat.BINARY, operation, Operation.getDescriptor())
                .objectCount();

    assertThat(objectsPerOperation * operationCount).isLessThan(RequestDecoder.MAX_OBJECT_COUNT);
  }

  @Test
  void reservesTheHeapOfEmptyTransactions() {
    int count = 1000;
    SyncRequest request =
        SyncRequest.newBuilder()
            .addAllTransactions(Collections.nCopies(count, Transaction.getDefaultInstance()))
            .build();

    decodeBody(BINARY, request.toByteArray());

    assertThat(reservedBytes.get() / count)
        .isGreaterThanOrEqualTo(computeInstanceBytes(Transaction.class) + Integer.BYTES);
  }

  /** Assumes a header of 12 bytes and compressed references. */
  private static int computeInstanceBytes(Class<?> type) {
    if (type == Object.class) {
      return 12;
    }
    Map<Class<?>, Integer> bytesByType = Map.of(long.class, 8, boolean.class, 1, byte.class, 1);
    return computeInstanceBytes(type.getSuperclass())
        + Arrays.stream(type.getDeclaredFields())
            .filter(field -> !Modifier.isStatic(field.getModifiers()))
            .mapToInt(field -> bytesByType.getOrDefault(field.getType(), 4))
            .sum();
  }

  @Test
  void decodesStreamedAndConcatenatedZstdFrames() throws Exception {
    SyncRequest large =
        REQUEST.toBuilder().setCursor(ByteString.copyFrom(new byte[900_000])).build();
    byte[] content = large.toByteArray();
    byte[] concatenated =
        ByteString.copyFrom(Zstd.compress(Arrays.copyOf(content, 10)))
            .concat(
                ByteString.copyFrom(Zstd.compress(Arrays.copyOfRange(content, 10, content.length))))
            .toByteArray();

    for (byte[] body : List.of(compressStreaming(content, 1), concatenated)) {
      assertThat(COMPRESSED.isQuickToDecode(body)).isFalse();
      assertThat(decodeBody(COMPRESSED, body)).isEqualTo(large);
    }
    assertThat(COMPRESSED.isQuickToDecode(Zstd.compress(REQUEST.toByteArray()))).isTrue();
  }

  @Test
  void stopsDecompressingAtTheLimit() throws Exception {
    byte[] gigabyteOfZeros = compressStreaming(new byte[1 << 20], 1 << 10);

    assertRejected(COMPRESSED, gigabyteOfZeros, ErrorCode.LIMIT_EXCEEDED);
    assertThat(reservedBytes.get()).isEqualTo(Limits.MAX_REQUEST_BYTES);
  }

  /** Field 3 is a transaction, and field 15 is unknown. Each occurrence has two bytes. */
  @ParameterizedTest
  @ValueSource(ints = {3 << 3 | 2, 15 << 3 | 2, 3 << 3})
  void rejectsBodyOfEmptyElementsBeforeParsingIt(int tag) {
    byte[] body = new byte[Limits.MAX_REQUEST_BYTES];
    for (int i = 0; i < body.length; i += 2) {
      body[i] = (byte) tag;
    }

    assertRejected(BINARY, body, ErrorCode.LIMIT_EXCEEDED);
  }

  @Test
  void rejectsJsonOfEmptyElementsBeforeParsingIt() {
    String body = "{\"transactions\":[" + "{},".repeat(5_000_000) + "{}]}";

    assertRejected(JSON, body.getBytes(UTF_8), ErrorCode.LIMIT_EXCEEDED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "[]",
        "{\"homeKey\":1e1000000000}",
        "{\"homeKey\":\"1e-1000000000\"}",
        "{\"transactions\":[{\"metadata\":{\"deviceTimeMillis\":1e1000000000}}]}",
        "{\"subscriptions\":[{\"path\":\"\\ud800\"}]}",
        "{\"subscriptions\":[null]}",
        "{\"cursor\":\"not base64!\"}",
        "{\"homeKey\":1}{\"homeKey\":2}",
        "{\"homeKey\":1,\"homeKey\":2}",
        "{\"homeKey\":1"
      })
  void rejectsMalformedJson(String body) {
    assertRejected(JSON, body.getBytes(UTF_8), ErrorCode.MALFORMED);
  }

  @Test
  void rejectsDeepNestingAndHugeNumbers() {
    byte[] nestedGroups = new byte[100_000];
    Arrays.fill(nestedGroups, (byte) (15 << 3 | 3));
    String nestedArrays = "[".repeat(100_000) + "]".repeat(100_000);

    assertRejected(BINARY, nestedGroups, ErrorCode.MALFORMED);
    for (String value : List.of(nestedArrays, "\"" + "9".repeat(20_000_000) + "\"")) {
      assertRejected(JSON, ("{\"homeKey\":" + value + "}").getBytes(UTF_8), ErrorCode.MALFORMED);
    }
  }

  /** Every mutation yields a message or a client error. The seed replays a failure. */
  @ParameterizedTest
  @CsvSource({"BINARY, false, 1", "BINARY, true, 2", "JSON, false, 3", "JSON, true, 4"})
  void survivesMutatedBodies(BodyFormat format, boolean isCompressed, long seed) {
    RequestDecoder decoder = new RequestDecoder(format, isCompressed);
    byte[] content = format.encodeMessage(REQUEST).toByteArray();
    byte[] original = isCompressed ? Zstd.compress(content) : content;
    assertThat(decodeBody(decoder, original)).isEqualTo(REQUEST);
    Random random = new Random(seed);
    int acceptedCount = 0;

    for (int i = 0; i < FUZZ_ITERATION_COUNT; i++) {
      byte[] body = original;
      for (int remaining = 1 + random.nextInt(4); remaining > 0 && body.length > 0; remaining--) {
        body = mutateBody(body, random);
      }
      try {
        decoder.isQuickToDecode(body);
        decodeBody(decoder, body);
        acceptedCount++;
      } catch (NomadtreeException e) {
        assertThat(e.getCode()).isIn(ErrorCode.MALFORMED, ErrorCode.LIMIT_EXCEEDED);
      }
    }

    assertThat(acceptedCount).isStrictlyBetween(0, FUZZ_ITERATION_COUNT);
  }

  /** Flips a bit, replaces a byte, truncates, or deletes or repeats a range. */
  private static byte[] mutateBody(byte[] body, Random random) {
    byte[] mutated = body.clone();
    int index = random.nextInt(body.length);
    switch (random.nextInt(4)) {
      case 0 -> mutated[index] = (byte) (body[index] ^ (1 << random.nextInt(8)));
      case 1 -> mutated[index] = (byte) random.nextInt();
      case 2 -> mutated = Arrays.copyOf(body, index);
      default -> {
        ByteString bytes = ByteString.copyFrom(body);
        ByteString tail = bytes.substring(random.nextInt(body.length));
        mutated = bytes.substring(0, index).concat(tail).toByteArray();
      }
    }
    return mutated;
  }

  private SyncRequest decodeBody(RequestDecoder decoder, byte[] body) {
    return decoder.decodeBody(body, SyncRequest.getDefaultInstance(), reservedBytes::addAndGet);
  }

  private void assertRejected(RequestDecoder decoder, byte[] body, ErrorCode code) {
    assertThatThrownBy(() -> decodeBody(decoder, body))
        .isInstanceOfSatisfying(
            NomadtreeException.class, error -> assertThat(error.getCode()).isEqualTo(code));
  }

  /** Returns a frame that does not declare its size. */
  private static byte[] compressStreaming(byte[] content, int repeatCount) throws IOException {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream output = new ZstdOutputStream(compressed, 1)) {
      for (int i = 0; i < repeatCount; i++) {
        output.write(content);
      }
    }
    return compressed.toByteArray();
  }
}
