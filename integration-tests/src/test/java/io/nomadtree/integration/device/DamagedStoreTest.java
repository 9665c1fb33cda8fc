package io.nomadtree.integration.device;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.client.Retry;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.VerdictStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A device whose files have changed uploads what is intact, and reports the rest. */
class DamagedStoreTest extends TabletTestBase {
  private static final int PAGE_BYTES = 4096;
  private static final String ORDERS = "~/west/orders";

  private Path store;

  @BeforeEach
  void syncTablet() {
    store = directory.resolve("tablet");
    office.commit(formatInsert("~/west", "orders", "{'terms':'net-thirty'}"));
    signIn("ana", "~");
    openTablet(store);
    tablet.execute("{'command':'subscribe','paths':['~']}");
    tablet.sync();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void reportsTheChangedOrderAndUploadsTheOthers(int damagedIndex) throws IOException {
    TransactionId id = saveOrders(3).get(damagedIndex);
    closeTablet();
    flipBit(store.resolve("device.sqlite"), formatName(damagedIndex));

    openTablet(store);
    tablet.sync();

    assertThat(tablet.getChildNames(ORDERS)).hasSize(2).doesNotContain(formatName(damagedIndex));
    List<TransactionRecord> refusals = tablet.device().getRefusals();
    assertThat(refusals).extracting(record -> record.getTransaction().getId()).containsExactly(id);
    assertThat(refusals.getFirst().getVerdict().getError().getMessage()).contains("damaged");
    assertThatThrownBy(() -> tablet.device().retry(Retry.of(id, refusals)))
        .hasMessageContaining("placeholder");
    tablet.device().dismiss(id);
    tablet.syncCommit();
  }

  @Test
  void learnsThatTheDamagedOrderHadCommitted() throws IOException {
    TransactionId id = saveOrders(3).get(1);
    Path copy = copyStore();
    tablet.sync();
    openTablet(copy);
    closeTablet();
    flipBit(copy.resolve("device.sqlite"), formatName(1));

    openTablet(copy);
    tablet.sync();

    assertThat(tablet.device().findVerdict(id).getStatus()).isEqualTo(VerdictStatus.COMMITTED);
    assertThat(tablet.device().getRefusals()).isEmpty();
    assertThat(tablet.getChildNames(ORDERS)).hasSize(3);
  }

  @Test
  void deletesNothingThatTheDamagedTransactionWasToMoveAway() throws IOException {
    office.commit(formatInsert(ORDERS, "kept", "{}"));
    tablet.sync();
    tablet.transact(
        "{'op':'move','node':'~/west/orders/kept','parent':'~/east'}",
        formatInsert("~/east", formatName(0), "{}"));
    tablet.transact("{'op':'delete','node':'~/west/orders'}");
    closeTablet();
    flipBit(store.resolve("device.sqlite"), formatName(0));

    openTablet(store);
    tablet.sync();

    assertThat(tablet.getChildNames(ORDERS)).containsExactly("kept");
    assertThat(tablet.device().getRefusals()).hasSize(2);
  }

  @Test
  void failsWorkThatNeedsADamagedOrderAsItsDependent() throws IOException {
    List<TransactionId> ids = saveOrders(3);
    NodeId orders = tablet.device().read(reader -> reader.getNode(getOrdersPath()).id());
    NodeId lost =
        tablet.device().read(reader -> reader.getNode(getOrdersPath() + "/" + formatName(0)).id());
    tablet.device().transact(tx -> tx.insert(lost, "line", Map.of()));
    for (NodeId target : List.of(lost, orders)) {
      String fields = "{'source':{'ref':'" + target + "','pinned':true}}";
      tablet.transact(formatInsert(ORDERS, "pin-" + target, fields));
    }
    closeTablet();
    flipBit(store.resolve("device.sqlite"), formatName(0));
    flipBit(store.resolve("device.sqlite"), formatName(2));

    openTablet(store);
    tablet.sync();

    assertThat(tablet.getChildNames(ORDERS)).containsExactly(formatName(1), "pin-" + orders);
    assertThat(tablet.device().getRefusals())
        .filteredOn(record -> record.getVerdict().hasDependsOn())
        .extracting(record -> record.getVerdict().getDependsOn())
        .containsExactly(ids.get(0), ids.get(0));
  }

  @ParameterizedTest
  @ValueSource(ints = {PAGE_BYTES, PAGE_BYTES + 100})
  void uploadsTheOrdersThatATruncatedFileStillHas(int lostByteCount) throws IOException {
    saveOrders(30);
    closeTablet();
    byte[] content = Files.readAllBytes(store.resolve("device.sqlite"));
    Files.write(
        store.resolve("device.sqlite"), Arrays.copyOf(content, content.length - lostByteCount));

    openTablet(store);
    tablet.sync();

    int lostCount = tablet.device().getRefusals().size();
    assertThat(lostCount).isBetween(1, 6);
    assertThat(tablet.getChildNames(ORDERS)).hasSize(30 - lostCount);
  }

  @Test
  void uploadsTheOrdersBelowAZeroedRootPage() throws IOException {
    saveOrders(30);
    tablet.transact(formatRandomInserts(ORDERS, 1, 5 * PAGE_BYTES));
    closeTablet();
    byte[] content = Files.readAllBytes(store.resolve("device.sqlite"));
    // The outbox is the third table.
    Arrays.fill(content, 3 * PAGE_BYTES, 4 * PAGE_BYTES, (byte) 0);
    Files.write(store.resolve("device.sqlite"), content);

    openTablet(store);
    tablet.sync();

    assertThat(tablet.getChildNames(ORDERS)).hasSize(31);
    assertThat(tablet.device().getRefusals()).isEmpty();
  }

  @Test
  void uploadsTheOrdersOutsideAZeroedPage() throws IOException {
    saveOrders(30);
    closeTablet();
    zeroPages(store.resolve("device.sqlite"), formatName(15));

    openTablet(store);
    tablet.sync();

    int lostCount = tablet.device().getRefusals().size();
    assertThat(lostCount).isBetween(1, 6);
    assertThat(tablet.getChildNames(ORDERS)).hasSize(30 - lostCount);
  }

  /** SQLite reports a failed read as it does a zeroed page. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoversTheOrdersOfAPageThatFailsDuringOneOpen(boolean syncsMeanwhile) throws IOException {
    saveOrders(30);
    closeTablet();
    Path file = store.resolve("device.sqlite");
    byte[] original = Files.readAllBytes(file);
    zeroPages(file, formatName(15));
    byte[] damaged = Files.readAllBytes(file);
    openTablet(store);
    tablet.transact(formatInsert(ORDERS, "later", "{}"));
    if (syncsMeanwhile) {
      tablet.sync();
    }
    closeTablet();
    restoreDamagedBytes(file, original, damaged);

    openTablet(store);
    tablet.sync();
    openTablet(store);
    tablet.sync();

    List<TransactionRecord> recovered =
        tablet.device().getRefusals().stream()
            .filter(record -> record.getTransaction().getOperationsCount() > 0)
            .toList();
    assertThat(recovered).hasSizeGreaterThan(1).hasSize(31 - tablet.getChildNames(ORDERS).size());
    for (TransactionRecord record : recovered) {
      tablet.device().retry(Retry.of(record.getTransaction().getId(), recovered));
    }
    tablet.sync();
    assertThat(tablet.getChildNames(ORDERS)).hasSize(31);
  }

  static void restoreDamagedBytes(Path file, byte[] original, byte[] damaged) throws IOException {
    byte[] content = Files.readAllBytes(file);
    for (int index = 0; index < original.length; index++) {
      content[index] = damaged[index] == original[index] ? content[index] : original[index];
    }
    Files.write(file, content);
  }

  /** One placeholder has its order's ID, from which the node IDs derive. The others are random. */
  @Test
  void recoversOrdersWhosePlaceholdersWereDismissed() throws IOException {
    String path = getOrdersPath();
    for (int index = 0; index < 30; index++) {
      String name = formatName(index);
      tablet
          .device()
          .transact(
              tx -> {
                NodeId order = tx.insert(tx.resolve(path), name, Map.of("note", "x".repeat(900)));
                tx.insert(tx.ensure(order, "lines"), "line", Map.of());
              });
    }
    closeTablet();
    Path file = store.resolve("device.sqlite");
    byte[] original = Files.readAllBytes(file);
    zeroPages(file, formatName(15));
    byte[] damaged = Files.readAllBytes(file);
    openTablet(store);
    tablet.sync();
    int lostCount = 30 - tablet.getChildNames(ORDERS).size();
    for (TransactionRecord record : tablet.device().getRefusals()) {
      tablet.device().dismiss(record.getTransaction().getId());
    }
    tablet.sync();
    closeTablet();
    restoreDamagedBytes(file, original, damaged);

    for (int openCount = 0; openCount < 2; openCount++) {
      openTablet(store);
      tablet.sync();
    }

    List<TransactionRecord> recovered = tablet.device().getRefusals();
    assertThat(recovered).hasSizeGreaterThan(1).hasSize(lostCount);
    for (TransactionRecord record : recovered) {
      tablet.device().retry(Retry.of(record.getTransaction().getId(), recovered));
    }
    tablet.sync();
    openTablet(store);
    tablet.sync();
    assertThat(tablet.device().getRefusals()).isEmpty();
    assertThat(tablet.getChildNames(ORDERS))
        .hasSize(30)
        .allSatisfy(
            name ->
                assertThat(tablet.getChildNames(ORDERS + "/" + name + "/lines"))
                    .containsExactly("line"));
  }

  @Test
  void keepsTheSubjectOfItsOrdersIfBothPagesOfMetadataAreDamaged() throws IOException {
    saveOrders(2);
    tablet.device().resetCache();
    closeTablet();
    zeroPages(store.resolve("device.sqlite"), testName + "ana");

    signIn("ben", "~");
    openTablet(store);
    assertThat(tablet.sync()).isEmpty();

    signIn("ana", "~");
    tablet.sync();
    assertThat(tablet.getChildNames(ORDERS)).hasSize(2);
  }

  @Test
  void uploadsTheIntactOrdersIfTheStateAndTheLastOrderAreDamaged() throws IOException {
    saveOrders(10);
    closeTablet();
    zeroPages(store.resolve("device.sqlite"), testName + "ana");
    zeroPages(store.resolve("device.sqlite"), formatName(9));

    openTablet(store);
    tablet.sync();

    // A page holds up to three orders.
    assertThat(tablet.getChildNames(ORDERS)).hasSizeBetween(7, 9);
    assertThat(tablet.device().getRefusals()).hasSize(1);
  }

  @Test
  void learnsThatARecoveredOrderHadCommittedAfterTheLossOfAllEntries() throws IOException {
    TransactionId id = saveOrders(1).getFirst();
    closeTablet();
    // The original store lacks the verdict, as after a lost reply.
    openTablet(copyStore());
    tablet.syncCommit();
    Path file = store.resolve("device.sqlite");
    byte[] original = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(Arrays.copyOf(original, PAGE_BYTES), original.length));
    openTablet(store);
    closeTablet();
    byte[] content = Files.readAllBytes(file);
    System.arraycopy(original, PAGE_BYTES, content, PAGE_BYTES, original.length - PAGE_BYTES);
    Files.write(file, content);

    openTablet(store);
    tablet.sync();

    assertThat(tablet.device().getRefusals())
        .noneMatch(record -> record.getTransaction().getOperationsCount() > 0);
    assertThat(tablet.device().findVerdict(id).getStatus()).isEqualTo(VerdictStatus.COMMITTED);
  }

