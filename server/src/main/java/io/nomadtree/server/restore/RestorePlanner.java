package io.nomadtree.server.restore;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.erasure.ErasureArchive;
import io.nomadtree.server.erasure.ErasureCopies;
import io.nomadtree.server.objectstore.DamagedObjectException;
import io.nomadtree.server.proto.ArchiveManifest;
import io.nomadtree.server.proto.BaseBackup;
import io.nomadtree.server.proto.ErasureDocument;
import io.nomadtree.server.proto.TokenEndingList;
import io.nomadtree.server.runtime.Failures;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Chooses a cut in the archive as it is at construction, and checks every object that a restore to
 * it needs. A damaged base gives way to an earlier one. Any other damage fails the plan, with a
 * message that names the last good cut.
 */
final class RestorePlanner {

  /** An epoch whose history up to {@code cut} is a part of the restored one. */
  private record Ancestor(ArchivedEpoch epoch, long cut, ArchiveManifest end) {}

  /** A base, and the epochs from its own to that of the cut. */
  private record Candidate(BaseBackup base, List<Ancestor> ancestors) {}

  private final ArchiveReader reader;
  private final List<ArchivedEpoch> epochs;

  RestorePlanner(ArchiveReader reader) {
    this.reader = reader;
    epochs = ArchivedEpoch.listEpochs(reader);
    if (epochs.isEmpty()) {
      throw createError("the archive is empty: no cluster has completed a round in it");
    }
  }

  int getClusterVersion() {
    return epochs.getLast().getLastManifest().getClusterVersion();
  }

  int getNewestEpoch() {
    return epochs.getLast().getEpoch();
  }

  /** Returns the last manifest of a round, and throws if a later one is damaged. */
  ArchiveManifest getLastManifest() {
    return getEpoch(selectCut(Cut.Target.LATEST)).getLastManifest();
  }

  /** Returns the cut in the epoch that served at {@code target}, or the last cut before that. */
  Cut selectCut(Cut.Target target) {
    ArchivedEpoch epoch =
        epochs.reversed().stream()
            .filter(other -> target.applyAsLong(other.getTimeline()) >= other.getFirstTimestamp())
            .findFirst()
            .orElse(epochs.getFirst());
    long timestamp = target.applyAsLong(epoch.getTimeline());
    long lastTimestamp = epoch.getLastManifest().getTimestamp();
    Optional<DamagedObjectException> damage = epoch.getDamageAtEnd();
    if (timestamp > lastTimestamp && damage.isPresent()) {
      throw createDamageError(
          Failures.describe(damage.get()), Optional.of(Cut.of(epoch, lastTimestamp)));
    }
    return Cut.of(epoch, Math.min(timestamp, lastTimestamp));
  }

  /** Returns the cut at which {@code origin} leaves its parent, if the archive has that. */
  Optional<Cut> findCut(EpochOrigin origin) {
    return findEpoch(origin.getParentEpoch()).map(parent -> Cut.of(parent, origin.getTimestamp()));
  }

  /**
   * {@code begunBase} is the timestamp of a base that the cluster already holds, which goes first.
   */
  RestorePlan createPlan(
      RestoreRequest request, Cut cut, Optional<Long> begunBase, BasePages pages) {
    List<Candidate> candidates = listCandidates(cut);
    candidates.sort(
        Comparator.comparing(
            candidate -> !begunBase.equals(Optional.of(candidate.base.getTimestamp()))));
    DamagedObjectException baseDamage = null;
    for (Candidate candidate : candidates) {
      try {
        pages.verifyPages(candidate.base);
      } catch (DamagedObjectException e) {
        reader.warn("Skipping a base backup: " + e.getMessage() + ".");
        baseDamage = e;
        continue;
      }
      List<RestorePlan.EpochLog> logs = new ArrayList<>();
      for (Ancestor ancestor : candidate.ancestors) {
        logs.add(
            scanLog(
                ancestor,
                logs.isEmpty() ? candidate.base.getStart() : ArchiveManifest.getDefaultInstance()));
      }
      return completePlan(request, candidate.base, logs);
    }
    throw baseDamage == null
        ? createNoBaseError(cut)
        : createError(baseDamage.getMessage() + ", and no earlier base backup is intact");
  }

  /**
   * Checks the rest of what {@code request} needs, once {@code base} and {@code logs} are checked.
   */
  RestorePlan completePlan(
      RestoreRequest request, BaseBackup base, List<RestorePlan.EpochLog> logs) {
    ArchivedEpoch cutEpoch = findEpoch(logs.getLast().end().getEpoch()).orElseThrow();
    Cut cut = Cut.of(cutEpoch, logs.getLast().cut());
    TailPlanner tailPlanner = createTailPlanner(logs.getLast());
    ArchivedTail tail = request.replaysTail() ? tailPlanner.planTail() : ArchivedTail.EMPTY;
    List<String> losses = new ArrayList<>();
    tailPlanner.getProblems().forEach(problem -> losses.add(problem.description()));

    ArchivedEpoch newest = epochs.getLast();
    ArchiveManifest last = newest.getLastManifest();
    Optional<String> move = reader.findMove(newest.getEpoch());
    move.ifPresent(losses::add);
    Optional<TokenEndingList> access = newest.readAccess(losses);
    List<ErasureDocument> erasures = readErasures(last, losses);
    if (!losses.isEmpty() && !request.acceptsLoss()) {
      throw createLossError(losses, tailPlanner.getProblems());
    }
    return new RestorePlan(
        cut,
        cutEpoch.getOrigins(),
        base,
        logs,
        tail,
        access,
        erasures,
        Math.max(Math.max(last.getTimestamp(), last.getCeiling()), tail.getHighestTimestamp()),
        cut.timestamp() == last.getTimestamp()
            && newest.getDamageAtEnd().isEmpty()
            && move.isEmpty(),
        losses);
  }

