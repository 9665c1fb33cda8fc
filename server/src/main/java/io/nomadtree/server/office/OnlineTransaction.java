package io.nomadtree.server.office;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.nomadtree.core.Hashes;
import io.nomadtree.core.Limits;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.OperationNodes;
import io.nomadtree.core.TreePaths;
import io.nomadtree.core.codec.TransactionFormat;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Metadata;
import io.nomadtree.protocol.Omission;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.archive.ArchiveGate;
import io.nomadtree.server.commit.TransactionFinder;
import io.nomadtree.server.download.LatestRead;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.json.OperationParser;
import io.nomadtree.server.json.TransactionJson;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.shard.TransactionStore;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/**
 * One transaction in plain JSON. The subject and the idempotency key determine its ID, so the
 * stored verdict answers a resend on any node, for ever. The hash of the request is stored with the
 * transaction, because the same request can translate to other operations on a later base.
 */
final class OnlineTransaction {
  private static final int REQUEST_HASH_BYTES = 16;

  /**
   * Once the request has reached the snapshot's limit on nodes, each further delete or merge
   * observes only this part of its subtree, which bounds the heap. The history then decides.
   */
  private static final int MIN_OBSERVED_NODE_COUNT = 10_000;

  private static final List<String> CREATING_KINDS = List.of("insert", "ensure");
  private static final List<String> NODE_KEYS = List.of("node", "parent", "target", "into", "ref");

  private final ClusterAccess cluster;
  private final ArchiveGate archiveGate;
  private final Arguments request;
  private final List<JsonNode> operations;
  private final String key;
  private final TransactionId id;
  private final ByteString requestHash;

  private OnlineTransaction(
      ClusterAccess cluster, Arguments request, IdempotencyKeys keys, ArchiveGate archiveGate) {
    this.archiveGate = archiveGate;
    this.cluster = cluster;
    this.request = request;
    operations = request.getList("operations");
    key = request.getText("idempotencyKey");
    if (key.isEmpty() || key.length() > Limits.MAX_METADATA_BYTES) {
      throw Arguments.createMalformed(
          "\"idempotencyKey\" must have 1 to " + Limits.MAX_METADATA_BYTES + " characters");
    }
    id = keys.deriveId(cluster, key);
    requestHash =
        ByteString.copyFrom(computeHash(request.formatCanonical()), 0, REQUEST_HASH_BYTES);
  }

  static ObjectNode transact(
      ClusterAccess cluster, Arguments request, IdempotencyKeys keys, ArchiveGate archiveGate) {
    return new OnlineTransaction(cluster, request, keys, archiveGate).run(keys);
  }

  private ObjectNode run(IdempotencyKeys keys) {
    StoredTransaction stored = cluster.findTransaction(id);
    if (stored == null) {
      stored = keys.findLegacyTransaction(cluster, key);
    }
    if (stored != null) {
      return formatStored(stored);
    }
    Transaction transaction;
    try {
      transaction =
          request.isLatest("base")
              ? cluster.readLatest(this::translateOnLatest)
              : translateRequest(cluster, cluster.getTimestamp(request, "base"));
    } catch (NomadtreeException e) {
      if (e.getCode() != ErrorCode.NOT_FOUND || !request.isLatest("base")) {
        throw e;
      }
      return storeNotFound(e);
    }
    Verdict verdict = cluster.getUploads().uploadTransactions(List.of(transaction)).getFirst();
    // Another copy of the request, or another request with its key, can have come first.
    ErrorCode code = verdict.getError().getCode();
    return code == ErrorCode.NOT_FOUND
            || (code == ErrorCode.ID_REUSED && verdict.getTimestamp() == 0)
        ? formatStored(cluster.loadUploadedTransaction(id))
        : formatResult(TransactionStore.listCreatedNodes(transaction, verdict), verdict);
  }

  /**
   * Without a base, each copy of the request resolves its paths anew. The placeholder takes the ID,
   * so that no delayed copy commits after this error. If one has come first, returns its result.
   */
  private ObjectNode storeNotFound(NomadtreeException error) {
    Transaction placeholder =
        Transaction.newBuilder()
            .setId(id)
            .setOmission(Omission.UNRESOLVED_PATH)
            .setMetadata(
                OperationParser.parseMetadata(request).toBuilder().setRequestHash(requestHash))
            .build();
    cluster.getUploads().uploadTransactions(List.of(placeholder));
    StoredTransaction stored = cluster.loadUploadedTransaction(id);
    if (TransactionStore.hasContent(stored, placeholder)) {
      throw createNotFound(String.valueOf(error.getMessage()));
    }
    return formatStored(stored);
  }

  private NomadtreeException createNotFound(String problem) {
    return new NomadtreeException(
        ErrorCode.NOT_FOUND,
        "%s; idempotencyKey \"%s\" never commits, so send the request again with a new key"
            .formatted(problem, key));
  }

