package io.nomadtree.integration.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.client.query.ChildQuery;
import io.nomadtree.client.store.SqliteStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.protocol.Changes;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A device on a full disk, and with damaged files. A full disk needs root, to mount a tmpfs. */
class StoreRecoveryTest extends TabletTestBase {
  private static final int PRODUCT_COUNT = 300;
  private static final NodeId PRODUCTS = new NodeId(2, 0, 0);
  private static final int PAGE_BYTES = 4096;
  private static final String MARKER = "in the damaged page";
  private static final String ORDER = "{'op':'add','node':'~/west/acme','field':'total','delta':1}";

  private Path disk;
  private Path store;
  private boolean isMounted;

  @BeforeEach
  void createDisk() throws IOException {
    disk = Files.createDirectory(directory.resolve("disk"));
    store = disk.resolve("tablet");
    signIn("ana", "~");
  }

  @AfterEach
  void unmountDisk() throws Exception {
    closeTablet();
    if (isMounted) {
      new ProcessBuilder("umount", "--lazy", disk.toString()).start().waitFor();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 120})
  void savesOrdersAfterDownloadThatDoesNotFit(int nodeCount) throws Exception {
    mountDisk();
    syncWest();
    for (int count = 0; count < nodeCount; count += 20) {
      office.commit(formatRandomInserts("~/east", 20, 110_000));
    }
    long freeBytes = Files.getFileStore(disk).getUsableSpace();
    tablet.execute("{'command':'subscribe','paths':['~']}");

    assertThat(tablet.send("{'command':'sync'}").at("/error/code").asText())
        .isEqualTo("STORE_FAILED");

    assertThat(Files.getFileStore(disk).getUsableSpace()).isGreaterThan(freeBytes - 200_000);
    tablet.transact(ORDER);
    openTablet(store);
    tablet.transact(ORDER);
    tablet.execute("{'command':'subscribe','paths':['~/west']}");
    assertThat(tablet.sync()).hasSize(2);
    assertThat(tablet.getField("~/west/acme", "total")).isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void freesSpaceOfRemovedSubscription(boolean isDiskFull) throws Exception {
    mountDisk("24m");
    office.commit(formatRandomInserts("~/east", 3000, 500));
    syncWest();
    tablet.execute("{'command':'subscribe','paths':['~/west','~/east']}");
    tablet.sync();
    tablet.transact(ORDER);
    openTablet(store);
    if (isDiskFull) {
      long fillerBytes = Files.getFileStore(disk).getUsableSpace() - 400_000;
      Files.write(disk.resolve("filler"), new byte[(int) fillerBytes]);
    }
    long freeBytes = Files.getFileStore(disk).getUsableSpace();
    tablet.execute("{'command':'subscribe','paths':['~/west']}");

    assertThat(tablet.sync()).hasSize(1);

    assertThat(tablet.getField("~/west/acme", "total")).isEqualTo("1");
    assertThat(Files.getFileStore(disk).getUsableSpace()).isGreaterThan(freeBytes + 1_000_000);
  }

  @Test
  void savesAndUploadsOrdersWhileAnotherProgramTakesAllFreeSpace() throws Exception {
    mountDisk();
    syncWest();

    for (int i = 0; i < 300; i++) {
      fillDisk();
      if (i % 100 == 0) {
        openTablet(store);
      }
      tablet.transact(ORDER, formatRandomInserts("~/west/bolt", 1, 750)[0]);
    }
    fillDisk();
    assertThat(tablet.execute("{'command':'sync','uploadOnly':true}").get("verdicts")).hasSize(300);
    fillDisk();
    tablet.execute("{'command':'resetCache'}");

    Files.delete(disk.resolve("filler"));
    tablet.sync();
    assertThat(tablet.getField("~/west/acme", "total")).isEqualTo("300");
  }

  @Test
  void uploadsAllOrdersAfterSavesHaveExhaustedTheReserve() throws Exception {
    mountDisk();
    syncWest();
    fillDisk();
    int savedCount = 0;
    while (!tablet
        .send(
            "{'command':'transact','operations':[%s,%s]}"
                .formatted(ORDER, formatRandomInserts("~/west/bolt", 1, 750)[0]))
        .has("error")) {
      savedCount++;
    }
    assertThat(savedCount).isGreaterThan(2500);

    openTablet(store);

    assertThat(
            tablet
                .execute("{'command':'sync','uploadOnly':true,'timeoutMillis':200000}")
                .get("verdicts"))
        .hasSize(savedCount);
  }

  /** Format 1 has no reserve, and its upgrade adds tables. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void opensStoreOfFormat1OnFullDisk() throws Exception {
    mountDisk();
    FormatFixtures.extract("device-store-1", store);
    fillDisk();

    assertThatCode(() -> openTablet(store)).doesNotThrowAnyException();

    assertThat(tablet.device().getPendingTransactions()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"sync", "read", "resetCache"})
  void rebuildsReplicaWithDamagedPage(String firstCommand) throws IOException {
    office.commit(formatRandomInserts("~/west/bolt", 300, 100));
    office.commit(formatInsert("~/east", "note", "{'text':'" + MARKER + "'}"));
    openTablet(store);
    tablet.execute("{'command':'subscribe','paths':['~']}");
    tablet.sync();
    tablet.transact(ORDER);
    closeTablet();
    damagePageWithText(MARKER);
    openTablet(store);

    if (firstCommand.equals("read")) {
      JsonNode error = tablet.send("{'command':'read','node':'~'}").get("error");
      assertThat(error.get("message").asText()).contains("next sync rebuilds");
    } else if (firstCommand.equals("resetCache")) {
      tablet.execute("{'command':'resetCache'}");
    }
    tablet.syncCommit();

    office.sync();
    assertThat(tablet.read("~")).isEqualTo(office.read("~"));
  }

  @Test
  void erasesDamagedReplicaOfFormat1AndKeepsItsOutbox() throws IOException {
    FormatFixtures.extract("device-store-1", store);
    openTablet(store);
    var pending = tablet.device().getPendingTransactions();
    closeTablet();
    // The text is also in a subscription.
    assertThat(listFilesWithText(store, "prices"))
        .containsExactlyInAnyOrder(store.resolve("device.sqlite"), store.resolve("identity"));
    damagePage(store.resolve("device.sqlite"), /* the root of the table of nodes */ 5 * PAGE_BYTES);
    openTablet(store);
    assertThat(tablet.send("{'command':'read','node':'/'}").has("error")).isTrue();

