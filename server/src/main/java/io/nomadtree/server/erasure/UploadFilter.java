package io.nomadtree.server.erasure;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.nomadtree.core.Attachment;
import io.nomadtree.core.ErasedOperations;
import io.nomadtree.core.Resolutions;
import io.nomadtree.protocol.Claim;
import io.nomadtree.protocol.ErasureNotice;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OutboxRecord;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.proto.DeviceRecord;
import io.nomadtree.server.proto.StoredErasure;
import io.nomadtree.server.proto.SweepResult;
import io.nomadtree.server.proto.UploadRequest;
import io.nomadtree.server.proto.UploadResponse;
import io.nomadtree.server.redaction.Redaction;
import io.nomadtree.server.redaction.TransactionRedactor;
import io.nomadtree.server.rpc.ClusterVersion;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.storage.Messages;
import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedCollection;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Redacts the transactions that arrive at a home shard, and tells their store of erasures. */
record UploadFilter(ErasureRegistry registry, ShardState state, ShardRouter router) {
  private static final int MAX_NOTICE_KEY_COUNT = 4096;

  /** What shows that no erasure applies to a transaction. */
  private record Head(long base, boolean beginsWithResolve) {}

  UploadRequest redactUpload(UploadRequest request) {
    if (registry.getLastTimestamp() == 0) {
      return request;
    }
    if (request.getTrial().hasErasureCount()
        && request.getTrial().getErasureCount() < registry.getErasuresById().size()) {
      throw Futures.createUnavailable(
          "an erasure has begun since the history was read; try again later");
    }
    UploadRequest.Builder redacted = null;
    for (int index = 0; index < request.getTransactionsCount(); index++) {
      ByteString bytes = redactSerialized(request, request.getTransactions(index));
      if (bytes != null) {
        redacted = redacted != null ? redacted : request.toBuilder();
        redacted.setTransactions(index, bytes);
      }
    }
    return redacted != null ? redacted.build() : request;
  }

  /** Returns null if it stays as it is. The coordinator rejects what cannot be parsed. */
  private @Nullable ByteString redactSerialized(UploadRequest request, ByteString bytes) {
    try {
      Head head = readHead(bytes);
      if (head.base >= registry.getLastTimestamp() && !head.beginsWithResolve) {
        return null;
      }
      Collection<StoredErasure> erasures =
          registry.listCandidates(
              bytes, each -> head.beginsWithResolve || head.base < each.getTimestamp());
      if (erasures.isEmpty()) {
        return null;
      }
      Transaction original = Transaction.parseFrom(bytes);
      Transaction result = original;
      for (StoredErasure erasure : erasures) {
        Redaction redaction = registry.loadRedaction(erasure);
        if (createOrigins().findOriginBase(original).orElse(0) < erasure.getTimestamp()) {
          result = redactEarlierWork(request, result, redaction);
        }
      }
      // An order cannot wait for the end of an upgrade.
      if (!router.getClusterVersion().isActive(ClusterVersion.RELEASE_0_5)) {
        result = ErasedOperations.toRelease04(result);
      }
      return result.equals(original) ? null : result.toByteString();
    } catch (IOException _) {
      return null;
    }
  }

  private Transaction redactEarlierWork(
      UploadRequest request, Transaction transaction, Redaction redaction) {
    boolean isLate = isLateWork(request, transaction, redaction);
    if (!isLate && !isRedirectedInto(transaction, redaction)) {
      return transaction;
    }
    Transaction redacted =
        new TransactionRedactor(redaction, transaction, Verdict.getDefaultInstance())
            .redact(/* isResolved= */ false);
    if (isLate || redacted.equals(transaction)) {
      return redacted;
    }
    Transaction.Builder result = redacted.toBuilder();
    createOrigins()
        .listNewWrites(transaction)
        .forEach(index -> result.setOperations(index, transaction.getOperations(index)));
    return result.build();
  }

  /**
   * A retry is as old as its first attempt, unless its author had a redacted copy of that. Then any
   * value for an erased field is new.
   */
  private boolean isLateWork(UploadRequest request, Transaction transaction, Redaction redaction) {
    StoredErasure erasure = redaction.getErasure();
    WorkOrigins origins = createOrigins();
    if (transaction.getBase() < erasure.getTimestamp() || erasure.getRevision() == 0) {
      return true;
    }
    Claim claim = request.getClaimsMap().get(transaction.getId().getNonce());
    if (request.getIsExactOrder()
        && claim != null
        && erasure.getThrough() != 0
        && claim.getTimestamp() > erasure.getThrough()) {
      // A tail has the transaction as this filter had left it, and lacks the store's revision.
      return false;
    }
    DeviceRecord device =
        state.getHomeCache().loadDevice(request.getSubject(), request.getHomeKey());
    if (!request.hasErasures() && (device == null || request.hasTrial())) {
      // The server enters no value, and can have read the attempt before its rewrite.
      return !origins.canHaveNewValues(Resolutions.getFirstAttempt(transaction), redaction);
    }
    return Math.max(
            device == null ? 0 : device.getErasureRevision(), request.getErasures().getRevision())
        < ErasureRegistry.getFirstRevision(erasure);
  }

  /** No attempt was redacted for a node that it did not name. */
  private static boolean isRedirectedInto(Transaction retry, Redaction redaction) {
    return WorkOrigins.mapRedirects(retry.getRedirectsList()).entrySet().stream()
        .anyMatch(
            each ->
                redaction.containsNode(each.getValue()) && !redaction.containsNode(each.getKey()));
  }

  private WorkOrigins createOrigins() {
    return new WorkOrigins(state.getStore(), List.of());
  }

