package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.server.auth.Grants;
import io.nomadtree.server.erasure.ErasureCalls;
import io.nomadtree.server.erasure.Remover;
import io.nomadtree.server.proto.ErasureDocument;
import io.nomadtree.server.proto.ErasureProgress;
import io.nomadtree.server.proto.ErasureReport;
import io.nomadtree.server.proto.ErasureRequest;
import io.nomadtree.server.proto.ErasureResponse;
import io.nomadtree.server.proto.StoredErasure;
import io.nomadtree.server.simulation.MemoryObjectStore;
import io.nomadtree.server.simulation.SecretScanner;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.sync.NodeCore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Requests erasures as the back office does, and searches the simulated disks for what remains. */
record ErasureOperator(Simulation simulation, SimulatedCluster cluster) {
  private static final long TIMEOUT_MILLIS = 300_000;

  /**
   * Returns once the values are gone from the current tree. Without fields, it erases the subtree.
   */
  StoredErasure erase(NodeId node, String... fields) {
    return register(removeValues(node, fields));
  }

  /** The first half of {@link #erase}. */
  ErasureDocument removeValues(NodeId node, String... fields) {
    StoredErasure request =
        StoredErasure.newBuilder()
            .setId(simulation.getRandom().nextLong())
            .setNode(node.toBytes())
            .addAllFields(List.of(fields))
            .setAuthor(SimulatedCluster.OPERATOR.subject())
            .setGrants(Grants.toGrantSet(SimulatedCluster.OPERATOR).toByteString())
            .build();
    return cluster.call(
        (core, _) -> {
          Remover remover =
              new Remover(
                  createCalls(core),
                  core.getReadServices().clock(),
                  simulation.getRandom()::nextLong);
          return remover.removeValues(
              request,
              remover.createRandomId(),
              // The simulation has no reverts.
              (_, _) -> CompletableFuture.completedFuture(List.of()),
              /* isDryRun= */ false);
        });
  }

  StoredErasure register(ErasureDocument document) {
    return callRoot(ErasureRequest.newBuilder().setRegister(document)).getReport().getErasure();
  }

  ErasureReport readReport(StoredErasure erasure) {
    return callRoot(ErasureRequest.newBuilder().setReadReport(erasure.getId())).getReport();
  }

  JsonNode readJsonReport(StoredErasure erasure) {
    String request = "{\"id\":\"%016x\"}".formatted(erasure.getId());
    return simulation.await(
        cluster.getOffice(1).call("GET /v1/erasures/report", request), TIMEOUT_MILLIS);
  }

  List<StoredErasure> listErasures() {
    return callRoot(ErasureRequest.newBuilder().setListAfter(0)).getListList().stream()
        .map(ErasureReport::getErasure)
        .toList();
  }

  ErasureDocument readDocument(StoredErasure erasure) {
    return callRoot(ErasureRequest.newBuilder().setReadDocument(erasure.getId())).getDocument();
  }

  void expireArchive(StoredErasure erasure) {
    callRoot(ErasureRequest.newBuilder().setExpireArchive(erasure.getId()));
  }

  StoredErasure awaitRewrite(StoredErasure erasure) {
    return awaitProgress(
        erasure, progress -> progress.getRewrittenAt() != 0 && progress.getIsInstalled(), () -> {});
  }

  /** Runs {@code step} before each poll. */
  StoredErasure awaitProgress(
      StoredErasure erasure, Predicate<ErasureProgress> condition, Runnable step) {
    for (long deadline = simulation.getNowMillis() + TIMEOUT_MILLIS; ; simulation.runFor(500)) {
      step.run();
      ErasureReport report = readReport(erasure);
      if (condition.test(report.getErasure().getProgress())) {
        return report.getErasure();
      }
      assertThat(simulation.getNowMillis()).as("time of %s", report).isLessThan(deadline);
    }
  }

  /** Returns the stores of all nodes whose files can have {@code text}. */
  List<String> listCopies(String text) {
    return simulation.getNodes().stream()
        .flatMap(
            node ->
                node.getDisk().listStoresWithText(text).stream()
                    .map(store -> "node " + node.getNodeId() + ": " + store))
        .toList();
  }

  /** Returns the stores, archive objects and devices that have {@code text}. */
  List<String> listCopies(MemoryObjectStore archive, SimulatedFleet fleet, String text) {
    List<String> copies = new ArrayList<>(listCopies(text));
    archive
        .getObjects()
        .forEach(
            (name, content) -> {
              if (SecretScanner.containsText(content.toByteArray(), text)) {
                copies.add("archive: " + name);
              }
            });
    for (SimulatedDevice device : fleet.getDevices()) {
      String entries = device.copyStore().readEntries(0, Integer.MAX_VALUE).toString();
      if (entries.contains(text) || device.getMonitor().listReplica().toString().contains(text)) {
        copies.add("device: " + device.getPrincipal().subject());
      }
    }
    return copies;
  }

  private ErasureResponse callRoot(ErasureRequest.Builder request) {
    return cluster.call((core, _) -> createCalls(core).callRoot(request));
  }

  private static ErasureCalls createCalls(NodeCore core) {
    return new ErasureCalls(core.getReadServices().router());
  }
}
