package io.nomadtree.mirror;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.TreePaths;
import io.nomadtree.mirror.FeedPage.Event;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.cluster.ClusterEndpoint;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.server.runtime.Failures;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps SQL tables equal to a part of the tree, through the JSON API alone. Each SQL transaction
 * holds whole commits and the feed's cursor, so a mirror that is killed continues where it was.
 */
public final class Mirror {
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  /** A mirror that is behind shares one SQL transaction among so many pages of the feed. */
  private static final int MAX_PAGES_PER_TRANSACTION = 3;

  /** The tables need a new snapshot, although the feed continues. */
  private static final class StaleTablesException extends IOException {
    private static final long serialVersionUID = 1;

    StaleTablesException(String message) {
      super(message);
    }
  }

  private final ClusterEndpoint cluster;
  private final Mapping mapping;
  private final DatabaseAddress address;
  private final boolean isFollowing;
  private final Consumer<String> log;
  private final String topPath;
  private final Set<String> reportedColumns = new HashSet<>();
  private boolean needsCopy;
  private boolean hasReachedDatabase;
  private boolean hasReachedCluster;

  /** The last problem that was logged, until the mirror has made progress again. */
  private String lastProblem = "";

  /** {@code log} receives progress and problems, from any thread. */
  public Mirror(
      ClusterEndpoint cluster,
      Mapping mapping,
      DatabaseAddress address,
      boolean isFollowing,
      Consumer<String> log) {
    this.cluster = cluster;
    this.mapping = mapping;
    this.address = address;
    this.isFollowing = isFollowing;
    this.log = log;
    topPath = TreePaths.format(mapping.getTopNames());
  }

