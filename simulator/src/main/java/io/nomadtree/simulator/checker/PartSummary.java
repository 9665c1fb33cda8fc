package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.Transaction;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What {@link PartPlan} needs to know about one file of a history. A <i>unit</i> is all nodes whose
 * placement keys have the same upper 32 bits, such as a territory with its accounts.
 */
final class PartSummary {
  /** A committed insert of a node into another unit than its parent's. */
  record Boundary(ByteString parent, String name, ByteString child) {}

  /** The nodes up to {@code depth} levels below {@code path}, which begins at {@code start}. */
  record Scope(ByteString start, List<String> path, int depth) {}

  /** Two units of which no model may have only one. */
  record Link(int left, int right) {}

  final Set<Integer> namedUnits = new HashSet<>();
  final Set<Scope> scopes = new HashSet<>();
  final List<Boundary> boundaries = new ArrayList<>();
  final Set<Link> links = new HashSet<>();

  /** The nodes that some transaction moves, renames, deletes or merges, whatever its verdict. */
  final Set<ByteString> restructuredNodes = new HashSet<>();

  final Set<String> deviceNames = new HashSet<>();
  final Set<Long> homeKeys = new HashSet<>();
  final Set<String> subjects = new HashSet<>();
  final Set<String> uploadingSubjects = new HashSet<>();

  private final LongStream.Builder verdictTimestamps = LongStream.builder();
  private @Nullable String indivisibleCause;

  private PartSummary() {}

  static PartSummary summarizeFile(Path file) throws IOException {
    PartSummary summary = new PartSummary();
    HistoryChecker checker = HistoryChecker.readFiles(List.of(file), summary::addEvent);
    if (summary.indivisibleCause == null) {
      HistoryIndex history = checker.loadLastEpoch();
      history.getTransactions().forEach(sameId -> sameId.forEach(summary::addTransaction));
    }
    return summary;
  }

  static int getUnit(ByteString nodeId) {
    return nodeId.asReadOnlyByteBuffer().getInt();
  }

  /** Returns what in the file needs the whole history for its check, or null. */
  @Nullable String getIndivisibleCause() {
    return indivisibleCause;
  }

  /** Returns the timestamps of the verdicts. Call it once. */
  LongStream takeVerdictTimestamps() {
    return verdictTimestamps.build();
  }

  private void addEvent(HistoryEvent event) {
    deviceNames.add(event.getDevice());
    switch (event.getKindCase()) {
      case CREDENTIALS -> subjects.add(event.getCredentials().getAuthor());
      case UPLOAD -> {
        homeKeys.add(event.getUpload().getHomeKey());
        requireDivisible(event.getUpload().getEpochOriginsCount() == 0, "a restore");
      }
      case EPOCH -> requireDivisible(event.getEpoch().getOriginsCount() == 0, "a restore");
      case VERDICTS ->
          requireDivisible(event.getVerdicts().getResolutionsCount() == 0, "a resolution");
      case SYNC_START -> event.getSyncStart().getSubscriptionsList().forEach(this::addSubscription);
      case REPLICA -> event.getReplica().getScopeList().forEach(this::addSubscription);
      case READ -> addRead(event.getRead().getRequest());
      case EXPECTED_ERROR -> {}
      default -> requireDivisible(false, "an event of kind " + event.getKindCase());
    }
  }

  private void addSubscription(Subscription subscription) {
    scopes.add(
        new Scope(
            Identifiers.ROOT_ID,
            Identifiers.splitPath(subscription.getPath()),
            ScopeTree.getDepth(subscription.hasDepth(), subscription.getDepth())));
  }

  private void addRead(ReadRequest request) {
    ByteString start = request.hasNode() ? request.getNode() : Identifiers.ROOT_ID;
    requireDivisible(Identifiers.isNodeId(start), "a malformed read");
    scopes.add(
        new Scope(
            start,
            Identifiers.splitPath(request.getPath()),
            ScopeTree.getDepth(request.hasDepth(), request.getDepth())));
  }

  private void addTransaction(TransactionEntry entry) {
    Transaction transaction = entry.decodeContent();
    homeKeys.add(entry.getId().getHomeKey());
    uploadingSubjects.addAll(entry.getSubjects());
    if (entry.hasVerdict()) {
      verdictTimestamps.add(entry.getTimestamp());
    }
    requireDivisible(!entry.isRejectedForReusedId(), "a reused ID");
    requireDivisible(!transaction.hasFirstAttempt(), "a retry");
    requireDivisible(!ModelOperations.isMalformed(transaction), "a malformed transaction");
    for (int index = 0;
        indivisibleCause == null && index < transaction.getOperationsCount();
        index++) {
      addOperation(entry, index, transaction.getOperations(index));
    }
  }

  private void addOperation(TransactionEntry entry, int index, Operation operation) {
    List<ByteString> namedIds = ModelOperations.listNamedNodes(operation);
    switch (operation.getKindCase()) {
      case INSERT -> {
        ByteString child = Identifiers.getInsertedId(entry.getId(), index, operation.getInsert());
        addNamedNode(child);
        if (namedIds.size() > 1) {
          addLink(namedIds.getFirst(), child);
        }
        if (entry.isCommitted() && getUnit(child) != getUnit(namedIds.getFirst())) {
          boundaries.add(new Boundary(namedIds.getFirst(), operation.getInsert().getName(), child));
        }
      }
      case MOVE, RENAME, DELETE, MERGE -> restructuredNodes.add(namedIds.getFirst());
      case ENSURE, SET, REPOINT, ADD, MAX, MIN, EXPECT, EXPECT_CHILDREN -> {}
      default -> requireDivisible(false, "an operation of kind " + operation.getKindCase());
    }
    namedIds.forEach(id -> addLink(namedIds.getFirst(), id));
    RedirectRule.listUsedNodes(operation).forEach(this::addNamedNode);
    for (SetField set : FieldOperation.listOtherwise(operation)) {
      addNamedNode(set.getNode());
      if (ModelValues.isLiveReference(set.getValue())) {
        addLink(set.getNode(), set.getValue().getReference().getNode());
      }
    }
  }

  private void addNamedNode(ByteString id) {
    if (requireDivisible(Identifiers.isNodeId(id), "a malformed node ID")) {
      namedUnits.add(getUnit(id));
    }
  }

  private void addLink(ByteString left, ByteString right) {
    if (requireDivisible(
            Identifiers.isNodeId(left) && Identifiers.isNodeId(right), "a malformed node ID")
        && getUnit(left) != getUnit(right)) {
      links.add(new Link(getUnit(left), getUnit(right)));
    }
  }

  private boolean requireDivisible(boolean condition, String cause) {
    if (!condition && indivisibleCause == null) {
      indivisibleCause = cause;
    }
    return condition;
  }
}
