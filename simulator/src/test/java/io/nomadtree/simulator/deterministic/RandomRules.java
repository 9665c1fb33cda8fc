package io.nomadtree.simulator.deterministic;

import static io.nomadtree.simulator.deterministic.RandomTransactions.ignoreLocalFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.NodeReference;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.view.TreeNode;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Node;
import io.nomadtree.server.auth.Principal;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Makes rules and partial grants for the tree of {@link RandomTransactions}, and work that depends
 * on them.
 */
record RandomRules(Random random, RandomTransactions transactions) {
  private static final Pattern GLOBAL_BOUND =
      Pattern.compile(Pattern.quote("'/**','fields':{'count':{") + "'min':(-?\\d+),'max':(\\d+)");

  /** Returns rules in the format of {@link RuleOperator#installRules}. */
  String createRules() {
    return Stream.of(
            "{'path':'/**','fields':{'count':{'min':%d,'max':%d}}}"
                .formatted(random.nextBoolean() ? 0 : -5, random.nextInt(20, 30)),
            "{'path':'%s/*','fields':{'count':{'min':%d,'max':22}}}"
                .formatted(transactions.createPath(1), random.nextInt(10, 20)),
            "{'path':'/**','fields':{'price':{'copyOf':{'reference':'product','path':'/*/*','field':'count'}}}}",
            "{'path':'/*%s','fields':{'x':{'required':true}}}"
                .formatted(transactions.createPath(1)),
            "{'path':'/*/*','exceptRoles':'admin','sealed':{'field':'x','values':[2]}}",
            "{'path':'%s','exceptRoles':'admin','sealed':true}"
                .formatted(transactions.createPath(2)),
            "{'path':'%s/**','exceptRoles':'admin','allow':{'insert':true,'ensure':true,'add':true}}"
                .formatted(transactions.createPath(2)))
        .filter(_ -> random.nextInt(3) > 0)
        .collect(Collectors.joining(","));
  }

  /** Asserts the bound on all counters, if {@code rules} from {@link #createRules} has one. */
  static void assertBoundHolds(String rules, List<Node> nodes) {
    Matcher bound = GLOBAL_BOUND.matcher(rules);
    if (bound.find()) {
      assertThat(nodes)
          .flatMap(Node::getFieldsList)
          .filteredOn(field -> field.getName().equals("count"))
          .allSatisfy(
              field ->
                  assertThat(Values.toNumber(field.getValue()))
                      .isBetween(new BigDecimal(bound.group(1)), new BigDecimal(bound.group(2))));
    }
  }

  /** Returns a rep who may write at least one subtree of the root. */
  Principal createPrincipal(String subject) {
    Principal partial = transactions.createPrincipal(subject);
    List<String> writePaths = new ArrayList<>(partial.writePaths());
    writePaths.add(transactions.createPath(1));
    return new Principal(
        subject,
        false,
        random.nextBoolean() ? List.of("/") : partial.readPaths(),
        writePaths,
        partial.addPaths());
  }

  /** Queues a copy, or a change of a seal or a bounded counter, or replaces the grants of a rep. */
  void runStep(SimulatedDevice device) {
    if (!device.getPrincipal().isAdministrator() && random.nextInt(5) == 0) {
      device.setPrincipal(createPrincipal(device.getPrincipal().subject()));
    } else {
      ignoreLocalFailure(() -> device.getDevice().transact(this::addOperation));
    }
  }

  private void addOperation(TransactionBuilder transaction) {
    TreeNode product = transaction.snapshot().getNode(transactions.createPath(1) + "/a");
    switch (random.nextInt(3)) {
      case 0 -> transaction.set(product.id(), "x", random.nextInt(1, 3));
      case 1 -> transaction.add(product.id(), "count", random.nextInt(-6, 7));
      default ->
          transaction.insert(
              transactions.pickNode(transaction.snapshot()),
              "",
              Map.of(
                  "price",
                  product.fields().getOrDefault("count", Values.ABSENT),
                  "product",
                  NodeReference.pinned(product.id())));
    }
  }
}