    tablet.execute("{'command':'resetCache'}");

    openTablet(store);
    assertThat(tablet.read("/").get("children")).isEmpty();
    assertThat(tablet.device().getPendingTransactions()).hasSize(2).isEqualTo(pending);
    assertThat(listFilesWithText(store, "CREATE TABLE nodes")).isEmpty();
  }

  @Test
  void indexesReplicaOfFormat1AndErasesTheIndexWithIt() throws IOException {
    FormatFixtures.extract("device-store-1", store);
    try (SqliteStore opened = SqliteStore.open(store)) {
      var entries = opened.readEntries(0, Integer.MAX_VALUE);
      addProducts(opened, 0);
      assertThat(countIndexedProducts(opened)).isEqualTo(PRODUCT_COUNT);
      // Only the index has the names in lower case.
      assertThat(listFilesWithText(store, "product-7")).isNotEmpty();

      opened.eraseReplica(opened.readState());

      assertThat(countIndexedProducts(opened)).isZero();
      assertThat(listFilesWithText(store, "product-7")).isEmpty();
      assertThat(opened.readEntries(0, Integer.MAX_VALUE)).isNotEmpty().isEqualTo(entries);
    }
  }

  @Test
  void queriesOnFullDiskAndFollowsTheNextDownload() throws Exception {
    mountDisk();
    try (SqliteStore opened = SqliteStore.open(store)) {
      addProducts(opened, 0);
      fillDisk();
      assertThat(countIndexedProducts(opened)).isEqualTo(PRODUCT_COUNT);

      Files.delete(disk.resolve("filler"));
      addProducts(opened, 1);

      assertThat(countIndexedProducts(opened)).isEqualTo(2 * PRODUCT_COUNT);
    }
  }

  private static void addProducts(SqliteStore opened, int group) {
    Changes.Builder changes = Changes.newBuilder();
    for (int i = 0; i < PRODUCT_COUNT; i++) {
      changes
          .addNodesBuilder()
          .setId(new NodeId(1, group, i).toBytes())
          .setParent(PRODUCTS.toBytes())
          .setName("PRODUCT-" + i + "-" + group);
    }
    opened.applyDownload(
        opened.readState(),
        List.of(Chunks.compress(changes.build().toByteArray())),
        /* clearsReplica= */ false);
  }

  private static int countIndexedProducts(SqliteStore opened) {
    List<String> fields = ChildQuery.orderBy(ChildQuery.NODE_NAME).listIndexFields();
    return opened.getIndex(PRODUCTS, fields).getEntryCount();
  }

  private void syncWest() {
    openTablet(store);
    tablet.execute("{'command':'subscribe','paths':['~/west']}");
    tablet.sync();
  }

  private void mountDisk() throws Exception {
    mountDisk("8m");
  }

  private void mountDisk(String size) throws Exception {
    Process mount =
        new ProcessBuilder("mount", "-t", "tmpfs", "-o", "size=" + size, "tmpfs", disk.toString())
            .start();
    isMounted = mount.waitFor() == 0;
    assumeTrue(isMounted, "mounting a tmpfs needs root");
  }

  private void fillDisk() {
    assertThatThrownBy(
            () -> {
              try (OutputStream filler =
                  Files.newOutputStream(
                      disk.resolve("filler"),
                      StandardOpenOption.CREATE,
                      StandardOpenOption.APPEND)) {
                while (true) {
                  filler.write(new byte[PAGE_BYTES]);
                }
              }
            })
        .hasMessageContaining("No space left");
  }

  private void damagePageWithText(String text) throws IOException {
    Path file = listFilesWithText(store, text).getFirst();
    int offset = Files.readString(file, StandardCharsets.ISO_8859_1).lastIndexOf(text);
    damagePage(file, offset - offset % PAGE_BYTES);
  }

  private static void damagePage(Path file, int offset) throws IOException {
    try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
      content.seek(offset);
      content.write(new byte[PAGE_BYTES]);
    }
  }
}
