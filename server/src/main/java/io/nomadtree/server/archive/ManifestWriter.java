package io.nomadtree.server.archive;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.server.objectstore.DamagedObjectException;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.objectstore.ObjectStores;
import io.nomadtree.server.proto.ArchiveHeader;
import io.nomadtree.server.proto.ArchiveIdentity;
import io.nomadtree.server.proto.ArchiveManifest;
import io.nomadtree.server.proto.ArchiveResponse;
import io.nomadtree.server.proto.ArchiveState;
import io.nomadtree.server.proto.ArchiveUpdate;
import io.nomadtree.server.proto.ArchivedAccess;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.TokenEndingList;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.shard.Leadership;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Claims an epoch's directory for the cluster, and appends its manifests. The root's leader calls
 * one method at a time, on its scheduler.
 */
final class ManifestWriter {
  private final Leadership leadership;
  private final ObjectStore store;
  private final String location;
  private final ArchivePeers peers;

  /** The archive that the other nodes know as the cluster's, or 0 if it has had none. */
  private long announcedArchiveId;

  private ArchiveHeader header = ArchiveHeader.getDefaultInstance();
  private ArchiveManifest lastManifest = ArchiveManifest.getDefaultInstance();
  private long lastNumber;
  private SegmentVerifier verifier;

  ManifestWriter(Leadership leadership, ObjectStore store, String location, ArchivePeers peers) {
    this.leadership = leadership;
    this.store = store;
    this.location = location;
    this.peers = peers;
    announcedArchiveId = getState().getArchiveId();
    verifier = new SegmentVerifier(store, header.getEpoch());
  }

  ArchiveHeader getHeader() {
    return header;
  }

  /** Returns the default instance before the first manifest. */
  ArchiveManifest getLastManifest() {
    return lastManifest;
  }

  /** Reads or creates the header, and reads the last manifest. */
  CompletableFuture<Void> connect() {
    return ensureClusterId()
        .thenCompose(_ -> ObjectStores.probeStore(store))
        .exceptionallyAsync(
            error -> {
              NomadtreeException cause = Futures.toError(error);
              // The probe of a cluster with another key cannot be decrypted.
              throw cause instanceof DamagedObjectException ? createUsedError() : cause;
            },
            leadership)
        .thenCompose(_ -> store.listDirectory(""))
        .thenCompose(this::ensureHeader)
        .thenCompose(_ -> readHeader())
        .thenAcceptAsync(this::acceptHeader, leadership)
        .thenCompose(_ -> Manifests.findLast(store, getEpochs().getCurrent()))
        .thenAcceptAsync(this::acceptLast, leadership)
        .thenComposeAsync(_ -> announceArchive(), leadership)
        .thenComposeAsync(_ -> checkLastRound(), leadership);
  }

  /** A node that is replaced instead of restarted is the last that can mark the former location. */
  private CompletableFuture<Void> announceArchive() {
    ArchiveIdentity identity =
        ArchiveIdentity.newBuilder()
            .setEpoch(header.getEpoch())
            .setClusterId(header.getClusterId())
            .setArchiveId(header.getArchiveId())
            .build();
    CompletableFuture<?> announced =
        announcedArchiveId == 0 || announcedArchiveId == header.getArchiveId()
            ? CompletableFuture.completedFuture(null)
            : peers.announceArchive(identity);
    return announced.thenRunAsync(() -> announcedArchiveId = identity.getArchiveId(), leadership);
  }

  /**
   * The writer of the last manifest can have ended before its checks. If the manifest lacks its
   * predecessor or its segments, it was written while the store was being replaced.
   */
  private CompletableFuture<Void> checkLastRound() {
    ArchiveManifest last = lastManifest;
    CompletableFuture<Optional<ArchiveManifest>> predecessor =
        last.getNumber() <= 1
            ? CompletableFuture.completedFuture(Optional.of(ArchiveManifest.getDefaultInstance()))
            : ObjectStores.ignoreDamage(
                Manifests.read(store, header.getEpoch(), last.getNumber() - 1));
    SegmentVerifier segments = verifier;
    return predecessor
        .thenCompose(
            found ->
                found
                    .map(previous -> segments.verifyRound(previous, last))
                    .orElseGet(() -> CompletableFuture.completedFuture(false)))
        .thenComposeAsync(
            isWhole -> raiseCompleteAfter(isWhole ? 0 : last.getTimestamp()), leadership);
  }

