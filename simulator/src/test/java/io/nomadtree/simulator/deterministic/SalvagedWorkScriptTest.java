package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Bounds;
import io.nomadtree.client.Fallback;
import io.nomadtree.client.Retry;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.RuleSet;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.UpdateDeviceRequest;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.InspectionResponse;
import io.nomadtree.server.proto.RpcMessage;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.proto.StoredRules;
import io.nomadtree.server.proto.TokenEnding;
import io.nomadtree.server.runtime.Transport;
import io.nomadtree.server.storage.Messages;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Moves, retries, prepared attempts and settings of which the survivor has only a part. */
class SalvagedWorkScriptTest extends SalvageTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliesEachOfManyOrdersOnce(boolean isHomeLost) {
    SimulatedDevice seller = isHomeLost ? lostHome : keptHome;
    stopReplication();
    IntStream.range(0, 1500).forEach(_ -> seller.getDevice().transact(this::debitBoth));
    sync(seller);

    restore(salvage());

    fleet.drainAll();
    assertStocks(10 - 1500);
    assertInboxIsEmpty();
  }

  /** The survivor lacks one or two of the old edge, the header and the new edge. */
  @ParameterizedTest
  @CsvSource({"2, 1, 1", "1, 2, 1", "1, 1, 2", "2, 2, 1", "2, 1, 2", "1, 2, 2"})
  void appliesMovesWhole(int sourceShardId, int accountShardId, int destinationShardId) {
    NodeId source = insertNamed(office, sourceShardId, NodeId.ROOT, "source");
    NodeId destination = insertNamed(office, destinationShardId, NodeId.ROOT, "destination");
    NodeId account = insertNamed(office, accountShardId, source, "account");
    NodeId namesake = insertNamed(office, accountShardId, destination, "account");
    commit(office, tx -> tx.insert(account, "order", Map.of()));
    sync(keptHome);
    stopReplication();
    commit(
        keptHome,
        tx -> {
          tx.rename(namesake, "other");
          tx.move(account, destination);
          tx.move(namesake, source);
        });

    restore(salvage());

    sync(rep);
    assertThat(findId("/source/other")).isEqualTo(namesake);
    assertThat(findId("/destination/account")).isEqualTo(account);
    commit(rep, tx -> tx.insert(source, "account", Map.of()));
    commit(rep, tx -> tx.delete(source));
    assertThat(findId("/destination/account/order")).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheBranchOfEachLine(boolean isHomeLost) {
    stopReplication();
    commit(
        isHomeLost ? lostHome : keptHome,
        tx -> {
          NodeId order = tx.insert(west, "order", Map.of("lost", 10, "kept", 11));
          tx.add(lost, "stock", -10, Bounds.atLeast(0), Fallback.set(order, "lost", 0));
          tx.add(kept, "stock", -11, Bounds.atLeast(0), Fallback.set(order, "kept", 0));
          tx.add(kept, "stock", 5);
        });

    restore(salvage());

    fleet.drainAll();
    assertThat(List.of(getNumber("/lost", "stock"), getNumber("/west/order", "lost")))
        .containsExactly(0, 10);
    assertThat(List.of(getNumber("/kept", "stock"), getNumber("/west/order", "kept")))
        .containsExactly(15, 0);
  }

  /** The tail debits the merged node again, so the resent merge must not discard that debit. */
  @Test
  void repeatsNoDebitThatALostMergeHadForwarded() {
    NodeId duplicate = insertNamed(office, LOST_SHARD_ID, NodeId.ROOT, "duplicate");
    List.of(lostHome, keptHome).forEach(this::sync);
    stopReplication();
    TransactionId merge = commit(lostHome, tx -> tx.merge(duplicate, kept));
    commit(keptHome, tx -> tx.add(duplicate, "stock", -1));

    restore(salvage());

    fleet.drainAll();
    assertThat(getNumber("/kept", "stock")).isEqualTo(10);
    assertThat(getNumber("/duplicate", "stock")).isEqualTo(-1);
    assertWaits(merge, GuardFailure.SUCCESSOR_CONFLICT);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void appliesARetryOnceWithItsRedirects(boolean isFirstHomeLost, boolean isRetryHomeLost) {
    NodeId deleted = insertNamed(office, 1, NodeId.ROOT, "deleted");
    SimulatedDevice seller = isFirstHomeLost ? lostHome : keptHome;
    SimulatedDevice clerk = addSeller(isRetryHomeLost ? LOST_SHARD_ID : 1);
    sync(seller);
    commit(office, tx -> tx.delete(deleted));
    Consumer<TransactionBuilder> order =
        tx -> List.of(deleted, kept).forEach(node -> tx.add(node, "stock", -1));
    TransactionId firstId = seller.getDevice().transact(order).id();
    List.of(seller, clerk).forEach(this::sync);
    Retry retry = Retry.of(firstId, listInbox()).redirect(deleted, lost);
    stopReplication();
    clerk.getDevice().retry(retry);
    sync(clerk);
    List<Redirect> expectedRedirects = listResolutionRedirects(firstId);

    restore(salvage());

    fleet.drainAll();
    assertStocks(9);
    assertInboxIsEmpty();
    assertThat(seller.getDevice().getRefusals()).isEmpty();
    assertThat(listResolutionRedirects(firstId)).isNotEmpty().isEqualTo(expectedRedirects);
    SimulatedDevice otherClerk = addSeller(3);
    TransactionId repetition = otherClerk.getDevice().retry(retry).getFirst().id();
    sync(otherClerk);
    assertThat(otherClerk.getDevice().findVerdict(repetition).getGuardFailure())
        .isEqualTo(GuardFailure.ALREADY_RESOLVED);
    assertStocks(9);
  }

  /** The home has logged its decision, which has not reached the shard of /kept. */
  @ParameterizedTest
  @ValueSource(ints = {1, LOST_SHARD_ID})
  void appliesAnOrderOnceWhoseLocksAreStillPrepared(int homeShardId) {
    SimulatedDevice seller = addSeller(homeShardId);
    stopReplication();
    simulation
        .getNetwork()
        .dropMessages(
            (channel, message) -> {
              if (channel != Transport.Channel.COMMIT) {
                return false;
              }
              ShardRequest request = Messages.parse(RpcMessage.parser(), message).getRequest();
              return request.hasFinish() || request.hasResolve();
            });
    seller.getDevice().transact(this::debitBoth);
    upload(seller);
    assertThat(cluster.getReplicas())
        .anyMatch(replica -> replica.getShardId() == 3 && replica.getPreparedAttemptCount() > 0);

    restore(salvage());

    assertStocks(homeShardId == LOST_SHARD_ID ? 10 : 9);
    fleet.drainAll();
    assertStocks(9);
    commit(rep, tx -> List.of(lost, kept).forEach(node -> tx.set(node, "stock", 40)));
    assertInboxIsEmpty();
  }

  @Test
  void commitsAPendingOrderOfAnAccountThatWasReassigned() {
    restrictRepToWest();
    TransactionId order = queue(tx -> tx.insert(acme, "4711", Map.of()));
    commit(office, tx -> tx.move(acme, east));

    restore(salvage());

    assertCommitted(order);
  }

  @Test
  void takesTheRevocationsTokenEndingsAndRulesOfTheOtherShards() {
    stopReplication();
    UpdateDeviceRequest revocation =
        UpdateDeviceRequest.newBuilder()
            .setSubject("revoked")
            .setAction(UpdateDeviceRequest.Action.REVOKE)
            .build();
    cluster.call((node, principal) -> node.updateDevice(principal, revocation));
    TokenEnding ending =
        TokenEnding.newBuilder().setSubject("ended").setIssuedBeforeMillis(1).build();
    inspectShards(InspectionRequest.newBuilder().setEndTokens(ending));
    inspectShards(
        InspectionRequest.newBuilder()
            .setInstallRules(
                StoredRules.newBuilder().setRules(RuleSet.newBuilder().setVersion(7))));

    restore(salvage());

    assertThat(inspectShards(InspectionRequest.newBuilder().setTokenEndings(0)))
        .extracting(InspectionResponse::getTokenEndings)
        .hasSize(2)
        .allSatisfy(
            list -> {
              assertThat(list.getRevokedSubjectsList()).containsExactly("revoked");
              assertThat(list.getEndingsList()).containsExactly(ending);
            });
    assertThat(inspectShards(InspectionRequest.newBuilder().setRules(true)))
        .extracting(response -> response.getRules().getRules().getVersion())
        .containsOnly(7);
  }

  private List<Redirect> listResolutionRedirects(TransactionId id) {
    FindTransactionsRequest request =
        FindTransactionsRequest.newBuilder().setTransaction(id).build();
    return cluster
        .call((node, principal) -> node.findTransactions(principal, request))
        .getRecords(0)
        .getResolution()
        .getRedirectsList();
  }

  private List<InspectionResponse> inspectShards(InspectionRequest.Builder request) {
    ShardRequest.Builder wrapped = ShardRequest.newBuilder().setInspection(request);
    return cluster.call((node, _) -> node.getReadServices().router().callAll(wrapped)).stream()
        .map(ShardResponse::getInspection)
        .toList();
  }
}
