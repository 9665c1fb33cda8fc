package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.nomadtree.client.Device;
import io.nomadtree.client.Retry;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.client.view.TreeNode;
import io.nomadtree.client.view.TreeReader;
import io.nomadtree.core.Claims;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.core.RetryConflict;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.proto.StoredErasure;
import io.nomadtree.server.restore.Cut;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.simulation.MemoryObjectStore;
import io.nomadtree.server.simulation.SimulatedNode;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.simulator.deterministic.MarkerLedger.Ownership;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Erasures among offline work, merges, moves, reverts, retries, dismissals, restarts and a restore.
 * Each value, name and business key is a unique marker, whose owner a {@link MarkerLedger} knows.
 *
 * <pre>
 * /accounts/MARKER {phone, contact}/MARKER {text}/MARKER {text}: accounts, orders and lines
 * </pre>
 */
final class ErasureScenario {
  private static final int ACCOUNT_COUNT = 7;
  private static final long TIMEOUT_MILLIS = 120_000;

  /** A rep's transaction on the node {@code named} of {@code account}. */
  private record Work(
      SimulatedDevice device,
      int account,
      NodeId named,
      boolean isOrder,
      List<Ownership> ownerships) {}

  /** The merge or delete that has ended {@code account}. */
  private record Ending(TransactionId id, int account, boolean isMerge) {}

  private final Random random;
  private final MarkerLedger ledger = new MarkerLedger(ACCOUNT_COUNT);
  private final List<String> accountNames = new ArrayList<>();
  private final List<NodeId> accountNodes = new ArrayList<>();
  private final Map<NodeId, Integer> accountsByNode = new HashMap<>();
  private final Map<String, Ownership> ordersByName = new HashMap<>();
  private final Map<TransactionId, Work> workById = new LinkedHashMap<>();
  private final Set<TransactionId> retriedIds = new HashSet<>();
  private final List<Ending> endings = new ArrayList<>();

  /** The accounts that are deleted or merged, and those that have ever been. */
  private final Set<Integer> endedAccounts = new HashSet<>();

  private final Set<Integer> everEndedAccounts = new HashSet<>();

  /** The accounts to which work was redirected or moved. Half of the erasures choose one. */
  private final Set<Integer> recipients = new HashSet<>();

  private final List<String> trace = new ArrayList<>();
  private final SimulatedFleet fleet;
  private final SimulatedDevice office;
  private Simulation simulation;
  private MemoryObjectStore archive;
  private SimulatedCluster cluster;
  private ErasureOperator operator;
  private NodeId accounts = NodeId.ROOT;

  private ErasureScenario(long seed) {
    random = new Random(seed);
    startCluster(/* isRestoreTarget= */ false);
    fleet = new SimulatedFleet(simulation, cluster);
    for (int index = 0; index < 4; index++) {
      SimulatedDevice device =
          fleet.addDevice(Principal.createAdministrator("rep-" + index), new MemoryStore());
      device.getDevice().subscribe("/");
      // Late work below an erased account that a restore has brought back.
      device.getMonitor().getRecorder().allowError(ErrorCode.NOT_FOUND);
    }
    office = fleet.getDevices().getFirst();
  }

  /** Returns how many markers had to be erased. */
  static int run(long seed) {
    ErasureScenario scenario = new ErasureScenario(seed);
    try {
      return scenario.runSteps();
    } finally {
      if (Long.getLong("seedCount", 0) == 1) {
        scenario.trace.forEach(System.out::println);
      }
    }
  }

  private void startCluster(boolean isRestoreTarget) {
    Map<String, ByteString> objects = isRestoreTarget ? archive.getObjects() : Map.of();
    long offsetMillis = isRestoreTarget ? simulation.getNowMillis() : 0;
    simulation = SimulatedCluster.createSimulation(random.nextLong());
    archive = new MemoryObjectStore(simulation);
    archive.getObjects().putAll(objects);
    cluster =
        new SimulatedCluster(
            simulation,
            random.nextInt(4) == 0 ? 3 : 1,
            1 + random.nextInt(4),
            RetentionPolicy.DEFAULT,
            isRestoreTarget,
            SimulatedCluster.archiveTo(archive));
    simulation.getNodes().forEach(node -> node.setClockOffset(offsetMillis));
    operator = new ErasureOperator(simulation, cluster);
  }

  private int runSteps() {
    populate();
    int stepCount = 40 + random.nextInt(60);
    int restoreIndex = random.nextInt(3 * stepCount);
    for (int index = 0; index < stepCount; index++) {
      if (index == restoreIndex) {
        restoreEarlierCut();
      } else if (random.nextInt(5) < 3) {
        runRepStep();
      } else {
        runOfficeStep();
      }
      simulation.runFor(random.nextInt(300));
    }
    eraseAccount();
    completeErasures();
    return checkMarkers();
  }