  @Test
  void keepsAllOrdersIfTheLogOfAKilledProcessIsDamaged() throws IOException {
    saveOrders(10);
    Path copy = copyStore();
    Path log = copy.resolve("device.sqlite-wal");
    byte[] content = Files.readAllBytes(log);
    content[PAGE_BYTES / 2] ^= 1;
    Files.write(log, content);

    openTablet(copy);
    tablet.sync();

    assertThat(tablet.getChildNames(ORDERS)).hasSize(10);
  }

  @Test
  void recoversADamagedState() throws IOException {
    saveOrders(2);
    tablet.execute("{'command':'resetCache'}");
    closeTablet();
    byte[] content = Files.readAllBytes(store.resolve("device.sqlite"));
    // The state is the first table.
    Arrays.fill(content, PAGE_BYTES, 2 * PAGE_BYTES, (byte) 0);
    Files.write(store.resolve("device.sqlite"), content);

    signIn("ben", "~");
    openTablet(store);
    assertThat(tablet.sync()).isEmpty();
    signIn("ana", "~");
    tablet.sync();

    assertThat(tablet.getChildNames(ORDERS)).hasSize(2);
    assertThat(tablet.device().getRefusals()).isEmpty();
  }

  @Test
  void reportsAnEmptiedOutboxFileAndKeepsTheWorkOfOtherSubjects() throws IOException {
    signIn("ben", "~");
    tablet.sync();
    saveOrders(1);
    closeTablet();
    Files.write(store.resolve("device.sqlite"), new byte[0]);

    assertThatThrownBy(() -> openTablet(store)).hasMessageContaining("unsent transactions");

    openTablet(store);
    tablet.syncCommit();
  }

