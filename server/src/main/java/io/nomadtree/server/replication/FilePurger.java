package io.nomadtree.server.replication;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.StorageEngine;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;

/** Carries out {@link Replication#purgeFiles}. It compacts one store at a time. */
record FilePurger(StorageEngine engine, SharedLog sharedLog, Executor blockingPool) {
  CompletableFuture<Void> purgeFiles(
      Map<Integer, Replica> replicasByGroupId, BiPredicate<Integer, KeyValueStore> isReady) {
    Map<Replica, StateStore> states = new LinkedHashMap<>();
    CompletableFuture<Void> steps = CompletableFuture.completedFuture(null);
    for (Map.Entry<Integer, Replica> entry : replicasByGroupId.entrySet()) {
      int groupId = entry.getKey();
      steps =
          steps
              .thenCompose(_ -> entry.getValue().findState(store -> isReady.test(groupId, store)))
              .thenAccept(
                  state ->
                      states.put(
                          entry.getValue(),
                          state.orElseThrow(
                              () ->
                                  createError(
                                      "its replica of shard " + groupId + " has not caught up"))));
    }
    return steps
        .thenRunAsync(() -> checkOtherFiles(states.values()), blockingPool)
        .thenCompose(_ -> purgeReplicas(states))
        .thenCompose(_ -> sharedLog.purgeDeleted());
  }

  private void checkOtherFiles(Collection<StateStore> states) {
    List<String> quarantined = engine.listQuarantinedFiles();
    if (!quarantined.isEmpty()) {
      throw createError("an operator must delete " + String.join(", ", quarantined));
    }
    Set<String> names = new TreeSet<>(StateStoreFactory.listStoreNames(engine));
    states.forEach(state -> names.remove(state.getName()));
    if (!names.isEmpty()) {
      throw createError("it is receiving, starting or deleting the stores " + names);
    }
  }

  private static CompletableFuture<Void> purgeReplicas(Map<Replica, StateStore> states) {
    CompletableFuture<Void> steps = CompletableFuture.completedFuture(null);
    for (Map.Entry<Replica, StateStore> entry : states.entrySet()) {
      steps =
          steps
              .thenCompose(_ -> entry.getValue().getStore().purgeFiles())
              .thenCompose(_ -> entry.getKey().deleteAppliedEntries(entry.getValue()))
              .thenAccept(
                  isDeleted -> {
                    if (!isDeleted) {
                      throw createError("it has replaced the store " + entry.getValue().getName());
                    }
                  });
    }
    return steps;
  }

  private static NomadtreeException createError(String message) {
    return new NomadtreeException(ErrorCode.UNAVAILABLE, message);
  }
}
