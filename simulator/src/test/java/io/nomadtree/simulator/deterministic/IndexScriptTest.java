package io.nomadtree.simulator.deterministic;

import static io.nomadtree.client.IndexCondition.between;
import static io.nomadtree.client.IndexCondition.equalTo;
import static io.nomadtree.client.IndexCondition.startingWith;
import static io.nomadtree.simulator.deterministic.IndexOperator.defineIndex;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.client.NodeReference;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.QueryMatch;
import io.nomadtree.protocol.QueryRequest;
import io.nomadtree.protocol.QueryResponse;
import io.nomadtree.protocol.SplitShardRequest;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.proto.ClusterChange;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.simulation.SimulatedNode;
import io.nomadtree.server.storage.KeySpace;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The server indexes of docs/office/indexes.md. */
class IndexScriptTest extends ScriptedTestBase {
  @Override
  RetentionPolicy getRetention() {
    return new RetentionPolicy(Duration.ofSeconds(100), Duration.ofDays(1));
  }

  @Test
  void followsEditsMovesAndDeletesAtEachSnapshot() {
    getIndexes().createIndex(defineIndex("stock", "/west/*"));
    long start = getIndexes().queryAll(equalTo("stock", 10)).timestamp();

    commit(office, tx -> tx.move(bolt, west));
    assertThat(findPaths(equalTo("stock", 10))).containsOnly("/west/acme", "/west/bolt");
    commit(office, tx -> tx.add(acme, "stock", -3));
    assertThat(findPaths(equalTo("stock", 10))).containsExactly("/west/bolt");
    assertThat(findPaths(between("stock", 7, 10))).containsExactly("/west/acme", "/west/bolt");
    commit(office, tx -> tx.add(acme, "stock", 3));
    commit(office, tx -> tx.delete(bolt));

    assertThat(findPaths(between("stock", null, 99))).containsExactly("/west/acme");
    assertThat(findPaths(equalTo("stock", 10).setTimestamp(start))).containsExactly("/west/acme");
    assertThatThrownBy(() -> findPaths(equalTo("stock", 10).setTimestamp(1)))
        .hasMessageContaining("before the end of the build");
  }

  @Test
  void findsTheValueOfANodeThatIsEnsuredAgainAfterAQueryHasEndedItsEntry() {
    getIndexes().createIndex(defineIndex("status", "/**"));
    NodeId order = NodeId.ofEnsured(acme, "order");
    for (int round = 0; round < 2; round++) {
      commit(office, tx -> tx.set(tx.ensure(acme, "order"), "status", "hold"));
      assertThat(findPaths(equalTo("status", "hold"))).containsExactly("/west/acme/order");
      commit(office, tx -> tx.delete(order));
      assertThat(findPaths(equalTo("status", "hold"))).isEmpty();
      simulation.runFor(1000);
    }
  }

  @Test
  void ordersAndComparesEachType() {
    String longText = "a".repeat(200);
    List<Object> numbers =
        Stream.of("-100", "-10.5", "-10", "-0.01", "0", "0.001", "1", "1.05", "9", "10", "1000")
            .<Object>map(BigDecimal::new)
            .toList();
    List<Object> texts = List.of("", "10", "a", "a\u0000", longText + "b", "b", "\u00e9");
    List<Object> values = new ArrayList<>(numbers);
    values.addAll(texts);
    values.addAll(List.of(longText + "c", true, NodeReference.pinned(acme)));
    getIndexes().createIndex(defineIndex("value", "/*/*"));
    commit(
        office,
        tx -> {
          for (int i = 0; i < values.size(); i++) {
            tx.insert(east, "" + i, Map.of("value", values.get(i)), Placement.SPREAD);
          }
        });

    assertThat(findValues(values, between("value", -100, null))).isEqualTo(numbers);
    assertThat(findValues(values, between("value", -10, 1))).isEqualTo(numbers.subList(2, 7));
    assertThat(findValues(values, between("value", null, longText + "b")))
        .isEqualTo(texts.subList(0, 5));
    assertThat(findValues(values, startingWith("value", longText + "b")))
        .containsOnly(longText + "b");
    assertThat(findValues(values, startingWith("value", "a"))).hasSize(4);
    assertThat(findValues(values, equalTo("value", "a", new BigDecimal("10.00"), 10, true)))
        .containsExactly(true, BigDecimal.TEN, "a");
    assertThat(findValues(values, equalTo("value", NodeReference.live(acme))))
        .containsExactly(values.getLast());
  }

  @Test
  void showsARoleOnlyTheExposedFieldsOfAKnownValue() {
    getIndexes()
        .createIndex(defineIndex("stock", "/*/*").addRoles("rep").addExposedFields("phone"));
    Principal eastUser = new Principal("east", false, List.of("/east"), List.of(), List.of());
    Principal eastRep = eastUser.withRoles(List.of("rep"));

    assertThat(getIndexes().queryAll(eastUser, equalTo("stock", 10)).listPaths())
        .containsExactly("/east/bolt");
    assertThat(getIndexes().queryAll(eastRep, between("stock", 10, 10)).listPaths())
        .containsExactly("/east/bolt");
    List<QueryMatch> matches =
        getIndexes().queryAll(eastRep, equalTo("stock", 10).setPath("/west")).matches();
    assertThat(matches).singleElement().returns(true, QueryMatch::getIsExposed);
    assertThat(matches.getFirst().getNode().getFieldsList())
        .map(Field::getName)
        .containsOnly("phone");
  }

