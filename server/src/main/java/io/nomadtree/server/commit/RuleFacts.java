package io.nomadtree.server.commit;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.rules.RuleTree;
import io.nomadtree.protocol.Reference;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.rules.SourceLoader;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.shard.TextDigests;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.FieldVersion;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.validation.Chain;
import io.nomadtree.server.validation.MissingFact;
import io.nomadtree.server.validation.RecoveredWork;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the rules read during one evaluation. For a fact that takes another round it records the
 * need and answers null. The check then passes, and the evaluation goes on to learn its other
 * needs; its verdicts are discarded.
 */
record RuleFacts(
    WorkingTree tree,
    Chain chain,
    Authorizer authorizer,
    ReadRequests needs,
    SourceLoader sources,
    Epochs epochs,
    LaterErasures erasures)
    implements RuleTree {
  @Override
  public @Nullable Position findPosition(NodeId node) {
    try {
      NodeHistory history = authorizer.getCurrentHistory(node);
      Header header = history.isEmpty() ? tree.getHeader(node) : history.getLatest();
      return new Position(header.parent(), header.name());
    } catch (MissingFact _) {
      return null;
    }
  }

  @Override
  public boolean isInsertedByTransaction(NodeId node) {
    return authorizer.isInsertedByCurrentTransaction(node);
  }

  @Override
  public @Nullable Value readValue(NodeId node, String field) {
    try {
      return tree.readLocked(new Cell(node, field));
    } catch (MissingFact _) {
      return null;
    }
  }

  @Override
  public @Nullable Value peekValue(NodeId node, String field) {
    try {
      return tree.getValue(new Cell(node, field));
    } catch (MissingFact _) {
      return null;
    }
  }

  @Override
  public long getSourceTimestamp(Reference reference, boolean isAtBase) {
    return isAtBase ? chain.getBase() : getPinnedTimestamp(reference, chain.getBase());
  }

  static long getPinnedTimestamp(Reference reference, long base) {
    return Math.max(0, Math.min(reference.getPinnedTimestamp(), base));
  }

  @Override
  public @Nullable Position findPastPosition(NodeId node, long timestamp) {
    try {
      Header header = authorizer.getPastHeader(node, timestamp);
      return new Position(header.parent(), header.name());
    } catch (MissingFact _) {
      return null;
    }
  }

  @Override
  public boolean mayReadSource(NodeId source, Position position, long timestamp) {
    try {
      return authorizer.allowsPastRead(source, position.parent(), position.name(), timestamp);
    } catch (MissingFact _) {
      return true;
    }
  }

  @Override
  public boolean isValueErased(NodeId node, String field) {
    return erasures.anyMatch(node, redaction -> redaction.erasesField(node, field));
  }

  @Override
  public boolean isNameErased(NodeId node) {
    return erasures.anyMatch(node, redaction -> redaction.erasesName(node));
  }

  @Override
  public @Nullable List<Long> findSubstituteTimestamps(
      Reference reference, String field, Value value) {
    RecoveredWork work = chain.getRecoveredWork();
    if (work == null) {
      return List.of();
    }
    Cell source = new Cell(NodeId.of(reference.getNode()), field);
    try {
      tree.readLocked(source);
      if (isValueErased(source.node(), field)) {
        // The source can have been inserted after the cut, and has never had a value since.
        return List.of(sources.getKnownPast());
      }
      long cut = epochs.findCutBelow(work.stamp().getOrigin());
      return listTimestampsWithValue(source, value, Math.max(cut, tree.getHorizon()));
    } catch (MissingFact _) {
      return null;
    }
  }

  /**
   * Returns the first and last timestamp of each interval above {@code since} in which {@code cell}
   * had {@code value}. The current one has no last timestamp.
   */
  private List<Long> listTimestampsWithValue(Cell cell, Value value, long since) {
    List<Long> timestamps = new ArrayList<>();
    long limit = sources.getKnownPast();
    long last = limit;
    for (int age = 0; ; age++) {
      FieldVersion version = tree.findVersion(cell, age);
      if (version == null || version.writer().timestamp() <= since) {
        return timestamps;
      }
      long first = version.writer().timestamp();
      if (first <= last && TextDigests.areEqual(version.value(), value)) {
        timestamps.addAll(last == limit ? List.of(first) : List.of(first, last));
      }
      last = Math.min(last, first - 1);
    }
  }

  @Override
  public @Nullable Source findSource(NodeId node, String field, long timestamp) {
    Source source = sources.findSource(node, field, timestamp);
    needs.lacksSources |= source == null;
    return source;
  }
}
