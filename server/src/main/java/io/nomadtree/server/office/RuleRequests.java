package io.nomadtree.server.office;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Timestamps;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.Values;
import io.nomadtree.core.rules.CompiledRules;
import io.nomadtree.protocol.Ensure;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Expect;
import io.nomadtree.protocol.Metadata;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Rename;
import io.nomadtree.protocol.RuleSet;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Value;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Grants;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.StoredRules;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.rules.RuleCommits;
import io.nomadtree.server.rules.RuleParser;
import io.nomadtree.server.shard.InstalledRules;
import io.nomadtree.server.shard.TransactionStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** The requests that set and read the rules of docs/concepts/rules.md. */
final class RuleRequests {
  /** A device stores its rules with each save. */
  private static final int MAX_DOCUMENT_LENGTH = 64 << 10;

  /** The tree can have versions that no shard has yet. */
  private static final int MAX_UNINSTALLED_VERSION_COUNT = 10_000;

  private RuleRequests() {}

  /**
   * Commits the next version to the tree, and returns once every shard enforces it. Another copy of
   * a request with a key installs the same version, which replaces no later one.
   */
  static ObjectNode setRules(ClusterAccess cluster, Arguments request, IdempotencyKeys keys) {
    cluster.checkAdministrator();
    request.allowKeys("rules", "idempotencyKey");
    // This form expands no exponent, which the parser has yet to limit.
    ObjectNode content = Json.createObject().set("rules", request.getValue("rules"));
    int length = new Arguments(content, "the request").formatCanonical().length();
    if (length > MAX_DOCUMENT_LENGTH) {
      throw new NomadtreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "the rules have %d characters; the limit is %d".formatted(length, MAX_DOCUMENT_LENGTH));
    }
    var _ = RuleParser.parseRules(request.getList("rules"));
    String document = Json.format(content);
    String key = cluster.getIdempotencyKey(request);
    TransactionId id = keys.deriveId(cluster, "rules\n" + key);
    if (cluster.findTransaction(id) == null) {
      uploadDocument(cluster, id, document, keys);
    }
    StoredTransaction commit = Objects.requireNonNull(cluster.findTransaction(id));
    checkCommit(commit, key, document);
    StoredRules stored = RuleCommits.parseRules(commit, commit.getVerdict());
    if (stored == null) {
      return repeatPrunedRequest(cluster, commit, key);
    }
    cluster.getUploads().waitUntilApplied(commit);
    ClusterAccess.await(RuleCommits.installRules(cluster.reads().router(), stored));
    return formatRules(stored, /* isOnAllShards= */ true);
  }

  /** Pruning has removed the operations of {@code commit}, and so its version. */
  private static ObjectNode repeatPrunedRequest(
      ClusterAccess cluster, StoredTransaction commit, String key) {
    StoredRules newest = getNewest(listInstalled(cluster));
    if (newest.getRules().getCommit().getCommitTimestamp() < commit.getVerdict().getTimestamp()) {
      throw new NomadtreeException(
          ErrorCode.HISTORY_PRUNED,
          "the rules of idempotencyKey \"%s\" have never taken effect; send them with a new key"
              .formatted(key));
    }
    ClusterAccess.await(RuleCommits.installRules(cluster.reads().router(), newest));
    return formatRules(newest, /* isOnAllShards= */ true);
  }

  static ObjectNode readRules(ClusterAccess cluster) {
    cluster.principal().checkSupportOrAdministrator();
    List<StoredRules> copies = listInstalled(cluster);
    return formatRules(getNewest(copies), copies.size() == 1);
  }

  /** Returns the rules for the caller's token, from the shard of {@code placementKey}. */
  static CompiledRules loadOwnRules(ClusterAccess cluster, long placementKey) {
    StoredRules stored =
        cluster
            .getCalls()
            .callOwner(placementKey, InspectionRequest.newBuilder().setRules(true))
            .getRules();
    return new InstalledRules(stored).selectRules(Grants.toGrantSet(cluster.principal()));
  }

  /** A restore can leave the shards with a newer version than the tree. */
  private static void uploadDocument(
      ClusterAccess cluster, TransactionId id, String document, IdempotencyKeys keys) {
    int installedVersion = getNewest(listInstalled(cluster)).getRules().getVersion();
    DraftTree tree = new DraftTree(new SnapshotTree(cluster, cluster.getLatestTimestamp()));
    ServerDraft draft = new ServerDraft(cluster, id, tree);
    NodeId namesake = tree.findChild(NodeId.ROOT, RuleParser.NODE_NAME);
    if (namesake != null && !namesake.equals(RuleParser.NODE)) {
      // Until the first rules exist, any writer of the root can give a node that name.
      // It cannot predict the transaction ID, and so cannot take the new name too.
      draft.append(
          Operation.newBuilder()
              .setRename(
                  Rename.newBuilder()
                      .setNode(namesake.toBytes())
                      .setName(RuleParser.NODE_NAME + "-" + TransactionIds.format(id)))
              .build());
    }
    draft.append(
        Operation.newBuilder()
            .setEnsure(
                Ensure.newBuilder().setParent(NodeId.ROOT.toBytes()).setName(RuleParser.NODE_NAME))
            .build());
    Value stored =
        Objects.requireNonNullElse(
            tree.findValue(RuleParser.NODE, RuleCommits.VERSION_FIELD), Values.ABSENT);
    int version = 1 + Math.max(installedVersion, parseStoredVersion(stored, installedVersion));
    draft.append(
        Operation.newBuilder()
            .setExpect(
                Expect.newBuilder()
                    .setNode(RuleParser.NODE.toBytes())
                    .setField(RuleCommits.VERSION_FIELD)
                    .setEquals(stored))
            .build());
    draft.append(
        createSet(RuleCommits.VERSION_FIELD, Values.ofDecimal(BigDecimal.valueOf(version))));
    draft.append(createSet(RuleCommits.DOCUMENT_FIELD, Values.ofText(document)));
    Metadata metadata = RuleCommits.createMetadata(id, document, keys.loadHmac(cluster));
    cluster
        .getUploads()
        .uploadTransactions(List.of(draft.getTransaction().setMetadata(metadata).build()));
  }

  /** Throws unless {@code stored} has committed {@code document}. */
  private static void checkCommit(StoredTransaction stored, String key, String document) {
    Metadata metadata = TransactionStore.parseTransaction(stored).getMetadata();
    if (!metadata.getRequestHash().equals(RuleCommits.hashDocument(document))) {
      throw new NomadtreeException(
          ErrorCode.ID_REUSED,
          "idempotencyKey \"%s\" was used before with other rules".formatted(key));
    }
    Verdict verdict = stored.getVerdict();
    if (verdict.getStatus() == VerdictStatus.REFUSED) {
      throw new NomadtreeException(
          ErrorCode.GUARD_FALSE_AT_BASE,
          "%s has changed /%s meanwhile; read the rules again"
              .formatted(verdict.getConflict().getAuthor(), RuleParser.NODE_NAME));
    }
    if (verdict.hasError()) {
      throw new NomadtreeException(verdict.getError());
    }
  }

  /** Returns 0 for a value that only a direct edit of the node can have written. */
  private static int parseStoredVersion(Value stored, int installedVersion) {
    BigDecimal version = stored.hasDecimal() ? Values.toNumber(stored) : BigDecimal.ZERO;
    BigDecimal limit = BigDecimal.valueOf((long) installedVersion + MAX_UNINSTALLED_VERSION_COUNT);
    return version.signum() > 0 && version.compareTo(limit) <= 0 ? version.intValue() : 0;
  }

  private static Operation createSet(String field, Value value) {
    return Operation.newBuilder()
        .setSet(
            SetField.newBuilder()
                .setNode(RuleParser.NODE.toBytes())
                .setField(field)
                .setValue(value))
        .build();
  }

  /** Returns the distinct rules that are the newest of some shard. */
  private static List<StoredRules> listInstalled(ClusterAccess cluster) {
    Set<StoredRules> copies =
        cluster
            .getCalls()
            .foldAll(
                InspectionRequest.newBuilder().setRules(true),
                LinkedHashSet::new,
                (distinct, response) -> distinct.add(response.getRules()));
    return List.copyOf(copies);
  }

  private static StoredRules getNewest(List<StoredRules> copies) {
    return Collections.max(copies, Comparator.comparingInt(copy -> copy.getRules().getVersion()));
  }

  private static ObjectNode formatRules(StoredRules stored, boolean isOnAllShards) {
    RuleSet rules = stored.getRules();
    ObjectNode reply =
        Json.createObject().put("version", rules.getVersion()).put("isOnAllShards", isOnAllShards);
    if (rules.getVersion() == 0) {
      reply.putNull("commit").putArray("rules");
      return reply;
    }
    reply
        .putObject("commit")
        .put("transaction", TransactionIds.format(rules.getCommit().getTransaction()))
        .put("timestamp", Timestamps.format(rules.getCommit().getCommitTimestamp()))
        .put("author", rules.getCommit().getAuthor());
    try {
      return reply.set("rules", Json.parse(stored.getDocumentBytes().toByteArray()).get("rules"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
