package io.nomadtree.simulator.deterministic;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.protocol.RuleSet;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.rules.RuleParser;
import io.nomadtree.server.simulation.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Installs rules in a simulated cluster, as {@code /v1/rules/set} does after its commit. */
final class RuleOperator {
  private RuleOperator() {}

  /**
   * Returns once every shard has the rules.
   *
   * @param commit stands in for the commit of the rules
   * @param rules the elements of a JSON array, with single quotes for double ones
   */
  static void installRules(
      Simulation simulation, SimulatedCluster cluster, int version, Verdict commit, String rules) {
    RuleSet.Builder parsed =
        RuleParser.parseRules(parseList(rules)).toBuilder().setVersion(version);
    parsed
        .getCommitBuilder()
        .setTransaction(commit.getTransaction())
        .setCommitTimestamp(commit.getTimestamp());
    ShardRequest.Builder request = ShardRequest.newBuilder();
    request.getInspectionBuilder().getInstallRulesBuilder().setRules(parsed);
    new BackupOperator(simulation, cluster)
        .call(node -> node.getReadServices().router().callAll(request));
  }

  private static List<JsonNode> parseList(String rules) {
    try {
      return Json.parse(("[" + rules + "]").replace('\'', '"').getBytes(StandardCharsets.UTF_8))
          .valueStream()
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