  /** Yields whether the store was neither emptied nor replaced, not even with an earlier copy. */
  CompletableFuture<Boolean> checkLastObject() {
    return lastManifest.getNumber() == 0
        ? readHeader().thenApply(header::equals)
        : Manifests.read(store, header.getEpoch(), lastManifest.getNumber())
            .thenApply(lastManifest::equals);
  }

  /** See {@link SegmentVerifier#verifyShard}. */
  CompletableFuture<ArchiveResponse> verifyShard(ArchiveResponse fenced, long coveredPosition) {
    return verifier.verifyShard(fenced, coveredPosition);
  }

  /** As {@link #checkLastObject}, and whether nobody else has added a manifest or the seal. */
  CompletableFuture<Boolean> checkUnchanged() {
    return checkLastObject()
        .thenCombine(
            store.getObject(ArchiveNames.getManifestName(header.getEpoch(), lastNumber + 1)),
            (isSame, next) -> isSame && next.isEmpty());
  }

  /**
   * Yields false if the next number is taken, or the store was replaced. Then {@link #connect} has
   * to follow. Only a check after the write shows which store has received it, and that it has the
   * segments of {@code shards}.
   */
  CompletableFuture<Boolean> appendManifest(
      ArchiveManifest.Builder round, List<ArchiveResponse> shards) {
    TokenEndingList access = leadership.getState().getTokenEndings().getList(/* knownDigest= */ 0);
    ArchiveManifest manifest =
        round
            .setEpoch(header.getEpoch())
            .setNumber(lastNumber + 1)
            .setAccessDigest(access.getDigest())
            .setTimeline(leadership.getTime().getTimeline().toMessage())
            .build();
    return CompletableFuture.allOf(
            saveAccess(access), raiseCompleteAfter(manifest.getCompleteAfter()))
        .thenCompose(
            _ ->
                store.putObjectIfAbsent(
                    ArchiveFormat.getName(manifest), ArchiveFormat.encodeManifest(manifest)))
        .thenComposeAsync(
            isCreated ->
                isCreated
                    ? checkLastObject()
                        .thenCombine(verifier.hasSegments(shards), Boolean::logicalAnd)
                    : CompletableFuture.completedFuture(false),
            leadership)
        .thenApplyAsync(
            isAppended -> {
              if (isAppended) {
                acceptLast(new Manifests.Last(manifest.getNumber(), manifest));
              }
              return isAppended;
            },
            leadership);
  }

  private CompletableFuture<Void> raiseCompleteAfter(long timestamp) {
    return timestamp <= getState().getCompleteAfter()
        ? CompletableFuture.completedFuture(null)
        : leadership.append(
            ShardEntry.newBuilder()
                .setArchiveUpdate(ArchiveUpdate.newBuilder().setCompleteAfter(timestamp)));
  }

  private CompletableFuture<Void> saveAccess(TokenEndingList list) {
    if (list.getDigest() == 0 || list.getDigest() == lastManifest.getAccessDigest()) {
      return CompletableFuture.completedFuture(null);
    }
    ArchivedAccess access =
        ArchivedAccess.newBuilder().setEpoch(header.getEpoch()).setList(list).build();
    return store.putObject(ArchiveFormat.getName(access), ArchiveFormat.encodeAccess(access));
  }

  private CompletableFuture<Void> ensureClusterId() {
    return getState().getClusterId() != 0
        ? CompletableFuture.completedFuture(null)
        : leadership.append(
            ShardEntry.newBuilder()
                .setArchiveUpdate(ArchiveUpdate.newBuilder().setClusterId(createId())));
  }

  /** A cluster may begin an epoch in an archive that is empty, or whose seal names that epoch. */
  private CompletableFuture<?> ensureHeader(List<String> names) {
    int epoch = getEpochs().getCurrent();
    List<Integer> epochs =
        names.stream()
            .flatMapToInt(name -> ArchiveNames.parseEpochDirectory(name).stream())
            .boxed()
            .toList();
    if (epochs.contains(epoch)) {
      return Futures.composeOn(leadership, this::createHeader);
    }
    if (epochs.isEmpty()) {
      // The history before a restore is elsewhere.
      return Futures.composeOn(leadership, this::checkStoreIsShared)
          .thenComposeAsync(_ -> raiseCompleteAfter(getEpochs().getFirstTimestamp()), leadership)
          .thenComposeAsync(_ -> createHeader(), leadership);
    }
    return Futures.collect(epochs.stream().map(other -> Manifests.findLast(store, other)).toList())
        .thenComposeAsync(
            ends ->
                ends.stream().anyMatch(end -> end.manifest().getSeal().getSuccessorEpoch() == epoch)
                    ? createHeader()
                    : rejectArchive(epochs),
            leadership);
  }

