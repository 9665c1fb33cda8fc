package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.nomadtree.client.store.DeviceState;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.download.TokenSigner;
import io.nomadtree.server.proto.CursorState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A device with 1,000 subscriptions. The checker compares each of its downloads with the tree. */
class LargeScopeScriptTest extends ScriptedTestBase {
  private static final int ACCOUNT_COUNT = 1000;
  private static final int MAX_PIECE_REQUEST_BYTES = 17 << 10;

  private final List<NodeId> accounts = new ArrayList<>();
  private final List<Message> messages = new ArrayList<>();
  private final MemoryStore store = new MemoryStore();

  @BeforeEach
  void subscribeToEachAccount() {
    commit(
        office,
        tx -> {
          for (int i = 0; i < ACCOUNT_COUNT; i++) {
            accounts.add(tx.insert(west, getName(i), Map.of("stock", 0), Placement.SPREAD));
          }
        });
    store.writeEntries(DeviceState.newBuilder().setHomeKey(createKey(2)).build(), List.of());
    rep = fleet.addDevice(createPrincipal("/"), store);
    rep.getMonitor().setMessageListener(messages::add);
    rep.getDevice().subscribe(listPaths(0, ACCOUNT_COUNT));
    sync(rep);
    assertThat(getNumber("/west/" + getName(ACCOUNT_COUNT - 1), "stock")).isZero();
    assertThat(getMaxUnresumableBytes()).isLessThan(MAX_PIECE_REQUEST_BYTES);
    messages.clear();
  }

  @Test
  void syncsAnOrderInOneSmallRequestThroughAnyNode() {
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      rep.pinToNode(nodeId);
      commit(rep, tx -> tx.add(accounts.getFirst(), "stock", 1));
    }

    assertThat(messages).filteredOn(SyncRequest.class::isInstance).hasSize(3);
    assertThat(getMaxUnresumableBytes()).isLessThan(500);
  }

  @Test
  void resumesWithSmallTokensOnAnyNode() {
    rep.setPageBytes(2048);
    commit(office, tx -> accounts.forEach(account -> tx.add(account, "stock", 1)));
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      int tokenCount = 5 * nodeId;
      rep.pinToNode(nodeId);
      rep.startSync(0);
      simulation.runUntil(
          "five more pages",
          10_000,
          () -> listFrames(SyncFrame::hasResumeToken).size() > tokenCount);
      rep.restart();
    }
    sync(rep);

    assertThat(getNumber("/west/" + getName(ACCOUNT_COUNT - 1), "stock")).isOne();
    assertThat(
            messages.stream()
                .filter(
                    message ->
                        message instanceof SyncRequest sent && !sent.getResumeToken().isEmpty())
                .count())
        .isEqualTo(3);
    assertThat(getMaxUnresumableBytes()).isLessThan(2048);
  }

  @Test
  void uploadsBothScopesAgainAfterRestartAndDownloadsOnlyTheDifference() {
    restartAllNodes();
    rep.getDevice().subscribe(listPaths(1, ACCOUNT_COUNT));
    TransactionId order = commit(rep, tx -> tx.add(accounts.getLast(), "stock", 1));

    assertThat(findId("/west/" + getName(0))).isNull();
    assertThat(
            listFrames(SyncFrame::hasMissingValue).stream()
                .map(frame -> frame.getMissingValue().getDigest())
                .distinct())
        .hasSize(2);
    assertThat(
            listFrames(
                    frame -> frame.hasMissingValue() || frame.getVerdicts().getVerdictsCount() > 0)
                .getFirst()
                .getVerdicts()
                .getVerdictsList())
        .anyMatch(verdict -> verdict.getTransaction().equals(order));
    assertThat(countDownloadedNodes()).isZero();
  }

  @Test
  void continuesFromLargeCursorOfEarlierSdk() {
    DeviceState state = store.readState();
    CursorState cursor =
        CursorState.newBuilder()
            .setEpoch(state.getEpoch())
            .setWatermark(state.getWatermark())
            .addAllScope(state.getScopeList())
            .build();
    TokenSigner signer = cluster.findNode(cluster.getUrls().getFirst()).getReadServices().signer();
    ByteString signed = signer.sign(TokenSigner.Purpose.CURSOR, cursor);
    store.discardStagedChunks(state.toBuilder().setCursor(signed).build());
    rep.pinToNode(1);
    commit(rep, tx -> tx.add(accounts.getLast(), "stock", 1));

    assertThat(signed.size()).isGreaterThan(MAX_PIECE_REQUEST_BYTES);
    assertThat(getMaxUnresumableBytes()).isLessThan(MAX_PIECE_REQUEST_BYTES);
    assertThat(countDownloadedNodes()).isZero();
    assertThat(store.readState().getCursor().size()).isLessThan(200);
  }

  @Test
  void reportsNarrowedScopeAsDifference() {
    rep.pinToNode(1);
    rep.setPrincipal(createPrincipal(listPaths(0, ACCOUNT_COUNT - 100)));
    sync(rep);
    restartAllNodes();
    commit(rep, tx -> tx.add(accounts.getFirst(), "stock", 1));

    assertThat(store.readState().getScopeList())
        .map(Subscription::getPath)
        .containsExactly(listPaths(0, ACCOUNT_COUNT - 100));
    assertThat(listFrames(SyncFrame::hasEnd))
        .hasSize(2)
        .allMatch(end -> end.getSerializedSize() < 500);
    assertThat(countDownloadedNodes()).isZero();
  }

  @Test
  void returnsToOneSubscriptionWithoutDownloadingItsAccountsAgain() {
    rep.getDevice().subscribe("/west");
    sync(rep);

    // The directory with its fields, and acme with its contact.
    assertThat(countDownloadedNodes()).isEqualTo(3);
  }

  private void restartAllNodes() {
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      simulation.getNode(nodeId).kill();
      simulation.getNode(nodeId).start();
    }
  }

  private List<SyncFrame> listFrames(Predicate<SyncFrame> filter) {
    return messages.stream()
        .filter(SyncFrame.class::isInstance)
        .map(SyncFrame.class::cast)
        .filter(filter)
        .toList();
  }

  private int countDownloadedNodes() {
    return listFrames(SyncFrame::hasChunk).stream()
        .mapToInt(frame -> Chunks.decode(frame.getChunk()).getNodesCount())
        .sum();
  }

  /** Returns the size of the largest request or frame, other than a chunk. */
  private int getMaxUnresumableBytes() {
    return messages.stream()
        .filter(message -> !(message instanceof SyncFrame frame && frame.hasChunk()))
        .mapToInt(Message::getSerializedSize)
        .max()
        .orElseThrow();
  }

  private static Principal createPrincipal(String... writePaths) {
    return new Principal("large-rep", false, List.of(), List.of(writePaths), List.of());
  }

  private static String[] listPaths(int firstIndex, int endIndex) {
    return IntStream.range(firstIndex, endIndex)
        .mapToObj(i -> "/west/" + getName(i))
        .toArray(String[]::new);
  }

  private static String getName(int index) {
    return "account-%06d".formatted(index);
  }
}
