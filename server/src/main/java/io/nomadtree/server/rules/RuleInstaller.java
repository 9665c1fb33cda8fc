package io.nomadtree.server.rules;

import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Hmac;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.StoredFieldVersion;
import io.nomadtree.server.proto.StoredRules;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.rpc.ClusterVersion;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.TreeReader;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Gives all shards the rules that the tree has, in case the node that committed them has failed.
 * The root's leader runs it. Confined to the shard's scheduler.
 */
public final class RuleInstaller {
  private static final long INTERVAL_MILLIS = 1000;
  private static final long RETRY_DELAY_MILLIS = 5000;

  /** So many direct edits can follow a commit of the rules before that is installed. */
  private static final int MAX_VERSION_COUNT = 4;

  private final Leadership leadership;
  private final ShardRouter router;
  private final BooleanSupplier isServing;

  /** The last result of {@link #listWriters} whose rules all shards have. */
  private List<TransactionId> installedWriters = List.of();

  /** A leader of release 0.4.0 reports no grants, so an upgrade repeats the check. */
  private ClusterVersion checkedVersion = ClusterVersion.UNKNOWN;

  public RuleInstaller(Leadership leadership, ShardRouter router, BooleanSupplier isServing) {
    this.leadership = leadership;
    this.router = router;
    this.isServing = isServing;
  }

  public void start() {
    leadership.schedule(this::checkTree, INTERVAL_MILLIS);
  }

  private void checkTree() {
    // Without the secret, nobody has signed any rules.
    byte[] secret =
        isServing.getAsBoolean()
            ? leadership.getState().getStore().get(ShardKeys.getIdempotencySecretKey())
            : null;
    if (secret == null) {
      start();
      return;
    }
    ClusterVersion version = router.getClusterVersion();
    if (!version.equals(checkedVersion)) {
      checkedVersion = version;
      installedWriters = List.of();
    }
    Futures.onComplete(
        leadership
            .getTasks()
            .monitorRun(
                "installing the rules",
                CompletableFuture.supplyAsync(this::listWriters, leadership)
                    .thenComposeAsync(writers -> installChanges(writers, secret), leadership)),
        leadership,
        writers -> {
          installedWriters = writers;
          start();
        },
        _ -> leadership.schedule(this::checkTree, RETRY_DELAY_MILLIS));
  }

  /** Returns the last commits that have written the document, newest first. */
  private List<TransactionId> listWriters() {
    Cell document = new Cell(RuleParser.NODE, RuleCommits.DOCUMENT_FIELD);
    try (TreeReader reader = leadership.getState().getTree().openReader()) {
      return reader.readFieldVersions(document, Long.MAX_VALUE, MAX_VERSION_COUNT).stream()
          .map(StoredFieldVersion::getWriter)
          .map(writer -> TransactionIds.create(writer.getHomeKey(), writer.getNonce()))
          .toList();
    }
  }

  private CompletableFuture<List<TransactionId>> installChanges(
      List<TransactionId> writers, byte[] secret) {
    return writers.equals(installedWriters)
        ? CompletableFuture.completedFuture(writers)
        : installNewestRules(writers, new Hmac(secret)).thenApply(_ -> writers);
  }

  private CompletableFuture<Void> installNewestRules(List<TransactionId> writers, Hmac secret) {
    if (writers.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    InspectionRequest.Builder query =
        InspectionRequest.newBuilder().setTransaction(writers.getFirst());
    return router
        .callOwner(writers.getFirst().getHomeKey(), ShardRequest.newBuilder().setInspection(query))
        .thenComposeAsync(
            response -> {
              StoredTransaction stored = response.getInspection().getTransaction();
              StoredRules rules =
                  RuleCommits.isSigned(stored, secret)
                          || response.getInspection().getIsAdministratorUpload()
                      ? RuleCommits.parseRules(stored, stored.getVerdict())
                      : null;
              return rules == null
                  ? installNewestRules(writers.subList(1, writers.size()), secret)
                  : RuleCommits.installRules(router, rules);
            },
            leadership.getEnvironment().getBulkPool());
  }
}
