package io.nomadtree.server.office;

import static io.nomadtree.server.office.NodeFacts.createFact;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.NodeFact;
import io.nomadtree.server.proto.NodeFact.Kind;
import io.nomadtree.server.proto.WriterList;
import io.nomadtree.server.proto.WriterQuery;
import io.nomadtree.server.shard.TransactionStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Decides from the versions of a fact whether it has changed since a commit. Each later write
 * counts, whatever its value, unless its own revert has written the fact too. Not thread-safe.
 */
final class ChangeDetector {
  private static final int BATCH_SIZE = 2000;
  private static final int FIRST_PAGE_SIZE = 8;
  private static final int PAGE_SIZE = 1000;

  private final RevertIds ids;
  private final RevertBase base;
  private final RevertCopies copies;
  private final long commitTimestamp;
  private final SequencedSet<NodeFact> expectedFacts = new LinkedHashSet<>();
  private final Map<NodeFact, WriterList> firstPages = new HashMap<>();
  private final Map<NodeFact, Boolean> isChangedByFact = new HashMap<>();

  /** By the ID of a later commit, the ID that its revert has or would have. */
  private final Map<TransactionId, TransactionId> revertIds = new HashMap<>();

  ChangeDetector(RevertIds ids, RevertBase base, NetChange change) {
    this.ids = ids;
    this.base = base;
    copies = change.copies;
    commitTimestamp = change.after.getTimestamp();
  }

  /** Announces a fact that may be needed, so that one request reads many. */
  void expectFact(NodeFact fact) {
    listLineage(fact).stream()
        .filter(each -> !firstPages.containsKey(each))
        .forEach(expectedFacts::add);
  }

  /** As {@link #expectFact}, for {@link #isNodeChanged}. */
  void expectNode(NodeId node) {
    List.of(Kind.PARENT, Kind.NAME, Kind.FIELD_NAMES)
        .forEach(kind -> expectFact(createFact(kind, node)));
  }

  /** Returns whether the node's existence, its position or one of its fields has changed. */
  boolean isNodeChanged(NodeId node) {
    return isChanged(createFact(Kind.PARENT, node))
        || isChanged(createFact(Kind.NAME, node))
        || listLineage(createFact(Kind.FIELD_NAMES, node)).stream()
            .flatMap(fact -> loadFirstPage(fact).getWrittenFieldsList().stream())
            .anyMatch(field -> isChanged(createFact(Kind.FIELD, node, field)));
  }

  boolean isChanged(NodeFact fact) {
    return isChangedByFact.computeIfAbsent(fact, this::hasUnrevertedWriter);
  }

  /**
   * Goes back from the newest writer, so a revert that has itself been reverted cancels nothing.
   */
  private boolean hasUnrevertedWriter(NodeFact fact) {
    Set<TransactionId> unmatchedReverts = new HashSet<>();
    listLineage(fact).forEach(each -> unmatchedReverts.addAll(base.listWriters(each)));
    Predicate<List<TransactionId>> hasUnrevertedCommit =
        writers -> {
          for (TransactionId writer : writers) {
            if (unmatchedReverts.isEmpty()
                || !unmatchedReverts.remove(getRevertId(writer, writers))) {
              if (!ids.isRevertId(writer)) {
                return true;
              }
              unmatchedReverts.add(writer);
            }
          }
          return false;
        };
    return matchesAnyPage(fact, hasUnrevertedCommit) || !unmatchedReverts.isEmpty();
  }

  /** Returns whether a later commit that has written {@code fact} has an addition. */
  boolean hasWriterWithAddition(NodeFact fact) {
    return matchesAnyPage(fact, writers -> writers.stream().anyMatch(this::hasAddition));
  }

  /** Passes the writers of {@code fact} to {@code condition}, newest first. */
  private boolean matchesAnyPage(NodeFact fact, Predicate<List<TransactionId>> condition) {
    for (NodeFact each : listLineage(fact)) {
      for (WriterList page = loadFirstPage(each); ; page = loadNextPage(each, page)) {
        if (condition.test(page.getWritersList().stream().map(TreeRequests::getId).toList())) {
          return true;
        }
        if (!page.getHasMore()) {
          break;
        }
      }
    }
    return false;
  }

  /** The history of a copy continues that of its original. */
  private List<NodeFact> listLineage(NodeFact fact) {
    return copies.listLineage(NodeId.of(fact.getNode())).stream()
        .map(node -> createFact(fact.getKind(), node, fact.getField()))
        .toList();
  }

  private boolean hasAddition(TransactionId commit) {
    return ids.cluster()
        .readTransaction(
            commit,
            stored ->
                TransactionStore.parseTransaction(stored).getOperationsList().stream()
                    .anyMatch(Operation::hasAdd))
        .orElse(true);
  }

  private WriterList loadNextPage(NodeFact fact, WriterList page) {
    long to = page.getWritersList().getLast().getTimestamp() - 1;
    return Objects.requireNonNull(queryWriters(List.of(fact), to, PAGE_SIZE).get(fact));
  }

  private TransactionId getRevertId(TransactionId writer, List<TransactionId> page) {
    if (!revertIds.containsKey(writer)) {
      ids.cluster()
          .findFirstAttempts(page)
          .forEach((id, firstAttempt) -> revertIds.put(id, ids.deriveRevertId(firstAttempt)));
    }
    return Objects.requireNonNull(revertIds.get(writer));
  }

  private WriterList loadFirstPage(NodeFact fact) {
    if (!firstPages.containsKey(fact)) {
      expectedFacts.addFirst(fact);
      List<NodeFact> batch = new ArrayList<>();
      while (!expectedFacts.isEmpty() && batch.size() < BATCH_SIZE) {
        batch.add(expectedFacts.removeFirst());
      }
      long to = base.getTree().getSnapshot().getTimestamp();
      Map<NodeFact, WriterList> pages = queryWriters(batch, to, FIRST_PAGE_SIZE);
      firstPages.putAll(pages);
      for (NodeFact read : batch) {
        for (String field : Objects.requireNonNull(pages.get(read)).getWrittenFieldsList()) {
          expectFact(createFact(Kind.FIELD, NodeId.of(read.getNode()), field));
        }
      }
    }
    return Objects.requireNonNull(firstPages.get(fact));
  }

  private Map<NodeFact, WriterList> queryWriters(
      Collection<NodeFact> facts, long to, int maxCount) {
    return ids.cluster()
        .getCalls()
        .callOwners(
            facts,
            fact -> NodeId.of(fact.getNode()),
            shardFacts ->
                InspectionRequest.newBuilder()
                    .setWriters(
                        WriterQuery.newBuilder()
                            .addAllFacts(shardFacts)
                            .setFrom(commitTimestamp)
                            .setTo(to)
                            .setMaxCount(maxCount)),
            response -> response.getWriters().getListsList());
  }
}
