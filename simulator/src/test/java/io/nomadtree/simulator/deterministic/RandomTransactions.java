package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Bounds;
import io.nomadtree.client.Device;
import io.nomadtree.client.Fallback;
import io.nomadtree.client.NodeReference;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.view.TreeNode;
import io.nomadtree.client.view.TreeReader;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Placement;
import io.nomadtree.core.TreePaths;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.server.auth.Principal;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Makes transactions with every kind of operation on few names and fields, so that they conflict
 * often. Each seed has its own weights, which reaches deeper states than one fixed mix.
 */
public final class RandomTransactions {
  static final List<String> NAMES = List.of("a", "b", "c");

  /** One name in NFC, in NFD and in a mixed form, which only the server looks up. */
  private static final List<String> SPELLINGS =
      List.of("\u00f6\u00fc", "o\u0308u\u0308", "\u00f6u\u0308");

  private static final List<String> FIELDS = List.of("x", "y", "count");

  private enum Kind {
    INSERT,
    BULK_INSERT,
    ENSURE,
    SET,
    REPOINT,
    MOVE,
    RENAME,
    ADD,
    BOUNDED_ADD,
    EXTREMUM,
    DELETE,
    EXPECT,
    EXPECT_CHILDREN,
    MERGE,
    EXPANDED_MERGE
  }

  private final Random random;
  private final List<Kind> kinds = new ArrayList<>(List.of(Kind.INSERT));
  private final int maxOperationCount;
  private final int orderPercent;

  /** Nodes that some view has displayed. Another can lack them, or show them as ended. */
  private final List<NodeId> knownNodes = new ArrayList<>();

  private List<String> fields = FIELDS;
  private int topCount = NAMES.size();
  private boolean usesSpellings;

  public RandomTransactions(Random random) {
    this.random = random;
    for (Kind kind : Kind.values()) {
      kinds.addAll(
          Collections.nCopies(
              kind == Kind.BULK_INSERT || kind == Kind.EXPANDED_MERGE
                  ? random.nextInt(4) / 3
                  : List.of(0, 1, 2, 6).get(random.nextInt(4)),
              kind));
    }
    maxOperationCount = 1 + random.nextInt(5);
    orderPercent = List.of(0, 5, 30).get(random.nextInt(3));
  }

  /** Narrows the operations to a few kinds around forwarding or counters, often on one field. */
  void concentrateConflicts() {
    kinds.removeIf(kind -> kind == Kind.BULK_INSERT);
    if (random.nextInt(4) > 0) {
      fields = List.of("count");
    }
    List<Kind> sample = Stream.generate(() -> pick(kinds)).limit(2 + random.nextInt(8)).toList();
    kinds.clear();
    kinds.addAll(sample);
    if (random.nextInt(3) > 0) {
      kinds.addAll(List.of(Kind.MERGE, Kind.ENSURE, Kind.ENSURE));
    }
    if (random.nextInt(3) == 0) {
      kinds.addAll(List.of(Kind.BOUNDED_ADD, Kind.BOUNDED_ADD, Kind.EXTREMUM, Kind.EXPECT));
    }
    topCount = 1 + random.nextInt(NAMES.size());
  }

  /** Inserts three levels across several partitions, with counters. */
  public void populate(TransactionBuilder transaction) {
    for (String top : NAMES.subList(0, topCount)) {
      NodeId parent = transaction.insert(NodeId.ROOT, top, Map.of("count", 20), Placement.SPREAD);
      for (String name : NAMES.subList(0, 2)) {
        NodeId child =
            transaction.insert(
                parent, name, Map.of("count", 20, "x", 1), pick(List.of(Placement.values())));
        transaction.ensure(child, pickSpelledName());
      }
    }
  }

  /** Queues a transaction, unless every operation that it tries is false on the local view. */
  public void transact(Device device) {
    Consumer<TransactionBuilder> body =
        random.nextInt(100) < orderPercent ? this::addOrder : this::addOperations;
    ignoreLocalFailure(() -> device.transact(body));
  }

  private void addOperations(TransactionBuilder transaction) {
    List<NodeId> inserted = new ArrayList<>();
    for (int i = random.nextInt(maxOperationCount); i >= 0; i--) {
      ignoreLocalFailure(() -> addOperation(transaction, inserted));
    }
  }