  private void populate() {
    commit(tx -> accounts = tx.insert(NodeId.ROOT, "accounts", Map.of(), Placement.SPREAD));
    for (int account = 0; account < ACCOUNT_COUNT; account++) {
      Ownership ownership = ledger.createOwnership(account);
      String name = ledger.createText();
      String phone = ledger.createText();
      ledger.addMarker(name, ownership, /* isAccountField= */ false, 0);
      ledger.addMarker(phone, ownership, /* isAccountField= */ true, 0);
      commit(
          tx ->
              accountNodes.add(
                  tx.insert(
                      accounts, name, Map.of("phone", phone, "contact", "a"), drawPlacement())));
      accountNames.add(name);
      accountsByNode.put(accountNodes.getLast(), account);
    }
    fleet.drainAll();
  }

  private void runRepStep() {
    SimulatedDevice rep = fleet.getDevices().get(1 + random.nextInt(3));
    if (random.nextInt(4) == 0) {
      trace.add("sync " + rep.getPrincipal().subject());
      fleet.drain(List.of(rep));
      return;
    }
    long watermark = rep.getDevice().getWatermark();
    TreeNode node =
        draw(
            listChildren(rep, accounts).stream()
                .filter(each -> !ledger.isErasedAt(accountsByNode.get(each.id()), watermark))
                .toList());
    if (node == null) {
      return;
    }
    TreeNode order = draw(listOrders(rep, node.id()));
    int kind = random.nextInt(4);
    if (kind == 0) {
      queuePhone(rep, node.id());
    } else if (kind == 1 && order != null) {
      queueLine(rep, node.id(), order);
    } else {
      queueOrder(rep, node.id());
    }
  }

  private void queuePhone(SimulatedDevice rep, NodeId node) {
    int account = accountsByNode.get(node);
    Ownership ownership = ledger.createOwnership(account);
    String phone = ledger.createText();
    long base =
        queue(
            new Work(rep, account, node, false, List.of(ownership)),
            phone,
            tx -> tx.set(node, "phone", phone));
    ledger.addMarker(phone, ownership, /* isAccountField= */ true, base);
  }

  private void queueOrder(SimulatedDevice rep, NodeId node) {
    int account = accountsByNode.get(node);
    Ownership order = ledger.createOwnership(account);
    Ownership field = ledger.createOwnership(account);
    String name = ledger.createText();
    String text = ledger.createText();
    String key = ledger.createText();
    String contact = ledger.createText();
    long base =
        queue(
            new Work(rep, account, node, true, List.of(order, field)),
            name,
            tx -> {
              tx.setMetadata("order", key);
              tx.insert(node, name, Map.of("text", text), drawPlacement());
              tx.max(node, "contact", contact);
            });
    ordersByName.put(name, order);
    List.of(name, text, key)
        .forEach(each -> ledger.addMarker(each, order, /* isAccountField= */ false, base));
    ledger.addMarker(contact, field, /* isAccountField= */ true, base);
  }

  private void queueLine(SimulatedDevice rep, NodeId account, TreeNode order) {
    String name = ledger.createText();
    long base =
        queue(
            new Work(rep, accountsByNode.get(account), order.id(), false, List.of()),
            name + " below " + order.name(),
            tx -> tx.insert(order.id(), name, Map.of(), drawPlacement()));
    ledger.addMarker(name, ordersByName.get(order.name()), /* isAccountField= */ false, base);
  }

  /** Returns the transaction's base. */
  private long queue(Work work, String description, Consumer<TransactionBuilder> body) {
    Device device = work.device.getDevice();
    TransactionId id = device.transact(body).id();
    workById.put(id, work);
    trace.add(
        "%s queues %s on account %d: %s"
            .formatted(
                work.device.getPrincipal().subject(),
                TransactionIds.format(id),
                work.account,
                description));
    return device.getPendingTransactions().getLast().getBase();
  }

  private void runOfficeStep() {
    fleet.drain(List.of(office));
    switch (random.nextInt(14)) {
      case 0, 1 -> mergeAccount();
      case 2 -> deleteAccount();
      case 3 -> moveOrder();
      case 4, 5 -> revertEnding();
      case 6 -> revertWork();
      case 7, 8, 9 -> retryWork();
      case 10 -> listInbox().stream().limit(1).forEach(this::dismiss);
      case 11 -> restartNode();
      case 12 -> eraseAccount();
      default -> {
        if (random.nextInt(4) == 0) {
          completeErasures();
        }
      }
    }
  }

