package io.nomadtree.server.rpc;

import com.google.protobuf.InvalidProtocolBufferException;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.proto.ClientSequence;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Extends the order of each group's {@link CallSequencer} to the link from a client. */
public final class ClientSequences {
  private static final int MAX_LENGTH = 1 << 18;

  private ClientSequences() {}

  /**
   * Completes with the encoding of a new sequence number from each group whose leader answers, and
   * fails if none does. So a revocation still reaches the other shards during the outage of one.
   */
  public static CompletableFuture<String> issueSequence(
      ShardRouter router, List<Integer> groupIds) {
    ShardRequest.Builder request = ShardRequest.newBuilder().setIssueSequence(true);
    List<CompletableFuture<ShardResponse>> calls =
        groupIds.stream().map(id -> router.call(id, request)).toList();
    return Futures.collect(calls)
        .handle(
            (_, _) -> {
              ClientSequence.Builder sequence = ClientSequence.newBuilder();
              boolean hasAnswer = calls.stream().anyMatch(call -> !call.isCompletedExceptionally());
              for (int index = 0; index < groupIds.size(); index++) {
                CompletableFuture<ShardResponse> call = calls.get(index);
                // Without any answer, join throws the first error.
                if (!hasAnswer || !call.isCompletedExceptionally()) {
                  sequence.putSequencesByGroupId(groupIds.get(index), call.join().getSequence());
                }
              }
              return Base64.getUrlEncoder().encodeToString(sequence.build().toByteArray());
            });
  }

  /** Rejects a request whose late copy would undo a later revocation or creation. */
  public static void requireSequence(String sequence, String target) {
    if (sequence.isEmpty()) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED,
          "this request needs a \"sequence\"; get one by posting {\"target\":\"%s\"} to /v1/sequence"
              .formatted(target));
    }
  }

  /** Returns a request that runs only under {@code sequence}, unless that is empty. */
  public static ShardRequest.Builder createRequest(String sequence) {
    ShardRequest.Builder request = ShardRequest.newBuilder();
    if (sequence.length() > MAX_LENGTH) {
      throw createMalformed();
    }
    try {
      return sequence.isEmpty()
          ? request
          : request.setClientSequence(
              ClientSequence.parseFrom(Base64.getUrlDecoder().decode(sequence)));
    } catch (InvalidProtocolBufferException | IllegalArgumentException _) {
      throw createMalformed();
    }
  }

  private static NomadtreeException createMalformed() {
    return new NomadtreeException(
        ErrorCode.MALFORMED, "\"sequence\" is not a result of /v1/sequence");
  }
}
