package io.nomadtree.server.restore;

import io.nomadtree.core.Timeline;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.server.archive.ArchiveFormat;
import io.nomadtree.server.archive.ArchiveNames;
import io.nomadtree.server.archive.Manifests;
import io.nomadtree.server.backup.BaseBackups;
import io.nomadtree.server.objectstore.DamagedObjectException;
import io.nomadtree.server.proto.ArchiveManifest;
import io.nomadtree.server.proto.BaseBackup;
import io.nomadtree.server.proto.TokenEndingList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The manifests and bases of an epoch in which a round has ended. A search skips the damaged ones.
 * For the thread of a restore.
 */
final class ArchivedEpoch {
  /** If more are unreadable at the end, the cause is not in the objects, but in the key. */
  private static final int MAX_DAMAGED_MANIFESTS = 1000;

  private final ArchiveReader reader;
  private final long firstNumber;
  private final ArchiveManifest last;
  private final @Nullable DamagedObjectException damageAtEnd;
  private final List<BaseBackup> bases = new ArrayList<>();
  private final List<EpochOrigin> origins;

  private ArchivedEpoch(
      ArchiveReader reader,
      long firstNumber,
      ArchiveManifest last,
      @Nullable DamagedObjectException damageAtEnd) {
    this.reader = reader;
    this.firstNumber = firstNumber;
    this.last = last;
    this.damageAtEnd = damageAtEnd;
    for (String directory :
        reader.awaiter().await(BaseBackups.listDirectories(reader.store(), getEpoch()))) {
      try {
        reader
            .awaiter()
            .await(BaseBackups.readDescriptor(reader.store(), directory))
            .ifPresent(bases::add);
      } catch (DamagedObjectException e) {
        reader.warn("Skipping a base backup: " + e.getMessage() + ".");
      }
    }
    origins =
        bases.isEmpty()
            ? reader
                .readObject(ArchiveNames.getHeaderName(getEpoch()), ArchiveFormat::decodeHeader)
                .getOriginsList()
            : bases.getFirst().getOriginsList();
  }

  /** Returns them oldest first. Each epoch begins above the timestamps of all earlier ones. */
  static List<ArchivedEpoch> listEpochs(ArchiveReader reader) {
    return reader.listDirectory("").stream()
        .flatMapToInt(name -> ArchiveNames.parseEpochDirectory(name).stream())
        .mapToObj(epoch -> openEpoch(reader, epoch))
        .flatMap(Optional::stream)
        .sorted(Comparator.comparingLong(epoch -> epoch.last.getTimestamp()))
        .toList();
  }

  private static Optional<ArchivedEpoch> openEpoch(ArchiveReader reader, int epoch) {
    long firstNumber = reader.awaiter().await(Manifests.findFirstNumber(reader.store(), epoch));
    long lastNumber = reader.awaiter().await(Manifests.findLastNumber(reader.store(), epoch));
    // The retention leaves only the seal of an expired epoch.
    if (firstNumber == 0 || (firstNumber > 1 && firstNumber == lastNumber)) {
      return Optional.empty();
    }

    DamagedObjectException damage = null;
    for (long number = lastNumber;
        number >= Math.max(firstNumber, lastNumber - MAX_DAMAGED_MANIFESTS);
        number--) {
      try {
        ArchiveManifest manifest = readManifest(reader, epoch, number);
        if (!manifest.hasSeal()) {
          return Optional.of(new ArchivedEpoch(reader, firstNumber, manifest, damage));
        }
      } catch (DamagedObjectException e) {
        damage = e;
      }
    }
    if (damage != null) {
      throw damage;
    }
    return Optional.empty();
  }

  int getEpoch() {
    return last.getEpoch();
  }

  List<EpochOrigin> getOrigins() {
    return origins;
  }

  /** Returns the timestamp at which the epoch's own history begins. */
  long getFirstTimestamp() {
    return origins.isEmpty() ? 0 : origins.getLast().getFirstTimestamp();
  }