  private void mergeAccount() {
    Integer duplicate = drawAccount(this::isLive);
    Integer survivor =
        drawAccount(each -> isLive(each) && !Integer.valueOf(each).equals(duplicate));
    if (duplicate == null || survivor == null) {
      return;
    }
    boolean withChildren = random.nextInt(3) > 0;
    trace.add("merge %d into %d, withChildren=%s".formatted(duplicate, survivor, withChildren));
    NodeId from = accountNodes.get(duplicate);
    NodeId into = accountNodes.get(survivor);
    TransactionId id =
        commit(withChildren ? tx -> tx.mergeWithChildren(from, into) : tx -> tx.merge(from, into));
    ledger.recordMerge(duplicate, survivor);
    addEnding(new Ending(id, duplicate, /* isMerge= */ true));
  }

  private void deleteAccount() {
    Integer account = drawAccount(this::isLive);
    if (account != null) {
      trace.add("delete " + account);
      addEnding(
          new Ending(
              commit(tx -> tx.delete(accountNodes.get(account))), account, /* isMerge= */ false));
    }
  }

  private void addEnding(Ending ending) {
    endings.add(ending);
    endedAccounts.add(ending.account);
    everEndedAccounts.add(ending.account);
  }

  private void moveOrder() {
    Integer from = drawAccount(this::isLive);
    Integer to = drawAccount(each -> isLive(each) && !Integer.valueOf(each).equals(from));
    TreeNode order = from == null ? null : draw(listOrders(office, accountNodes.get(from)));
    if (to != null && order != null && !ordersByName.get(order.name()).isShared()) {
      trace.add("move %s from %d to %d".formatted(order.name(), from, to));
      commit(tx -> tx.move(order.id(), accountNodes.get(to)));
      ledger.transfer(ordersByName.get(order.name()), to);
      recipients.add(to);
    }
  }

  private void revertEnding() {
    Ending ending =
        draw(
            endings.stream()
                .filter(each -> !ledger.isErasedAt(each.account, Long.MAX_VALUE))
                .filter(each -> !each.isMerge || isLive(ledger.findSurvivor(each.account)))
                .toList());
    if (ending == null || !tryRevert(ending.id)) {
      return;
    }
    int account = ending.account;
    trace.add("reverted the end of " + account);
    endings.remove(ending);
    endedAccounts.remove(account);
    if (ending.isMerge) {
      ledger.revertMerge(account);
    }
    fleet.drain(List.of(office));
    NodeId copy =
        office
            .getDevice()
            .read(view -> view.getNode("/accounts/" + accountNames.get(account)))
            .id();
    accountNodes.set(account, copy);
    accountsByNode.put(copy, account);
  }

  private void revertWork() {
    TransactionRecord record =
        draw(
            listTransactions(FindTransactionsRequest.newBuilder()).stream()
                .filter(each -> each.getVerdict().getStatus() == VerdictStatus.COMMITTED)
                .filter(each -> workById.containsKey(each.getTransaction().getId()))
                .toList());
    if (record != null && tryRevert(record.getTransaction().getId())) {
      trace.add("reverted " + TransactionIds.format(record.getTransaction().getId()));
    }
  }

  private boolean tryRevert(TransactionId id) {
    operator.listErasures().forEach(operator::awaitRewrite);
    try {
      return callOffice(
              "POST /v1/revert", "{'transaction':'%s'}".formatted(TransactionIds.format(id)))
          .at("/results/0/outcome")
          .asText()
          .equals("reverted");
    } catch (CompletionException e) {
      // A last check can have begun another rewrite meanwhile.
      assertThat(e).hasMessageContaining("an erasure has yet to rewrite the history");
      return false;
    }
  }

  /** The office or the author redirects failed work on an account to another one. */
  private void retryWork() {
    TransactionId id =
        draw(
            listTransactions(FindTransactionsRequest.newBuilder().setUnresolvedOnly(true)).stream()
                // Work that waits after a restore takes no redirect.
                .filter(each -> !Claims.isWaiting(each.getVerdict()))
                .map(each -> each.getTransaction().getId())
                .filter(each -> workById.containsKey(each) && !retriedIds.contains(each))
                .filter(each -> !workById.get(each).ownerships.isEmpty())
                .toList());
    Integer target = drawAccount(each -> isLive(each) && !ledger.hasErasure(each));
    if (id == null || target == null || workById.get(id).named.equals(accountNodes.get(target))) {
      return;
    }
    Work work = workById.get(id);
    boolean isByAuthor = random.nextBoolean();
    retriedIds.add(id);
    if (isByAuthor) {
      retryOnDevice(id, accountNodes.get(target));
    }
    if (isByAuthor || tryRetryInOffice(id, accountNodes.get(target))) {
      trace.add(
          "redirected %s to %d, isByAuthor=%s"
              .formatted(TransactionIds.format(id), target, isByAuthor));
      work.ownerships.forEach(each -> ledger.transfer(each, target));
      recipients.add(target);
    }
  }

