package io.nomadtree.client;

import static io.nomadtree.client.TestFrames.createCommit;
import static io.nomadtree.client.TestFrames.createEnd;
import static io.nomadtree.client.TestFrames.createVerdicts;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.store.AttachmentStorage;
import io.nomadtree.client.store.DeviceStore;
import io.nomadtree.client.store.SqliteStore;
import io.nomadtree.client.store.StoreException;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.UploadAttachmentRequest;
import io.nomadtree.protocol.UploadAttachmentResponse;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Fails each call of a store in turn, once, during an open, a save, a sync and an upload.
 * Afterwards every saved order and attachment must reach the server. {@code FailingDiskTest} fails
 * the system calls of SQLite.
 */
class FaultSweepTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** These use no file, or must work for the test to open the store again. */
  private static final Set<String> EXEMPT_METHODS =
      Set.of("readState", "hasUnreadableReplica", "close", "findAttachmentStorage");

  enum Fault {
    MISSING_FILE,
    READ_ERROR,
    FULL_DISK
  }

  private final Random random = new Random(1);
  private final ScriptedServer server = new ScriptedServer();
  private final Set<ByteString> savedContents = new HashSet<>();
  private final Set<ByteString> uploadedContents = new HashSet<>();
  private long timestamp;
  private int remainingCallCount;

  @ParameterizedTest
  @EnumSource(Fault.class)
  void losesNothingIfOneCallFails(Fault fault, @TempDir Path parent) {
    server.responder =
        request -> {
          ByteString content = ((UploadAttachmentRequest) request).getContent();
          uploadedContents.add(content);
          return UploadAttachmentResponse.newBuilder()
              .setStatus(
                  content.isEmpty()
                      ? UploadAttachmentResponse.Status.INCOMPLETE
                      : UploadAttachmentResponse.Status.STORED)
              .setTimestamp(timestamp)
              .build();
        };
    int callIndex = 0;
    for (; remainingCallCount <= 0; callIndex++) {
      Path directory = parent.resolve("store-" + callIndex);
      try (Device device = openDevice(SqliteStore.open(directory))) {
        saveOrder(device);
      }

      remainingCallCount = callIndex + 1;
      try (SqliteStore store = SqliteStore.open(directory);
          Device device = openDevice(injectFault(DeviceStore.class, store, fault))) {
        saveOrder(device);
        uploadAll(device);
      } catch (StoreException e) {
        assertThat(e).hasMessageContaining("injected");
      }

      try (Device device = openDevice(SqliteStore.open(directory))) {
        uploadAll(device);
        assertThat(device.getPendingTransactions()).isEmpty();
        assertThat(device.getPendingAttachments()).isEmpty();
      }
      assertThat(uploadedContents).as("call %d", callIndex).containsAll(savedContents);
    }
    assertThat(callIndex).isGreaterThan(15);
  }

  private Device openDevice(DeviceStore store) {
    return Device.open(
        store, new ClientOptions(() -> DeviceTestBase.URLS, () -> "first", server, server, random));
  }

  private void saveOrder(Device device) {
    byte[] content = new byte[100];
    random.nextBytes(content);
    device.transact(tx -> tx.attach(tx.insert(NodeId.ROOT, "", Map.of()), "photo", content));
    savedContents.add(ByteString.copyFrom(content));
  }

  private void uploadAll(Device device) {
    server.clearReplies();
    server.addReply(
        (request, frameConsumer) -> {
          for (Transaction transaction : request.getTransactionsList()) {
            frameConsumer.accept(createVerdicts(createCommit(transaction.getId(), ++timestamp)));
          }
          frameConsumer.accept(createEnd(++timestamp));
        });
    assertThat(device.sync(TIMEOUT).isComplete()).isTrue();
    device.uploadAttachments(TIMEOUT);
  }

  private <T> T injectFault(Class<T> type, T target, Fault fault) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              String name = method.getName();
              if (!EXEMPT_METHODS.contains(name) && --remainingCallCount == 0) {
                if (fault == Fault.MISSING_FILE && name.equals("listKeys")) {
                  return List.of();
                } else if (fault == Fault.MISSING_FILE && name.equals("readRecord")) {
                  return null;
                }
                throw new StoreException(
                    fault == Fault.FULL_DISK
                        ? StoreException.Kind.NO_SPACE
                        : StoreException.Kind.DAMAGED,
                    "injected into " + name,
                    null);
              }
              try {
                Object result = method.invoke(target, arguments);
                return result instanceof AttachmentStorage storage
                    ? injectFault(AttachmentStorage.class, storage, fault)
                    : result;
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            }));
  }
}
