package io.nomadtree.simulator.checker;

import static io.nomadtree.simulator.checker.Operations.createField;
import static io.nomadtree.simulator.checker.Operations.ensure;
import static io.nomadtree.simulator.checker.Operations.insert;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Claims;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.view.Observations;
import io.nomadtree.protocol.Claim;
import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ErrorDetail;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReadResponse;
import io.nomadtree.protocol.Receipt;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.SyncEnd;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictBatch;
import io.nomadtree.protocol.VerdictStatus;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * A history that a test writes, verdicts included. It starts with this tree, which is the base of
 * each device until it syncs. IDs come from core, so the tests also compare the two derivations.
 *
 * <pre>
 * /west/acme {phone: "1", stock: 10}, with the children contact, orders (ensured) and an unnamed note
 * /east/bolt, with the child contact
 * /terms
 * </pre>
 */
final class Scenario {
  static final long SETUP_TIMESTAMP = 10;
  static final ByteString ROOT = NodeId.ROOT.toBytes();
  static final ByteString WEST = new NodeId(0, 1, 0).toBytes();
  static final ByteString EAST = new NodeId(0, 1, 1).toBytes();
  static final ByteString TERMS = new NodeId(0, 1, 2).toBytes();
  static final ByteString ACME = new NodeId(0, 1, 3).toBytes();
  static final ByteString ACME_CONTACT = new NodeId(0, 1, 4).toBytes();
  static final ByteString ACME_NOTE = new NodeId(0, 1, 5).toBytes();
  static final ByteString BOLT = new NodeId(0, 1, 6).toBytes();
  static final ByteString BOLT_CONTACT = new NodeId(0, 1, 7).toBytes();
  static final ByteString ACME_ORDERS = getEnsuredId(ACME, "orders");

  private final HistoryRecorder history;
  private final List<Upload> commits = new ArrayList<>();
  private final List<EpochOrigin> origins = new ArrayList<>();
  private int epoch = 1;
  private long lastHomeKey;
  private long lastNonce;
  private long lastTimestamp;

  Scenario() {
    this(new InMemoryHistory());
  }

  Scenario(HistoryRecorder history) {
    this.history = history;
    Device loader = addDevice("loader");
    loader.base = 0;
    loader.commit(
        insert(ROOT, "west"),
        insert(ROOT, "east"),
        insert(ROOT, "terms"),
        insert(WEST, "acme", createField("phone", "1"), createField("stock", 10)),
        insert(ACME, "contact"),
        insert(ACME, ""),
        insert(EAST, "bolt"),
        insert(BOLT, "contact"),
        ensure(ACME, "orders"));
  }

  static ByteString getEnsuredId(ByteString parent, String name) {
    return NodeId.ofEnsured(NodeId.of(parent), name).toBytes();
  }

  /** Returns a node of the initial tree as a device holds it. */
  static Node createNode(ByteString id, ByteString parent, String name, Field... fields) {
    return Node.newBuilder()
        .setId(id)
        .setParent(parent)
        .setName(name)
        .setValidFrom(id.equals(ROOT) ? 0 : SETUP_TIMESTAMP)
        .addAllFields(List.of(fields))
        .build();
  }

  /** Returns the root, /west and /west/acme: the replica of /west/acme at depth 0. */
  static List<Node> createAcmeReplica(Field... fields) {
    return List.of(
        createNode(ROOT, ByteString.EMPTY, ""),
        createNode(WEST, ROOT, "west"),
        createNode(ACME, WEST, "acme", fields));
  }

  /** Adds a device with an administrator's token. */
  Device addDevice(String name) {
    return addDevice(Credentials.newBuilder().setAuthor(name).setAdministrator(true).build());
  }

  Device addDevice(Credentials credentials) {
    return new Device(history, credentials.getAuthor(), credentials, ++lastHomeKey);
  }

  /** Adds a device of another process, with an administrator's token. */
  Device addDevice(String name, HistoryRecorder processHistory) {
    Credentials credentials =
        Credentials.newBuilder().setAuthor(name).setAdministrator(true).build();
    return new Device(processHistory, name, credentials, ++lastHomeKey);
  }

