package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.protocol.QueryMatch;
import io.nomadtree.protocol.QueryRequest;
import io.nomadtree.protocol.QueryResponse;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.index.Catalogs;
import io.nomadtree.server.proto.IndexCatalog;
import io.nomadtree.server.proto.IndexDefinition;
import io.nomadtree.server.proto.ShardIndexes;
import io.nomadtree.server.simulation.MemoryStorageEngine;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.storage.KeySpace;
import io.nomadtree.server.storage.RangeCursor;
import io.nomadtree.server.sync.NodeCore;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Declares and queries the indexes of a simulated cluster. It retries transient failures. */
record IndexOperator(Simulation simulation, SimulatedCluster cluster, BackupOperator caller) {
  IndexOperator(Simulation simulation, SimulatedCluster cluster) {
    this(simulation, cluster, new BackupOperator(simulation, cluster));
  }

  record Result(long timestamp, List<QueryMatch> matches) {
    List<String> listPaths() {
      return matches.stream().map(QueryMatch::getPath).toList();
    }
  }

  /** The index has the name of its field. */
  static IndexDefinition.Builder defineIndex(String field, String path) {
    return IndexDefinition.newBuilder().setName(field).setField(field).addPaths(path);
  }

  void createIndex(IndexDefinition.Builder index) {
    callCatalogs(catalogs -> catalogs.createIndex(index.build(), true, OptionalInt.empty()));
  }

  void dropIndex(String name) {
    callCatalogs(catalogs -> catalogs.dropIndex(name, OptionalInt.empty()));
  }

  void awaitBuilds() {
    IndexCatalog catalog = callCatalogs(Catalogs::readCatalog);
    for (int seconds = 0; ; seconds++) {
      List<ShardIndexes> shards = callCatalogs(Catalogs::readShardStates);
      if (catalog.getIndexesList().stream()
          .allMatch(index -> Catalogs.countBuildingShards(catalog, index, shards) == 0)) {
        return;
      }
      assertThat(seconds).as("seconds until the indexes are built").isLessThan(120);
      simulation.runFor(1000);
    }
  }

  Result queryAll(QueryRequest.Builder request) {
    return queryAll(SimulatedCluster.OPERATOR, request);
  }

  Result queryAll(Principal principal, QueryRequest.Builder request) {
    List<QueryMatch> matches = new ArrayList<>();
    QueryRequest.Builder next = request.clone();
    while (true) {
      QueryResponse page = queryPage(principal, next);
      matches.addAll(page.getMatchesList());
      if (page.getNextPageToken().isEmpty()) {
        return new Result(page.getTimestamp(), matches);
      }
      next.setPageToken(page.getNextPageToken());
    }
  }

  QueryResponse queryPage(Principal principal, QueryRequest.Builder request) {
    return callNode(node -> node.queryIndex(principal, request.build()));
  }

  /** Returns the number of keys in all stores of one node. */
  int countKeys(KeySpace space) {
    MemoryStorageEngine disk = simulation.getNode(1).getDisk();
    int count = 0;
    for (String name : disk.listStores()) {
      try (RangeCursor cursor = new RangeCursor(disk.openStore(name))) {
        for (cursor.seek(space.getPrefix()); cursor.isWithin(space.getPrefix()); cursor.next()) {
          count++;
        }
      }
    }
    return count;
  }

  <T> T callCatalogs(Function<Catalogs, CompletableFuture<T>> request) {
    return callNode(node -> request.apply(new Catalogs(node.getReadServices().router(), "")));
  }

  private <T> T callNode(Function<NodeCore, CompletableFuture<T>> request) {
    return caller.call(request);
  }
}
