package io.nomadtree.server.office;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.server.api.JsonEndpoint;
import io.nomadtree.server.archive.ArchiveGate;
import io.nomadtree.server.download.ReadServices;
import io.nomadtree.server.inspection.Notices;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.rpc.MissingShards;
import io.nomadtree.server.sync.NodeService;
import java.util.List;

/**
 * The plain JSON endpoints of docs/office/back-office.md. Each request blocks on its own virtual
 * thread, so it takes no thread from syncs. Thread-safe.
 */
public final class BackOffice {
  private static final String ACKNOWLEDGE_ROUTE = "POST /v1/consumers/acknowledge";

  private interface Handler {
    ObjectNode handle(ClusterAccess cluster, Arguments request);
  }

  private final OfficeRuntime runtime;
  private final NodeService service;
  private final ReadServices reads;
  private final Notices notices;
  private final ArchiveGate archiveGate;
  private final IdempotencyKeys idempotencyKeys = new IdempotencyKeys();

  public BackOffice(
      OfficeRuntime runtime,
      NodeService service,
      ReadServices reads,
      Notices notices,
      ArchiveGate archiveGate) {
    this.runtime = runtime;
    this.service = service;
    this.reads = reads;
    this.notices = notices;
    this.archiveGate = archiveGate;
  }

  public List<JsonEndpoint> listEndpoints() {
    return List.of(
        createEndpoint(
            "POST /v1/transact",
            (cluster, request) ->
                AttachmentRoutes.transact(
                    cluster,
                    request,
                    archiveGate.hasArchive(),
                    () ->
                        OnlineTransaction.transact(
                            cluster, request, idempotencyKeys, archiveGate))),
        createEndpoint("GET /v1/tree", TreeRequests::readTree),
        createEndpoint("GET /v1/nodes", TreeRequests::readNodes),
        createEndpoint("GET /v1/history", TreeRequests::readHistory),
        createEndpoint("GET /v1/diff", TreeDiff::readPage),
        createEndpoint(
            "GET /v1/feed",
            (cluster, request) ->
                ChangeFeed.readPage(cluster, request, notices, archiveGate, idempotencyKeys)),
        createEndpoint("GET /v1/query", IndexRequests::queryIndex),
        createEndpoint("GET /v1/indexes", (cluster, _) -> IndexRequests.listIndexes(cluster)),
        createGatedEndpoint("POST /v1/indexes/create", IndexRequests::createIndex),
        createGatedEndpoint("POST /v1/indexes/drop", IndexRequests::dropIndex),
        createEndpoint("GET /v1/consumers", (cluster, _) -> Consumers.listConsumers(cluster)),
        createGatedEndpoint("POST /v1/consumers/create", Consumers::createConsumer),
        // A lost acknowledgement only repeats events.
        archiveGate.isRequired()
            ? createGatedEndpoint(ACKNOWLEDGE_ROUTE, Consumers::acknowledge)
            : createEndpoint(ACKNOWLEDGE_ROUTE, Consumers::acknowledge),
        createGatedEndpoint("POST /v1/consumers/delete", Consumers::deleteConsumer),
        createEndpoint("GET /v1/devices", DeviceListing::listDevices),
        createGatedEndpoint("POST /v1/tokens/end", TokenRequests::endTokens),
        createEndpoint("GET /v1/rules", (cluster, _) -> RuleRequests.readRules(cluster)),
        createGatedEndpoint(
            "POST /v1/rules/set",
            (cluster, request) -> RuleRequests.setRules(cluster, request, idempotencyKeys)),
        createEndpoint("GET /v1/erasures", ErasureRequests::listErasures),
        createEndpoint("GET /v1/erasures/report", ErasureRequests::readReport),
        createEndpoint("GET /v1/erasures/export", ErasureRequests::exportErasure),
        createGatedEndpoint(
            "POST /v1/erasures/create",
            (cluster, request) -> ErasureRequests.erase(cluster, request, idempotencyKeys)),
        createEndpoint("POST /v1/erasures/expire-archive", ErasureRequests::expireArchive),
        createEndpoint("GET /v1/transactions", TransactionListing::listTransactions),
        createGatedEndpoint(
            "POST /v1/revert",
            (cluster, request) -> Reverts.revertPage(cluster, request, idempotencyKeys)),
        createEndpoint(
            "GET /v1/revert/find",
            (cluster, request) -> RevertLookup.findRevert(cluster, request, idempotencyKeys)),
        createEndpoint("GET /v1/inbox", TransactionListing::listInbox),
        createGatedEndpoint(
            "POST /v1/inbox/retry",
            (cluster, request) -> InboxActions.retry(cluster, request, archiveGate.findStore())),
        createEndpoint("GET /v1/inbox/later-writes", LaterWrites::listWrites),
        createGatedEndpoint("POST /v1/inbox/bulk", BulkActions::resolvePage),
        createGatedEndpoint("POST /v1/inbox/dismiss", InboxActions::dismiss));
  }

  /** For a write that no device can repeat after a restore. Its reply waits for the archive. */
  private JsonEndpoint createGatedEndpoint(String route, Handler handler) {
    return createEndpoint(
        route,
        (cluster, request) -> {
          ObjectNode reply = handler.handle(cluster, request);
          // An erasure's reply already says whether the archive lists it.
          if (!request.getFlag("dryRun")
              && archiveGate.checkReply(reply.path("archived").asBoolean(true))) {
            ClusterAccess.await(
                archiveGate.holdReplyForAllWrites(isArchived -> reply.put("archived", isArchived)));
          }
          return reply;
        });
  }

  private JsonEndpoint createEndpoint(String route, Handler handler) {
    return new JsonEndpoint(
        route,
        (principal, request, memoryReserver, cancellation) ->
            handler.handle(
                new ClusterAccess(
                    service,
                    reads,
                    runtime,
                    principal,
                    memoryReserver,
                    cancellation,
                    MissingShards.FORBIDDEN),
                request));
  }
}