  /** Returns a resolve of {@code original}, a first attempt, and replays of its operations. */
  static List<Operation> listReplayedOperations(Upload original) {
    List<Operation> operations =
        new ArrayList<>(List.of(Operations.resolve(original.transaction.getId())));
    for (Operation operation : original.transaction.getOperationsList()) {
      Operation.Builder copy = operation.toBuilder().setIsReplayed(true);
      if (operation.hasInsert()) {
        copy.getInsertBuilder().setId(original.getNodeId(operations.size() - 1));
      }
      operations.add(copy.build());
    }
    return operations;
  }

  long getLastTimestamp() {
    return lastTimestamp;
  }

  /** Returns the ID of the node that operation {@code index} of the next transaction inserts. */
  ByteString getNextInsertedId(int index) {
    return new NodeId(0, lastNonce + 1, index).toBytes();
  }

  /**
   * Returns a transaction of {@code author} that {@code rival} gets refused after {@code
   * operations}.
   */
  Upload refuseAfter(Device rival, Device author, Operation... operations) {
    Upload unseen = rival.commit(Operations.set(TERMS, "days", 30));
    Operation[] all = Arrays.copyOf(operations, operations.length + 1);
    all[operations.length] = Operations.set(TERMS, "days", 60);
    return author
        .send(all)
        .setOperationIndex(operations.length)
        .refuse(GuardFailure.VALUE_CHANGED, unseen.getOperation(0));
  }

  /** Begins a new epoch with the history up to {@code timestamp}. */
  void restoreBackup(long timestamp) {
    origins.add(
        EpochOrigin.newBuilder()
            .setEpoch(epoch + 1)
            .setParentEpoch(epoch)
            .setTimestamp(timestamp)
            .build());
    epoch++;
    lastTimestamp = timestamp;
    commits.removeIf(commit -> commit.verdict.getTimestamp() > timestamp);
  }

  CheckResult check() {
    return HistoryChecker.check(((InMemoryHistory) history).getEvents());
  }

  void assertPasses() {
    CheckResult result = check();
    assertThat(result.isPassed()).as(result.formatSummary()).isTrue();
  }

  /** Asserts that the history passes if and only if {@code isCorrect}. */
  void assertJudged(boolean isCorrect) {
    CheckResult result = check();
    assertThat(result.isPassed()).as(result.formatSummary()).isEqualTo(isCorrect);
  }

  /** Asserts that there is exactly one violation, besides those that the displayed views show. */
  void assertViolates(Promise promise, String messagePart) {
    CheckResult result = check();
    List<Violation> violations =
        result.violations().stream()
            .filter(violation -> violation.promise() != Promise.NO_UNSEEN_LOSS)
            .toList();
    assertThat(violations).as(result.formatSummary()).hasSize(1);
    assertThat(violations.getFirst().promise()).as(result.formatSummary()).isEqualTo(promise);
    assertThat(violations.getFirst().message()).contains(messagePart);
  }

  /** Asserts that the check of displayed views reports a loss. */
  void assertLoses(String messagePart) {
    CheckResult result = check();
    assertThat(result.violations())
        .as(result.formatSummary())
        .anyMatch(
            violation ->
                violation.promise() == Promise.NO_UNSEEN_LOSS
                    && violation.message().contains(messagePart));
  }

  /** One local store. Its transactions are pending until {@link #advanceBase}. */
  final class Device {
    final DeviceRecorder recorder;
    private final Credentials credentials;
    private final long homeKey;
    private long base = SETUP_TIMESTAMP;
    private long predecessorNonce;
    private final List<Transaction> pending = new ArrayList<>();
    private int baseEpoch = epoch;
    private List<Upload> replica = List.copyOf(commits.subList(0, Math.min(1, commits.size())));
    private boolean observesNothing;
    private boolean carriesEast = true;

    private Device(
        HistoryRecorder processHistory, String name, Credentials credentials, long homeKey) {
      this.recorder = processHistory.openDevice(name, credentials);
      this.credentials = credentials;
      this.homeKey = homeKey;
    }

    /** Returns a copy of this store, as from a backup. */
    Device createClone(String name) {
      Device clone = new Device(history, name, credentials, homeKey);
      clone.base = base;
      clone.replica = replica;
      clone.predecessorNonce = predecessorNonce;
      return clone;
    }

