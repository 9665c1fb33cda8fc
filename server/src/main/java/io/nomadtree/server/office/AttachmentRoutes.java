package io.nomadtree.server.office;

import static io.nomadtree.server.office.ClusterAccess.await;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.nomadtree.core.Attachment;
import io.nomadtree.core.Hashes;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.DownloadAttachmentRequest;
import io.nomadtree.protocol.DownloadAttachmentResponse;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.UploadAttachmentRequest;
import io.nomadtree.protocol.UploadAttachmentResponse;
import io.nomadtree.server.api.ByteEndpoint;
import io.nomadtree.server.api.Endpoint;
import io.nomadtree.server.attachment.AttachmentStore;
import io.nomadtree.server.attachment.UploadName;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.download.ReadServices;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.objectstore.DamagedObjectException;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.proto.AttachmentObjectRequest;
import io.nomadtree.server.proto.AttachmentObjectResponse;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.rpc.AnyShardCall;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.MissingShards;
import io.nomadtree.server.runtime.Cancellation;
import io.nomadtree.server.shard.TransactionStore;
import io.nomadtree.server.sync.NodeService;
import java.security.MessageDigest;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The routes of docs/apps/attachments.md. Each request blocks on its own virtual thread, so it
 * takes no thread from syncs. Thread-safe.
 */
public final class AttachmentRoutes {

  /** The requests that use the store at a time. Each holds a few copies of one part. */
  private static final int MAX_ACTIVE_COUNT = 16;

  private static final long MAX_QUEUE_MILLIS = 1000;

  private record Services(
      AttachmentStore store, AttachmentUploads uploads, AttachmentDownloads downloads) {}

  private final NodeService service;
  private final ReadServices reads;
  private final @Nullable Services services;
  private final Semaphore permits = new Semaphore(MAX_ACTIVE_COUNT, /* fair= */ true);

  /** {@code objects} is null if the cluster has no archive. */
  public AttachmentRoutes(NodeService service, ReadServices reads, @Nullable ObjectStore objects) {
    this.service = service;
    this.reads = reads;
    AttachmentStore store = objects == null ? null : new AttachmentStore(objects);
    services =
        store == null
            ? null
            : new Services(
                store,
                new AttachmentUploads(store),
                new AttachmentDownloads(store, new IdempotencyKeys()));
  }

  public List<Endpoint<?>> listEndpoints() {
    return List.of(
        createEndpoint(
            "upload",
            UploadAttachmentRequest.getDefaultInstance(),
            (cluster, request) -> getServices().uploads.upload(cluster, request)),
        createEndpoint("download", DownloadAttachmentRequest.getDefaultInstance(), this::readRange),
        createEndpoint(
            "objects", AttachmentObjectRequest.getDefaultInstance(), this::accessObject));
  }

  public List<ByteEndpoint> listByteEndpoints() {
    return List.of(
        new ByteEndpoint(
            "GET /v1/attachments/content",
            "application/octet-stream",
            (principal, query, _, parts) -> streamContent(principal, query, parts)),
        new ByteEndpoint(
            "POST /v1/attachments/content",
            "application/json",
            (principal, query, body, _) -> uploadBody(principal, query, body)));
  }

  /**
   * Runs {@code transaction}, and adds the values of its {@code attach} operations to the verdict.
   */
  static ObjectNode transact(
      ClusterAccess cluster,
      Arguments request,
      boolean hasArchive,
      Supplier<ObjectNode> transaction) {
    List<Boolean> isAttachByIndex =
        request.getList("operations").stream()
            .map(operation -> operation.path("op").asText().equals("attach"))
            .toList();
    if (isAttachByIndex.contains(true) && !hasArchive) {
      throw createNoArchiveError();
    }
    ObjectNode verdict = transaction.get();
    if (isAttachByIndex.contains(true)) {
      ArrayNode values = verdict.putArray("attachments");
      StoredTransaction stored =
          cluster.findTransaction(TransactionIds.parse(verdict.get("transaction").textValue()));
      List<Operation> operations =
          stored == null
              ? List.of()
              : TransactionStore.parseTransaction(stored).getOperationsList();
      for (int index = 0; index < operations.size(); index++) {
        if (isAttachByIndex.get(index)) {
          Attachment attachment = Attachment.find(operations.get(index).getSet().getValue());
          values.add(attachment == null ? null : attachment.toString());
        }
      }
    }
    return verdict;
  }

  private DownloadAttachmentResponse readRange(
      ClusterAccess cluster, DownloadAttachmentRequest request) {
    Attachment attachment = Attachment.parse(request.getAttachment());
    if (Integer.compareUnsigned(request.getOffset(), attachment.size()) > 0) {
      throw Arguments.createMalformed(
          "offset %s exceeds the attachment's size of %d"
              .formatted(Integer.toUnsignedString(request.getOffset()), attachment.size()));
    }
    AttachmentStore.Stored stored = findReadable(cluster, attachment);
    int maxByteCount =
        request.getMaxByteCount() > 0 ? request.getMaxByteCount() : AttachmentStore.MAX_PART_BYTES;
    return DownloadAttachmentResponse.newBuilder()
        .setContent(getServices().store.readContent(stored, request.getOffset(), maxByteCount))
        .build();
  }

