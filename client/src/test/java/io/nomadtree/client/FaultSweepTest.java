package io.nomadtree.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.store.AttachmentStorage;
import io.nomadtree.client.store.DeviceStore;
import io.nomadtree.client.store.SqliteStore;
import io.nomadtree.client.store.StoreException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Fails each call of a store in turn, once, during an open, a save, a sync and an upload.
 * Afterwards every saved order and attachment must reach the server. {@link SystemCallSweepTest}
 * fails the system calls below them.
 */
class FaultSweepTest {
  /** These use no file, or must work for the test to open the store again. */
  private static final Set<String> EXEMPT_METHODS =
      Set.of("readState", "hasUnreadableReplica", "close", "findAttachmentStorage");

  enum Fault {
    MISSING_FILE,
    READ_ERROR,
    FULL_DISK
  }

  private int remainingCallCount;

  @ParameterizedTest
  @EnumSource(Fault.class)
  void losesNothingIfOneCallFails(Fault fault, @TempDir Path parent) {
    int callIndex = 0;
    for (; remainingCallCount <= 0; callIndex++) {
      Path directory = parent.resolve("store-" + callIndex);
      SweepWorkload workload = new SweepWorkload();
      try (Device device = workload.openDevice(SqliteStore.open(directory))) {
        workload.saveOrder(device);
      }

      remainingCallCount = callIndex + 1;
      try (SqliteStore store = SqliteStore.open(directory);
          Device device = workload.openDevice(injectFault(DeviceStore.class, store, fault))) {
        workload.saveOrder(device);
        workload.uploadAll(device);
      } catch (StoreException e) {
        assertThat(e).hasMessageContaining("injected");
      }

      workload.checkArrival(directory);
    }
    assertThat(callIndex).isGreaterThan(15);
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