    /** Makes the device see all verdicts and commits so far. */
    void advanceBase() {
      download();
      receiveVerdicts();
    }

    void receiveVerdicts() {
      pending.clear();
    }

    /** Makes the device see all commits so far. Its transactions stay pending. */
    void download() {
      base = lastTimestamp;
      baseEpoch = epoch;
      replica = List.copyOf(commits);
      recorder.recordEpoch(
          SyncEnd.newBuilder().setEpoch(epoch).addAllEpochOrigins(origins).build());
    }

    /** Makes later transactions like those of version 0.1.0. */
    void observeNothing() {
      observesNothing = true;
    }

    /** Takes /east out of the device's scope. */
    void evictEast() {
      carriesEast = false;
    }

    /** Saves a transaction on the device's view, and sends it. */
    Upload send(Operation... operations) {
      return send(save(operations));
    }

    Transaction save(Operation... operations) {
      return save(Transaction.newBuilder(), List.of(operations));
    }

    Upload retry(Upload original) {
      return send(saveRetry(original));
    }

    /** Saves a retry that replays all operations of {@code original}, a first attempt. */
    Transaction saveRetry(Upload original) {
      return saveRetry(original, listReplayedOperations(original));
    }

    /** {@code operations} include the resolve. */
    Transaction saveRetry(Upload original, List<Operation> operations) {
      return save(
          Transaction.newBuilder().setFirstAttempt(original.transaction.getId()), operations);
    }

    Upload send(Transaction transaction) {
      SyncRequest.Builder request = SyncRequest.newBuilder();
      if (transaction.getEpoch() != 0 && transaction.getEpoch() != epoch) {
        request.putClaims(transaction.getId().getNonce(), Claim.getDefaultInstance());
      }
      return send(transaction, request);
    }

    /** Sends {@code original}, a commit, again with its claim, which the verdict repeats. */
    Upload resend(Upload original) {
      Claim claim = Claims.findClaim(original.transaction, original.verdict.build());
      return sendWithClaim(original.transaction, claim).setClaim(claim, claim.getTimestamp());
    }

    Upload sendWithClaim(Transaction transaction, Claim claim) {
      return send(
          transaction, SyncRequest.newBuilder().putClaims(transaction.getId().getNonce(), claim));
    }

    /** Sends work of an earlier epoch as an SDK before 0.4.0 does. */
    Upload sendWithoutClaim(Transaction transaction) {
      return send(transaction, SyncRequest.newBuilder());
    }

    /** Sends work of an earlier epoch as an SDK before 0.3.0 does. */
    Upload sendWithProtocolVersion1(Transaction transaction) {
      return send(transaction, SyncRequest.newBuilder().setProtocolVersion(1));
    }

    /** Sends work of an earlier epoch as SDK 0.3.0 does. */
    Upload sendWithReceipt(Transaction transaction, long timestamp, Integer... fallbackIndexes) {
      Receipt receipt =
          Receipt.newBuilder()
              .setTimestamp(timestamp)
              .addAllFallbackIndexes(List.of(fallbackIndexes))
              .build();
      return send(
          transaction,
          SyncRequest.newBuilder().putReceipts(transaction.getId().getNonce(), receipt));
    }

    /** Sends {@code original}, a failure, again. It presents a claim if it was waiting. */
    Upload resendAsFailed(Upload original) {
      long nonce = original.transaction.getId().getNonce();
      SyncRequest.Builder request = SyncRequest.newBuilder().addFailedNonces(nonce);
      if (original.verdict.hasClaim()) {
        request.putClaims(nonce, Claims.findClaim(original.transaction, original.verdict.build()));
      }
      return send(original.transaction, request);
    }

    /** Returns the server's own retry of {@code waiting}, which no device sends. */
    Upload retryOnServer(Upload waiting) {
      return retryOnServer(waiting, listReplayedOperations(waiting));
    }

    Upload retryOnServer(Upload waiting, List<Operation> operations) {
      Transaction retry =
          Transaction.newBuilder()
              .setId(TransactionId.newBuilder().setHomeKey(homeKey).setNonce(++lastNonce))
              .setFirstAttempt(operations.getFirst().getResolve().getTransaction())
              .setBase(lastTimestamp)
              .setEpoch(epoch)
              .addAllOperations(operations)
              .build();
      Upload upload = new Upload(this, retry).inheritFrom(waiting);
      upload.isServerRetry = true;
      return upload;
    }

