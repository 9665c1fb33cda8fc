package io.nomadtree.integration.device;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.Hashes;
import io.nomadtree.server.cluster.ClusterOrigin;
import io.nomadtree.server.cluster.LocalClusterOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

/** Backups up to format 3 have no receipt secret. */
class RestoreWithoutSecretTest extends RestoreTestBase {
  @Test
  void verifiesReceiptsThatTheOldClusterSigned() throws IOException {
    LocalClusterOptions layout = createLayout(3, 1).withReplicaCount(1).withNodeCount(1);
    startCluster(layout, ClusterOrigin.EMPTY);
    JsonDevice first = openDevice("first");
    first.commit("{'op':'insert','parent':'/','name':'a'}");
    Path backup = createBackup("backup");
    removeReceiptSecret(backup);
    first.commit("{'op':'rename','node':'/a','name':'b'}");
    JsonDevice second = openDevice("second");
    second.commit("{'op':'rename','node':'/b','name':'c'}");

    restoreCluster(backup, layout);
    second.sync();

    // Only a signed resend commits without its observed name.
    assertThat(openDevice("reader").getChildNames("/")).containsExactly("c");
  }

  private static void removeReceiptSecret(Path backup) throws IOException {
    Path manifest = backup.resolve("manifest.json");
    Files.writeString(manifest, Files.readString(manifest).replaceFirst(".*receiptSecret.*", ""));
    byte[] checksum = Hashes.createSha256().digest(Files.readAllBytes(manifest));
    Files.writeString(
        backup.resolve("manifest.sha256"),
        HexFormat.of().formatHex(checksum) + "  manifest.json\n");
  }
}
