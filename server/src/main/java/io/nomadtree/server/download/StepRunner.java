package io.nomadtree.server.download;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.WireWriter;
import io.nomadtree.server.proto.ChangePosition;
import io.nomadtree.server.proto.ScanRequest;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.tree.AdditionCopier;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.ChangeLog;
import io.nomadtree.server.tree.NetChanges;
import io.nomadtree.server.tree.TreeReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs single tasks of a download on a leader. A result that is large, or that a second device
 * needs, is compressed by itself and kept in the {@link StepCache}. For one thread at a time.
 */
final class StepRunner {
  /** What a task yields. */
  sealed interface Result {}

  /** A result for one device, which is compressed together with its others. */
  record Private(StepOutput output) implements Result {}

  /** A result for many devices. If it {@code isNew}, no other node can have it yet. */
  record Shared(StepCache.Entry entry, boolean isNew) implements Result {}

  private final ScanRequest request;
  private final ShardState state;
  private final TreeReader reader;
  private final StepCache cache;
  private final long leadershipId;
  private final WireWriter changes;
  private final AdditionCopier copier;
  private final int pageBytes;

  /** The changes of a {@link Private} result remain in {@code changes}. */
  StepRunner(
      ScanRequest request,
      ShardState state,
      TreeReader reader,
      StepCache cache,
      long leadershipId,
      WireWriter changes) {
    this.changes = changes;
    this.request = request;
    this.state = state;
    this.reader = reader;
    this.cache = cache;
    this.leadershipId = leadershipId;
    copier = new AdditionCopier(reader, changes);
    pageBytes = request.getPageBytes();
  }

  /**
   * Returns null unless the result is cached. It reads nothing and waits for nothing. What {@code
   * task} reads is final at the request's watermark.
   */
  @Nullable Shared findCached(ScanTask task) {
    if (task.isDelta()) {
      StepCache.DeltaPlan plan =
          reader.hasNetChanges(task.node().placementKey())
              ? cache.findDeltaPlan(createPlanKey(task), request.getFrom())
              : null;
      return plan == null
          ? null
          : new Shared(new StepCache.Entry(List.of(), 0, plan.nextTasks(), List.of()), false);
    }
    StepCache.Key key = getCacheKey(task, findLastChangeBound(task));
    StepCache.Entry entry = key == null ? null : cache.find(key, request.getTo());
    return entry == null ? null : new Shared(entry, false);
  }

  /** Runs a task for which {@link #findCached} has returned null. */
  Result run(ScanTask task) {
    if (task.isDelta()) {
      return computeDelta(task);
    }
    if (task.isFirstFullWalk() && request.getFrom() != 0) {
      StepOutput output = createOutput();
      if (createChangeScanner(task, output).tryCopyNewPartition(request.getFrom())) {
        return new Private(output);
      }
    }
    StepCache.Key key = getCacheKey(task, findEquivalentWatermark(task));
    return key == null
        ? new Private(compute(task))
        : cache.computeExclusively(key, () -> findOrCompute(key));
  }

  /** Once a second device needs it, the plan for a busy partition is cached until that changes. */
  private Private computeDelta(ScanTask task) {
    StepOutput output = compute(task);
    if (output.getFirstChange() != 0) {
      StepCache.Key key = createPlanKey(task);
      if (cache.recordDemand(task, 0, key.to())) {
        cache.addDeltaPlan(
            key,
            new StepCache.DeltaPlan(request.getFrom(), output.getFirstChange(), output.nextTasks));
      }
    }
    return new Private(output);
  }

  private StepCache.Key createPlanKey(ScanTask task) {
    return new StepCache.Key(leadershipId, task, 0, findLastChangeBound(task), pageBytes);
  }

