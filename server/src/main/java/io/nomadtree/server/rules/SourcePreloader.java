package io.nomadtree.server.rules;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.TreePaths;
import io.nomadtree.protocol.CopySource;
import io.nomadtree.protocol.FieldRule;
import io.nomadtree.protocol.RuleSet;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.rules.SourceCache.Column;
import io.nomadtree.server.runtime.Environment;
import io.nomadtree.server.runtime.Scheduler;
import io.nomadtree.server.tree.Cell;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Keeps a node's {@link SourceCache} complete while nobody waits for it: after the node's start,
 * new rules or a repricing. It loads the partition at the start of each path of a copy's source, up
 * to the first wildcard, and those in which uploads have missed often. Its state is confined to the
 * router's scheduler.
 */
public final class SourcePreloader {
  static final long PERIOD_MILLIS = 15_000;
  private static final long RETRY_MILLIS = 3000;
  private static final int MAX_LEARNED_COLUMN_COUNT = 64;

  /** After a page it pauses for this multiple of the call's time, so a busy leader gets fewer. */
  private static final int PAUSE_FACTOR = 2;

  private record NamedColumn(List<String> path, String field) {}

  private final SourceCache cache;
  private final ShardRouter router;
  private final Scheduler scheduler;
  private final Environment environment;
  private final Function<List<String>, CompletableFuture<Optional<NodeId>>> pathResolver;
  private volatile RuleSet rules = RuleSet.getDefaultInstance();
  private boolean isActive;
  private boolean hasFailed;

  /** {@code pathResolver} returns the node that has a path now. */
  public SourcePreloader(
      SourceCache cache,
      ShardRouter router,
      Environment environment,
      Function<List<String>, CompletableFuture<Optional<NodeId>>> pathResolver) {
    this.cache = cache;
    this.router = router;
    scheduler = router.getScheduler();
    this.environment = environment;
    this.pathResolver = pathResolver;
  }

  /** Takes the rules of any replica of this node. One thread at a time calls it. */
  public void observeRules(RuleSet installed) {
    if (installed.getVersion() > rules.getVersion()) {
      rules = installed;
      if (!listCopySources().isEmpty()) {
        scheduler.execute(this::activate);
      }
    }
  }

  private void activate() {
    if (!isActive) {
      runRound();
    }
  }

  private List<CopySource> listCopySources() {
    return rules.getRulesList().stream()
        .flatMap(rule -> rule.getFieldsList().stream())
        .filter(FieldRule::hasCopyOf)
        .map(FieldRule::getCopyOf)
        .toList();
  }

  private void runRound() {
    List<CopySource> sources = listCopySources();
    isActive = !sources.isEmpty();
    if (!isActive) {
      return;
    }
    hasFailed = false;
    long startMillis = environment.getMonotonicMillis();
    Futures.onComplete(
        listColumns(sources).thenComposeAsync(this::refreshColumns, scheduler),
        scheduler,
        _ -> scheduleRound(environment.getMonotonicMillis() - startMillis),
        _ -> scheduler.schedule(this::runRound, PERIOD_MILLIS));
  }

  /** However often the sources change, it rests for half of the time. */
  private void scheduleRound(long elapsedMillis) {
    scheduler.schedule(
        this::runRound, Math.max(hasFailed ? RETRY_MILLIS : PERIOD_MILLIS, elapsedMillis));
  }

  private CompletableFuture<Set<Column>> listColumns(List<CopySource> sources) {
    Set<NamedColumn> named = new LinkedHashSet<>();
    for (CopySource source : sources) {
      for (String pattern : source.getPathsList()) {
        List<String> path =
            TreePaths.parse(pattern).stream()
                .takeWhile(name -> !name.equals("*") && !name.equals("**"))
                .toList();
        named.add(new NamedColumn(path, source.getField()));
      }
    }
    List<CompletableFuture<Optional<Column>>> lookups = new ArrayList<>();
    named.forEach(column -> lookups.add(resolveColumn(column)));
    return Futures.collect(lookups)
        .thenApply(
            resolved -> {
              Set<Column> columns = new LinkedHashSet<>();
              resolved.forEach(column -> column.ifPresent(columns::add));
              cache.listLargeColumns().stream()
                  .filter(
                      column -> named.stream().anyMatch(each -> each.field.equals(column.field())))
                  .limit(MAX_LEARNED_COLUMN_COUNT)
                  .forEach(columns::add);
              return columns;
            });
  }

  private CompletableFuture<Optional<Column>> resolveColumn(NamedColumn column) {
    return pathResolver
        .apply(column.path)
        .thenApply(node -> node.map(found -> new Column(found.placementKey(), column.field)))
        .exceptionallyAsync(
            error -> {
              recordFailure(error);
              return Optional.empty();
            },
            scheduler);
  }

  private CompletableFuture<Void> refreshColumns(Set<Column> columns) {
    CompletableFuture<Void> previous = CompletableFuture.completedFuture(null);
    for (Column column : columns) {
      previous =
          previous
              .thenCompose(_ -> cache.loadChanges(column.placementKey()))
              .thenCompose(partition -> preloadIfNeeded(partition, column))
              .exceptionallyAsync(
                  error -> {
                    recordFailure(error);
                    return null;
                  },
                  scheduler);
    }
    return previous;
  }

  /** An upload that needs the source meets the same failure, and reports it. */
  private void recordFailure(Throwable error) {
    hasFailed |= Futures.toError(error).isTransient();
  }

  private CompletableFuture<Void> preloadIfNeeded(CachedSources partition, Column column) {
    if (!partition.tryStartPreload(column.field())) {
      return CompletableFuture.completedFuture(null);
    }
    // All nodes together then ask for at most 1,000 pages a second.
    long minPauseMillis =
        router.getShardMap().shards().stream()
            .flatMap(shard -> shard.nodeIds().stream())
            .distinct()
            .count();
    NodeId[] next = {new NodeId(column.placementKey(), 0, 0)};
    return Futures.repeat(
            scheduler,
            () -> {
              long startMillis = environment.getMonotonicMillis();
              return cache
                  .loadPage(new Cell(next[0], column.field()))
                  .thenCompose(
                      node -> {
                        if (node == null) {
                          return CompletableFuture.completedFuture(false);
                        }
                        next[0] = node;
                        long callMillis = environment.getMonotonicMillis() - startMillis;
                        return Futures.delay(
                                scheduler, Math.max(minPauseMillis, PAUSE_FACTOR * callMillis))
                            .thenApply(_ -> true);
                      });
            })
        .whenComplete(
            (_, error) -> {
              if (error != null) {
                partition.cancelPreload(column.field());
              }
            });
  }
}