  /** Only a cluster's first archive can begin without the check, as it did in release 0.4.0. */
  private CompletableFuture<Void> checkStoreIsShared() {
    if (!peers.canCallPeers() && !peers.listPeerIds().isEmpty()) {
      return getState().getArchiveId() == 0
          ? CompletableFuture.completedFuture(null)
          : CompletableFuture.failedFuture(
              Futures.createUnavailable(
                  "the archive %s is empty; check its mount, or upgrade all nodes to begin a new one"
                      .formatted(location)));
    }
    return peers
        .isStoreShared()
        .thenAccept(
            isShared -> {
              if (!isShared) {
                throw Futures.createUnavailable(
                    "the archive %s is empty, and no other node can read what the leader of shard %d writes there; check the mounts and each archive.location"
                        .formatted(location, leadership.getShardId()));
              }
            });
  }

  /**
   * Fails for an archive that has only other epochs. Release 0.4.0 has deleted a replaced epoch
   * with its seal, and so does the loss of the store. The origins of its successors remain.
   */
  private CompletableFuture<Boolean> rejectArchive(List<Integer> epochs) {
    int epoch = getEpochs().getCurrent();
    return Futures.collect(
            epochs.stream()
                .map(other -> ObjectStores.ignoreDamage(Manifests.readHeader(store, other)))
                .toList())
        .thenApplyAsync(
            headers -> {
              throw headers.stream()
                  .flatMap(Optional::stream)
                  .flatMap(other -> other.getOriginsList().stream())
                  // Only a restore that has sealed the epoch has the latest cut.
                  .filter(origin -> origin.getParentEpoch() == epoch && origin.getIsLatestCut())
                  .filter(_ -> getState().getArchiveId() != 0)
                  .findFirst()
                  .<NomadtreeException>map(
                      origin -> ArchiveConflictException.createSealed(location, origin.getEpoch()))
                  .orElseGet(this::createUsedError);
            },
            leadership);
  }

  /** Has no effect if the header exists. */
  private CompletableFuture<Boolean> createHeader() {
    ArchiveHeader proposed =
        ArchiveHeader.newBuilder()
            .setEpoch(getEpochs().getCurrent())
            .addAllOrigins(getEpochs().getState().getOriginsList())
            .setClusterId(getState().getClusterId())
            .setArchiveId(createId())
            .build();
    return store.putObjectIfAbsent(
        ArchiveFormat.getName(proposed), ArchiveFormat.encodeHeader(proposed));
  }

  private CompletableFuture<ArchiveHeader> readHeader() {
    return Manifests.readHeader(store, getEpochs().getCurrent());
  }

  private void acceptHeader(ArchiveHeader found) {
    if (found.getClusterId() != getState().getClusterId()) {
      throw createUsedError();
    }
    header = found;
    verifier = new SegmentVerifier(store, header.getEpoch());
  }

  private void acceptLast(Manifests.Last last) {
    if (last.manifest().hasSeal()) {
      throw ArchiveConflictException.createSealed(
          location, last.manifest().getSeal().getSuccessorEpoch());
    }
    lastNumber = last.number();
    lastManifest = last.manifest();
  }

  /** A cluster that has data from before, or from another archive, keeps serving. */
  private NomadtreeException createUsedError() {
    ArchiveState state = getState();
    return state.getArchiveId() == 0 && state.getCompleteAfter() == 0 && !getEpochs().isRestored()
        ? ArchiveConflictException.createUsed(location)
        : Futures.createUnavailable(
            "the archive " + location + " belongs to another cluster, or has another key");
  }

  private long createId() {
    return leadership.getEnvironment().nextRandomLong() | 1;
  }

  private ArchiveState getState() {
    return leadership.getState().getArchiveQueue().getState();
  }

  private Epochs getEpochs() {
    return leadership.getState().getEpochs();
  }
}