  /** The commit also judges the nodes that the translation has not read, and their grants. */
  private Transaction translateOnLatest(ClusterAccess reader, LatestRead.Attempt attempt) {
    Transaction transaction = translateRequest(reader, attempt.getTimestamp());
    Set<NodeId> nodes = new LinkedHashSet<>();
    for (Operation operation : transaction.getOperationsList()) {
      nodes.addAll(OperationNodes.listRequiredNodes(operation));
      nodes.addAll(OperationNodes.listPinnedNodes(operation));
    }
    nodes.removeIf(node -> node.group() == id.getNonce());
    nodes.forEach(node -> attempt.coverPartition(node.placementKey()));
    if (!reader.principal().isAdministrator()) {
      reader.getPaths().loadPositions(nodes, attempt.getTimestamp());
    }
    return transaction;
  }

  private Transaction translateRequest(ClusterAccess reader, long base) {
    Metadata metadata = OperationParser.parseMetadata(request);
    SnapshotTree snapshot = new SnapshotTree(reader, base, MIN_OBSERVED_NODE_COUNT);
    prefetchNodes(snapshot);
    ServerDraft draft = new ServerDraft(reader, id, new DraftTree(snapshot));
    new OperationParser(draft, new HashMap<>()).appendOperations(operations);
    Transaction transaction =
        draft
            .getTransaction()
            .setMetadata(metadata.toBuilder().setRequestHash(requestHash))
            .build();
    TransactionFormat.checkEnvelope(transaction);
    return transaction;
  }

  private void prefetchNodes(SnapshotTree snapshot) {
    List<String> selectors =
        operations.stream()
            .flatMap(
                operation -> NODE_KEYS.stream().flatMap(key -> operation.findValues(key).stream()))
            .map(JsonNode::asText)
            .filter(selector -> !selector.startsWith("$"))
            .distinct()
            .toList();
    Predicate<List<String>> grants = cluster.getPaths().getReadGrants();
    List<List<String>> paths = new ArrayList<>();
    for (String selector : selectors) {
      try {
        if (selector.startsWith("/")) {
          paths.add(TreePaths.parse(selector));
        } else {
          snapshot.expectNodes(List.of(NodeId.parse(selector)));
        }
      } catch (NomadtreeException _) {
        // The parser reports it, with the index of the operation.
      }
    }
    snapshot.prefetchPaths(paths.stream().filter(grants).toList());
  }

  private ObjectNode formatStored(StoredTransaction stored) {
    Transaction transaction = TransactionStore.parseTransaction(stored);
    if ((transaction.getOmission() != Omission.FORCED_REJOIN
            && !transaction.getMetadata().getRequestHash().equals(requestHash))
        || !stored.getAuthor().equals(cluster.principal().subject())) {
      throw new NomadtreeException(
          ErrorCode.ID_REUSED,
          "idempotencyKey \"%s\" was used before with another request".formatted(key));
    }
    if (transaction.getOmission() == Omission.UNRESOLVED_PATH) {
      throw createNotFound("a path or node of this request did not exist when it was first sent");
    }
    cluster.getUploads().waitUntilApplied(stored);
    return formatResult(
        stored.getContentHash().isEmpty()
            ? TransactionStore.listCreatedNodes(transaction, stored.getVerdict())
            : stored.getCreatedNodesList(),
        TransactionFinder.hideConflict(stored.getVerdict(), stored.getConflictHidden()));
  }

  /** A failed transaction created no nodes. */
  private ObjectNode formatResult(List<ByteString> createdNodes, Verdict verdict) {
    ObjectNode reply = TransactionJson.formatVerdict(verdict);
    if (archiveGate.hasArchive()) {
      // No device can repeat this transaction after a restore.
      reply.put("archived", ClusterAccess.await(archiveGate.holdReply(verdict.getTimestamp())));
    }
    ObjectNode nodes = reply.putObject("nodes");
    if (verdict.getStatus() == VerdictStatus.COMMITTED && createdNodes.isEmpty()) {
      new PrunedCreations(cluster, verdict)
          .findNodes(operations)
          .forEach(
              (label, node) -> {
                nodes.put(label, Objects.toString(node, null));
                if (node == null) {
                  reply.withArrayProperty("unknownLabels").add(label);
                }
              });
    } else if (verdict.getStatus() == VerdictStatus.COMMITTED) {
      List<JsonNode> creations =
          operations.stream()
              .filter(operation -> CREATING_KINDS.contains(operation.path("op").asText()))
              .toList();
      for (int i = 0; i < createdNodes.size(); i++) {
        if (creations.get(i).hasNonNull("as")) {
          nodes.put(
              creations.get(i).get("as").textValue(), NodeId.of(createdNodes.get(i)).toString());
        }
      }
    }
    return reply;
  }

  private static byte[] computeHash(String text) {
    return Hashes.createSha256().digest(text.getBytes(StandardCharsets.UTF_8));
  }
}