  private StepCache.@Nullable Key getCacheKey(ScanTask task, long equivalentWatermark) {
    return switch (task.kind()) {
      case WALK -> {
        long from = task.previous() == null ? 0 : request.getFrom();
        yield new StepCache.Key(leadershipId, task, from, equivalentWatermark, pageBytes);
      }
      case LOG, STRUCTURE, FIELDS ->
          new StepCache.Key(leadershipId, task, 0, equivalentWatermark, pageBytes);
      case INSERTS -> createKeyForAnyWatermark(task);
      case DELTA, LINKS, HEADER_CHECK, EDGE_CHECK, CHECKED_DELTA, NODE_FIELDS -> null;
    };
  }

  /** As {@link #findEquivalentWatermark}, without a read. */
  private long findLastChangeBound(ScanTask task) {
    long placementKey = task.node().placementKey();
    return Math.min(
        request.getTo(), state.getTree().getChangeFilter().getChangeBound(placementKey));
  }

  private StepCache.Key createKeyForAnyWatermark(ScanTask task) {
    return new StepCache.Key(leadershipId, task, 0, StepCache.Key.ANY_WATERMARK, pageBytes);
  }

  /** Returns a timestamp at which the task's partition is as at the request's watermark. */
  private long findEquivalentWatermark(ScanTask task) {
    long placementKey = task.node().placementKey();
    long changeBound = state.getTree().getChangeFilter().getChangeBound(placementKey);
    // Only the later pages of a large walk are worth the lookups. All walks share their results,
    // so the whole partition must be final.
    if (changeBound <= request.getTo()
        || task.kind() != ScanTask.Kind.WALK
        || task.position() == null
        || task.readsOnlyPositions()) {
      return Math.min(request.getTo(), changeBound);
    }
    return cache.watermarks.find(
        placementKey,
        request.getTo(),
        () -> state.getCounters().getHorizon(),
        timestamp -> reader.getChangeLog().findFirstChange(placementKey, timestamp));
  }

  private Result findOrCompute(StepCache.Key key) {
    StepCache.Entry entry = cache.find(key, request.getTo());
    if (entry != null) {
      return new Shared(entry, false);
    }
    ScanTask task = key.task();
    if (task.kind() == ScanTask.Kind.FIELDS) {
      return computeFields(key);
    }
    if (task.kind() == ScanTask.Kind.WALK && task.previous() == null) {
      return computeFullWalk(key);
    }
    StepOutput output = compute(task);
    if (task.kind() != ScanTask.Kind.INSERTS) {
      return isWorthSharing(key, output) ? share(key, output, 0) : new Private(output);
    }
    return output.getLowestWatermark() <= request.getTo()
        ? share(key, output, output.getLowestWatermark())
        : new Private(output);
  }

  private boolean isWorthSharing(StepCache.Key key, StepOutput output) {
    return output.isLarge()
        || (output.isWorthOwnChunk() && cache.recordDemand(key.task(), key.from(), key.to()));
  }

  private Shared share(StepCache.Key key, StepOutput output, long lowestWatermark) {
    StepCache.Entry entry =
        new StepCache.Entry(encodePages(output), lowestWatermark, output.nextTasks, output.anchors);
    cache.put(key, entry);
    return new Shared(entry, true);
  }

  private List<Page> encodePages(StepOutput output) {
    if (output.getChangeByteCount() == 0) {
      return List.of();
    }
    cache.pages.countEvent(PageCache.Event.ENCODED);
    return List.of(Page.of(output.takeChunk()));
  }

  /** A change of a price costs a first sync only the page that holds it. */
  private Result computeFullWalk(StepCache.Key key) {
    StepCache.Key latestKey = createKeyForAnyWatermark(key.task());
    WalkPage latest = cache.findWalkPage(latestKey, key.to());
    if (latest != null && isUnchanged(latest, key)) {
      cache.pages.countEvent(PageCache.Event.REVALIDATED);
      cache.put(key, latest.entry);
      cache.putWalkPage(latestKey, latest.withWatermark(key.to()));
      return new Shared(latest.entry, false);
    }
    StepOutput output = compute(key.task());
    if (!isWorthSharing(key, output)) {
      return new Private(output);
    }
    Shared result = share(key, output, 0);
    cache.putWalkPage(latestKey, WalkPage.of(result.entry, key.to(), output.takeNodeHashes()));
    return result;
  }