  /** Returns the last intact manifest of a round. */
  ArchiveManifest getLastManifest() {
    return last;
  }

  /** Returns the error of a manifest after {@link #getLastManifest}, if one is damaged. */
  Optional<DamagedObjectException> getDamageAtEnd() {
    return Optional.ofNullable(damageAtEnd);
  }

  Timeline getTimeline() {
    return new Timeline(last.getTimeline());
  }

  /** Returns whether the retention has deleted nothing of the epoch's log. */
  boolean hasWholeLog() {
    return firstNumber == 1;
  }

  /**
   * Returns the complete bases, newest first. An empty one stands for the cluster's founding. It
   * ends with the first round, so that a mistyped date does not restore an empty tree.
   */
  List<BaseBackup> listBases() {
    List<BaseBackup> result = new ArrayList<>(bases);
    if (origins.isEmpty() && hasWholeLog()) {
      result.add(
          BaseBackup.newBuilder()
              .setStart(ArchiveManifest.newBuilder().setEpoch(getEpoch()))
              .setEndTimestamp(
                  findIntact(firstNumber, last.getNumber(), 1).orElse(last).getTimestamp())
              .build());
    }
    return result;
  }

  /** Returns the first manifest whose segments hold the history up to {@code timestamp}. */
  Optional<ArchiveManifest> findManifestThrough(long timestamp) {
    long number = findFirstNumber(manifest -> manifest.getTimestamp() >= timestamp);
    return findIntact(number, last.getNumber(), 1);
  }

  /** Returns the last manifest of the prefix for which {@code isGood} holds. */
  Optional<ArchiveManifest> findLastManifest(Predicate<ArchiveManifest> isGood) {
    return findIntact(findFirstNumber(isGood.negate()) - 1, firstNumber, -1);
  }

  /**
   * Returns the newest list of revocations and token endings that is intact. {@code losses} gets a
   * phrase if that is an earlier one.
   */
  Optional<TokenEndingList> readAccess(List<String> losses) {
    for (long age = 0; last.getNumber() - age >= firstNumber; age = 2 * age + 1) {
      ArchiveManifest manifest =
          findIntact(last.getNumber() - age, last.getNumber(), 1).orElse(last);
      try {
        return Optional.of(
            manifest.getAccessDigest() == 0
                ? TokenEndingList.getDefaultInstance()
                : reader
                    .readObject(
                        ArchiveNames.getAccessName(getEpoch(), manifest.getAccessDigest()),
                        ArchiveFormat::decodeAccess)
                    .getList());
      } catch (DamagedObjectException e) {
        if (age == 0) {
          losses.add(e.getMessage() + ", which has the latest revocations and token endings");
        }
      }
    }
    return Optional.empty();
  }

  /**
   * Returns a number that separates the intact manifests with {@code condition} from the earlier.
   */
  private long findFirstNumber(Predicate<ArchiveManifest> condition) {
    long low = firstNumber;
    long high = last.getNumber() + 1;
    while (low < high) {
      long middle = (low + high) / 2;
      Optional<ArchiveManifest> manifest = findIntact(middle, high - 1, 1);
      if (manifest.isEmpty() || condition.test(manifest.get())) {
        high = middle;
      } else {
        low = manifest.get().getNumber() + 1;
      }
    }
    return low;
  }

  /** Returns the first intact manifest from one number through another, in steps of 1 or -1. */
  private Optional<ArchiveManifest> findIntact(long fromNumber, long throughNumber, int step) {
    for (long number = fromNumber; (throughNumber - number) * step >= 0; number += step) {
      try {
        return Optional.of(readManifest(reader, getEpoch(), number));
      } catch (DamagedObjectException e) {
        // Each manifest is complete without the others.
      }
    }
    return Optional.empty();
  }

  private static ArchiveManifest readManifest(ArchiveReader reader, int epoch, long number) {
    return reader.awaiter().await(Manifests.read(reader.store(), epoch, number));
  }
}
