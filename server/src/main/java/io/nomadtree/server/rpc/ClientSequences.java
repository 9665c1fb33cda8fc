package io.nomadtree.server.rpc;

import com.google.protobuf.InvalidProtocolBufferException;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.proto.ClientSequence;
import io.nomadtree.server.proto.ShardRequest;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Extends the order of each group's {@link CallSequencer} to the link from a client. */
public final class ClientSequences {
  private static final int MAX_LENGTH = 1 << 18;

  private ClientSequences() {}

  /** Completes with the encoding of a new sequence number from the leader of each group. */
  public static CompletableFuture<String> issueSequence(
      ShardRouter router, List<Integer> groupIds) {
    ShardRequest.Builder request = ShardRequest.newBuilder().setIssueSequence(true);
    return Futures.collect(groupIds.stream().map(id -> router.call(id, request)).toList())
        .thenApply(
            responses -> {
              ClientSequence.Builder sequence = ClientSequence.newBuilder();
              for (int index = 0; index < groupIds.size(); index++) {
                sequence.putSequencesByGroupId(
                    groupIds.get(index), responses.get(index).getSequence());
              }
              return Base64.getUrlEncoder().encodeToString(sequence.build().toByteArray());
            });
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
