package io.nomadtree.simulator.demo;

import io.nomadtree.client.Device;
import io.nomadtree.client.Retry;
import io.nomadtree.client.store.DeviceStore;
import io.nomadtree.client.store.SqliteStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Timestamps;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.simulator.checker.CheckResult;
import io.nomadtree.simulator.checker.HistoryChecker;
import io.nomadtree.simulator.checker.InMemoryHistory;
import io.nomadtree.simulator.device.Auditor;
import io.nomadtree.simulator.device.DeviceFactory;
import io.nomadtree.simulator.device.Parallel;
import io.nomadtree.simulator.device.SimulatedDevice;
import io.nomadtree.simulator.fleet.Testbed;
import io.nomadtree.simulator.fleet.Workspace;
import io.nomadtree.simulator.plan.DeviceProfile;
import io.nomadtree.simulator.plan.FleetPlan;
import io.nomadtree.simulator.plan.RandomStream;
import io.nomadtree.simulator.wholesale.SalesModel;
import io.nomadtree.simulator.wholesale.TreeLayout;
import io.nomadtree.simulator.workload.Workload;
import io.nomadtree.simulator.workload.WorkloadReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.random.RandomGenerator;

/** A narrated run on a real cluster: a small storm with a leader crash, and its check. */
public final class Demo {
  private static final int ORDERS_PER_REP = 5;
  private static final int CONCURRENT_SYNC_COUNT = 8;

  private static final String FIRST_PHONE = "555-0100";
  private static final String SECOND_PHONE = "555-0199";

  private final Workload workload;
  private final TreeLayout layout;
  private final String accountPath;
  private final Workspace workspace;
  private final PrintWriter output;
  private final InMemoryHistory history = new InMemoryHistory();
  private final List<SimulatedDevice> reps = new ArrayList<>();
  private final List<DeviceProfile> profiles;
  private BigDecimal orderTotal = BigDecimal.ZERO;
  private int stepCount;

  private Demo(Workload workload, Workspace workspace, PrintWriter output) {
    this.workload = workload;
    layout = new TreeLayout(workload.tree());
    accountPath = layout.getKeyAccountPath(0);
    this.workspace = workspace;
    this.output = output;
    profiles = new FleetPlan(workload).getProfiles(0);
  }

  /**
   * Tells the story on {@code output}, and returns whether the check passed.
   *
   * @param keepsRunning whether, after a passed check, to serve the web pages until an interrupt
   */
  public static boolean run(PrintWriter output, boolean keepsRunning)
      throws IOException, InterruptedException {
    try (InputStream input =
            Objects.requireNonNull(Demo.class.getResourceAsStream("workload.json"));
        Workspace workspace = Workspace.create(null)) {
      return new Demo(WorkloadReader.read(input, "of the demo"), workspace, output)
          .runSteps(keepsRunning);
    }
  }

  private boolean runSteps(boolean keepsRunning) throws IOException, InterruptedException {
    printStep(
        "Start %d server processes with %d replicated shards, and load a wholesaler's tree."
            .formatted(workload.cluster().nodeCount(), workload.cluster().shardCount()));
    Testbed testbed = Testbed.start(workload, workspace);
    DeviceFactory devices = testbed.createDeviceFactory(history);
    testbed.loadTree(devices);
    openReps(devices);
    long eveningTimestamp = reps.getFirst().getSdk().getWatermark();
    workOffline();
    runStorm(testbed.cluster());
    repairRefusal(reps.getLast());
    boolean hasPassed;
    try (Auditor auditor = devices.openAuditor("auditor")) {
      boolean isBalanceExact = readSnapshots(auditor, eveningTimestamp);
      hasPassed = checkHistory(auditor) && isBalanceExact;
    }
    if (hasPassed && keepsRunning) {
      servePages(testbed.cluster());
    }
    return hasPassed;
  }

