package io.nomadtree.integration.device;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Device;
import io.nomadtree.client.connection.ClientOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Kotlin code throws checked exceptions without declaring them. */
class TokenSupplierTest extends TabletTestBase {
  private volatile boolean isOffline;
  private volatile Supplier<String> offlineSupplier =
      () -> throwUndeclared(new IOException("offline"));

  @Test
  void aCheckedExceptionStopsNoOpenAndNoSave() {
    openSyncedTablet();
    isOffline = true;

    reopenTablet();
    tablet.transact(formatInsert("~/west/acme", "order", "{}"));

    isOffline = false;
    tablet.syncCommit();
  }

  @Test
  void liveSyncOutlastsACheckedExceptionAndAFailingListener() {
    openSyncedTablet();
    isOffline = true;
    CompletableFuture<RuntimeException> failure = new CompletableFuture<>();
    CompletableFuture<Object> verdict = new CompletableFuture<>();
    tablet.device().addVerdictListener(verdict::complete);
    tablet.transact(formatInsert("~/west/acme", "order", "{}"));

    try (var _ =
        tablet
            .device()
            .startLiveSync(
                error -> {
                  failure.complete(error);
                  throw new IllegalStateException("the listener fails");
                })) {
      assertThat(failure).succeedsWithin(Duration.ofSeconds(60));
      assertThat(failure.join()).hasCauseInstanceOf(IOException.class);
      isOffline = false;
      tablet.transact(formatInsert("~/west/acme", "later", "{}"));

      assertThat(verdict).succeedsWithin(Duration.ofSeconds(90));
    }
  }

  @ParameterizedTest
  @CsvSource({"nomadtree-watch,false", "nomadtree-live-sync,false", "nomadtree-live-sync,true"})
  void liveSyncOutlastsAnInterruptedSupplier(String threadName, boolean setsInterruptFlag) {
    openSyncedTablet();
    offlineSupplier =
        () -> {
          if (!Thread.currentThread().getName().equals(threadName)) {
            return token;
          }
          isOffline = false;
          if (setsInterruptFlag) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(new InterruptedException());
          }
          return throwUndeclared(new InterruptedException());
        };
    CompletableFuture<RuntimeException> failure = new CompletableFuture<>();
    CompletableFuture<Object> verdict = new CompletableFuture<>();
    tablet.device().addVerdictListener(verdict::complete);

    isOffline = true;
    try (var _ = tablet.device().startLiveSync(failure::complete)) {
      assertThat(failure).succeedsWithin(Duration.ofSeconds(60));
      assertThat(failure.join()).hasCauseInstanceOf(InterruptedException.class);
      tablet.transact(formatInsert("~/west/acme", "order", "{}"));

      assertThat(verdict).succeedsWithin(Duration.ofSeconds(90));
    }
  }

  private void openSyncedTablet() {
    signIn("ana", "~/west");
    reopenTablet();
    tablet.execute("{'command':'subscribe','paths':['~']}");
    tablet.sync();
  }

  private void reopenTablet() {
    closeTablet();
    ClientOptions options =
        ClientOptions.of(
            shared.cluster()::getUrls, () -> isOffline ? offlineSupplier.get() : token);
    tablet = new JsonDevice(Device.open(directory.resolve("tablet"), options), "/" + testName);
  }

  @SuppressWarnings("unchecked")
  private static <E extends Exception> String throwUndeclared(Exception failure) throws E {
    throw (E) failure;
  }
}
