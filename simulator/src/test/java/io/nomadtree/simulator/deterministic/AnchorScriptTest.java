package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.Limits;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.NodeUpdate;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.server.download.TokenSigner;
import io.nomadtree.server.proto.CursorState;
import io.nomadtree.server.sync.NodeService;
import java.math.BigInteger;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The checker compares each download with the tree, here after the cursor's anchors went stale. */
class AnchorScriptTest extends ScriptedTestBase {
  /** The link picks a small page for half of the requests, and those assume nothing. */
  private static final int ROUND_COUNT = 6;

  @Test
  void followsNamesThatResolveToOtherNodesThanInCursor() {
    rep.getDevice().subscribe("/west/acme", "/west/new", "/east/bolt");
    for (int round = 0; round < ROUND_COUNT; round++) {
      share(tx -> tx.add(acme, "stock", 1));
      share(tx -> tx.insert(west, "", Map.of(), Placement.SPREAD));
      share(tx -> tx.insert(west, "new", Map.of("stock", 1), Placement.SPREAD));
      share(
          tx -> {
            tx.set(tx.resolve("/west/new"), "stock", 2);
            tx.delete(tx.resolve("/west/new"));
          });
      share(
          tx -> {
            tx.move(acme, east);
            tx.rename(bolt, "former");
            tx.rename(acme, "bolt");
          });
      assertThat(resolveOnRep("/east/bolt")).isEqualTo(acme);
      share(
          tx -> {
            tx.rename(acme, "acme");
            tx.rename(bolt, "bolt");
            tx.move(acme, west);
          });
      share(
          tx -> {
            tx.rename(west, "north");
            tx.add(acme, "stock", 1);
          });
      share(tx -> tx.rename(west, "west"));
      assertThat(resolveOnRep("/west/acme")).isEqualTo(acme);
    }
  }

  /** The first node's changes fill a page before the shard reaches the second one's check. */
  @Test
  void checksAllPathsBeforeFirstPage() {
    NodeId large = insertOnShard(2, west);
    NodeId moved = insertOnShard(2, west);
    commit(
        office,
        tx -> {
          tx.rename(large, "large");
          tx.rename(moved, "moved");
        });
    rep.pinToNode(1);
    rep.getDevice().subscribe("/west/large", "/west/moved");
    sync(rep);
    Random random = new Random(1);
    commit(
        office,
        tx -> {
          for (int i = 0; i < 1000; i++) {
            tx.insert(large, "", Map.of("text", new BigInteger(8000, random).toString(36)));
          }
          tx.move(moved, east);
        });
    sync(rep);

    assertThat(findId("/west/moved")).isNull();
  }

  /** Such a cursor has the subscriptions in place of anchors. */
  @Test
  void sendsOnlyChangesAfterCursorOfEarlierRelease() {
    Subscription subscription = Subscription.newBuilder().setPath("/west/acme").build();
    CursorState cursor =
        CursorState.newBuilder()
            .setEpoch(1)
            .setWatermark(rep.getDevice().getWatermark())
            .addScope(subscription)
            .build();
    commit(office, tx -> tx.set(acme, "phone", "2"));
    TokenSigner signer = cluster.findNode(cluster.getUrls().getFirst()).getReadServices().signer();
    SyncRequest request =
        SyncRequest.newBuilder()
            .setProtocolVersion(Limits.PROTOCOL_VERSION)
            .setHomeKey(1)
            .addSubscriptions(subscription)
            .setCursor(signer.sign(TokenSigner.Purpose.CURSOR, cursor))
            .build();
    Changes.Builder changes = Changes.newBuilder();
    NodeService.FrameSink sink =
        frame -> {
          if (frame.hasChunk()) {
            changes.mergeFrom(Chunks.decode(frame.getChunk()));
          }
          return CompletableFuture.completedFuture(null);
        };
    cluster.call((node, operator) -> node.sync(operator, SimulatedLink.toInput(request), sink));

    assertThat(changes.getNodesCount() + changes.getRemovedCount()).isZero();
    assertThat(changes.getUpdatesList()).map(NodeUpdate::getId).containsExactly(acme.toBytes());
  }

  private NodeId resolveOnRep(String path) {
    return rep.getDevice().read(reader -> reader.findNode(path).id());
  }
}