  TailPlanner createTailPlanner(RestorePlan.EpochLog cutLog) {
    int cutIndex = epochs.indexOf(findEpoch(cutLog.end().getEpoch()).orElseThrow());
    return new TailPlanner(reader, epochs.subList(cutIndex, epochs.size()), cutLog);
  }

  private List<ErasureDocument> readErasures(ArchiveManifest last, List<String> losses) {
    List<String> names = reader.awaiter().await(ErasureCopies.listNames(reader.store()));
    if (names.size() < last.getErasureCount()) {
      losses.add(
          "%s has %d of %d erasures"
              .formatted(ErasureArchive.DIRECTORY, names.size(), last.getErasureCount()));
    }
    List<ErasureDocument> erasures = new ArrayList<>();
    for (String name : names) {
      try {
        erasures.add(reader.readObject(name, ErasureCopies::decodeDocument));
      } catch (DamagedObjectException e) {
        losses.add(e.getMessage() + ", so that erasure has to be repeated");
      }
    }
    return erasures;
  }

  private NomadtreeException createNoBaseError(Cut cut) {
    ArchivedEpoch epoch = getEpoch(cut);
    long completeAfter =
        epoch
            .findManifestThrough(cut.timestamp())
            .map(ArchiveManifest::getCompleteAfter)
            .orElse(0L);
    return createDamageError(
        "the archive has no base backup with a complete log up to " + cut.formatTimestamp(),
        findLastCut(epoch, manifest -> manifest.getCompleteAfter() < completeAfter));
  }

  private NomadtreeException createLossError(
      List<String> losses, List<TailPlanner.Problem> tailProblems) {
    String message = RestorePlan.formatLosses(losses) + "; --accept-loss goes on without that";

    return createError(
        tailProblems.stream()
            .flatMap(problem -> findLastCut(problem.epoch(), problem.isGood()).stream())
            .min(Comparator.comparingLong(Cut::timestamp))
            .map(cut -> message + "; without a replay, " + describeLastGoodCut(cut))
            .orElse(message));
  }

  /**
   * Returns the bases from which a complete log leads to {@code cut}, newest first. The log of a
   * restored epoch continues that of its parent, so the epoch needs no base of its own.
   */
  private List<Candidate> listCandidates(Cut cut) {
    List<Candidate> candidates = new ArrayList<>();
    List<Ancestor> ancestors = new ArrayList<>();
    for (Optional<Cut> next = Optional.of(cut); next.isPresent(); ) {
      ArchivedEpoch epoch = getEpoch(next.get());
      long timestamp = next.get().timestamp();
      Optional<ArchiveManifest> end = epoch.findManifestThrough(timestamp);
      if (end.isEmpty() || timestamp < epoch.getFirstTimestamp()) {
        break;
      }
      ancestors.addFirst(new Ancestor(epoch, timestamp, end.get()));
      long completeAfter = end.get().getCompleteAfter();
      for (BaseBackup base : epoch.listBases()) {
        if (base.getEndTimestamp() <= timestamp
            && base.getStart().getCompleteAfter() >= completeAfter) {
          candidates.add(new Candidate(base, List.copyOf(ancestors)));
        }
      }
      next = completeAfter == 0 && epoch.hasWholeLog() ? findParentCut(epoch) : Optional.empty();
    }
    return candidates;
  }

  private RestorePlan.EpochLog scanLog(Ancestor ancestor, ArchiveManifest start) {
    List<LogScanner.Block> blocks = new ArrayList<>();
    List<LogScanner.Damage> damages = LogScanner.scanRounds(reader, start, ancestor.end, blocks);

    if (!damages.isEmpty()) {
      throw createDamageError(
          damages.stream()
              .map(damage -> damage.error().getMessage())
              .collect(Collectors.joining(", and ")),
          findLastCut(
              ancestor.epoch,
              manifest -> damages.stream().allMatch(damage -> damage.follows(manifest))));
    }
    return new RestorePlan.EpochLog(ancestor.end, ancestor.cut, blocks);
  }

  /** Returns the last cut that has a base, among the good manifests and the epoch's beginning. */
  private Optional<Cut> findLastCut(ArchivedEpoch epoch, Predicate<ArchiveManifest> isGood) {
    return Stream.concat(
            epoch.findLastManifest(isGood).map(good -> Cut.of(epoch, good.getTimestamp())).stream(),
            findParentCut(epoch).stream())
        .filter(cut -> !listCandidates(cut).isEmpty())
        .findFirst();
  }

  private Optional<Cut> findParentCut(ArchivedEpoch epoch) {
    return epoch.getOrigins().isEmpty() ? Optional.empty() : findCut(epoch.getOrigins().getLast());
  }

  private ArchivedEpoch getEpoch(Cut cut) {
    return findEpoch(cut.epoch()).orElseThrow();
  }

  private Optional<ArchivedEpoch> findEpoch(int number) {
    return epochs.stream().filter(epoch -> epoch.getEpoch() == number).findFirst();
  }

  private static NomadtreeException createDamageError(String problem, Optional<Cut> lastGoodCut) {
    return createError(
        problem
            + "; "
            + lastGoodCut
                .map(RestorePlanner::describeLastGoodCut)
                .orElse("the archive has no earlier cut"));
  }

  private static String describeLastGoodCut(Cut cut) {
    return "the last good cut is %s, so restore with --at %s"
        .formatted(cut.formatTimestamp(), Timestamps.format(cut.timestamp()));
  }

  private static NomadtreeException createError(String message) {
    return new NomadtreeException(ErrorCode.MALFORMED, message);
  }
}
