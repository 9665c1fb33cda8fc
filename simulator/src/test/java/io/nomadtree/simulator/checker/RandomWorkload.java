package io.nomadtree.simulator.checker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.nomadtree.client.Device;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.connection.Call;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.connection.Connection;
import io.nomadtree.client.store.DeviceState;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.client.sync.SyncResult;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Placement;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReadResponse;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.server.auth.Principal;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Runs a few devices of the real SDK on a small tree of an empty cluster, with random operations,
 * scopes and reads, and records everything: also every download and every replica's nodes.
 */
final class RandomWorkload {
  private static final Duration SYNC_TIMEOUT = Duration.ofMinutes(1);
  private static final List<Principal> PRINCIPALS =
      List.of(
          Principal.createAdministrator("office"),
          Principal.createAdministrator("warehouse"),
          Principal.createAdministrator("manager"),
          new Principal("rep", false, List.of("/c"), List.of("/a", "/d/a"), List.of("/b")));

  private final InMemoryHistory history = new InMemoryHistory();
  private final Random random;
  private final List<Client> clients;

  RandomWorkload(long seed, Function<Principal, ClientOptions> createOptions) {
    random = new Random(seed);
    clients =
        PRINCIPALS.stream()
            .map(principal -> new Client(principal, createOptions.apply(principal)))
            .toList();
  }

  /** Runs {@code stepCount} steps, drains the outboxes, and returns the history. */
  List<HistoryEvent> run(int stepCount) {
    Client office = clients.getFirst();
    try {
      office.device.transact(RandomWorkload::insertInitialTree);
      clients.forEach(Client::sync);
      for (int step = 0; step < stepCount; step++) {
        Client client = clients.get(random.nextInt(clients.size()));
        switch (random.nextInt(40)) {
          case 0, 1, 2, 3, 4 -> client.sync();
          case 5 -> client.upload();
          case 6 -> office.read();
          case 7 -> client.dismissRefusal(office);
          case 8 -> client.changeSubscriptions();
          default -> client.transact();
        }
      }
      clients.forEach(Client::sync);
      office.device.subscribe("/");
      office.sync();
    } finally {
      clients.forEach(client -> client.device.close());
    }
    return history.getEvents();
  }

  private static void insertInitialTree(TransactionBuilder transaction) {
    for (String name : RandomOperations.NAMES) {
      NodeId node = transaction.insert(NodeId.ROOT, name, Map.of("x", 2), Placement.SPREAD);
      transaction.insert(node, "a", Map.of("y", 2));
      transaction.ensure(node, "b");
    }
  }

  private String choosePath(int maxDepth) {
    return IntStream.range(0, random.nextInt(maxDepth + 1))
        .mapToObj(_ -> RandomOperations.NAMES.get(random.nextInt(RandomOperations.NAMES.size())))
        .collect(Collectors.joining("/", "/", ""));
  }

  private final class Client {
    private final MemoryStore store = new MemoryStore();
    private final RandomOperations operations = new RandomOperations(random);
    private final List<Long> watermarks = new ArrayList<>();
    private final DeviceRecorder recorder;
    private final Device device;

    Client(Principal principal, ClientOptions options) {
      recorder =
          history.openDevice(
              principal.subject(),
              Credentials.newBuilder()
                  .setAuthor(principal.subject())
                  .setAdministrator(principal.isAdministrator())
                  .addAllReadPaths(principal.readPaths())
                  .addAllWritePaths(principal.writePaths())
                  .addAllAddPaths(principal.addPaths())
                  .build());
      Connection connection = new DownloadRecordingConnection(options.connection(), recorder);
      device =
          Device.open(
              store, options.withConnection(connection).withRandom(new Random(random.nextLong())));
      device.subscribe("/");
    }

    void transact() {
      try {
        device.transact(operations::appendOperations);
      } catch (NomadtreeException _) {
        // The SDK rejected the random transaction and saved nothing.
      }
    }

    void upload() {
      SyncResult result = device.upload(SYNC_TIMEOUT);
      assertThat(result.isComplete()).as("upload: %s", result).isTrue();
    }

    void sync() {
      recorder.recordSyncStart(device.getSubscriptions());
      SyncResult result = device.sync(SYNC_TIMEOUT);
      assertThat(result.isComplete()).as("sync: %s", result).isTrue();
      DeviceState state = store.readState();
      List<Node> nodes = new ArrayList<>(List.of(store.findNode(NodeId.ROOT)));
      for (int i = 0; i < nodes.size(); i++) {
        nodes.addAll(store.getChildren(NodeId.of(nodes.get(i).getId())));
      }
      recorder.recordSyncEnd(state.getWatermark(), state.getScopeList(), nodes);
      watermarks.add(state.getWatermark());
    }

    void read() {
      ReadRequest.Builder request =
          ReadRequest.newBuilder().setPath(choosePath(1)).setMaxNodeCount(5);
      if (random.nextBoolean()) {
        request.setTimestamp(watermarks.get(random.nextInt(watermarks.size())));
      }
      if (random.nextBoolean()) {
        request.setDepth(random.nextInt(3));
      }
      ReadRecorder read = recorder.startRead(request.build());
      do {
        ReadResponse page = device.getServer().readPage(request.build());
        read.addPage(page);
        request.setPageToken(page.getNextPageToken());
      } while (!request.getPageToken().isEmpty());
    }

    /** Dismisses the oldest refusal, and lets the office do the same, so that one is refused. */
    void dismissRefusal(Client office) {
      List<TransactionRecord> refusals = device.getRefusals();
      if (!refusals.isEmpty() && !office.equals(this)) {
        TransactionId id = refusals.getFirst().getTransaction().getId();
        device.dismiss(id);
        office.device.dismiss(id, refusals);
      }
    }

    void changeSubscriptions() {
      List<Subscription> subscriptions = new ArrayList<>();
      for (int count = 1 + random.nextInt(3); count > 0; count--) {
        String path = choosePath(2);
        Subscription.Builder subscription = Subscription.newBuilder().setPath(path);
        if (random.nextInt(3) == 0) {
          subscription.setDepth(random.nextInt(3));
        }
        String exclusion = choosePath(2);
        if (random.nextInt(3) == 0 && !exclusion.equals("/")) {
          subscription.addExcludedPaths(path.equals("/") ? exclusion : path + exclusion);
        }
        subscriptions.add(subscription.build());
      }
      device.subscribe(subscriptions);
    }
  }

  private record DownloadRecordingConnection(Connection connection, DeviceRecorder recorder)
      implements Connection {
    @Override
    public void sync(Call call, SyncRequest request, Consumer<SyncFrame> frameConsumer)
        throws IOException {
      recorder.recordRequest(request);
      List<ByteString> chunks = new ArrayList<>();
      connection.sync(
          call,
          request,
          frame -> {
            if (frame.hasVerdicts()) {
              recorder.recordVerdicts(frame.getVerdicts());
            } else if (frame.hasChunk()) {
              chunks.add(frame.getChunk());
            } else if (frame.hasEnd()) {
              chunks.forEach(
                  chunk ->
                      recorder.recordDownload(frame.getEnd().getWatermark(), Chunks.decode(chunk)));
            }
            frameConsumer.accept(frame);
          });
    }

    @Override
    public <T extends Message> T send(
        Call call, String path, Message request, Parser<T> replyParser) throws IOException {
      return connection.send(call, path, request, replyParser);
    }

    @Override
    public void close() {
      connection.close();
    }
  }
}
