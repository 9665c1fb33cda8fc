package io.nomadtree.client.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Node;
import java.io.IOException;
import java.nio.ByteBuffer;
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
  private static final int PAGE_BYTES = 4096;

  /** That of the low byte, in the header of a page. */
  private static final int CELL_COUNT_OFFSET = 4;

  private int failedReadCount;

  /** It changes the last byte of each stored ID, and the byte after it, which can begin a name. */
  @Test
  void readIsRightOrFailsAfterOneBitOfAKeyHasChanged(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("replica.sqlite");
    List<Node> nodes = createReplica(file, NODE_COUNT);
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

  /** Both B-trees have several leaves below an interior page. */
  @Test
  void readIsRightOrFailsAfterTheCellCountOfAPageHasChanged(@TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("replica.sqlite");
    List<Node> nodes = createReplica(file, 200);
    byte[] intact = Files.readAllBytes(file);

    for (int offset = PAGE_BYTES + CELL_COUNT_OFFSET;
        offset < intact.length;
        offset += PAGE_BYTES) {
      for (int bit = 0; bit < 7; bit++) {
        byte[] damaged = intact.clone();
        damaged[offset] = (byte) (damaged[offset] ^ (1 << bit));
        Files.write(file, damaged);
        checkReads(file, nodes);
      }
    }
    assertThat(failedReadCount).isPositive();
  }

  @Test
  void hiddenEntryFailsOnlyTheReadsThatNeedIt(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("replica.sqlite");
    List<Node> nodes = createReplica(file, NODE_COUNT);
    byte[] content = Files.readAllBytes(file);
    // The third page is the index.
    content[2 * PAGE_BYTES + CELL_COUNT_OFFSET]--;
    Files.write(file, content);

    checkReads(file, nodes);

    // These are the listing of the node's parent, and the lookup of its name.
    assertThat(failedReadCount).isEqualTo(2);
  }

  @Test
  void rebuildsAChildIndexWhoseLogHasLostARow(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("replica.sqlite");
    createReplica(file, 0);
    List<Node> children = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      byte[] id = ByteBuffer.allocate(NodeId.BYTE_COUNT).putInt(index + 1).array();
      children.add(createNode(0).toBuilder().setId(ByteString.copyFrom(id)).clearName().build());
    }
    List<Integer> logPages;
    try (SqliteDatabase database = SqliteDatabase.createUnlogged(file)) {
      new SqliteReplica(database).putNodes(children.subList(0, 298));
      new SqliteIndexes().getIndex(database, NodeId.ROOT, List.of("price"));
      new SqliteReplica(database).putNodes(children.subList(298, 300));
      logPages =
          database.query(
              "SELECT rootpage FROM sqlite_schema WHERE tbl_name = 'index_changes'",
              row -> row.getInt(1));
    }
    byte[] intact = Files.readAllBytes(file);

    for (int page : logPages) {
      byte[] damaged = intact.clone();
      damaged[(page - 1) * PAGE_BYTES + CELL_COUNT_OFFSET] = 0;
      Files.write(file, damaged);
      try (SqliteDatabase database = SqliteDatabase.createUnlogged(file)) {
        SqliteIndexes indexes = new SqliteIndexes();
        checkRead(
            () -> indexes.getIndex(database, NodeId.ROOT, List.of("price")).getEntryCount(), 300);
      }
    }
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

  private static List<Node> createReplica(Path file, int nodeCount) {
    List<Node> nodes = new ArrayList<>();
    for (int index = 0; index < nodeCount; index++) {
      nodes.add(createNode(index));
    }
    try (SqliteDatabase database = SqliteDatabase.createUnlogged(file)) {
      new SqliteReplica(database).createTable();
      new SqliteReplica(database).putNodes(nodes);
    }
    return nodes;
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
      checkRead(() -> replica.findNode(createId(nodes.size())), null);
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