  /** Reads up to the first operation, which follows the base in protobuf's usual order. */
  private static Head readHead(ByteString bytes) throws IOException {
    CodedInputStream input = bytes.newCodedInput();
    long base = 0;
    boolean hasOperation = false;
    boolean beginsWithResolve = false;
    for (int tag; (base == 0 || !hasOperation) && (tag = input.readTag()) != 0; ) {
      int number = WireFormat.getTagFieldNumber(tag);
      if (number == Transaction.BASE_FIELD_NUMBER) {
        base = input.readFixed64();
      } else if (number == Transaction.OPERATIONS_FIELD_NUMBER && !hasOperation) {
        hasOperation = true;
        int length = input.readRawVarint32();
        int start = input.getTotalBytesRead();
        input.skipRawBytes(length);
        beginsWithResolve =
            length > 0 && bytes.byteAt(start) >> 3 == Operation.RESOLVE_FIELD_NUMBER;
      } else {
        input.skipField(tag);
      }
    }
    return new Head(base, beginsWithResolve);
  }

  /** Returns the erasures below whose nodes {@code response} has failed work with values. */
  Collection<SweepResult> listKeptWork(UploadRequest request, UploadResponse response) {
    Map<Long, SweepResult> resultsById = new TreeMap<>();
    List<Verdict> verdicts = response.getBatch().getVerdictsList();
    for (int index = 0;
        index < Math.min(verdicts.size(), request.getTransactionsCount());
        index++) {
      Verdict verdict = verdicts.get(index);
      if (request.hasTrial() || !TransactionRedactor.isFailure(verdict)) {
        continue;
      }
      ByteString bytes = request.getTransactions(index);
      for (StoredErasure erasure :
          registry.listCandidates(bytes, each -> each.getFieldsCount() == 0)) {
        Transaction transaction = Messages.parse(Transaction.parser(), bytes);
        if (transaction.getBase() < erasure.getTimestamp()
            && new TransactionRedactor(registry.loadRedaction(erasure), transaction, verdict)
                .hasDescendantValues()) {
          resultsById.put(
              erasure.getId(),
              SweepResult.newBuilder()
                  .setErasureId(erasure.getId())
                  .setFirstKept(verdict.getTimestamp())
                  .build());
        }
      }
    }
    return resultsById.values();
  }

  /** Adds the notice for the store that has sent {@code request}, if it lacks an erasure. */
  UploadResponse addNotice(UploadRequest request, UploadResponse response) {
    if (!request.hasErasures() || registry.getLastTimestamp() == 0 || response.getIsRevoked()) {
      return response;
    }
    SequencedCollection<StoredErasure> erasures =
        registry.listRevisedAfter(request.getErasures().getRevision());
    if (erasures.isEmpty()) {
      return response;
    }
    ErasureNotice.Builder notice = ErasureNotice.newBuilder();
    Set<Long> keys = new LinkedHashSet<>();
    for (StoredErasure erasure : erasures) {
      notice
          .setRevision(erasure.getRevision())
          .setNeedsWholeDownload(notice.getNeedsWholeDownload() || erasure.getIsRemovalLost());
      if (keys.size() <= MAX_NOTICE_KEY_COUNT) {
        keys.addAll(erasure.getPlacementKeysList());
      }
    }
    if (keys.size() <= MAX_NOTICE_KEY_COUNT
        && erasures.stream().noneMatch(StoredErasure::getHasLinkedTransactions)) {
      notice.addAllPlacementKeys(keys);
    }
    for (OutboxRecord record : request.getErasures().getRecordsList()) {
      OutboxRecord redacted = record;
      for (StoredErasure erasure : erasures) {
        redacted = redactRecord(registry.loadRedaction(erasure), redacted);
      }
      if (!request.getErasures().getKnowsErasedOperations()
          || !router.getClusterVersion().isActive(ClusterVersion.RELEASE_0_5)) {
        redacted =
            redacted.toBuilder()
                .setTransaction(ErasedOperations.toRelease04(redacted.getTransaction()))
                .build();
      }
      if (!redacted.equals(record)) {
        notice.addRecords(redacted);
      }
    }
    return response.toBuilder()
        .setErasures(notice)
        .setMinimumWatermark(Math.max(response.getMinimumWatermark(), notice.getRevision()))
        .build();
  }

  /** The store has made its retries from copies that lacked the erasure. */
  private OutboxRecord redactRecord(Redaction redaction, OutboxRecord record) {
    WorkOrigins origins = new WorkOrigins(state.getStore(), List.of(redaction));
    Transaction transaction = record.getTransaction();
    long base = origins.findOriginBase(transaction).orElse(transaction.getBase());
    return DecidedRedactor.isSubjectTo(redaction, record, base)
        ? keepSharedAttachments(
            redaction,
            transaction,
            DecidedRedactor.redact(
                redaction,
                origins,
                record,
                origins.createRedactor(redaction, record),
                record.getIsResolved()))
        : record;
  }

  /**
   * A store deletes the content of a value that its record loses. It can have the only copy of what
   * a live node outside the erasure refers to.
   */
  private static OutboxRecord keepSharedAttachments(
      Redaction redaction, Transaction original, OutboxRecord redacted) {
    List<String> shared = redaction.getErasure().getExclusions().getSharedAttachmentsList();
    OutboxRecord.Builder result = redacted.toBuilder();
    for (int index = 0; index < original.getOperationsCount(); index++) {
      Operation operation = original.getOperations(index);
      Attachment attachment = Attachment.find(operation.getSet().getValue());
      if (attachment != null
          && shared.contains(attachment.toString())
          && !operation.equals(redacted.getTransaction().getOperations(index))) {
        result
            .getTransactionBuilder()
            .setOperations(
                index,
                operation.toBuilder().setSet(operation.getSet().toBuilder().clearObservation()));
      }
    }
    return result.build();
  }
}