  @Test
  void uploadsTheOutboxBesideAnEmptiedReplicaFile() throws IOException {
    saveOrders(1);
    closeTablet();
    Files.write(listFilesWithText(store, "net-thirty").getFirst(), new byte[0]);

    openTablet(store);
    tablet.syncCommit();

    assertThat(tablet.getField(ORDERS, "terms")).isEqualTo("\"net-thirty\"");
  }

  /** The texts are a column's definition, and the header's versions for writing and reading. */
  @ParameterizedTest(name = "[{index}]")
  @ValueSource(strings = {"node BLOB", "\2\2\0@"})
  void replacesAReplicaWithADamagedFirstPage(String text) throws IOException {
    saveOrders(1);
    closeTablet();
    flipBit(listFilesWithText(store, "net-thirty").getFirst(), text);

    openTablet(store);
    tablet.syncCommit();

    assertThat(tablet.getChildNames(ORDERS)).containsExactly(formatName(0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void neverShowsAChangedValue(boolean readsFirst) throws IOException {
    closeTablet();
    flipBit(listFilesWithText(store, "net-thirty").getFirst(), "net-thirty");
    openTablet(store);

    if (readsFirst) {
      assertThat(tablet.send("{'command':'read','node':'~/west/orders'}").has("error")).isTrue();
    }
    tablet.sync();

    assertThat(tablet.getField(ORDERS, "terms")).isEqualTo("\"net-thirty\"");
  }

  @Test
  void savesWhilePendingWorkNeedsADamagedNode() throws IOException {
    tablet.transact("{'op':'add','node':'~/west/orders','field':'count','delta':1}");
    closeTablet();
    flipBit(listFilesWithText(store, "net-thirty").getFirst(), "net-thirty");
    openTablet(store);

    tablet.transact(formatInsert("~/east", "new", "{}"));

    assertThat(tablet.getChildNames("~/east")).contains("new");
    tablet.sync();
    assertThat(tablet.getField(ORDERS, "count")).isEqualTo("1");
    assertThat(tablet.getField(ORDERS, "terms")).isEqualTo("\"net-thirty\"");
  }

  @Test
  void uploadsTheOrdersBehindAZeroedFirstPage() throws IOException {
    saveOrders(2);
    closeTablet();
    zeroPages(store.resolve("device.sqlite"), "SQLite format 3");

    assertThatCode(() -> openTablet(store)).doesNotThrowAnyException();

    assertThat(tablet.getField(ORDERS, "terms")).isEqualTo("\"net-thirty\"");
    tablet.sync();
    assertThat(tablet.getChildNames(ORDERS)).hasSize(2);
    assertThat(tablet.device().getRefusals()).isEmpty();
  }

  /** The texts are a table's name, a column's definition, and the header's version for writing. */
  @ParameterizedTest(name = "[{index}]")
  @ValueSource(strings = {"outbox", "nonce INTEGER", "\2\2\0@"})
  void uploadsTheOrdersBehindAChangedFirstPage(String text) throws IOException {
    office.commit(formatInsert(ORDERS, "earlier", "{}"));
    tablet.transact(formatInsert(ORDERS, "earlier", "{}"));
    tablet.sync();
    saveOrders(30);
    closeTablet();
    flipBit(store.resolve("device.sqlite"), text);

    openTablet(store);

    assertThat(tablet.device().getPendingTransactions()).hasSize(30);
    tablet.sync();
    assertThat(tablet.getChildNames(ORDERS)).hasSize(31);
    assertThat(tablet.device().getRefusals()).hasSize(1);
  }

  /** The offsets are in the largest root page, which turns on auto-vacuum, and in user_version. */
  @ParameterizedTest
  @ValueSource(ints = {52, 55, 63})
  void uploadsTheOrdersBehindAChangedHeaderField(int offset) throws IOException {
    saveOrders(2);
    closeTablet();
    byte[] content = Files.readAllBytes(store.resolve("device.sqlite"));
    content[offset] ^= 4;
    Files.write(store.resolve("device.sqlite"), content);

    openTablet(store);
    tablet.sync();

    assertThat(tablet.getChildNames(ORDERS)).hasSize(2);
    assertThat(tablet.device().getRefusals()).isEmpty();
  }

  @Test
  void uploadsTheOrdersBehindALostSchemaAndState() throws IOException {
    saveOrders(30);
    closeTablet();
    byte[] content = Files.readAllBytes(store.resolve("device.sqlite"));
    Arrays.fill(content, 0, 4 * PAGE_BYTES, (byte) 0);
    Files.write(store.resolve("device.sqlite"), content);

    openTablet(store);
    tablet.sync();

    assertThat(tablet.getChildNames(ORDERS)).hasSize(30);
    // Without the state, later orders can have been lost.
    assertThat(tablet.device().getRefusals()).hasSize(1);
  }

  private String getOrdersPath() {
    return ORDERS.replace("~", "/" + testName);
  }

  private List<TransactionId> saveOrders(int count) {
    String path = getOrdersPath();
    Map<String, String> fields = Map.of("note", "x".repeat(1000));
    List<TransactionId> ids = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      String name = formatName(index);
      ids.add(tablet.device().transact(tx -> tx.insert(tx.resolve(path), name, fields)).id());
    }
    return ids;
  }

  private static String formatName(int index) {
    return "order-%03d".formatted(index);
  }

  /** Returns the files as a killed process leaves them. */
  private Path copyStore() throws IOException {
    Path copy = Files.createDirectory(directory.resolve("copy"));
    try (Stream<Path> files = Files.list(store)) {
      for (Path file : files.toList()) {
        Files.copy(file, copy.resolve(file.getFileName()));
      }
    }
    return copy;
  }

  static void flipBit(Path file, String text) throws IOException {
    String content = Files.readString(file, ISO_8859_1);
    assertThat(content.contains(text)).isTrue();
    String changed = (char) (text.charAt(0) ^ 1) + text.substring(1);
    Files.writeString(file, content.replace(text, changed), ISO_8859_1);
  }

  static void zeroPages(Path file, String text) throws IOException {
    byte[] content = Files.readAllBytes(file);
    for (int start = 0; start < content.length; start += PAGE_BYTES) {
      if (new String(content, start, PAGE_BYTES, ISO_8859_1).contains(text)) {
        Arrays.fill(content, start, start + PAGE_BYTES, (byte) 0);
      }
    }
    Files.write(file, content);
  }
}