  /** Returns whether all changes since {@code page} are of fields of nodes that it lacks. */
  private boolean isUnchanged(WalkPage page, StepCache.Key key) {
    Set<NodeId> changedNodes =
        reader
            .getChangeLog()
            .findNodesWithFieldChanges(
                key.task().node().placementKey(), page.watermark, key.to(), pageBytes);
    // After the read, because pruning can remove records while it runs.
    return page.watermark >= state.getCounters().getHorizon()
        && changedNodes != null
        && changedNodes.stream().noneMatch(page::mayContain);
  }

  /** Devices with different watermarks get the same large page, and each a small patch. */
  private Result computeFields(StepCache.Key key) {
    ScanTask task = key.task();
    ChangePosition position = task.getChangePosition();
    long since = position.getSince();
    StepOutput output = createOutput();
    NetChanges summary = createChangeScanner(task, output).loadSummary(since);
    if (summary == null) {
      createChangeScanner(task, output)
          .addLogTask(ScanTask.Kind.LOG, since, new ChangeLog.Position(since + 1, 0));
      return new Private(output);
    }
    FieldScanner scanner = new FieldScanner(reader, summary, task, request.getTo());
    StepCache.Key cellRangeKey =
        createKeyForAnyWatermark(
            task.continueAs(task.kind(), position.toBuilder().clearSince().build().toByteString()));
    FieldPage base = cache.findFieldPage(cellRangeKey, since, key.to());
    if (base != null && scanner.readPatch(base, output)) {
      cache.pages.countEvent(PageCache.Event.PATCHED);
      List<Page> pages = new ArrayList<>(List.of(base.page()));
      pages.addAll(encodePages(output));
      StepCache.Entry entry = new StepCache.Entry(pages, 0, output.nextTasks, List.of());
      cache.put(key, entry);
      return new Shared(entry, false);
    }
    Cell lastCell = scanner.readPage(output);
    if (!isWorthSharing(key, output)) {
      return new Private(output);
    }
    int rawByteCount = output.getChangeByteCount();
    Shared result = share(key, output, 0);
    for (Page page : result.entry.pages()) {
      cache.addFieldPage(
          cellRangeKey, new FieldPage(page, since, key.to(), lastCell, rawByteCount));
    }
    return result;
  }

  private StepOutput compute(ScanTask task) {
    StepOutput output = createOutput();
    long from = request.getFrom();
    DeltaScanner delta =
        new DeltaScanner(reader, state.getTree().getChangeFilter(), from, request.getTo(), output);
    switch (task.kind()) {
      case WALK, NODE_FIELDS ->
          SubtreeWalker.forDownload(reader, from, request.getTo(), output).run(task);
      case DELTA -> delta.plan(task, cache, copier);
      case LOG -> createChangeScanner(task, output).readLog();
      case STRUCTURE -> createChangeScanner(task, output).readStructure();
      case INSERTS -> createChangeScanner(task, output).readInserts();
      case FIELDS -> throw new IllegalArgumentException("a FIELDS task needs a cache key");
      case LINKS ->
          new LinkScanner(reader, from, request.getTo(), output)
              .readLinks(task, cache, leadershipId, findLastChangeBound(task));
      case HEADER_CHECK -> delta.checkHeader(task.node());
      case EDGE_CHECK -> delta.checkEdge(task);
      case CHECKED_DELTA -> {
        if (delta.checkHeader(task.node())) {
          delta.plan(task, cache, copier);
        }
      }
    }
    return output;
  }

  private StepOutput createOutput() {
    return new StepOutput(pageBytes, Integer.MAX_VALUE, changes);
  }

  private ChangeScanner createChangeScanner(ScanTask task, StepOutput output) {
    return new ChangeScanner(
        reader, state.getTree().getChangeFilter(), copier, task, request.getTo(), output);
  }
}
