package io.nomadtree.server.download;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.nomadtree.core.Hashes;
import io.nomadtree.core.Limits;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.SubscriptionList;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.ValuePiece;
import io.nomadtree.server.proto.CachedValuesRequest;
import io.nomadtree.server.proto.CursorState;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.rpc.Futures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Loads the values that one sync names by their digests, and stores those of its next cursor. They
 * are in the {@link ValueCache} of the node that leads the store's home shard, so that all nodes
 * find them. This node's own cache has copies, and stands in while that shard is unavailable. Its
 * steps run one after another.
 */
public final class NamedValues {
  /** The heap of a parsed scope and its tasks, for each byte of a value. */
  private static final int HEAP_BYTES_PER_BYTE = 12;

  /** A scope has an object and a map for each name of a path, however short the name is. */
  private static final int HEAP_BYTES_PER_NAME = 256;

  private final ReadServices services;
  private final String subject;
  private final SyncRequest request;
  private final LongConsumer memoryReserver;
  private final Map<ByteString, ValuePiece> valuesByDigest = new HashMap<>(0);
  private boolean hasUnsentPiece;

  /**
   * {@code memoryReserver} gets the heap that a value will take, and throws if that is not free.
   */
  public NamedValues(
      ReadServices services, String subject, SyncRequest request, LongConsumer memoryReserver) {
    this.services = services;
    this.subject = subject;
    this.request = request;
    this.memoryReserver = memoryReserver;
    hasUnsentPiece = request.hasPiece();
  }

  /** Completes with the signed cursor, or fails with {@link MissingValueException}. */
  public CompletableFuture<ByteString> loadCursor() {
    ByteString digest = request.getCursorDigest();
    return digest.isEmpty()
        ? CompletableFuture.completedFuture(request.getCursor())
        : loadValue(digest);
  }

  /** Completes with the value of {@code digest}, or fails with {@link MissingValueException}. */
  public CompletableFuture<ByteString> loadValue(ByteString digest) {
    return load(digest).thenApply(_ -> requireValue(digest));
  }

  /** Loads what {@link #getSubscriptions} and {@link #expandCursor} need. */
  public CompletableFuture<Void> loadScopes(CursorState cursor) {
    return load(
        request.getSubscriptionsDigest(), cursor.getScopeDigest(), cursor.getAnchorsDigest());
  }

  private CompletableFuture<Void> load(ByteString... digests) {
    List<ByteString> missingDigests = new ArrayList<>(0);
    for (ByteString digest : digests) {
      if (!digest.isEmpty() && !valuesByDigest.containsKey(digest)) {
        ValueCache.checkDigest("a digest of the request", digest);
        ValuePiece value = services.values().find(subject, digest);
        valuesByDigest.put(digest, value);
        if (!value.getIsLast()) {
          missingDigests.add(digest);
        }
      }
    }
    if (missingDigests.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    CachedValuesRequest.Builder call =
        CachedValuesRequest.newBuilder().setSubject(subject).addAllDigests(missingDigests);
    if (hasUnsentPiece) {
      hasUnsentPiece = false;
      call.addPieces(request.getPiece());
    }
    return callHome(call.build()).thenAcceptAsync(this::addValues, services.executor());
  }

  private CompletableFuture<List<ValuePiece>> callHome(CachedValuesRequest call) {
    return services
        .router()
        .callOwner(request.getHomeKey(), ShardRequest.newBuilder().setCachedValues(call))
        .handle(
            (response, failure) -> {
              if (failure == null) {
                return response.getCachedValues().getValuesList();
              }
              NomadtreeException error = Futures.toError(failure);
              if (!Futures.isShardUnavailable(error)) {
                throw error;
              }
              return services.values().handleRequest(call).getValuesList();
            });
  }

  private void addValues(List<ValuePiece> values) {
    for (ValuePiece value : values) {
      valuesByDigest.put(value.getDigest(), value);
      if (value.getIsLast()) {
        services.values().addPiece(subject, value);
      }
    }
  }

  private ByteString requireValue(ByteString digest) {
    ValuePiece value = Objects.requireNonNull(valuesByDigest.get(digest));
    if (!value.getIsLast()) {
      throw new MissingValueException(value);
    }
    memoryReserver.accept((long) HEAP_BYTES_PER_BYTE * value.getContent().size());
    return value.getContent();
  }

  /**
   * Returns the requested subscriptions and reserves their scope, or throws {@link
   * MissingValueException}.
   */
  List<Subscription> getSubscriptions() {
    List<Subscription> subscriptions =
        request.getSubscriptionsDigest().isEmpty()
            ? request.getSubscriptionsList()
            : parseSubscriptions(request.getSubscriptionsDigest());
    long scopeBytes = 0;
    for (Subscription subscription : subscriptions) {
      scopeBytes += ScopeMemory.estimateHeapBytes(subscription, HEAP_BYTES_PER_NAME);
    }
    memoryReserver.accept(scopeBytes);
    return subscriptions;
  }

  /**
   * Returns {@code cursor} with its anchors, or else with its scope, from which a download resolves
   * the names again. Throws {@link MissingValueException} if neither is cached.
   */
  @Nullable CursorState expandCursor(@Nullable CursorState cursor) {
    if (cursor == null || cursor.getScopeDigest().isEmpty()) {
      return cursor;
    }
    ValuePiece anchors = valuesByDigest.get(cursor.getAnchorsDigest());
    CursorState.Builder expanded = cursor.toBuilder();
    return (anchors != null && anchors.getIsLast()
            ? expanded.setAnchors(requireValue(anchors.getDigest()))
            : expanded
                .clearRequestDigest()
                .addAllScope(parseSubscriptions(cursor.getScopeDigest())))
        .build();
  }

  private List<Subscription> parseSubscriptions(ByteString digest) {
    try {
      return SubscriptionList.parseFrom(requireValue(digest)).getSubscriptionsList();
    } catch (InvalidProtocolBufferException e) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED,
          "the value of subscriptions_digest is not a SubscriptionList: " + e.getMessage(),
          e);
    }
  }

  /**
   * Caches those of {@code contents} that are within the limit, without waiting, and returns the
   * digests of all.
   */
  List<ByteString> storeValues(ByteString... contents) {
    List<ByteString> digests = Stream.of(contents).map(Hashes::computeSha256).toList();
    CachedValuesRequest.Builder call = CachedValuesRequest.newBuilder().setSubject(subject);
    for (int i = 0; i < contents.length; i++) {
      if (contents[i].size() <= Limits.MAX_NAMED_VALUE_BYTES
          && !services.values().find(subject, digests.get(i)).getIsLast()) {
        call.addPieces(
            ValuePiece.newBuilder()
                .setDigest(digests.get(i))
                .setContent(contents[i])
                .setIsLast(true));
      }
    }
    if (call.getPiecesCount() > 0) {
      call.getPiecesList().forEach(piece -> services.values().addPiece(subject, piece));
      var _ = callHome(call.build());
    }
    return digests;
  }
}