    private Upload send(Transaction transaction, SyncRequest.Builder request) {
      recorder.recordRequest(
          request
              .setHomeKey(homeKey)
              .setOldestBase(pending.isEmpty() ? base : pending.getFirst().getBase())
              .setEpoch(epoch)
              .addAllEpochOrigins(origins)
              .addTransactions(transaction)
              .build());
      return new Upload(this, transaction);
    }

    private Transaction save(Transaction.Builder builder, List<Operation> operations) {
      TransactionId id =
          TransactionId.newBuilder().setHomeKey(homeKey).setNonce(++lastNonce).build();
      builder
          .setId(id)
          .setBase(base)
          .setEpoch(base == 0 ? 0 : baseEpoch)
          .setStoreSecret(homeKey)
          .setPredecessorNonce(predecessorNonce)
          .setPendingPredecessorCount(pending.size());
      ScenarioView view = createView();
      recorder.recordView(
          id,
          view.listNodes(),
          List.of(),
          (carriesEast ? Stream.of("/") : Stream.of("/west", "/terms"))
              .map(path -> Subscription.newBuilder().setPath(path).build())
              .toList());
      for (Operation operation : operations) {
        Operation observed =
            observesNothing || operation.getIsReplayed()
                ? operation
                : Observations.observe(operation, view);
        view.applyPending(id, builder.getOperationsCount(), observed);
        builder.addOperations(observed);
      }
      predecessorNonce = lastNonce;
      pending.add(builder.build());
      return pending.getLast();
    }

    private ScenarioView createView() {
      ScenarioView view = new ScenarioView();
      replica.forEach(commit -> view.applyCommit(commit.transaction, commit.verdict.build()));
      if (!carriesEast) {
        view.evict(EAST);
      }
      for (Transaction transaction : pending) {
        for (int index = 0; index < transaction.getOperationsCount(); index++) {
          view.applyPending(transaction.getId(), index, transaction.getOperations(index));
        }
      }
      return view;
    }

    Upload commit(Operation... operations) {
      return send(operations).commit();
    }

    /** Records a completed sync of {@code scope}. */
    void sync(Subscription scope, long watermark, List<Node> nodes) {
      recorder.recordSyncStart(List.of(scope));
      recorder.recordSyncEnd(watermark, List.of(scope), nodes);
    }

    void read(ReadRequest.Builder request, long timestamp, Node... nodes) {
      recorder
          .startRead(request.build())
          .addPage(
              ReadResponse.newBuilder()
                  .setTimestamp(timestamp)
                  .addAllNodes(List.of(nodes))
                  .build());
    }
  }

  /** A transaction that was sent. The test fills in its verdict, and then delivers it. */
  final class Upload {
    final Transaction transaction;
    final Verdict.Builder verdict;
    private final Device device;
    private boolean isServerRetry;

    private Upload(Device device, Transaction transaction) {
      this.device = device;
      this.transaction = transaction;
      lastTimestamp += 10;
      this.verdict =
          Verdict.newBuilder()
              .setTransaction(transaction.getId())
              .setTimestamp(lastTimestamp)
              .setEpoch(epoch);
    }

    Upload setTimestamp(long timestamp) {
      verdict.setTimestamp(timestamp);
      return this;
    }

    /** Sets the index of the failed operation, which is 0 by default. */
    Upload setOperationIndex(int index) {
      verdict.setOperationIndex(index);
      return this;
    }

    Upload setEffectiveBase(long timestamp) {
      verdict.setEffectiveBase(timestamp);
      return this;
    }

    Upload addFallbackIndex(int index) {
      verdict.addFallbackIndexes(index);
      return this;
    }

    Upload addUnobservedIndex(int index) {
      verdict.addUnobservedIndexes(index);
      return this;
    }

    Upload addRedirect(int index, ByteString from, ByteString to) {
      verdict.addRedirects(Redirect.newBuilder().setOperationIndex(index).setFrom(from).setTo(to));
      return this;
    }

