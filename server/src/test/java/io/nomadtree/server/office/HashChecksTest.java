package io.nomadtree.server.office;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.attachment.UploadName;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

final class HashChecksTest {
  private static final UploadName NAME = new UploadName(NodeId.ROOT, "ab".repeat(32), "cd", 1);
  private static final int SIZE = 100;

  private final HashChecks checks = new HashChecks();

  @Test
  void reportsALateMismatchOnce() {
    finishAfterItsRequest(HashChecksTest::throwMismatch);

    assertThatThrownBy(() -> awaitCheck(() -> 0)).hasMessage("another hash");
    assertThat(awaitCheck(() -> 0)).hasValue(0);
  }

  @Test
  void discardsALateMismatchForNewContent() {
    finishAfterItsRequest(HashChecksTest::throwMismatch);

    checks.discardFailure(NAME);

    assertThat(awaitCheck(() -> SIZE)).hasValue(SIZE);
  }

  @Test
  void keepsALateSuccessButNotAPartialCount() {
    finishAfterItsRequest(() -> 10);
    assertThat(awaitCheck(() -> 20)).hasValue(20);

    finishAfterItsRequest(() -> SIZE);
    checks.discardFailure(NAME);
    assertThat(awaitCheck(() -> 0)).hasValue(SIZE);
  }

  private void finishAfterItsRequest(Supplier<Integer> check) {
    List<Runnable> tasks = new ArrayList<>();
    assertThat(checks.awaitCheck(NAME, SIZE, check, tasks::add)).isEmpty();
    tasks.getFirst().run();
  }

  private OptionalInt awaitCheck(Supplier<Integer> check) {
    return checks.awaitCheck(NAME, SIZE, check, Runnable::run);
  }

  private static int throwMismatch() {
    throw new NomadtreeException(ErrorCode.MALFORMED, "another hash");
  }
}
