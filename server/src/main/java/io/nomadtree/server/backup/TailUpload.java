package io.nomadtree.server.backup;

import io.nomadtree.core.Claims;
import io.nomadtree.protocol.Claim;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.erasure.ErasureService;
import io.nomadtree.server.proto.BackupRequest;
import io.nomadtree.server.proto.BackupResponse;
import io.nomadtree.server.proto.GrantSet;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.StoredChunk;
import io.nomadtree.server.proto.StoredRules;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.proto.UploadRequest;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.rules.RuleCommits;
import io.nomadtree.server.shard.TransactionStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Uploads a chunk of a restore's tail as its author would resend it. */
public final class TailUpload {
  /** Stands in for the grants of a chunk that a release before 0.4.0 has stored. */
  private static final GrantSet ALL_GRANTS = GrantSet.newBuilder().setAdministrator(true).build();

  private TailUpload() {}

  /** Returns whether {@code request} is such an upload, or one that its evaluation can send. */
  public static boolean isPartOfReplay(ShardRequest request) {
    return switch (request.getKindCase()) {
      case UPLOAD -> request.getUpload().getIsExactOrder();
      case PREPARE, FINISH, RESOLVE, HEADERS, LEASE -> true;
      case ERASURE -> ErasureService.isPartOfRestore(request.getErasure());
      default -> request.getInspection().hasSources() || request.getInspection().hasInstallRules();
    };
  }

  static CompletableFuture<BackupResponse> replayChunk(ShardRouter router, BackupRequest request) {
    StoredChunk chunk = BackupFormat.decodeChunkPage(request.getReplayPage());
    UploadRequest.Builder upload =
        createUpload(chunk)
            .setEpoch(request.getEpoch())
            .setHasCompletePast(request.getHasCompletePast())
            .addAllEpochOrigins(request.getTailOriginsList())
            .setKnownPast(Math.max(request.getFirstTimestamp(), request.getReplayedThrough()));
    return router
        .callOwner(upload.getHomeKey(), ShardRequest.newBuilder().setUpload(upload))
        .thenApply(response -> response.getUpload().getBatch().getVerdictsList())
        .thenCompose(
            verdicts ->
                installRules(router, chunk, verdicts)
                    .thenApply(
                        _ ->
                            BackupResponse.newBuilder()
                                .setFormatVersion(BackupFormat.VERSION)
                                .setLastKey(request.getLastKey())
                                .addAllVerdicts(verdicts)
                                .build()));
  }

  /**
   * The rules of the tail judge the work that follows them. Their commit has a chunk of its own.
   * The grants identify its author also if the cut precedes the secret that has signed it.
   */
  private static CompletableFuture<Void> installRules(
      ShardRouter router, StoredChunk chunk, List<Verdict> verdicts) {
    StoredRules rules =
        !verdicts.isEmpty() && TransactionStore.isAdministratorUpload(chunk)
            ? RuleCommits.parseRules(chunk.getTransactions(0), verdicts.getFirst())
            : null;
    return rules == null
        ? CompletableFuture.completedFuture(null)
        : RuleCommits.installRules(router, rules);
  }

  private static UploadRequest.Builder createUpload(StoredChunk chunk) {
    UploadRequest.Builder upload =
        UploadRequest.newBuilder()
            .setIsExactOrder(true)
            .setHomeKey(TransactionStore.getHomeKey(chunk))
            .setSubject(chunk.getTransactions(0).getAuthor())
            .setGrants(chunk.hasGrants() ? chunk.getGrants() : ALL_GRANTS.toByteString());
    for (StoredTransaction stored : chunk.getTransactionsList()) {
      Transaction transaction = TransactionStore.parseTransaction(stored);
      Verdict verdict = stored.getVerdict();
      long nonce = verdict.getTransaction().getNonce();
      upload
          .addTransactions(stored.getTransaction())
          .setOperationCount(upload.getOperationCount() + transaction.getOperationsCount());
      Claim claim = Claims.findClaim(transaction, verdict);
      if (verdict.getStatus() != VerdictStatus.COMMITTED) {
        upload.addFailedNonces(nonce);
      } else if (claim != null) {
        // Work that was itself recovered keeps the fallbacks that it has gained since.
        claim =
            claim.toBuilder()
                .clearHasUnknownFallbacks()
                .clearFallbackIndexes()
                .addAllFallbackIndexes(verdict.getFallbackIndexesList())
                .build();
      }
      if (claim != null) {
        upload.putClaims(nonce, claim);
      }
    }
    return upload;
  }
}
