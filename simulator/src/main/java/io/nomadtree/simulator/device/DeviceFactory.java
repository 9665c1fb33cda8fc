package io.nomadtree.simulator.device;

import com.dynatrace.hash4j.hashing.Hashing;
import io.nomadtree.client.ServerClient;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.connection.Clock;
import io.nomadtree.client.connection.Connection;
import io.nomadtree.client.connection.OkHttpConnection;
import io.nomadtree.client.store.DeviceStore;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.VerdictBatch;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.simulator.checker.Credentials;
import io.nomadtree.simulator.checker.DeviceRecorder;
import io.nomadtree.simulator.checker.HistoryRecorder;
import io.nomadtree.simulator.plan.RandomStream;
import io.nomadtree.simulator.store.CompactStore;
import io.nomadtree.simulator.store.DownloadCache;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Opens the clients of one process. Each has its own connection and token, is recorded in the
 * history, and draws its IDs from the seed and its name, which must be unique. Thread-safe.
 */
public final class DeviceFactory {
  private final HistoryRecorder history;
  private final List<String> urls;
  private final @Nullable Path caFile;
  private final Function<Principal, String> getToken;
  private final long seed;
  private final DownloadCache downloadCache = new DownloadCache();

  public DeviceFactory(
      HistoryRecorder history,
      List<String> urls,
      @Nullable Path caFile,
      Function<Principal, String> getToken,
      long seed) {
    this.history = history;
    this.urls = urls;
    this.caFile = caFile;
    this.getToken = getToken;
    this.seed = seed;
  }

  public CompactStore createCompactStore() {
    return new CompactStore(downloadCache);
  }

  public Connection createConnection() {
    return caFile == null ? new OkHttpConnection() : OkHttpConnection.createTrusting(caFile);
  }

  /** Opens a device that is named after {@code principal}, with an empty compact store. */
  public SimulatedDevice openDevice(Principal principal) {
    return openDevice(principal.subject(), principal, createCompactStore(), createConnection());
  }

  public SimulatedDevice openDevice(
      String name, Principal principal, DeviceStore store, Connection connection) {
    DeviceRecorder recorder = history.openDevice(name, toCredentials(principal));
    ClientOptions options =
        createOptions(name, principal, new RecordingConnection(connection, recorder));
    return new SimulatedDevice(name, store, options, recorder);
  }

  public Auditor openAuditor(String name) {
    return openAuditor(name, Principal.createAdministrator(name));
  }

  public Auditor openAuditor(String name, Principal principal) {
    return new Auditor(
        new ServerClient(createOptions(name, principal, createConnection())),
        history.openDevice(name, toCredentials(principal)));
  }

  /** Records an administrator's transaction that the server made, and that no device has seen. */
  public void recordOnlineCommit(TransactionId id) {
    Principal reader = Principal.createAdministrator("online-commit-reader");
    TransactionRecord record;
    try (ServerClient client =
        new ServerClient(createOptions(reader.subject(), reader, createConnection()))) {
      record =
          client
              .findTransactions(FindTransactionsRequest.newBuilder().setTransaction(id).build())
              .getFirst();
    }
    DeviceRecorder recorder =
        history.openDevice(
            TransactionIds.format(id),
            toCredentials(Principal.createAdministrator(record.getAuthor())));
    recorder.recordRequest(
        SyncRequest.newBuilder()
            .setHomeKey(id.getHomeKey())
            .addTransactions(record.getTransaction())
            .build());
    recorder.recordVerdicts(VerdictBatch.newBuilder().addVerdicts(record.getVerdict()).build());
  }

  private ClientOptions createOptions(String name, Principal principal, Connection connection) {
    String token = getToken.apply(principal);
    long nameHash = Hashing.komihash5_0().hashCharsToLong(name);
    Random random = Random.from(RandomStream.IDENTITY.createRandom(seed, nameHash));
    return new ClientOptions(() -> urls, () -> token, connection, Clock.SYSTEM, random);
  }

  public static Credentials toCredentials(Principal principal) {
    return Credentials.newBuilder()
        .setAuthor(principal.subject())
        .setAdministrator(principal.isAdministrator())
        .addAllReadPaths(principal.readPaths())
        .addAllWritePaths(principal.writePaths())
        .addAllAddPaths(principal.addPaths())
        .build();
  }
}