  /** Adds an order as the modeling guide makes it, with a fallback for each guard. */
  private void addOrder(TransactionBuilder transaction) {
    NodeId account = pickTarget(transaction.snapshot());
    NodeId month = transaction.ensure(transaction.ensure(account, pick(NAMES)), pick(NAMES));
    NodeId order = transaction.insert(month, "", Map.of("x", 0));
    Fallback hold = Fallback.set(order, "x", "fallback");
    transaction.expectEquals(account, "x", 1, hold);
    transaction.add(account, "count", -1 - random.nextInt(9), Bounds.atLeast(0), hold);
    transaction.add(month, "count", 1);
  }

  /** Queues many additions to one node, which makes its partition's change index long. */
  void addRepeatedly(Device device) {
    NodeId node = device.read(this::pickNode);
    for (int i = 0; i < 140; i++) {
      ignoreLocalFailure(() -> device.transact(transaction -> transaction.add(node, "count", 1)));
    }
  }

  /** Queues an addition to the counter of {@code node}, usually with a lower bound. */
  void addToCounter(Device device, NodeId node) {
    int delta = random.nextInt(-12, 7);
    ignoreLocalFailure(
        () ->
            device.transact(
                transaction -> {
                  if (delta > 0) {
                    transaction.add(node, "count", delta);
                  } else {
                    transaction.add(
                        node,
                        "count",
                        delta,
                        Bounds.atLeast(0),
                        createFallbacks(transaction, node));
                  }
                }));
  }

  List<Subscription> createSubscriptions() {
    List<Subscription> subscriptions = new ArrayList<>();
    for (int i = random.nextInt(3); i >= 0; i--) {
      String path = createPath(random.nextInt(3));
      Subscription.Builder subscription = Subscription.newBuilder().setPath(path);
      if (random.nextInt(4) == 0) {
        subscription.setDepth(random.nextInt(3));
      }
      if (random.nextInt(4) == 0) {
        subscription.addExcludedPaths(
            (path.equals("/") ? "" : path) + createPath(1 + random.nextInt(2)));
      }
      subscriptions.add(subscription.build());
    }
    // With this path, which does not exist, the SDK sends only the digest of the subscriptions.
    if (subscriptions.size() == 2) {
      subscriptions.add(
          Subscription.newBuilder().setPath(("/" + "x".repeat(250)).repeat(9)).build());
    }
    return subscriptions;
  }

  Principal createPrincipal(String subject) {
    List<String> readPaths = createPaths();
    List<String> writePaths = new ArrayList<>(createPaths());
    writePaths.addAll(createPaths());
    return new Principal(subject, false, readPaths, writePaths, createPaths());
  }

  private List<String> createPaths() {
    return Stream.generate(() -> createPath(1 + random.nextInt(3) / 2))
        .limit(random.nextInt(3))
        .toList();
  }

  String createPath(int depth) {
    return TreePaths.format(Stream.generate(() -> pick(NAMES)).limit(depth).toList());
  }

  /** Descends at random, so that upper nodes are the contended ones. */
  NodeId pickNode(TreeReader reader) {
    NodeId node = NodeId.ROOT;
    for (int depth = random.nextInt(20) == 0 ? 0 : 1 + random.nextInt(4); depth > 0; depth--) {
      List<TreeNode> children = reader.getChildren(node);
      node = children.isEmpty() ? node : pick(children).id();
    }
    return node;
  }

  /** Mostly a node of the view, and sometimes an ID from another device or an earlier screen. */
  private NodeId pickTarget(TreeReader reader) {
    knownNodes.add(pickNode(reader));
    return random.nextInt(25) == 0 ? pick(knownNodes) : knownNodes.getLast();
  }

