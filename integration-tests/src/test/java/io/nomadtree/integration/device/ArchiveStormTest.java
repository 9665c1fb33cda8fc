package io.nomadtree.integration.device;

import static io.nomadtree.integration.device.ClusterTestBase.formatInsert;
import static io.nomadtree.integration.faults.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.client.ServerClient;
import io.nomadtree.core.Timestamps;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.cluster.ClusterOrigin;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.server.cluster.LocalClusterOptions;
import io.nomadtree.server.objectstore.ObjectStoreLocation;
import io.nomadtree.server.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * A cluster is destroyed while devices sync without pause, and is restored from its archive. The
 * first time, the office is busy too. The second time, nothing waits for the archive, so it lags
 * most.
 */
class ArchiveStormTest extends RestoreTestBase {
  private static final int DEVICE_COUNT = Integer.getInteger("nomadtree.stormDevices", 6);
  private static final int ORDERS_PER_STORM = Integer.getInteger("nomadtree.stormOrders", 1500);
  private static final int ORDERS_PER_SYNC = 10;
  private static final int PRODUCT_COUNT = 5;
  private static final int IMPORTED_ROW_COUNT = 500;
  private static final long MAX_LOST_MILLIS = 2000;
  private static final Pattern CUT = Pattern.compile("up to timestamp ([0-9a-f]{16})");

  /** A step of a client, which fails while the cluster is gone. */
  private interface Step {
    void run() throws Exception;
  }

  private final ExecutorService pool = Executors.newCachedThreadPool();
  private final List<Future<?>> deviceClients = new ArrayList<>();
  private final List<Future<?>> officeClients = new ArrayList<>();
  private final List<JsonDevice> reps = new ArrayList<>();

  /** Order N has the amount N, so the expected totals depend only on this count. */
  private final AtomicInteger orderCount = new AtomicInteger();

  private final AtomicInteger syncedOrderCount = new AtomicInteger();
  private final Queue<String> acknowledgedNotes = new ConcurrentLinkedQueue<>();
  private final Queue<String> revokedSubjects = new ConcurrentLinkedQueue<>();
  private final Queue<String> deliveredEvents = new ConcurrentLinkedQueue<>();
  private final AtomicInteger requestCount = new AtomicInteger();
  private volatile String feedCursor;
  private volatile boolean isStorming;
  private Path archive;
  private long cut;

  @AfterEach
  void stopClients() {
    isStorming = false;
    pool.close();
  }

  @Test
  void losesNothingThatWasAcknowledged() throws Exception {
    archive = directory.resolve("archive");
    startCluster(
        createLayout(3, 6),
        ClusterOrigin.EMPTY.withArchive(ObjectStoreLocation.ofDirectory(archive)));
    createTree();
    JsonClient api = new JsonClient(cluster.getEndpoint());
    feedCursor = api.get("/v1/feed", Map.of("from", "latest")).get("cursor").asText();
    String firstCursor = feedCursor;
    Path firstDirectory = clusterDirectory;

    startDevices();
    officeClients.add(repeatStep(() -> postNote(api)));
    officeClients.add(repeatStep(() -> revokeSubject(firstDirectory)));
    officeClients.add(repeatStep(() -> readFeed(api)));
    awaitOrders();
    importRows();
    waitUntil(
        "the office's requests",
        () ->
            !acknowledgedNotes.isEmpty()
                && !revokedSubjects.isEmpty()
                && !deliveredEvents.isEmpty());
    destroyAndRestore(createLayout(3, 4));
    checkOffice(firstCursor);
    checkOrders();

    startDevices();
    awaitOrders();
    destroyAndRestore(createLayout(1, 3));
    checkOffice(firstCursor);
    checkOrders();
  }

  private void createTree() {
    JsonDevice office = openDevice("office");
    office.commit(
        formatInsert("/", "orders", "{}"),
        formatInsert("/", "notes", "{}"),
        formatInsert("/", "revenue", "{}"));
    for (int i = 0; i < PRODUCT_COUNT; i++) {
      office.commit(formatInsert("/", "product" + i, "{'available':1000000}"));
    }
    IntStream.range(0, DEVICE_COUNT).forEach(index -> reps.add(openDevice("rep" + index)));
  }

