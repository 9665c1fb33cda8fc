package io.nomadtree.server.erasure;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.nomadtree.server.proto.PurgeMessage;
import io.nomadtree.server.replication.Replication;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.runtime.Environment;
import io.nomadtree.server.runtime.Scheduler;
import io.nomadtree.server.runtime.Transport;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes overwritten data from one node's files and caches, when the root's leader asks for it. It
 * also carries that leader's messages. Thread-safe.
 */
public final class NodePurger {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodePurger.class);

  private final int nodeId;
  private final Environment environment;
  private final Transport transport;
  private final Replication replication;
  private final IntPredicate isShard;
  private final Runnable cacheCleaner;
  private final Scheduler scheduler;

  private volatile BiConsumer<Integer, PurgeMessage> answerListener = (_, _) -> {};

  // Confined to the scheduler.
  private long mark;
  private boolean isRunning;
  private long generation;
  private String waitingFor = "";

  /** The stores for which {@link #mark} is purged, or null. */
  private @Nullable List<String> purgedStores;

  public NodePurger(
      int nodeId,
      Environment environment,
      Transport transport,
      Replication replication,
      IntPredicate isShard,
      Runnable cacheCleaner) {
    this.isShard = isShard;
    this.nodeId = nodeId;
    this.environment = environment;
    this.transport = transport;
    this.replication = replication;
    this.cacheCleaner = cacheCleaner;
    scheduler = environment.createScheduler("purge");
    transport.setReceiver(Transport.Channel.PURGE, new MessageReceiver());
  }

  void clearCaches() {
    cacheCleaner.run();
  }

  /** The answer goes to the listener of the last call, on any thread. */
  void requestPurge(
      int targetNodeId, PurgeMessage request, BiConsumer<Integer, PurgeMessage> listener) {
    answerListener = listener;
    sendMessage(targetNodeId, request);
  }

  private void sendMessage(int targetNodeId, PurgeMessage message) {
    if (targetNodeId == nodeId) {
      receiveMessage(nodeId, message);
    } else {
      transport.send(targetNodeId, Transport.Channel.PURGE, message);
    }
  }

  private void receiveMessage(int senderNodeId, PurgeMessage message) {
    if (message.getIsAnswer()) {
      answerListener.accept(senderNodeId, message);
      return;
    }
    Futures.onComplete(
        CompletableFuture.supplyAsync(replication::listStoreNames, environment.getBulkPool()),
        scheduler,
        stores -> answerRequest(senderNodeId, message, stores),
        _ -> {});
  }

  /**
   * A snapshot or a split gives the node a new store, whose files can come from before the purge.
   */
  private void answerRequest(int senderNodeId, PurgeMessage request, List<String> stores) {
    boolean isPurged = mark >= request.getMark() && stores.equals(purgedStores);
    if (!isPurged && !isRunning) {
      startPurge(Math.max(mark, request.getMark()), stores);
    }
    String reason = waitingFor.isEmpty() ? "the compaction of its files" : waitingFor;
    sendMessage(
        senderNodeId,
        request.toBuilder()
            .setIsAnswer(true)
            .setWaitingFor(isPurged ? "" : reason)
            .setGeneration(generation)
            .build());
  }

  private void startPurge(long newMark, List<String> stores) {
    mark = newMark;
    isRunning = true;
    purgedStores = null;
    generation = environment.nextRandomLong();
    Futures.onComplete(
        replication.purgeFiles(
            (groupId, store) -> !isShard.test(groupId) || PurgePreparer.readMark(store) >= newMark),
        scheduler,
        _ -> {
          clearCaches();
          isRunning = false;
          waitingFor = "";
          purgedStores = stores;
        },
        error -> {
          isRunning = false;
          waitingFor = String.valueOf(error.getMessage());
        });
  }

  private final class MessageReceiver implements Transport.Receiver {
    @Override
    public void onMessage(int senderNodeId, ByteString message) {
      try {
        receiveMessage(senderNodeId, PurgeMessage.parseFrom(message));
      } catch (InvalidProtocolBufferException e) {
        LOGGER.warn("Dropping a malformed message from node {}: {}", senderNodeId, e.getMessage());
      }
    }

    @Override
    public void onDisconnect(int peerNodeId) {}
  }
}
