package io.nomadtree.server.office;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.proto.AuthorPin;
import io.nomadtree.server.proto.DeviceRecord;
import io.nomadtree.server.proto.GrantSet;
import io.nomadtree.server.proto.RecordedGrants;
import io.nomadtree.server.proto.StoredTransaction;
import org.junit.jupiter.api.Test;

/** Failed work as release 0.4.0 has stored it, without a pinned base. */
class RetryAuthorityTest {
  private static final long BASE = 200;
  private static final long UPLOAD_TIMESTAMP = 300;

  private final StoredTransaction.Builder failure =
      StoredTransaction.newBuilder()
          .setTransaction(Transaction.newBuilder().setBase(BASE).build().toByteString())
          .setVerdict(Verdict.newBuilder().setTimestamp(UPLOAD_TIMESTAMP));
  private final RecordedGrants.Builder grants =
      RecordedGrants.newBuilder()
          .setSince(100)
          .setGrants(GrantSet.newBuilder().addWritePaths("/west").build().toByteString());

  @Test
  void usesTheBaseIfTheUploadHasNeededItsPin() {
    failure.setUsedRecordedGrants(true);

    assertThat(findPin()).extracting(AuthorPin::getBase).isEqualTo(BASE);
  }

  @Test
  void usesTheTreeAtTheUploadIfNothingProvesTheBase() {
    assertThat(findPin()).extracting(AuthorPin::getBase).isEqualTo(UPLOAD_TIMESTAMP - 1);
  }

  @Test
  void hasNoPinForARetiredStore() {
    failure.setUsedRecordedGrants(true);
    grants.setIsEnded(true);

    assertThat(findPin()).isNull();
  }

  private AuthorPin findPin() {
    return RetryAuthority.findPin(
        DeviceRecord.newBuilder().addGrants(grants).build(), failure.build());
  }
}