  private void addOperation(TransactionBuilder transaction, List<NodeId> inserted) {
    NodeId node = pickTarget(transaction.snapshot());
    NodeId other = pickTarget(transaction.snapshot());
    String field = pick(fields);
    switch (pick(kinds)) {
      case INSERT ->
          inserted.add(
              transaction.insert(
                  node,
                  createName(),
                  Map.of(field, createValue(other)),
                  pick(List.of(Placement.values()))));
      case BULK_INSERT -> {
        for (int i = random.nextInt(random.nextInt(10) == 0 ? 300 : 40); i >= 0; i--) {
          inserted.add(
              transaction.insert(
                  random.nextBoolean() || inserted.isEmpty() ? node : pick(inserted),
                  "",
                  Map.of("x", "text ".repeat(20))));
        }
      }
      case ENSURE -> {
        NodeId child = transaction.ensure(node, pickSpelledName());
        if (random.nextBoolean()) {
          transaction.add(child, "count", 1);
        }
      }
      case SET -> transaction.set(node, field, random.nextInt(8) == 0 ? null : createValue(other));
      case REPOINT ->
          transaction.repoint(node, field, new NodeReference(other, random.nextBoolean()));
      case MOVE -> transaction.move(node, other);
      case RENAME -> transaction.rename(node, createName());
      case ADD -> transaction.add(node, field, random.nextInt(-3, 4));
      case BOUNDED_ADD ->
          transaction.add(
              node,
              "count",
              random.nextInt(-9, 4),
              random.nextInt(4) == 0 ? Bounds.between(0, 25) : Bounds.atLeast(0),
              createFallbacks(transaction, other));
      case EXTREMUM -> {
        Object candidate = random.nextInt(4) == 0 ? pick(NAMES) : random.nextInt(30);
        if (random.nextBoolean()) {
          transaction.max(node, field, candidate);
        } else {
          transaction.min(node, field, candidate);
        }
      }
      case DELETE -> transaction.delete(node);
      case EXPECT -> {
        switch (random.nextInt(3)) {
          case 0 -> transaction.readValidated(node, field);
          case 1 ->
              transaction.expectEquals(
                  node, field, random.nextInt(3), createFallbacks(transaction, other));
          default ->
              transaction.expectWithin(
                  node,
                  "count",
                  Bounds.between(random.nextInt(20), 25),
                  createFallbacks(transaction, other));
        }
      }
      case EXPECT_CHILDREN -> transaction.readValidatedChildren(node);
      case MERGE -> {
        if (random.nextInt(3) == 0) {
          transaction.merge(node, other);
        } else {
          transaction.mergeWithChildren(node, other);
        }
      }
      case EXPANDED_MERGE -> addExpandedMerge(transaction, node, other);
    }
  }

  /** Moves or copies the children that the view shows, as version 0.1 did, and then merges. */
  private static void addExpandedMerge(TransactionBuilder transaction, NodeId node, NodeId into) {
    for (TreeNode child : transaction.snapshot().getChildren(node)) {
      if (child.id().isEnsured()) {
        NodeId copy = transaction.ensure(into, child.name());
        for (String name : child.fields().keySet()) {
          transaction.set(copy, name, transaction.readValidated(child.id(), name));
        }
      } else {
        transaction.move(child.id(), into);
      }
    }
    transaction.merge(node, into);
  }

  private Fallback[] createFallbacks(TransactionBuilder transaction, NodeId parent) {
    return random.nextBoolean()
        ? new Fallback[0]
        : new Fallback[] {
          Fallback.set(transaction.insert(parent, "", Map.of("x", 0)), "x", "fallback")
        };
  }

  private String createName() {
    return random.nextInt(3) == 0 ? "" : pickSpelledName();
  }

  /** If set, new names are mostly Unicode spellings of one name. */
  void setUsesSpellings(boolean value) {
    usesSpellings = value;
  }

  private String pickSpelledName() {
    String name = pick(NAMES);
    return usesSpellings && !name.equals(NAMES.getFirst()) ? pick(SPELLINGS) : name;
  }

  private Object createValue(NodeId target) {
    return switch (random.nextInt(10)) {
      case 0 -> pick(NAMES);
      case 1 -> new NodeReference(target, random.nextBoolean());
      case 2 -> random.nextInt(3) == 0 ? pick(NAMES).repeat(40) : new BigDecimal("1.00");
      default -> random.nextInt(3);
    };
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  static void ignoreLocalFailure(Runnable action) {
    try {
      action.run();
    } catch (NomadtreeException e) {
      assertThat(e.isTransient()).as(e.getMessage()).isFalse();
    }
  }
}
