package io.nomadtree.server.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.simulation.MemoryStore;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChangeLogTest {
  private static final Cell BALANCE = new Cell(NodeId.ROOT, "balance");

  private final List<String> storeCalls = new ArrayList<>();
  private final TreeFixture tree = new TreeFixture(createRecordingStore(), 1 << 20);

  @Test
  void readsFromTheStoreOnlyWhatTheTailHasLost() {
    applyAddition(10, 1);
    applyAddition(30, 1);
    // A restart empties the tail, which gets the records that follow the first read.
    tree.restart();
    assertThat(readAdditions()).containsExactly("1", "1");
    applyAddition(20, 2);
    applyAddition(40, 3);
    storeCalls.clear();

    assertThat(readAdditions()).containsExactly("1", "2", "1", "3");
    assertThat(storeCalls).containsExactly("get", "get");
  }

  @Test
  void readsNoRewrittenRecordFromTheTail() {
    applyAddition(10, 1);
    assertThat(readAdditions()).containsExactly("1");
    applyAddition(20, 2);
    tree.rewriteRecords(0, record -> createAddition(record.getWriter().getTimestamp(), 7).build());
    applyAddition(30, 3);

    assertThat(readAdditions()).containsExactly("7", "7", "3");
  }

  private static PartitionWrite.Builder createAddition(long timestamp, int delta) {
    PartitionWrite.Builder record = TreeFixture.createRecord(0, timestamp);
    TreeFixture.addField(record, BALANCE, OperationKind.ADD, delta);
    return record;
  }

  private void applyAddition(long timestamp, int delta) {
    tree.apply(createAddition(timestamp, delta));
  }

  private List<String> readAdditions() {
    try (TreeReader reader = tree.openReader()) {
      return reader
          .getChangeLog()
          .read(0, new ChangeLog.Position(1, 0), NodeHistory.LATEST, 1 << 20, _ -> false)
          .writes()
          .stream()
          .map(write -> Messages.parse(PartitionWrite.parser(), write.getSerialized()))
          .map(record -> record.getFields(0).getOperand().getDecimal())
          .toList();
    }
  }

  private KeyValueStore createRecordingStore() {
    MemoryStore store = new MemoryStore();
    InvocationHandler handler =
        (_, method, arguments) -> {
          storeCalls.add(method.getName());
          return method.invoke(store, arguments);
        };
    return (KeyValueStore)
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {KeyValueStore.class}, handler);
  }
}
