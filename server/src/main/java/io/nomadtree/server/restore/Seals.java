package io.nomadtree.server.restore;

import io.nomadtree.server.archive.ArchiveFormat;
import io.nomadtree.server.archive.Manifests;
import io.nomadtree.server.proto.ArchiveManifest;
import io.nomadtree.server.proto.ArchiveSeal;
import java.util.OptionalInt;

/** Reads and writes the seals of an archive, on the thread of a restore. */
record Seals(ArchiveReader reader) {
  /** Returns the epoch that the seal of {@code epoch} names, if that has a seal. */
  OptionalInt findSuccessor(int epoch) {
    ArchiveManifest last = findLast(epoch).manifest();
    return last.hasSeal()
        ? OptionalInt.of(last.getSeal().getSuccessorEpoch())
        : OptionalInt.empty();
  }

  /** Ends {@code epoch} unless it has a seal. Returns the epoch that its durable seal names. */
  int sealEpoch(int epoch, int successorEpoch) {
    Manifests.Last last = findLast(epoch);
    ArchiveManifest manifest = last.manifest();
    // A cluster that still runs can take the next numbers faster than a listing finds them.
    for (long number = last.number() + 1; !manifest.hasSeal(); number++) {
      ArchiveManifest seal =
          ArchiveManifest.newBuilder()
              .setEpoch(epoch)
              .setNumber(number)
              .setSeal(ArchiveSeal.newBuilder().setSuccessorEpoch(successorEpoch))
              .build();
      String name = ArchiveFormat.getName(seal);
      reader
          .awaiter()
          .await(reader.store().putObjectIfAbsent(name, ArchiveFormat.encodeManifest(seal)));
      manifest = reader.readObject(name, ArchiveFormat::decodeManifest);
    }
    reader.awaiter().await(reader.store().syncObject(ArchiveFormat.getName(manifest)));
    return manifest.getSeal().getSuccessorEpoch();
  }

  private Manifests.Last findLast(int epoch) {
    return reader.awaiter().await(Manifests.findLast(reader.store(), epoch));
  }
}