  private void servePages(LocalCluster cluster) throws IOException, InterruptedException {
    printStep("The cluster keeps running, with all its nodes.");
    cluster.startMissingNodes();
    RepAppDemo.loadData(cluster);
    printLine("For other commands: --cluster " + workspace.resolve("cluster"));
    printLine(
        "The console: "
            + cluster.getUrls().getFirst()
            + "/#token="
            + cluster.getAdministratorToken());
    printLine("The example rep app signs in with these links. Open each in a window of its own:");
    for (String repName : RepAppDemo.REP_NAMES) {
      printLine("  " + repName + ": " + RepAppDemo.createSignInUrl(cluster, repName));
    }
    printLine("Press Ctrl-C to stop the cluster and delete its data.");
    try {
      new CountDownLatch(1).await();
    } catch (InterruptedException e) {
      // The workspace interrupts this thread on SIGINT and SIGTERM.
      Thread.currentThread().interrupt();
    }
  }

  private void openReps(DeviceFactory devices) throws InterruptedException {
    for (DeviceProfile rep : profiles) {
      DeviceStore store = SqliteStore.open(workspace.resolve(rep.getName()));
      SimulatedDevice device =
          devices.openDevice(
              rep.getName(), layout.getRepPrincipal(rep), store, devices.createConnection());
      workspace.register(device::close);
      device.getSdk().subscribe(layout.getRepSubscriptions(rep));
      reps.add(device);
    }
    Parallel.forEach(reps, CONCURRENT_SYNC_COUNT, SimulatedDevice::sync);
    printLine(
        reps.size() + " sales reps have synced their tablets. All share " + accountPath + ".");
  }

  private void workOffline() {
    printStep("The reps work offline.");
    editPhone(reps.getFirst().getSdk(), FIRST_PHONE);
    editPhone(reps.getLast().getSdk(), SECOND_PHONE);
    SalesModel sales = new SalesModel(workload);
    for (DeviceProfile rep : profiles) {
      RandomGenerator random = RandomStream.OFFLINE_WORK.createRandom(workload.seed(), rep.index());
      for (int i = 0; i < ORDERS_PER_REP; i++) {
        reps.get(rep.index())
            .getSdk()
            .transact(
                transaction -> {
                  NodeId account = transaction.resolve(accountPath);
                  orderTotal =
                      orderTotal.add(
                          sales.placeOrder(transaction, account, rep.warehouse(), random));
                });
      }
    }
    printLine(
        "Each places %d orders on that one account: %d orders worth %s."
            .formatted(ORDERS_PER_REP, getOrderCount(), orderTotal));
    printLine("Every order adds to the same balance, and many take from the same stock.");
    printLine(
        "%s sets the account's phone to %s, and %s sets it to %s."
            .formatted(
                profiles.getFirst().getName(),
                FIRST_PHONE,
                profiles.getLast().getName(),
                SECOND_PHONE));
  }

  private void editPhone(Device device, String phone) {
    device.transact(
        transaction -> transaction.set(transaction.resolve(accountPath), TreeLayout.PHONE, phone));
  }

  private void runStorm(LocalCluster cluster) throws InterruptedException, IOException {
    printStep("The reps reconnect, and a server crashes in the middle of it.");
    NodeId account = reps.getFirst().getSdk().read(view -> view.getNode(accountPath).id());
    int shardId = cluster.getShardMap().getShardId(account.placementKey());
    int leaderId = cluster.findLeader(shardId);
    long startNanos = System.nanoTime();
    // The first rep goes alone, so that its phone number is the one that commits.
    reps.getFirst().sync();
    CountDownLatch earlySyncs = new CountDownLatch(reps.size() / 4);
    Parallel.runAll(
        List.of(
            () ->
                Parallel.forEach(
                    reps.subList(1, reps.size()),
                    CONCURRENT_SYNC_COUNT,
                    rep -> {
                      rep.sync();
                      earlySyncs.countDown();
                    }),
            () -> {
              earlySyncs.await();
              cluster.killNode(leaderId);
              printLine(
                  "kill -9 on node %d, the leader of the account's shard %d."
                      .formatted(leaderId, shardId));
            }));
    printLine(
        "Node %d took over. All %d reps were synced after %d ms; the SDK resent what was in flight."
            .formatted(
                cluster.findLeader(shardId),
                reps.size(),
                Duration.ofNanos(System.nanoTime() - startNanos).toMillis()));
  }

