package io.nomadtree.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class HttpErrorsTest {
  @Test
  void passesOnlyLinkageErrorsToTheHandlerOfUncaughtExceptions() throws InterruptedException {
    List<Throwable> escalated = new CopyOnWriteArrayList<>();
    LinkageError error = new NoClassDefFoundError("Could not initialize class Zstd");

    Thread.ofPlatform()
        .uncaughtExceptionHandler((_, failure) -> escalated.add(failure))
        .start(
            () -> {
              var _ = HttpErrors.toDetail(new IllegalStateException("one request"));
              var _ = HttpErrors.toDetail(new CompletionException(error));
            })
        .join();

    assertThat(escalated).containsExactly(error);
  }
}