  private void retryOnDevice(TransactionId id, NodeId target) {
    Work work = workById.get(id);
    Device device = work.device.getDevice();
    fleet.drain(List.of(work.device));
    Retry retry = Retry.of(id, device.getRefusals()).redirect(work.named, target);
    for (RetryConflict conflict : device.previewRetry(retry)) {
      if (conflict.consentToken() != null) {
        retry.consent(conflict);
      } else {
        retry.skipOperation(conflict.operationIndex());
      }
    }
    device.retry(retry);
  }

  private boolean tryRetryInOffice(TransactionId id, NodeId target) {
    String request =
        "{'transaction':'%s','redirects':{'%s':'%s'}"
            .formatted(TransactionIds.format(id), workById.get(id).named, target);
    JsonNode reply = callOffice("POST /v1/inbox/retry", request + "}");
    if (reply.get("verdicts").isEmpty()) {
      reply =
          callOffice(
              "POST /v1/inbox/retry",
              request + ",'skip':[%s]}".formatted(reply.at("/conflicts/0/operationIndex")));
    }
    return !reply.get("verdicts").isEmpty();
  }

  private void dismiss(TransactionId id) {
    trace.add("dismiss " + TransactionIds.format(id));
    callOffice(
        "POST /v1/inbox/dismiss", "{'transaction':'%s'}".formatted(TransactionIds.format(id)));
  }

  private void restartNode() {
    SimulatedNode node = simulation.getNodes().get(random.nextInt(simulation.getNodes().size()));
    node.kill();
    node.start();
    simulation.runFor(10_000);
  }

  /** No live node outside the account may change. */
  private void eraseAccount() {
    IntPredicate isErasable =
        each -> ledger.findSurvivor(each) == each && !ledger.isErasedAt(each, Long.MAX_VALUE);
    Integer recipient = drawAccount(isErasable.and(recipients::contains));
    Integer account =
        recipient != null && random.nextBoolean() ? recipient : drawAccount(isErasable);
    if (account == null) {
      return;
    }
    boolean isWhole = random.nextBoolean();
    NodeId node = accountNodes.get(account);
    fleet.drain(List.of(office));
    List<String> others = describeOtherAccounts(node);
    JsonNode report =
        callOffice(
            "POST /v1/erasures/create",
            "{'node':'%s','reason':'ticket','idempotencyKey':'%d'%s}"
                .formatted(
                    node, random.nextLong(), isWhole ? "" : ",'fields':['phone','contact']"));
    StoredErasure erasure =
        StoredErasure.newBuilder()
            .setId(Long.parseUnsignedLong(report.get("id").asText(), 16))
            .build();
    trace.add("erase %d, isWhole=%s".formatted(account, isWhole));
    ledger.recordErasure(account, isWhole, Long.parseLong(report.get("timestamp").asText(), 16));
    if (isWhole) {
      endedAccounts.add(account);
      everEndedAccounts.add(account);
    }
    if (random.nextBoolean()) {
      operator.awaitRewrite(erasure);
      office.getDevice().resetCache();
      fleet.drain(List.of(office));
      assertThat(describeOtherAccounts(node))
          .as("the accounts that are not erased")
          .isEqualTo(others);
    }
  }

  private List<String> describeOtherAccounts(NodeId erased) {
    List<String> lines = new ArrayList<>();
    office.getDevice().read(view -> addDescendants(view, accounts, erased, lines));
    return lines;
  }

  private static List<String> addDescendants(
      TreeReader view, NodeId parent, NodeId skipped, List<String> lines) {
    for (TreeNode child : view.getChildren(parent)) {
      if (!child.id().equals(skipped)) {
        lines.add(child.id() + " " + child.name() + " " + child.fields());
        addDescendants(view, child.id(), skipped, lines);
      }
    }
    return lines;
  }

