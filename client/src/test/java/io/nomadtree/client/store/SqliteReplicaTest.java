package io.nomadtree.client.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SqliteReplicaTest {
  private static final String ID_PREFIX = "c5".repeat(NodeId.BYTE_COUNT - 1);
  private static final int PARENT_COUNT = 3;
  private static final int NODE_COUNT = 24;

  private int failedReadCount;

  /** It changes the last byte of each stored ID, and the byte after it, which can begin a name. */
  @Test
  void readIsRightOrFailsAfterOneBitOfAKeyHasChanged(@TempDir Path directory) throws IOException {
    List<Node> nodes = new ArrayList<>();
    for (int index = 0; index < NODE_COUNT; index++) {
      nodes.add(createNode(index));
    }
    Path file = directory.resolve("replica.sqlite");
    try (SqliteDatabase database = SqliteDatabase.createUnlogged(file)) {
      new SqliteReplica(database).createTable();
      new SqliteReplica(database).putNodes(nodes);
    }
    byte[] intact = Files.readAllBytes(file);
    checkReads(file, nodes);
    assertThat(failedReadCount).isZero();

    byte[] prefix = Arrays.copyOf(createId(0).toByteArray(), NodeId.BYTE_COUNT - 1);
    for (int end = prefix.length; end + 1 < intact.length; end++) {
      if (Arrays.equals(intact, end - prefix.length, end, prefix, 0, prefix.length)) {
        for (int bit : new int[] {0, 1, 7, 8, 14}) {
          byte[] damaged = intact.clone();
          damaged[end + bit / 8] = (byte) (damaged[end + bit / 8] ^ (1 << (bit % 8)));
          Files.write(file, damaged);
          checkReads(file, nodes);
        }
      }
    }
    assertThat(failedReadCount).isPositive();
  }

  @Test
  void findsAnIdAbsentBesideANodeWhoseValueIsDamaged(@TempDir Path directory) {
    try (SqliteDatabase database = SqliteDatabase.createUnlogged(directory.resolve("replica"))) {
      SqliteReplica replica = new SqliteReplica(database);
      replica.createTable();
      replica.putNodes(List.of(createNode(0)));
      database.update("UPDATE nodes SET node = substr(node, 1, length(node) - 1)");

      checkRead(() -> replica.findNode(createId(0)), createNode(0));
      assertThat(failedReadCount).isOne();
      assertThat(replica.findNode(createId(1))).isNull();
    }
  }

  private void checkReads(Path file, List<Node> nodes) {
    try (SqliteDatabase database = SqliteDatabase.createUnlogged(file)) {
      SqliteReplica replica = new SqliteReplica(database);
      for (Node node : nodes) {
        NodeId id = NodeId.of(node.getId());
        Set<Node> children = new HashSet<>(nodes);
        children.removeIf(child -> !child.getParent().equals(node.getId()));
        checkRead(() -> replica.findNode(id), node);
        checkRead(() -> new HashSet<>(replica.getChildren(id)), children);
        checkRead(() -> replica.findChild(id, "m"), null);
        if (!node.getName().isEmpty()) {
          checkRead(() -> replica.findChild(NodeId.of(node.getParent()), node.getName()), node);
        }
      }
      checkRead(() -> replica.findNode(createId(NODE_COUNT)), null);
    }
  }

  private void checkRead(Supplier<@Nullable Object> read, @Nullable Object expected) {
    try {
      assertThat(read.get()).isEqualTo(expected);
    } catch (StoreException e) {
      assertThat(e.getKind()).isEqualTo(StoreException.Kind.DAMAGED);
      failedReadCount++;
    }
  }

  /** The children of the second parent have no names. */
  private static Node createNode(int index) {
    int parentIndex = index * PARENT_COUNT / NODE_COUNT;
    ByteString parent = (index < PARENT_COUNT ? NodeId.ROOT : createId(parentIndex)).toBytes();
    return Node.newBuilder()
        .setId(createId(index).toBytes())
        .setParent(parent)
        .setName(parentIndex == 1 ? "" : (char) ('a' + index) + "-order")
        .build();
  }

  private static NodeId createId(int index) {
    return NodeId.parse(ID_PREFIX + String.format(Locale.ROOT, "%02x", index));
  }
}