    /** Gives the verdict {@code claim}, and a stamp of its own with {@code origin}. */
    Upload setClaim(Claim claim, long origin) {
      verdict
          .setClaim(claim)
          .getStampBuilder()
          .setHomeKey(device.homeKey)
          .setSequence(verdict.getTimestamp())
          .setOrigin(origin);
      return this;
    }

    /** Makes the verdict that of pending work whose view is lost. */
    Upload markViewLost() {
      return setClaim(Claim.getDefaultInstance(), transaction.getBase());
    }

    /** Gives the verdict of a retry the stamp and the claimed timestamp of {@code waiting}. */
    Upload inheritFrom(Upload waiting) {
      verdict
          .setStamp(waiting.verdict.getStamp())
          .setClaim(waiting.verdict.getClaim().toBuilder().clearFallbackIndexes());
      return this;
    }

    /** Makes it wait, because the operations at {@code indexes} conflict. */
    Upload waitFor(CommittedOperation successor, Integer... indexes) {
      verdict.setConflict(successor).addAllConflictingIndexes(List.of(indexes));
      return setOperationIndex(indexes[0])
          .reject(ErrorCode.BASE_LOST, GuardFailure.SUCCESSOR_CONFLICT);
    }

    Upload commit() {
      return deliver(VerdictStatus.COMMITTED);
    }

    Upload refuse(GuardFailure failure, CommittedOperation conflict) {
      verdict.setGuardFailure(failure).setConflict(conflict);
      return deliver(VerdictStatus.REFUSED);
    }

    Upload reject(ErrorCode code) {
      verdict.setError(ErrorDetail.newBuilder().setCode(code));
      return deliver(VerdictStatus.INVALID);
    }

    /** Makes it invalid for a guard: at the base, or after a restore. */
    Upload reject(ErrorCode code, GuardFailure failure) {
      verdict.setGuardFailure(failure);
      return reject(code);
    }

    Upload failWith(GuardFailure failure, Upload predecessor) {
      verdict.setGuardFailure(failure).setDependsOn(predecessor.transaction.getId());
      if (predecessor.verdict.hasConflict()) {
        verdict.setConflict(predecessor.verdict.getConflict());
      }
      return deliver(predecessor.verdict.getStatus());
    }

    /** Returns operation {@code index} as a refusal names it. */
    CommittedOperation getOperation(int index) {
      Operation operation = transaction.getOperations(index);
      return CommittedOperation.newBuilder()
          .setTransaction(transaction.getId())
          .setOperationIndex(index)
          .setCommitTimestamp(verdict.getTimestamp())
          .setKindValue(operation.getKindCase().getNumber())
          .setNode(getNodeId(index))
          .setAuthor(device.credentials.getAuthor())
          .build();
    }

    ByteString getNodeId(int index) {
      Operation operation = transaction.getOperations(index);
      return switch (operation.getKindCase()) {
        case INSERT ->
            NodeId.ofInserted(transaction.getId(), index, operation.getInsert()).toBytes();
        case ENSURE ->
            getEnsuredId(operation.getEnsure().getParent(), operation.getEnsure().getName());
        case SET -> operation.getSet().getNode();
        case REPOINT -> operation.getRepoint().getNode();
        case MOVE -> operation.getMove().getNode();
        case RENAME -> operation.getRename().getNode();
        case ADD -> operation.getAdd().getNode();
        case MAX -> operation.getMax().getNode();
        case MIN -> operation.getMin().getNode();
        case DELETE -> operation.getDelete().getNode();
        case MERGE -> operation.getMerge().getNode();
        case EXPECT -> operation.getExpect().getNode();
        case EXPECT_CHILDREN, RESOLVE, KIND_NOT_SET -> ByteString.EMPTY;
      };
    }

    private Upload deliver(VerdictStatus status) {
      if (status == VerdictStatus.COMMITTED
          && commits.stream().noneMatch(other -> other.transaction.equals(transaction))) {
        commits.add(this);
      }
      verdict.setStatus(status);
      if (isServerRetry) {
        device.recorder.recordStoredRetry(
            TransactionRecord.newBuilder().setTransaction(transaction).setVerdict(verdict).build());
      } else {
        device.recorder.recordVerdicts(VerdictBatch.newBuilder().addVerdicts(verdict).build());
      }
      return this;
    }
  }
}