  private void startDevices() {
    isStorming = true;
    reps.forEach(rep -> deviceClients.add(repeatStep(() -> syncOrders(rep))));
  }

  private Future<?> repeatStep(Step step) {
    return pool.submit(
        () -> {
          while (isStorming) {
            try {
              step.run();
            } catch (IOException e) {
              assertThat(isStorming).as(e.toString()).isFalse();
            }
          }
          return null;
        });
  }

  private void syncOrders(JsonDevice rep) {
    for (int i = 0; i < ORDERS_PER_SYNC; i++) {
      int amount = orderCount.incrementAndGet();
      rep.transact(
          formatInsert("/orders", "order" + amount, "{'amount':" + amount + "}"),
          "{'op':'add','node':'/revenue','field':'total','delta':%d}".formatted(amount),
          "{'op':'add','node':'/product%d','field':'available','delta':-1,'min':0}"
              .formatted(amount % PRODUCT_COUNT));
    }
    syncedOrderCount.addAndGet(rep.send("{'command':'sync'}").path("verdicts").size());
  }

  private void postNote(JsonClient api) throws IOException, InterruptedException {
    String name = "note" + requestCount.incrementAndGet();
    String request =
        "{'idempotencyKey':'%s','operations':[{'op':'insert','parent':'/notes','name':'%s'}]}"
            .formatted(name, name);
    if (api.post("/v1/transact", JsonDevice.parse(request.replace('\'', '"')))
        .get("archived")
        .asBoolean()) {
      acknowledgedNotes.add(name);
    }
  }

  private void revokeSubject(Path cluster) {
    String subject = "thief" + requestCount.incrementAndGet();
    CommandResult result =
        CommandResult.runCommand("devices", "revoke", subject, "--cluster", cluster);
    if (result.exitCode() == 0 && result.errorOutput().isEmpty()) {
      revokedSubjects.add(subject);
    }
  }

  private void readFeed(JsonClient api) throws IOException, InterruptedException {
    JsonNode page = api.get("/v1/feed", Map.of("cursor", feedCursor, "limit", 1000));
    page.get("events").forEach(event -> deliveredEvents.add(identifyEvent(event)));
    feedCursor = page.get("cursor").asText();
  }

  private void importRows() throws IOException {
    Path input = Files.createDirectory(directory.resolve("input"));
    Path mapping =
        Files.writeString(
            input.resolve("mapping.json"),
            """
            {"tables": [{"file": "rows.csv", "columns": {"id": "text"}, "nodes": [{"path": ["rows"]}]}]}
            """);
    Files.writeString(
        input.resolve("rows.csv"),
        IntStream.range(0, IMPORTED_ROW_COUNT)
            .mapToObj(String::valueOf)
            .collect(Collectors.joining("\n", "id\n", "")));
    CommandResult result =
        CommandResult.runCommand(
            "import",
            input,
            "--mapping",
            mapping,
            "--into",
            "/sales",
            "--cluster",
            clusterDirectory);
    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
    assertThat(result.errorOutput()).doesNotContain("warning");
  }

  private void awaitOrders() throws Exception {
    List<Future<?>> clients =
        Stream.concat(deviceClients.stream(), officeClients.stream()).toList();
    int expectedCount = syncedOrderCount.get() + ORDERS_PER_STORM;
    waitUntil(
        "orders",
        () -> syncedOrderCount.get() >= expectedCount || clients.stream().anyMatch(Future::isDone));
    for (Future<?> client : clients) {
      if (client.isDone()) {
        client.get();
      }
    }
  }

  /** Each device continues on the new cluster with the sync that the destruction interrupts. */
  private void destroyAndRestore(LocalClusterOptions layout) throws Exception {
    List<ProcessHandle> nodes = new ArrayList<>();
    List<Path> dataDirectories = new ArrayList<>();
    for (int nodeId : cluster.getNodeIds()) {
      nodes.add(ProcessHandle.of(cluster.getPid(nodeId).orElseThrow()).orElseThrow());
      dataDirectories.add(cluster.getDataDirectory(nodeId));
    }
    isStorming = false;
    nodes.forEach(ProcessHandle::destroyForcibly);
    cluster.close();
    officeClients.forEach(client -> client.cancel(/* mayInterruptIfRunning= */ true));
    officeClients.clear();
    for (Path dataDirectory : dataDirectories) {
      DurableFiles.deleteRecursively(dataDirectory);
    }
    startCluster(
        layout,
        new ClusterOrigin(true, clusterDirectory, ObjectStoreLocation.ofDirectory(archive)));

    Matcher output = CUT.matcher(runRestore(archive).assertSuccess());

    assertThat(output.find()).isTrue();
    cut = Timestamps.parse(output.group(1));
    for (Future<?> client : deviceClients) {
      client.get();
    }
    deviceClients.clear();
  }

