package io.nomadtree.integration.office;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Device;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.cluster.LocalClusterOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Small transactions on large stored values. */
class LargeFactsTest extends LargeDataTestBase {
  @Override
  LocalClusterOptions getOptions() {
    return createOptions(640);
  }

  /** The effect of each {@code max} has a copy of the field's previous value. */
  @Test
  void transactionWhoseEffectsExceedHeapGetsItsVerdict() {
    commitTransaction(device, transaction -> transaction.set(top, "photo", createPhoto(0)));
    device.transact(
        transaction -> IntStream.range(0, 1500).forEach(_ -> transaction.max(top, "photo", " ")));

    commitTransaction(device, transaction -> transaction.insert(top, "order", Map.of()));

    assertThat(device.getRefusals().getFirst().getVerdict().getError().getCode())
        .isEqualTo(ErrorCode.LIMIT_EXCEEDED);
  }

  @Test
  void transactionThatOverwritesMoreThanOneMessageCommits() {
    Device rep = openDevice(2);
    long homeKey =
        rep.transact(transaction -> transaction.set(top, "phone", "1")).id().getHomeKey();
    int homeShardId = rep.getServer().locate(new NodeId(homeKey, 0, 0));
    NodeId account;
    do {
      account = insertAccount(UUID.randomUUID().toString());
    } while (rep.getServer().locate(account) == homeShardId);
    List<NodeId> photos = ensurePhotos(account, 140);
    syncDevice(rep);

    commitTransaction(
        rep, transaction -> photos.forEach(photo -> transaction.set(photo, "content", null)));

    assertThat(admin.get("/v1/tree?node=~").findValues("content")).isEmpty();
  }

  @Test
  void mergeThatCopiesTooMuchIsInvalidAndBlocksNoOrder() {
    NodeId survivor = insertAccount("acme");
    NodeId duplicate = insertAccount("bolt");
    ensurePhotos(duplicate, 150);
    TransactionId merge =
        device.transact(transaction -> transaction.mergeWithChildren(duplicate, survivor)).id();

    commitTransaction(device, transaction -> transaction.insert(survivor, "order", Map.of()));

    assertThat(device.findVerdict(merge).getError().getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
  }

  @Test
  void deleteOfOwnPendingPhotosCommits() {
    NodeId account = insertAccount("acme");
    device = openDevice(2);
    for (int index = 0; index < 40; index++) {
      String photo = createPhoto(index);
      device.transact(transaction -> transaction.insert(account, "", Map.of("content", photo)));
    }

    commitTransaction(device, transaction -> transaction.delete(account));
  }

  @Test
  void guardsTellLongTextsApart() {
    NodeId photo = ensurePhotos(insertAccount("acme"), 1).getFirst();
    List<Device> stale = IntStream.range(0, 4).mapToObj(_ -> openDevice(2)).toList();
    commitTransaction(device, transaction -> transaction.set(photo, "content", createPhoto(5)));

    assertThat(
            runTransaction(stale.get(0), transaction -> transaction.set(photo, "content", ""))
                .getGuardFailure())
        .isEqualTo(GuardFailure.VALUE_CHANGED);
    assertThat(
            runTransaction(
                    stale.get(1),
                    transaction -> transaction.expectEquals(photo, "content", createPhoto(0)))
                .getGuardFailure())
        .isEqualTo(GuardFailure.PREDICATE_FALSE);
    assertThat(
            runTransaction(stale.get(2), transaction -> transaction.delete(photo))
                .getGuardFailure())
        .isEqualTo(GuardFailure.UNSEEN_CHANGE);
    commitTransaction(
        stale.get(3), transaction -> transaction.set(photo, "content", createPhoto(5)));
    commitTransaction(device, transaction -> transaction.max(photo, "content", createPhoto(4)));
    commitTransaction(
        device, transaction -> transaction.expectEquals(photo, "content", createPhoto(5)));
  }

  @Test
  void undoneChangeOfLongTextRefusesNeitherSetNorDelete() {
    List<NodeId> photos = ensurePhotos(insertAccount("acme"), 2);
    Device stale = openDevice(2);
    commitTransaction(
        device,
        transaction -> photos.forEach(photo -> transaction.set(photo, "content", createPhoto(9))));
    commitTransaction(
        device,
        transaction ->
            photos.forEach(
                photo -> transaction.set(photo, "content", createPhoto(photos.indexOf(photo)))));

    commitTransaction(
        stale,
        transaction -> {
          transaction.set(photos.getFirst(), "content", "");
          transaction.delete(photos.getLast());
        });
  }

  @Test
  void deleteOfOver32MibOfTextsIsJudgedByItsHash() {
    NodeId account = insertAccount("acme");
    NodeId photo = ensurePhotos(account, 35).getFirst();
    List<Device> stale = List.of(openDevice(2), openDevice(2));

    commitTransaction(device, transaction -> transaction.set(photo, "content", createPhoto(9)));
    assertThat(
            runTransaction(stale.getFirst(), transaction -> transaction.delete(account))
                .getGuardFailure())
        .isEqualTo(GuardFailure.UNSEEN_CHANGE);

    commitTransaction(device, transaction -> transaction.set(photo, "content", createPhoto(0)));
    // The proof from history accepts a reverted field, but no reverted name.
    commitTransaction(device, transaction -> transaction.rename(account, "other"));
    commitTransaction(device, transaction -> transaction.rename(account, "acme"));
    commitTransaction(stale.getLast(), transaction -> transaction.delete(account));
  }

  @Test
  void mergeCopiesLongTextsWhole() {
    NodeId survivor = insertAccount("acme");
    NodeId duplicate = insertAccount("bolt");
    ensurePhotos(duplicate, 2);

    commitTransaction(device, transaction -> transaction.mergeWithChildren(duplicate, survivor));

    assertThat(
            admin
                .get("/v1/tree?node=~/acme")
                .findValuesAsText("content")
                .equals(List.of(createPhoto(0), createPhoto(1))))
        .isTrue();
  }

  private NodeId insertAccount(String name) {
    admin.commit(OfficeTestBase.formatInsert("~", name, "{}"));
    syncDevice(device);
    return NodeId.parse(admin.getId("~/" + name));
  }

  private List<NodeId> ensurePhotos(NodeId parent, int count) {
    List<NodeId> photos = new ArrayList<>();
    while (photos.size() < count) {
      commitTransaction(
          device,
          transaction -> {
            do {
              NodeId photo = transaction.ensure(parent, "photo" + photos.size());
              transaction.set(photo, "content", createPhoto(photos.size()));
              photos.add(photo);
            } while (photos.size() < count && photos.size() % 5 != 0);
          });
    }
    return photos;
  }
}
