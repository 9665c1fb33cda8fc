package io.nomadtree.server.auth;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.nomadtree.server.proto.TokenEndingList;
import io.nomadtree.server.proto.TokenEndingMessage;
import io.nomadtree.server.runtime.DurableFiles;
import io.nomadtree.server.runtime.Transport;
import io.nomadtree.server.storage.Messages;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Prepares a node's {@link EndedTokens} for an outage of all shards. It refreshes the copy also
 * without requests, stores it, and while no shard answers asks the other nodes for a newer one. It
 * has a thread of its own, because it waits for the disk.
 */
public final class TokenEndingReplicator implements Transport.Receiver, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TokenEndingReplicator.class);
  private static final String FILE_NAME = "token-endings";
  private static final long INTERVAL_MILLIS = EndedTokens.LEASE_MILLIS / 4;

  private final EndedTokens tokens;
  private final Path file;
  private final Transport transport;
  private final Supplier<List<Integer>> peerNodeIds;
  private final ScheduledExecutorService executor =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().name("token-endings").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());
  private long storedDigest;
  private boolean hasWriteFailed;

  public TokenEndingReplicator(
      EndedTokens tokens,
      Path dataDirectory,
      Transport transport,
      Supplier<List<Integer>> peerNodeIds) {
    this.tokens = tokens;
    file = dataDirectory.resolve(FILE_NAME);
    this.transport = transport;
    this.peerNodeIds = peerNodeIds;
  }

  /** Call it before the node accepts requests. */
  public void start() {
    loadCopy();
    transport.setReceiver(Transport.Channel.TOKEN_ENDINGS, this);
    var _ =
        executor.scheduleWithFixedDelay(
            this::refreshCopy, 0, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    executor.close();
  }

  @Override
  public void onMessage(int senderNodeId, ByteString message) {
    executor.execute(
        () -> handleMessage(senderNodeId, Messages.parse(TokenEndingMessage.parser(), message)));
  }

  @Override
  public void onDisconnect(int peerNodeId) {}

  private void refreshCopy() {
    var _ = tokens.refreshCopy().thenRunAsync(this::storeCopy, executor);
    if (!tokens.hasLease()) {
      TokenEndingMessage query =
          TokenEndingMessage.newBuilder()
              .setQuery(tokens.getList().toBuilder().clearEndings().clearRevokedSubjects())
              .build();
      peerNodeIds.get().forEach(nodeId -> sendMessage(nodeId, query));
    }
  }

  private void handleMessage(int senderNodeId, TokenEndingMessage message) {
    TokenEndingList own = tokens.getList();
    if (message.hasCopy()) {
      tokens.adoptList(message.getCopy());
      storeCopy();
    } else if (own.getDigest() != message.getQuery().getDigest()
        && own.getTimestamp() > message.getQuery().getTimestamp()) {
      sendMessage(senderNodeId, TokenEndingMessage.newBuilder().setCopy(own).build());
    }
  }

  private void sendMessage(int nodeId, TokenEndingMessage message) {
    transport.send(nodeId, Transport.Channel.TOKEN_ENDINGS, message);
  }

  private void loadCopy() {
    try {
      if (Files.exists(file)) {
        tokens.adoptList(TextFormat.parse(Files.readString(file), TokenEndingList.class));
        storedDigest = tokens.getList().getDigest();
      }
    } catch (IOException e) {
      LOGGER.error(
          "Cannot read {}; a shard or another node will replace it: {}", file, e.toString());
    }
  }

  private void storeCopy() {
    TokenEndingList list = tokens.getList();
    if (list.getDigest() == storedDigest) {
      return;
    }
    try {
      DurableFiles.writeSecretFile(file, TextFormat.printer().printToString(list));
      storedDigest = list.getDigest();
      hasWriteFailed = false;
    } catch (IOException e) {
      if (!hasWriteFailed) {
        LOGGER.error("Cannot write {}; each refresh will try again: {}", file, e.toString());
      }
      hasWriteFailed = true;
    }
  }
}
