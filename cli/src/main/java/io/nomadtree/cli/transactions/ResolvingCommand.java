package io.nomadtree.cli.transactions;

import io.nomadtree.cli.ConnectionOptions;
import io.nomadtree.cli.device.EndpointConnection;
import io.nomadtree.client.Device;
import io.nomadtree.client.ServerClient;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.state.SavedTransaction;
import io.nomadtree.client.store.DeviceState;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.client.sync.SyncResult;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReadResponse;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/**
 * A command that resolves one refusal through a temporary device. The device downloads nothing, so
 * it leaves no pin behind. Running the command again is safe, because one resolution at most
 * commits. The exit code is 0 only if everything committed.
 */
@SuppressWarnings("NullAway.Init")
abstract class ResolvingCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;

  @Parameters(paramLabel = "ID", description = "The refused or invalid transaction.")
  private String id;

  /** Queues the transactions that resolve {@code refusal}. */
  abstract List<SavedTransaction> resolveRefusal(TransactionRecord refusal, Device device);

  @Override
  public Integer call() {
    ClientOptions options = EndpointConnection.createClientOptions(connection);
    try (ServerClient server = new ServerClient(options)) {
      TransactionRecord refusal = findRefusal(server);
      try (Device device = Device.open(createStore(server), options)) {
        List<SavedTransaction> saved = resolveRefusal(refusal, device);
        return reportResult(saved, device.upload(TIMEOUT), new VerdictExplainer(server));
      }
    }
  }

  private TransactionRecord findRefusal(ServerClient server) {
    List<TransactionRecord> records =
        server.findTransactions(
            FindTransactionsRequest.newBuilder().setTransaction(TransactionIds.parse(id)).build());
    if (records.isEmpty()) {
      throw new NomadtreeException(ErrorCode.NOT_FOUND, "transaction " + id + " has no verdict");
    }
    TransactionRecord record = records.getFirst();
    if (record.hasResolution()) {
      throw new NomadtreeException(
          ErrorCode.NOT_FOUND,
          "transaction "
              + id
              + " is already resolved. "
              + new VerdictExplainer(server).explainResolution(record));
    }
    return record;
  }

  /** Returns an empty store whose base is the current snapshot. */
  private static MemoryStore createStore(ServerClient server) {
    ReadResponse root = server.readPage(ReadRequest.newBuilder().setPath("/").setDepth(0).build());
    MemoryStore store = new MemoryStore();
    store.writeEntries(
        DeviceState.newBuilder()
            .setWatermark(root.getTimestamp())
            .setEpoch(root.getEpoch())
            .build(),
        List.of());
    return store;
  }

  private int reportResult(
      List<SavedTransaction> saved, SyncResult result, VerdictExplainer explainer) {
    boolean areAllCommitted = true;
    for (int index = 0; index < result.verdicts().size(); index++) {
      Verdict verdict = result.verdicts().get(index);
      areAllCommitted &= verdict.getStatus() == VerdictStatus.COMMITTED;
      TransactionRecord record =
          TransactionRecord.newBuilder()
              .setTransaction(saved.get(index).transaction())
              .setVerdict(verdict)
              .build();
      spec.commandLine().getOut().println(explainer.explain(record));
    }
    if (result.pendingCount() > 0) {
      throw new NomadtreeException(
          ErrorCode.UNAVAILABLE,
          "%d of %d transactions got no verdict (%s); 'transactions inbox' shows what is unresolved"
              .formatted(result.pendingCount(), saved.size(), result.lastFailure()));
    }
    return areAllCommitted ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
