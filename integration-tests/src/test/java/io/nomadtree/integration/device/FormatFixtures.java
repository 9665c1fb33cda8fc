package io.nomadtree.integration.device;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.server.auth.ClusterKey;
import io.nomadtree.server.node.ClusterLayout;
import io.nomadtree.server.node.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/**
 * The files under {@code formats/}, each written by the first release of its format version. They
 * are never regenerated. Those up to data directory 3 hold one scenario: orders, moves, a delete, a
 * merge, two refusals of which one is dismissed, the revoked subject "stolen", and two pending
 * transactions of "rep".
 */
final class FormatFixtures {
  private FormatFixtures() {}

  /** Unpacks {@code name}.zip into {@code directory}, and returns that. */
  static Path extract(String name, Path directory) throws IOException {
    try (ZipInputStream input =
        new ZipInputStream(FormatFixtures.class.getResourceAsStream("/formats/" + name + ".zip"))) {
      for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
        Path file = directory.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(input, file);
      }
    }
    return directory;
  }

  /**
   * Unpacks the directory of a killed one-node cluster, with part of its state only in the Raft
   * log. Version 2 is version 1 after an upgrade, a split, a backup and the creation of a feed
   * consumer. Version 3 is version 2 after an upgrade, an insert of /packed and /sibling, the
   * backup "backup-2" and a clean stop. It gets a new key, a new ID and free ports.
   */
  static Path extractCluster(int formatVersion, Path directory) throws IOException {
    return extractCluster("data-directory-" + formatVersion, directory);
  }

  static Path extractCluster(String fixtureName, Path directory) throws IOException {
    extract(fixtureName, directory);
    JsonNode layout =
        JsonDevice.parse(Files.readString(directory.resolve("node-1/node.json"))).get("cluster");
    ClusterLayout.Member member =
        Ports.createLayout(List.of("127.0.0.1"), Ports.findFreeBasePort(1), 1, 1).findMember(1);
    String id = UUID.randomUUID().toString();
    for (String name : List.of("cluster.json", "node-1/node.json", "node-1/data/identity.json")) {
      Files.writeString(
          directory.resolve(name),
          Files.readString(directory.resolve(name))
              .replace(layout.at("/nodes/0/apiPort").asText(), String.valueOf(member.apiPort()))
              .replace(layout.at("/nodes/0/peerPort").asText(), String.valueOf(member.peerPort()))
              .replace(layout.get("id").asText(), id));
    }
    ClusterKey key = ClusterKey.generate();
    key.write(directory.resolve("cluster.key"));
    key.write(directory.resolve("node-1/cluster.key"));
    return directory;
  }
}