  /**
   * Returns once the tables have all events that the feed has. A following mirror never returns,
   * and outlasts outages once it has reached both sides.
   *
   * @param replacesTables whether to copy a snapshot even if the tables could continue
   */
  public void run(boolean replacesTables) throws IOException, SQLException, InterruptedException {
    needsCopy = replacesTables;
    while (true) {
      try (Database database = new Database(address)) {
        hasReachedDatabase = true;
        runSession(database, replacesTables);
        return;
      } catch (SQLException e) {
        if (!isFollowing || !hasReachedDatabase || !Database.isTransient(e)) {
          throw e;
        }
        reportProblem("reconnecting to PostgreSQL: " + Failures.describe(e));
        Thread.sleep(RETRY_DELAY);
      } catch (StaleTablesException e) {
        reportProblem(String.valueOf(e.getMessage()));
        needsCopy = true;
      } catch (NomadtreeException e) {
        if (e.getCode() != ErrorCode.CURSOR_INVALID && e.getCode() != ErrorCode.HISTORY_PRUNED) {
          throw e;
        }
        reportProblem(
            e.getCode() == ErrorCode.CURSOR_INVALID
                ? "a restore of the cluster has lost commits that the tables can have"
                : "the cluster no longer has the history that the tables need");
        needsCopy = true;
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private void runSession(Database database, boolean mayReplaceMapping)
      throws IOException, SQLException, InterruptedException {
    Schema schema = new Schema(database);
    while (!schema.tryLock()) {
      reportProblem("waiting for the other mirror that writes schema " + database.getSchema());
      Thread.sleep(RETRY_DELAY);
    }
    Schema.State state = schema.loadState();
    if (state != null
        && !state.mappingDocument().equals(mapping.getDocument())
        && !(mayReplaceMapping && needsCopy)) {
      throw new IOException(
          "schema %s was copied with another mapping; use --recopy to replace its tables"
              .formatted(database.getSchema()));
    }
    JsonClient client = createClient();
    Changes changes =
        new Changes(mapping, new RowWriter(database, mapping, this::reportUnconvertedValue));
    SubtreeCopier copier = new SubtreeCopier(client, mapping, changes);
    EventApplier applier = new EventApplier(mapping, changes, copier);
    if (state == null || needsCopy) {
      log.accept("copying a snapshot of " + topPath);
      schema.resetTables(mapping, state);
      copySnapshot(schema, client, copier, applier);
      state = Objects.requireNonNull(schema.loadState());
    } else {
      checkSameCluster(schema, client, state);
    }
    database.commit();
    try (FeedPages pages = new FeedPages(createClient(), topPath, state.cursor(), isFollowing)) {
      followFeed(schema, pages, applier, state);
    }
  }

  private JsonClient createClient() throws IOException, InterruptedException {
    JsonClient client = new JsonClient(cluster);
    if (!hasReachedCluster
        && client.get("/v1/nodes", Map.of("node", topPath, "depth", 0)).get("nodes").isEmpty()) {
      log.accept(topPath + " does not exist, so the tables are empty until it does");
    }
    hasReachedCluster = true;
    if (isFollowing) {
      client.retryWithoutTimeout(e -> log.accept("still retrying: " + Failures.describe(e)));
    }
    return client;
  }

  private void copySnapshot(
      Schema schema, JsonClient client, SubtreeCopier copier, EventApplier applier)
      throws IOException, SQLException, InterruptedException {
    schema.saveEpoch(readTopNode(client).get("epoch").textValue());
    String timestamp = copier.copySubtree(topPath, mapping.getTopNames(), "latest");
    // Only a page of the feed has a cursor.
    FeedPage page =
        client.get(
            "/v1/feed",
            Map.of("from", timestamp, "path", topPath, "limit", 1),
            input -> FeedPage.parse(input, _ -> {}));
    commitBatch(schema, applier, page, applyPage(page, applier, null), timestamp);
    needsCopy = false;
    log.accept("copied the snapshot at timestamp " + timestamp);
  }

  /** A cursor names no cluster, so another cluster would accept it. */
  private void checkSameCluster(Schema schema, JsonClient client, Schema.State state)
      throws IOException, SQLException, InterruptedException {
    client.get("/v1/feed", Map.of("cursor", state.cursor(), "path", topPath, "limit", 1));
    for (String id : schema.listSampleIds(mapping)) {
      try {
        Map<String, Object> query = Map.of("node", id, "at", state.timestamp(), "depth", 0);
        if (client.get("/v1/nodes", query).get("nodes").isEmpty()) {
          throw new IOException(
              "this cluster lacks the mirrored node %s; use --recopy if it is the right one"
                  .formatted(id));
        }
      } catch (NomadtreeException e) {
        // The last event can be older than the cursor, and pruned.
        if (e.getCode() != ErrorCode.HISTORY_PRUNED) {
          throw e;
        }
      }
    }
  }

  private void followFeed(Schema schema, FeedPages pages, EventApplier applier, Schema.State state)
      throws IOException, SQLException, InterruptedException {
    String timestamp = state.timestamp();
    FeedPage page;
    do {
      List<FeedPage> batch = new ArrayList<>();
      do {
        page = pages.takePage();
        batch.add(page);
      } while (batch.size() < MAX_PAGES_PER_TRANSACTION && pages.hasQueuedPage());
      // An erasure that a restore has repeated has no event.
      if (!page.epoch().equals(state.epoch())) {
        throw new StaleTablesException("a restore of the cluster can have repeated an erasure");
      }
      Event lastEvent = null;
      for (FeedPage each : batch) {
        lastEvent = applyPage(each, applier, lastEvent);
      }
      timestamp = commitBatch(schema, applier, page, lastEvent, timestamp);
    } while (isFollowing || page.position().hasMore());
  }

  private JsonNode readTopNode(JsonClient client) throws IOException, InterruptedException {
    return client.get("/v1/nodes", Map.of("node", topPath, "at", "latest", "depth", 0));
  }

  /** Returns the last event of {@code page}, or else {@code lastEvent}. */
  private static @Nullable Event applyPage(
      FeedPage page, EventApplier applier, @Nullable Event lastEvent)
      throws IOException, SQLException {
    for (Event event : page.events()) {
      applier.applyEvent(event);
      lastEvent = event;
    }
    return lastEvent;
  }

  /** Returns the timestamp at which the tables now equal the tree. */
  private String commitBatch(
      Schema schema,
      EventApplier applier,
      FeedPage lastPage,
      @Nullable Event lastEvent,
      String previousTimestamp)
      throws IOException, SQLException, InterruptedException {
    String timestamp = lastEvent == null ? previousTimestamp : lastEvent.timestamp();
    applier.finishBatch(timestamp);
    schema.commitState(
        lastPage.position().cursor(), timestamp, lastEvent == null ? null : lastEvent.time());
    if (!lastProblem.isEmpty() && !needsCopy) {
      log.accept("following the feed again");
    }
    lastProblem = "";
    return timestamp;
  }

  private void reportProblem(String problem) {
    if (!problem.equals(lastProblem)) {
      log.accept(problem);
    }
    lastProblem = problem;
  }

  /** It does not show the value, which an erasure could not remove from a log. */
  private void reportUnconvertedValue(Table table, Table.Column column) {
    if (reportedColumns.add(table.name() + "." + column.name())) {
      log.accept(
          "field \"%s\" has a value that is no %s, so %s.%s is NULL there; see source_values"
              .formatted(column.field(), column.type().getSqlName(), table.name(), column.name()));
    }
  }
}