  /** The restore loses only work that the reps send again, and the transactions of erasures. */
  private void restoreEarlierCut() {
    // The archive needs a base before the cut, which an expiry would delete.
    completeErasures();
    simulation.runUntil(
        "a base backup",
        TIMEOUT_MILLIS,
        () ->
            archive.getObjects().keySet().stream()
                .anyMatch(name -> name.matches(".*/bases/[^/]*/base")));
    long cut =
        office.getDevice().findVerdict(commit(tx -> tx.set(accounts, "cut", 1))).getTimestamp();
    trace.add("cut");
    for (int count = random.nextInt(20); count > 0; count--) {
      if (random.nextInt(8) == 0) {
        eraseAccount();
      } else {
        runRepStep();
      }
    }
    new ArchiveChecker(simulation, cluster, archive).awaitCaughtUp();
    trace.add("restore");
    startCluster(/* isRestoreTarget= */ true);
    fleet.restoreCluster(
        () ->
            new ArchiveOperator(simulation, cluster, archive)
                .restoreArchive(Cut.Target.ofTimestamp(cut), /* isTest= */ false),
        simulation,
        cluster);
    fleet.drainAll();
  }

  private void completeErasures() {
    trace.add("complete");
    for (StoredErasure erasure : operator.listErasures()) {
      operator.awaitProgress(
          erasure,
          progress -> progress.getCompletedAt() != 0,
          () -> {
            operator.expireArchive(erasure);
            fleet.drain(fleet.getDevices());
            operator.readReport(erasure).getErasure().getProgress().getKeptWorkList().stream()
                .filter(listInbox()::contains)
                .forEach(this::dismiss);
            simulation.runFor(2000);
          });
      assertThat(operator.readJsonReport(erasure).at("/notCovered/duplicates")).isEmpty();
    }
  }

  private int checkMarkers() {
    fleet.drainAll();
    List<TransactionRecord> records = listTransactions(FindTransactionsRequest.newBuilder());
    for (TransactionRecord record : records) {
      Work work = workById.get(record.getTransaction().getId());
      if (work != null && work.isOrder && !everEndedAccounts.contains(work.account)) {
        assertThat(record.getVerdict().getStatus())
            .as("the order %s", record)
            .isEqualTo(VerdictStatus.COMMITTED);
      }
    }
    String stored = records.toString();
    assertThat(ledger.listIntactTexts())
        .as("lost markers")
        .filteredOn(text -> !stored.contains(text))
        .isEmpty();
    List<String> erased = ledger.listErasedTexts();
    for (String text : erased) {
      assertThat(operator.listCopies(archive, fleet, text))
          .as(
              () ->
                  "copies of %s; transactions: %s"
                      .formatted(
                          text,
                          records.stream().filter(each -> each.toString().contains(text)).toList()))
          .isEmpty();
    }
    return erased.size();
  }

  private boolean isLive(int account) {
    return !endedAccounts.contains(account);
  }

  private List<TreeNode> listOrders(SimulatedDevice device, NodeId account) {
    return listChildren(device, account).stream()
        .filter(each -> ordersByName.containsKey(each.name()))
        .toList();
  }

  private static List<TreeNode> listChildren(SimulatedDevice device, NodeId parent) {
    return device.getDevice().read(view -> view.getChildren(parent));
  }

  private List<TransactionId> listInbox() {
    return listTransactions(FindTransactionsRequest.newBuilder().setUnresolvedOnly(true)).stream()
        .map(record -> record.getTransaction().getId())
        .toList();
  }

  private List<TransactionRecord> listTransactions(FindTransactionsRequest.Builder filter) {
    FindTransactionsRequest request = filter.setMaxRecordCount(10_000).build();
    return cluster
        .call((node, principal) -> node.findTransactions(principal, request))
        .getRecordsList();
  }

  private TransactionId commit(Consumer<TransactionBuilder> body) {
    fleet.drain(List.of(office));
    TransactionId id = office.getDevice().transact(body).id();
    fleet.drain(List.of(office));
    assertThat(office.getDevice().findVerdict(id).getStatus()).isEqualTo(VerdictStatus.COMMITTED);
    return id;
  }

  /** In {@code request}, single quotes stand for double ones. */
  private JsonNode callOffice(String route, String request) {
    return simulation.await(
        cluster.getOffice(1).call(route, request.replace('\'', '"')), TIMEOUT_MILLIS);
  }

  private Placement drawPlacement() {
    return random.nextBoolean() ? Placement.SPREAD : Placement.INHERIT;
  }

  private @Nullable Integer drawAccount(IntPredicate filter) {
    return draw(IntStream.range(0, ACCOUNT_COUNT).filter(filter).boxed().toList());
  }

  private <T> @Nullable T draw(List<T> items) {
    return items.isEmpty() ? null : items.get(random.nextInt(items.size()));
  }
}
