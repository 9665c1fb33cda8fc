package io.nomadtree.server.commit;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.rules.RuleTree;
import io.nomadtree.protocol.Reference;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.rules.SourceLoader;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.validation.Chain;
import io.nomadtree.server.validation.LaterWrites;
import io.nomadtree.server.validation.MissingFact;
import io.nomadtree.server.validation.ResendOrder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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
    Needs needs,
    SourceLoader sources,
    ResendOrder order)
    implements RuleTree {
  @Override
  public @Nullable Position findPosition(NodeId node) {
    try {
      NodeHistory history = authorizer.getLockedHistory(node);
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
  public boolean keepsOriginalRead(NodeId node, String field) {
    try {
      return order.keepsRead(new Cell(node, field));
    } catch (MissingFact _) {
      return true;
    }
  }

  @Override
  public boolean wasRelocatedLater(NodeId node) {
    if (!order.isSigned()) {
      return false;
    }
    try {
      List<Header> headers = new ArrayList<>();
      Set<NodeId> visited = new HashSet<>();
      for (NodeId step = node;
          !step.isRoot() && visited.add(step);
          step = headers.getLast().parent()) {
        NodeHistory history = authorizer.getLockedHistory(step);
        headers.addAll(history.isEmpty() ? List.of(tree.getHeader(step)) : history.headers());
      }
      return new LaterWrites(order).includesRelocation(headers);
    } catch (MissingFact _) {
      return true;
    }
  }

  @Override
  public @Nullable Position findEarlierPosition(NodeId node) {
    try {
      NodeHistory history = authorizer.getLockedHistory(node);
      if (history.isEmpty()) {
        return null;
      }
      // A later resend can have created an ensured node, whose ID determines its position.
      PathGrants.Position position = Authorizer.applyHeader(null, history.headers().getFirst());
      for (Header header : new LaterWrites(order).listEarlierHeaders(history.headers())) {
        position = Authorizer.applyHeader(position, header);
      }
      return new Position(position.parent(), position.name());
    } catch (MissingFact _) {
      return null;
    }
  }

  @Override
  public boolean isAdditionSuperseded(NodeId node, String field) {
    return new LaterWrites(order).supersedesAddition(new Cell(node, field));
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
    long base = chain.getBase();
    return isAtBase ? base : Math.clamp(reference.getPinnedTimestamp(), 0, base);
  }

  @Override
  public @Nullable Position findPastPosition(NodeId node, long timestamp) {
    try {
      NodeHistory history = authorizer.getAncestorHistory(node, timestamp);
      Header header = history.getAt(timestamp);
      if (header == null) {
        // A timestamp below the horizon can precede the ancestors that the source had there.
        header = history.isEmpty() ? tree.getHeader(node) : history.headers().getFirst();
      }
      return new Position(header.parent(), header.name());
    } catch (MissingFact _) {
      return null;
    }
  }

  @Override
  public @Nullable List<Long> findSubstituteTimestamps(
      Reference reference, String field, Value value) {
    try {
      if (order.findLostBackup() == Epochs.UNLIMITED) {
        return List.of();
      }
      Cell source = new Cell(NodeId.of(reference.getNode()), field);
      tree.readLocked(source);
      return order.listSubstituteTimestamps(source, value, sources.getKnownPast());
    } catch (MissingFact _) {
      return null;
    }
  }

  @Override
  public @Nullable Source findSource(NodeId node, String field, long timestamp) {
    if (order.isSigned()) {
      // The first commit has compared the copy with a snapshot that the restore can have lost.
      return null;
    }
    Source source = sources.findSource(node, field, timestamp);
    needs.lacksSources |= source == null;
    return source;
  }
}
