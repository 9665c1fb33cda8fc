package io.nomadtree.integration.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Limits;
import io.nomadtree.core.Timestamps;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.server.backup.BackupFormat;
import io.nomadtree.server.cluster.ClusterOrigin;
import io.nomadtree.server.proto.BackupPage;
import io.nomadtree.server.proto.BackupRequest;
import io.nomadtree.server.proto.BackupResponse;
import io.nomadtree.server.proto.EpochState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A restore has begun on the second of two shards only, as after the first has lost its disks. */
class InterruptedRestoreTest extends RestoreTestBase {
  private static final int EPOCH = 4711;

  private Path backup;

  @BeforeEach
  void beginRestore() throws IOException {
    startCluster(createLayout(1, 1), ClusterOrigin.EMPTY);
    backup = createBackup("backup");
    replaceCluster(createLayout(1, 2));
    String timestamp =
        JsonDevice.parse(Files.readString(backup.resolve("manifest.json")))
            .get("timestamp")
            .asText();
    EpochOrigin.Builder origin =
        EpochOrigin.newBuilder()
            .setEpoch(EPOCH)
            .setParentEpoch(1)
            .setTimestamp(Timestamps.parse(timestamp));
    callLastShard(
        BackupRequest.newBuilder().setBeginRestore(EpochState.newBuilder().addOrigins(origin)));
  }

  @Test
  void continuesOnlyWithItsEpoch() {
    assertThatThrownBy(
            () -> callLastShard(BackupRequest.newBuilder().setEpoch(EPOCH + 1).setFinishRestore(0)))
        .hasMessageContaining("now has epoch " + EPOCH);

    assertThat(runRestore(backup).assertSuccess()).contains("epoch " + EPOCH + ".");
  }

  @Test
  void refusesAClusterThatHasServed() {
    callLastShard(BackupRequest.newBuilder().setFinishRestore(0));

    runRestore(backup).assertFailure(1, "a shard has lost its data");
  }

  @Test
  void acceptsAPageThatIsLargerThanAnUpload() {
    BackupPage.Builder page = BackupPage.newBuilder();
    page.addRecordsBuilder()
        .setPlacementKey(0)
        .getEntryBuilder()
        .setValue(ByteString.copyFrom(new byte[Limits.MAX_REQUEST_BYTES]));

    BackupResponse response =
        callLastShard(
            BackupRequest.newBuilder().setRestorePage(Chunks.compress(page.build().toByteArray())));

    assertThat(response.getEpochState().getIsRestoring()).isTrue();
  }

  private BackupResponse callLastShard(BackupRequest.Builder action) {
    action.setFormatVersion(BackupFormat.VERSION).setFirstKey(-1).setLastKey(-1);
    return createServerClient().send("/v1/backup", action.build(), BackupResponse.parser());
  }
}
