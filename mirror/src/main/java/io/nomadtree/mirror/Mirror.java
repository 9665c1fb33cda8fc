package io.nomadtree.mirror;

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
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps SQL tables equal to a part of the tree, through the JSON API alone. Each SQL transaction
 * holds whole commits and the feed's cursor, so a mirror that is killed continues where it was. It
 * first locks and compares that cursor and the cluster's ID, so no event applies twice.
 */
public final class Mirror {
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  /** A mirror that is behind shares one SQL transaction among so many pages of the feed. */
  private static final int MAX_PAGES_PER_TRANSACTION = 3;

  /** A transaction that has so many bytes of the feed takes no further page. */
  private static final int MAX_TRANSACTION_BYTES = 32 << 20;

  /** Another mirror has committed since this one read the state. */
  private static final class StaleStateException extends IOException {
    private static final long serialVersionUID = 1;
  }

  /** {@code commitTime} is that of its last event, or null if it has none. */
  private record AppliedBatch(Schema.State state, @Nullable String commitTime) {}

  private final ClusterEndpoint cluster;
  private final Mapping mapping;
  private final DatabaseAddress address;
  private final boolean isFollowing;
  private final Consumer<String> log;
  private final String topPath;
  private final Set<String> reportedColumns = new HashSet<>();

  /** Whether the operator has asked for a new snapshot, of any cluster and with any mapping. */
  private boolean replacesTables;

  /** The state of the tables when they were found to need a new snapshot. */
  private Schema.@Nullable State staleState;

