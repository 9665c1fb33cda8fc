package io.nomadtree.integration.office;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.client.Bounds;
import io.nomadtree.client.Device;
import io.nomadtree.client.Fallback;
import io.nomadtree.client.NodeReference;
import io.nomadtree.client.Retry;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.client.view.TreeNode;
import io.nomadtree.client.view.TreeReader;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.json.TransactionJson;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares the trial of each retry with its verdict, after random offline work of two devices. The
 * system properties {@code nomadtree.firstTrialSeed} and {@code nomadtree.trialSeedCount} select
 * other histories.
 */
class RetryTrialTest extends OfficeTestBase {
  private final List<String> log = new ArrayList<>();
  private Random random;

  static IntStream listSeeds() {
    int firstSeed = Integer.getInteger("nomadtree.firstTrialSeed", 56);
    return IntStream.range(
        firstSeed, firstSeed + Integer.getInteger("nomadtree.trialSeedCount", 28));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void agreesWithTheVerdict(int seed) {
    random = new Random(seed);
    Device first = openDevice(west);
    queueTransactions(first, 8, 4);
    first.sync(SYNC_TIMEOUT);
    Device second = openDevice(west);
    for (Device device : List.of(first, second)) {
      queueTransactions(device, 6, 14);
    }
    first.sync(SYNC_TIMEOUT);
    second.sync(SYNC_TIMEOUT);

    for (TransactionRecord refusal : second.getRefusals()) {
      compareRetry(refusal);
    }
  }

  @Test
  void listsAnEditOfAForwardedReference() {
    compareRetry(
        createRefusalAfterMerge(
            tx -> {
              NodeId source = resolveAccount(tx, "source");
              tx.set(source, "link", NodeReference.live(resolveAccount(tx, "duplicate")));
              tx.set(source, "link", 1);
            }));
  }

  @Test
  void listsAMoveOfAForwardedInsert() {
    compareRetry(
        createRefusalAfterMerge(
            tx ->
                tx.move(
                    tx.insert(resolveAccount(tx, "duplicate"), "order", Map.of()),
                    resolveAccount(tx, "source"))));
  }

  @Test
  void allowsNoConsentToDeleteTheTargetOfAForwardedReference() {
    compareRetry(
        createRefusalAfterMerge(
            tx -> {
              NodeId source = resolveAccount(tx, "source");
              tx.set(source, "link", NodeReference.live(resolveAccount(tx, "duplicate")));
              tx.delete(resolveAccount(tx, "acme"));
            }));
  }

  @Test
  void reportsAnEnsuredChildOfAMissingParentAsMissing() {
    Device device = openDevice(west);
    admin.commit("{'op':'delete','node':'~/west/acme'}");
    device.transact(tx -> tx.insert(resolveAccount(tx, "acme"), "site", Map.of()));
    Transaction dependent =
        device
            .transact(
                tx -> tx.add(tx.ensure(resolveAccount(tx, "acme/site"), "orders"), "count", 1))
            .transaction();
    device.sync(SYNC_TIMEOUT);

    JsonNode reply =
        admin.post(
            "/v1/inbox/retry",
            "{'transaction':'%s','dryRun':true}",
            TransactionIds.format(dependent.getId()));

    assertThat(admin.summarize(reply.get("conflicts"), "/guardFailure"))
        .containsExactly("NODE_MISSING", "NODE_MISSING");
  }

  /** Runs {@code body} on a view that lacks the merge of the account "duplicate" into "acme". */
  private TransactionRecord createRefusalAfterMerge(Consumer<TransactionBuilder> body) {
    admin.commit(formatInsert("~/west", "duplicate", "{}"), formatInsert("~/west", "source", "{}"));
    Device device = openDevice(west);
    admin.commit("{'op':'merge','node':'~/west/duplicate','into':'~/west/acme'}");
    device.transact(body);
    device.sync(SYNC_TIMEOUT);
    return device.getRefusals().getFirst();
  }

  private NodeId resolveAccount(TransactionBuilder tx, String name) {
    return tx.resolve(topPath + "/west/" + name);
  }

  private void compareRetry(TransactionRecord refusal) {
    String id = TransactionIds.format(refusal.getTransaction().getId());
    JsonNode reply = admin.post("/v1/inbox/retry", "{'transaction':'%s','dryRun':true}", id);
    List<JsonNode> conflicts =
        reply
            .get("conflicts")
            .valueStream()
            .filter(conflict -> conflict.get("transaction").asText().equals(id))
            .toList();
    List<Integer> consents =
        conflicts.stream()
            .filter(conflict -> conflict.get("allowsConsent").asBoolean())
            .map(conflict -> conflict.get("operationIndex").asInt())
            .toList();
    log.add(id + " trial " + conflicts);
    if (!conflicts.isEmpty() && !refusal.getVerdict().hasFoundValue()) {
      assertFailsWithoutTrial(refusal);
    }
    if (consents.size() < conflicts.size()) {
      return;
    }
    JsonNode result =
        admin.post(
            "/v1/inbox/retry",
            "{'transaction':'%s','consent':%s,'base':'%s'}",
            id,
            consents,
            reply.get("base").asText());
    log.add("result " + result);
    if (reply.get("resolution").isNull()) {
      assertThat(admin.summarize(result.get("verdicts"), "/status"))
          .withFailMessage(this::describeMismatch)
          .isNotEmpty()
          .containsOnly("committed");
    }
  }

  /** A device without a replica leaves every guard to the commit. */
  private void assertFailsWithoutTrial(TransactionRecord refusal) {
    try (Device office =
        Device.open(new MemoryStore(), ClientOptions.of(cluster.getUrls(), admin.token()))) {
      Retry retry = Retry.of(refusal.getTransaction().getId(), List.of(refusal));
      if (office.previewRetry(retry).isEmpty()) {
        office.retry(retry);
        assertThat(office.sync(SYNC_TIMEOUT).verdicts().getFirst().getStatus())
            .withFailMessage(this::describeMismatch)
            .isNotEqualTo(VerdictStatus.COMMITTED);
      }
    }
  }

  private String describeMismatch() {
    return "the trial differs from the verdict:\n" + String.join("\n", log);
  }

  private void queueTransactions(Device device, int transactionCount, int kindCount) {
    for (int i = 0; i < transactionCount; i++) {
      try {
        Transaction saved =
            device
                .transact(
                    tx -> {
                      for (int count = 1 + random.nextInt(3); count > 0; count--) {
                        appendOperation(tx, random.nextInt(kindCount));
                      }
                    })
                .transaction();
        log.add(
            TransactionIds.format(saved.getId())
                + " "
                + TransactionJson.formatTransaction(saved).get("operations"));
      } catch (NomadtreeException _) {
        // The view rejects it.
      }
    }
    log.add("");
  }

  private void appendOperation(TransactionBuilder tx, int kind) {
    List<NodeId> nodes = new ArrayList<>();
    addSubtree(tx.snapshot(), tx.resolve(topPath + "/west"), nodes);
    NodeId other = nodes.get(random.nextInt(nodes.size()));
    NodeId node = nodes.get(nodes.size() == 1 ? 0 : 1 + random.nextInt(nodes.size() - 1));
    String name = "n" + random.nextInt(3);
    int number = random.nextInt(3);
    switch (nodes.size() == 1 ? 0 : kind) {
      case 0, 1 -> tx.insert(other, name, Map.of("count", number));
      case 2 -> tx.ensure(other, name);
      case 3 -> tx.set(node, "count", number);
      case 4 -> tx.add(node, "count", number - 1, Bounds.atLeast(0));
      case 5 -> tx.move(node, other);
      case 6 -> tx.rename(node, name);
      case 7 -> tx.delete(node);
      case 8 -> tx.merge(node, other);
      case 9 -> tx.mergeWithChildren(node, other);
      case 10 -> tx.set(other, "link", NodeReference.live(node));
      case 11 -> tx.expectChildren(node);
      case 12 -> tx.set(other, "pin", NodeReference.pinned(node));
      default -> {
        NodeId line = tx.insert(other, "", Map.of());
        tx.add(node, "count", -1, Bounds.atLeast(0), new Fallback(line, "count", 5));
      }
    }
  }

  /** The order does not depend on node IDs, except among unnamed siblings. */
  private static void addSubtree(TreeReader reader, NodeId top, List<NodeId> nodes) {
    nodes.add(top);
    reader.getChildren(top).stream()
        .filter(child -> !child.name().isEmpty())
        .sorted(Comparator.comparing(TreeNode::name))
        .forEach(child -> addSubtree(reader, child.id(), nodes));
  }
}