  private void checkOffice(String firstCursor) throws Exception {
    assertThat(listChildNames("/notes")).containsAll(acknowledgedNotes);
    assertThat(listChildNames("/sales/rows")).hasSize(IMPORTED_ROW_COUNT);
    for (String subject : revokedSubjects) {
      ServerClient thief = new ServerClient(createOptions(Principal.createAdministrator(subject)));
      assertThatThrownBy(() -> thief.readPage(ReadRequest.newBuilder().setPath("/").build()))
          .hasMessageContaining("revoked");
    }
    JsonClient api = new JsonClient(cluster.getEndpoint());
    List<String> events = new ArrayList<>();
    for (String cursor = firstCursor; events.size() < deliveredEvents.size(); ) {
      JsonNode page = api.get("/v1/feed", Map.of("cursor", cursor, "limit", 1000));
      assertThat(page.get("events")).isNotEmpty();
      page.get("events").forEach(event -> events.add(identifyEvent(event)));
      cursor = page.get("cursor").asText();
    }
    assertThat(events.subList(0, deliveredEvents.size())).isEqualTo(List.copyOf(deliveredEvents));
    assertThat(api.get("/v1/feed", Map.of("cursor", feedCursor)).has("events")).isTrue();
  }

  /** Every order is in the tree once, so none waits for a person. */
  private void checkOrders() throws Exception {
    reps.forEach(JsonDevice::sync);
    FindTransactionsRequest inbox =
        FindTransactionsRequest.newBuilder().setUnresolvedOnly(true).build();
    waitUntil("an empty inbox", () -> createServerClient().findTransactions(inbox).isEmpty());
    checkLag();
    long count = orderCount.get();
    JsonDevice rep = reps.getFirst();
    rep.sync();
    assertThat(rep.getField("/revenue", "total"))
        .isEqualTo(String.valueOf(count * (count + 1) / 2));
    assertThat(
            IntStream.range(0, PRODUCT_COUNT)
                .mapToLong(
                    i -> 1_000_000 - Long.parseLong(rep.getField("/product" + i, "available")))
                .sum())
        .isEqualTo(count);
    assertThat(listChildNames("/orders")).hasSize(orderCount.get());
  }

  /** A resend claims the timestamp of its first commit. So does a transaction of the tail. */
  private void checkLag() {
    List<Verdict> verdicts =
        createServerClient()
            .findTransactions(FindTransactionsRequest.newBuilder().setAfterTimestamp(cut).build())
            .stream()
            .map(TransactionRecord::getVerdict)
            .toList();
    LongSummaryStatistics claims =
        verdicts.stream()
            .mapToLong(verdict -> verdict.getClaim().getTimestamp())
            .filter(timestamp -> timestamp > cut)
            .summaryStatistics();
    long lagMillis =
        Timestamps.toUnixMillis(Math.max(cut, claims.getMax())) - Timestamps.toUnixMillis(cut);
    System.out.printf(
        "orderCount=%d resentCount=%d lagMillis=%d retriedCount=%d%n",
        orderCount.get(),
        claims.getCount(),
        lagMillis,
        verdicts.stream()
            .filter(verdict -> verdict.getStatus() != VerdictStatus.COMMITTED)
            .count());
    assertThat(lagMillis).isLessThanOrEqualTo(MAX_LOST_MILLIS);
  }

  private List<String> listChildNames(String path) {
    return createServerClient()
        .readSubtree(ReadRequest.newBuilder().setPath(path).setDepth(1).build())
        .stream()
        .skip(1)
        .map(Node::getName)
        .toList();
  }

  private static String identifyEvent(JsonNode event) {
    return event.get("timestamp").asText() + " " + event.get("transaction").asText();
  }
}