  @Test
  void revealsNoHiddenCandidateByThePageToken() {
    commit(office, tx -> tx.set(acme, "stock", 20));
    getIndexes().createIndex(defineIndex("stock", "/*/*"));
    Principal eastUser = new Principal("east", false, List.of("/east"), List.of(), List.of());

    for (int max : List.of(15, 25)) {
      QueryResponse full =
          getIndexes().queryPage(eastUser, between("stock", 0, max).setMaxMatchCount(1));
      QueryResponse last =
          getIndexes().queryPage(eastUser, between("stock", 0, max).setMaxMatchCount(2));
      assertThat(full.getNextPageToken()).isNotEmpty();
      assertThat(last.getNextPageToken()).isEmpty();
    }
  }

  @Test
  void pagesOneSnapshotAcrossWritesARestartAndASplit() {
    insertOrders(2500);
    getIndexes().createIndex(defineIndex("status", "/west/*/*"));
    QueryRequest.Builder request = equalTo("status", "hold").setMaxMatchCount(700);
    QueryResponse first = getIndexes().queryPage(SimulatedCluster.OPERATOR, request);

    commit(office, tx -> tx.delete(acme));
    simulation.getNodes().forEach(SimulatedNode::kill);
    simulation.getNodes().forEach(SimulatedNode::start);
    splitShard();

    List<String> paths =
        new ArrayList<>(findPaths(request.clone().setPageToken(first.getNextPageToken())));
    first.getMatchesList().forEach(match -> paths.add(match.getPath()));
    assertThat(first.getMatchesCount()).isEqualTo(700);
    assertThat(paths).hasSize(2500).doesNotHaveDuplicates();
    assertThat(findPaths(request)).isEmpty();
  }

  @Test
  void removesTheEntriesThatNoSnapshotNeeds() {
    insertOrders(30);
    getIndexes().createIndex(defineIndex("status", "/**"));
    getIndexes().createIndex(defineIndex("stock", "/**"));
    getIndexes().awaitBuilds();
    commit(office, tx -> tx.set(acme, "stock", 11));
    splitShard();
    assertThat(getIndexes().countKeys(KeySpace.INDEX_ENTRIES)).isEqualTo(33);

    commit(office, tx -> tx.delete(acme));
    assertThat(findPaths(equalTo("status", "hold"))).isEmpty();
    for (int i = 0; i < 8; i++) {
      simulation.runFor(30_000);
      commit(office, tx -> tx.add(east, "visits", 1));
      sync(rep);
    }

    // No query has met the last stock of acme.
    assertThat(getIndexes().countKeys(KeySpace.INDEX_ENTRIES)).isEqualTo(2);
    assertThat(getIndexes().countKeys(KeySpace.INDEX_PENDING)).isZero();
    getIndexes().dropIndex("stock");
    simulation.runFor(1000);
    assertThat(getIndexes().countKeys(KeySpace.INDEX_ENTRIES)).isZero();
  }

  @Test
  void isBuiltAgainAfterARestore() {
    getIndexes().createIndex(defineIndex("stock", "/*/*"));
    BackupOperator.Backup backup = createBackup();
    commit(office, tx -> tx.set(acme, "stock", 11));

    restoreBackup(backup);
    assertThat(findPaths(equalTo("stock", 10))).containsOnly("/west/acme", "/east/bolt");
    syncInOrder(office, rep);

    assertThat(findPaths(equalTo("stock", 11))).containsExactly("/west/acme");
  }

  private void insertOrders(int count) {
    commit(
        office,
        tx -> {
          for (int i = 0; i < count; i++) {
            Placement placement = i < 100 ? Placement.SPREAD : Placement.INHERIT;
            tx.insert(acme, "order-" + i, Map.of("status", "hold"), placement);
          }
        });
  }

  private void splitShard() {
    cluster.change(
        ClusterChange.newBuilder()
            .setSplitShard(
                SplitShardRequest.newBuilder().setShardId(2).setSplitKey(Long.MIN_VALUE)));
    cluster.awaitSettled();
    simulation.runFor(2000);
  }

  /** The name of each node is the index of its value in {@code values}. */
  private List<Object> findValues(List<Object> values, QueryRequest.Builder request) {
    return getIndexes().queryAll(request.setMaxMatchCount(3)).matches().stream()
        .map(match -> values.get(Integer.parseInt(match.getNode().getName())))
        .toList();
  }

  private List<String> findPaths(QueryRequest.Builder request) {
    return getIndexes().queryAll(request).listPaths();
  }

  private IndexOperator getIndexes() {
    return new IndexOperator(simulation, cluster);
  }
}