  private void repairRefusal(SimulatedDevice rep) {
    printStep("Only a true conflict is refused, and the refusal names its cause.");
    Device device = rep.getSdk();
    int refusalCount = reps.stream().mapToInt(each -> each.getSdk().getRefusals().size()).sum();
    if (refusalCount != 1 || device.getRefusals().isEmpty()) {
      throw new IllegalStateException(
          "expected only the second phone edit to be refused; found " + refusalCount + " refusals");
    }
    TransactionRecord refusal = device.getRefusals().getFirst();
    CommittedOperation conflict = refusal.getVerdict().getConflict();
    String name = profiles.getLast().getName();
    printLine("All %d orders committed. %s's phone edit did not:".formatted(getOrderCount(), name));
    printLine(
        "  refused (%s) by the %s of %s, operation %d of transaction %s."
            .formatted(
                refusal.getVerdict().getGuardFailure(),
                conflict.getKind().name().toLowerCase(Locale.ROOT),
                conflict.getAuthor(),
                conflict.getOperationIndex(),
                TransactionIds.format(conflict.getTransaction())));
    String phone = device.read(view -> view.getNode(accountPath).getText(TreeLayout.PHONE));
    device.retry(Retry.of(refusal.getTransaction().getId(), device.getRefusals()));
    Verdict verdict = rep.sync().verdicts().getFirst();
    if (verdict.getStatus() != VerdictStatus.COMMITTED) {
      throw new IllegalStateException("the retry did not commit: " + verdict);
    }
    printLine(
        "%s now sees %s, knows that %s is right, and retries. The retry commits."
            .formatted(name, phone, SECOND_PHONE));
  }

  private boolean readSnapshots(Auditor auditor, long eveningTimestamp) {
    printStep("Every earlier state of the tree can be read.");
    ReadRequest request = ReadRequest.newBuilder().setPath(accountPath).build();
    AccountSnapshot before =
        AccountSnapshot.read(auditor, request.toBuilder().setTimestamp(eveningTimestamp).build());
    AccountSnapshot after = AccountSnapshot.read(auditor, request);
    printLine("At %s, before the storm: %s".formatted(Timestamps.format(eveningTimestamp), before));
    printLine("Now: " + after);
    boolean isExact =
        after.orderCount() == getOrderCount() && after.balance().compareTo(orderTotal) == 0;
    printLine(
        isExact
            ? "The balance is the sum of the offline orders: each was applied exactly once."
            : "The account does NOT match the offline orders.");
    return isExact;
  }

  private boolean checkHistory(Auditor auditor) {
    printStep("An independent checker replays everything that the devices sent and received.");
    auditor.readSubtree(ReadRequest.newBuilder().setPath("/").build(), _ -> {});
    CheckResult result = HistoryChecker.check(history.getEvents());
    result.formatSummary().lines().skip(1).forEach(this::printLine);
    Map<String, Long> counts = result.counts();
    printLine(
        "%s: %d violations in %d commits, %d refusal, %d replicas and %d snapshot reads."
            .formatted(
                result.isPassed() ? "PASSED" : "FAILED",
                result.violationCount(),
                counts.get("commits"),
                counts.get("refusals"),
                counts.get("replicas"),
                counts.get("snapshotReads")));
    return result.isPassed();
  }

  private int getOrderCount() {
    return reps.size() * ORDERS_PER_REP;
  }

  private void printStep(String title) {
    output.println((stepCount == 0 ? "" : System.lineSeparator()) + ++stepCount + ". " + title);
    output.flush();
  }

  private void printLine(String line) {
    output.println("   " + line);
    output.flush();
  }
}