  private Schema.@Nullable State state;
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
    this.replacesTables = replacesTables;
    while (true) {
      try (Database database = new Database(address, this::reportProblem)) {
        hasReachedDatabase = true;
        runSession(database);
        return;
      } catch (SQLException e) {
        if (!isFollowing || !hasReachedDatabase || !Database.isTransient(e)) {
          throw e;
        }
        reportProblem("reconnecting to PostgreSQL: " + Failures.describe(e));
        Thread.sleep(RETRY_DELAY);
      } catch (StaleStateException _) {
        reportProblem("another mirror has written schema " + address.getSchema());
        Thread.sleep(RETRY_DELAY);
      } catch (StaleTablesException e) {
        reportProblem(String.valueOf(e.getMessage()));
        staleState = state;
      } catch (NomadtreeException e) {
        if (e.getCode() != ErrorCode.CURSOR_INVALID && e.getCode() != ErrorCode.HISTORY_PRUNED) {
          throw e;
        }
        reportProblem(
            e.getCode() == ErrorCode.CURSOR_INVALID
                ? "a restore of the cluster has lost commits that the tables can have"
                : "the cluster no longer has the history that the tables need");
        staleState = state;
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private void runSession(Database database)
      throws IOException, SQLException, InterruptedException {
    JsonClient client = createClient();
    Schema schema = new Schema(database);
    while (schema.hasOtherWriter()) {
      reportProblem("waiting for the other mirror that writes schema " + database.getSchema());
      Thread.sleep(RETRY_DELAY);
    }
    FeedPage latestPage = readFeedPage(client, "latest");
    while (!prepareTables(schema, client, latestPage)) {
      database.commit();
    }
    staleState = null;
    Changes changes = new Changes(mapping, createWriter(database, (_, column) -> column));
    followFeed(
        schema,
        new EventApplier(mapping, changes, new SubtreeCopier(client, mapping, changes)),
        latestPage.clusterId());
  }

  /**
   * Commits tables that can follow the feed. Returns false if it has only altered them: the caller
   * then commits, which admits their readers again, and repeats the call.
   */
  private boolean prepareTables(Schema schema, JsonClient client, FeedPage latestPage)
      throws IOException, SQLException, InterruptedException {
    Database database = schema.database();
    Schema.State stored = schema.lockState();
    state = stored;
    if (stored != null && !replacesTables) {
      checkSameSource(schema, client, stored, latestPage);
    }
    if (stored != null && schema.upgradeStateTable()) {
      return false;
    }
    if (stored != null) {
      schema.ensureSourceValuesTable();
    }
    if (stored != null && !replacesTables && !stored.equals(staleState)) {
      if (stored.clusterId() == null) {
        createWriter(database, (_, column) -> column).encodeSourceValues();
      }
      database.commit();
      return true;
    }
    if (stored == null) {
      schema.createOwnTables(mapping);
    }
    TableReplacement replacement =
        new TableReplacement(
            database, stored == null ? List.of() : stored.parseTables(), mapping.getTables());
    if (replacement.addColumns()) {
      return false;
    }
    copySnapshot(schema, client, replacement, latestPage);
    return true;
  }

  private void copySnapshot(
      Schema schema, JsonClient client, TableReplacement replacement, FeedPage latestPage)
      throws IOException, SQLException, InterruptedException {
    log.accept("copying a snapshot of " + topPath);
    replacement.clearTables();
    Changes changes =
        new Changes(mapping, createWriter(schema.database(), replacement::getColumnName));
    SubtreeCopier copier = new SubtreeCopier(client, mapping, changes);
    String timestamp = copier.copySubtree(topPath, mapping.getTopNames(), "latest");
    // Only a page of the feed has a cursor.
    AppliedBatch batch =
        applyBatch(
            new EventApplier(mapping, changes, copier),
            List.of(readFeedPage(client, timestamp)),
            timestamp,
            latestPage.clusterId(),
            latestPage.epoch());
    replacement.removeFormerColumns();
    commitBatch(schema, batch);
    replacesTables = false;
    log.accept("copied the snapshot at timestamp " + timestamp);
  }

  private RowWriter createWriter(Database database, BiFunction<Table, String, String> columnNames) {
    return new RowWriter(database, mapping, columnNames, this::reportUnconvertedValue);
  }

  private JsonClient createClient() throws IOException, InterruptedException {
    JsonClient client = new JsonClient(cluster);
    if (!hasReachedCluster && !hasTopNode(client)) {
      log.accept(topPath + " does not exist, so the tables are empty until it does");
    }
    hasReachedCluster = true;
    if (isFollowing) {
      client.retryWithoutTimeout(e -> log.accept("still retrying: " + Failures.describe(e)));
    }
    return client;
  }

  private boolean hasTopNode(JsonClient client) throws IOException, InterruptedException {
    try {
      return !client.get("/v1/nodes", Map.of("node", topPath, "depth", 0)).get("nodes").isEmpty();
    } catch (IOException | NomadtreeException e) {
      if (e instanceof NomadtreeException error && !error.isTransient()) {
        throw e;
      }
      throw new IOException("the cluster is unavailable at the start: " + Failures.describe(e), e);
    }
  }

  private FeedPage readFeedPage(JsonClient client, String from)
      throws IOException, InterruptedException {
    return client.get(
        "/v1/feed",
        Map.of("from", from, "path", topPath, "limit", 1),
        input -> FeedPage.parse(input, _ -> {}));
  }

  private void checkSameSource(
      Schema schema, JsonClient client, Schema.State stored, FeedPage latestPage)
      throws IOException, SQLException, InterruptedException {
    if (!stored.mappingDocument().equals(mapping.getDocument())) {
      throw new IOException(
          "schema %s was copied with another mapping; use --recopy to replace its tables"
              .formatted(address.getSchema()));
    }
    if (stored.clusterId() != null) {
      checkClusterId(stored.clusterId(), latestPage);
      return;
    }
    // Release 0.4.0 has stored no ID, so the rows must show the cluster.
    List<String> sampleIds = schema.listSampleIds(mapping);
    List<String> missingIds;
    try {
      // An ensured node has the same ID in every cluster, so one node proves nothing.
      missingIds = listMissingNodes(client, sampleIds, stored.timestamp(), stored.epoch());
    } catch (NomadtreeException e) {
      if (e.getCode() != ErrorCode.HISTORY_PRUNED) {
        throw e;
      }
      // Some of the nodes can have been deleted since.
      missingIds = listMissingNodes(client, sampleIds, "latest", latestPage.epoch());
      if (missingIds.size() < sampleIds.size()) {
        return;
      }
    }
    if (!missingIds.isEmpty()) {
      throw new IOException(
          "this cluster lacks the mirrored nodes %s; use --recopy if it is the right one"
              .formatted(missingIds));
    }
  }

  private static List<String> listMissingNodes(
      JsonClient client, List<String> ids, String timestamp, String epoch)
      throws IOException, InterruptedException {
    List<String> missingIds = new ArrayList<>();
    for (String id : ids) {
      Map<String, Object> query = Map.of("node", id, "at", timestamp, "epoch", epoch, "depth", 0);
      if (client.get("/v1/nodes", query).get("nodes").isEmpty()) {
        missingIds.add(id);
      }
    }
    return missingIds;
  }

  private static void checkClusterId(String expectedId, FeedPage page) throws IOException {
    if (!page.clusterId().equals(expectedId)) {
      throw new IOException(
          "the tables mirror cluster %s, but this is cluster %s; use --recopy if it is the right one"
              .formatted(expectedId, page.clusterId()));
    }
  }

  private void followFeed(Schema schema, EventApplier applier, String clusterId)
      throws IOException, SQLException, InterruptedException {
    String cursor = Objects.requireNonNull(state).cursor();
    try (FeedPages pages = new FeedPages(createClient(), topPath, cursor, isFollowing)) {
      List<FeedPage> batch;
      do {
        batch = new ArrayList<>();
        do {
          batch.add(pages.takePage());
        } while (batch.size() < MAX_PAGES_PER_TRANSACTION
            && batch.stream().mapToLong(FeedPage::byteCount).sum() < MAX_TRANSACTION_BYTES
            && pages.hasQueuedPage());
        Schema.State expected = Objects.requireNonNull(state);
        if (!expected.equals(schema.lockState())) {
          // A pooler would discard a connection that closes within a transaction.
          schema.database().commit();
          throw new StaleStateException();
        }
        commitBatch(
            schema, applyBatch(applier, batch, expected.timestamp(), clusterId, expected.epoch()));
      } while (isFollowing || batch.getLast().position().hasMore());
    }
  }

  /**
   * Applies {@code batch} to rows that equal the tree of that cluster and epoch at {@code start}.
   */
  private AppliedBatch applyBatch(
      EventApplier applier, List<FeedPage> batch, String start, String clusterId, String epoch)
      throws IOException, SQLException, InterruptedException {
    Event lastEvent = null;
    for (FeedPage page : batch) {
      checkClusterId(clusterId, page);
      // An erasure that a restore has repeated has no event.
      if (!page.epoch().equals(epoch)) {
        throw new StaleTablesException("a restore of the cluster can have repeated an erasure");
      }
      for (Event event : page.events()) {
        applier.applyEvent(event);
        lastEvent = event;
      }
    }
    String timestamp = lastEvent == null ? start : lastEvent.timestamp();
    applier.finishBatch();
    Schema.State next =
        new Schema.State(
            mapping.getDocument(),
            batch.getLast().position().cursor(),
            timestamp,
            clusterId,
            epoch);
    return new AppliedBatch(next, lastEvent == null ? null : lastEvent.time());
  }

  private void commitBatch(Schema schema, AppliedBatch batch) throws SQLException {
    schema.commitState(batch.state, batch.commitTime);
    state = batch.state;
    if (!lastProblem.isEmpty() && staleState == null) {
      log.accept("following the feed again");
    }
    lastProblem = "";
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
          "field \"%s\" has a value that is no %s or that PostgreSQL rejects, so %s.%s is NULL there; see source_values"
              .formatted(column.field(), column.type().getSqlName(), table.name(), column.name()));
    }
  }
}