  /** It holds back the last part until the hash is right, so a complete reply is a correct one. */
  private ByteString streamContent(
      Principal principal, Arguments query, ByteEndpoint.PartStream parts) {
    Attachment attachment = Attachment.parse(query.getText("attachment"));
    Consumer<ByteString> partSender =
        parts.open(Math.min(attachment.size(), AttachmentStore.MAX_PART_BYTES));
    AttachmentStore.Stored stored =
        runAdmitted(() -> findReadable(createAccess(principal), attachment));
    MessageDigest digest = Hashes.createSha256();
    for (int offset = 0; ; ) {
      permits.acquireUninterruptibly();
      ByteString part;
      try {
        part = getServices().store.readContent(stored, offset, computePartSize(stored, offset));
        part.asReadOnlyByteBufferList().forEach(digest::update);
      } finally {
        permits.release();
      }
      offset += part.size();
      if (offset < attachment.size()) {
        partSender.accept(part);
      } else if (Attachment.formatDigest(digest).equals(attachment.sha256())) {
        return part;
      } else {
        throw new DamagedObjectException(
            stored.name().getManifestName(), "is damaged: its content has another SHA-256");
      }
    }
  }

  /** A part ends with a stored one, all of which it would otherwise keep in the heap. */
  private static int computePartSize(AttachmentStore.Stored stored, int offset) {
    return stored.manifest().getPartsList().stream()
        .mapToInt(part -> part.getEnd() - offset)
        .filter(size -> size > 0 && size <= AttachmentStore.MAX_PART_BYTES)
        .max()
        .orElse(AttachmentStore.MAX_PART_BYTES);
  }

  private ByteString uploadBody(Principal principal, Arguments query, ByteString body) {
    UploadAttachmentRequest request =
        UploadAttachmentRequest.newBuilder()
            .setAttachment(query.getText("attachment"))
            .setTransaction(query.getText("transaction"))
            .setOffset(query.getCount("offset", 0))
            .setContent(body)
            .build();
    UploadAttachmentResponse response =
        runAdmitted(() -> getServices().uploads.upload(createAccess(principal), request));
    ObjectNode reply =
        Json.createObject()
            .put("status", response.getStatus().name().toLowerCase(Locale.ROOT))
            .put("offset", response.getOffset());
    return ByteString.copyFromUtf8(Json.format(reply) + "\n");
  }

  private AttachmentObjectResponse accessObject(
      ClusterAccess cluster, AttachmentObjectRequest request) {
    cluster.checkAdministrator();
    // As for a backup, a cluster that has stopped answers a probe.
    awaitAnyShard(ShardRequest.newBuilder().setProbe(true));
    new StoreCheck(reads.router(), services == null ? null : services.store.objects())
        .checkForAnyShard();
    AttachmentObjectResponse.Builder response = AttachmentObjectResponse.newBuilder();
    if (request.hasPut()) {
      getServices().uploads.restoreObject(cluster, request.getPut(), request.getContent());
    } else if (UploadName.fromReceiptName(request.getList())
        .matches(UploadName.DIRECTORY + "([0-9a-z]+/){0,3}")) {
      if (services != null) {
        response.addAllNames(await(services.store.objects().listDirectory(request.getList())));
      }
    } else if (UploadName.find(request.getGet()) != null && !request.getGet().endsWith("/")) {
      await(getServices().store.objects().getObject(request.getGet()))
          .ifPresent(response::setContent);
    } else {
      throw Arguments.createMalformed("the request names no object or directory of attachments");
    }
    return response.build();
  }

  private AttachmentStore.Stored findReadable(ClusterAccess cluster, Attachment attachment) {
    AttachmentDownloads downloads = getServices().downloads;
    awaitAnyShard(
        ShardRequest.newBuilder()
            .setInspection(
                InspectionRequest.newBuilder()
                    .setSubject(cluster.principal().subject())
                    .setRevocations(true)));
    return downloads.findReadable(cluster, attachment);
  }

  /**
   * Throws unless a shard serves {@code request}. A standby or a replaced cluster shares the store
   * with the cluster that serves, but not its revocations.
   */
  private void awaitAnyShard(ShardRequest.Builder request) {
    var _ =
        await(AnyShardCall.call(reads.router(), reads.router().getShardId(NodeId.ROOT), request));
  }

  private <T extends Message> Endpoint<T> createEndpoint(
      String name, T prototype, BiFunction<ClusterAccess, T, Message> handler) {
    return new Endpoint<>(
        "/v1/attachments/" + name,
        prototype,
        (principal, request) ->
            CompletableFuture.supplyAsync(
                () -> runAdmitted(() -> handler.apply(createAccess(principal), request)),
                OfficeRuntime.SYSTEM.executor()));
  }

  private <T> T runAdmitted(Supplier<T> request) {
    try {
      if (!permits.tryAcquire(MAX_QUEUE_MILLIS, TimeUnit.MILLISECONDS)) {
        throw new NomadtreeException(
            ErrorCode.OVERLOADED,
            "the node is working on " + MAX_ACTIVE_COUNT + " other parts of attachments");
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw Futures.createUnavailable("the request was interrupted");
    }
    try {
      return request.get();
    } finally {
      permits.release();
    }
  }

  /** A part takes a fixed number of calls, and a stream of parts ends with its connection. */
  private ClusterAccess createAccess(Principal principal) {
    return new ClusterAccess(
        service,
        reads,
        OfficeRuntime.SYSTEM,
        principal,
        _ -> {},
        new Cancellation(),
        MissingShards.FORBIDDEN);
  }

  private Services getServices() {
    if (services == null) {
      throw createNoArchiveError();
    }
    return services;
  }

  private static NomadtreeException createNoArchiveError() {
    return new NomadtreeException(
        ErrorCode.UNSUPPORTED_VERSION,
        "attachments are stored in the archive's location, and this node has no archive; run cluster set-archive");
  }
}
