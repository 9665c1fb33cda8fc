package io.nomadtree.server.warmup;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import io.nomadtree.core.Limits;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErasureState;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.SyncEnd;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A device that discards its downloads. The SDK would cost more CPU time, and more compilation,
 * than the node that it warms up. Not thread-safe.
 */
final class SampleDevice {
  private final SampleConnection connection;
  private final String token;
  private final long storeSecret = ThreadLocalRandom.current().nextLong();
  private final SyncRequest.Builder request;
  private String homeAddress = "";
  private long watermark;
  private long lastNonce;

  SampleDevice(
      SampleConnection connection, String token, long homeKey, List<Subscription> subscriptions) {
    this.connection = connection;
    this.token = token;
    request =
        SyncRequest.newBuilder()
            .setProtocolVersion(Limits.PROTOCOL_VERSION)
            .setHomeKey(homeKey)
            .setRulesDigest(0)
            .setErasures(ErasureState.getDefaultInstance())
            .setTimeoutMillis(SampleConnection.TIMEOUT_MILLIS)
            .addAllSubscriptions(subscriptions);
  }

  long getWatermark() {
    return watermark;
  }

  /** Queues an empty transaction for the next sync. */
  SampleTransaction beginTransaction(String label, String businessKey) {
    int pendingCount = request.getTransactionsCount();
    Transaction.Builder transaction =
        request
            .addTransactionsBuilder()
            .setBase(watermark)
            .setEpoch(request.getEpoch())
            .setStoreSecret(storeSecret)
            .setPredecessorNonce(lastNonce)
            .setPendingPredecessorCount(pendingCount);
    lastNonce = ThreadLocalRandom.current().nextLong() | 1;
    transaction.getIdBuilder().setHomeKey(request.getHomeKey()).setNonce(lastNonce);
    transaction
        .getMetadataBuilder()
        .setLabel(label)
        .setBusinessKey(businessKey)
        .setDeviceTimeMillis(System.currentTimeMillis());
    return new SampleTransaction(transaction);
  }

  /** Makes the next download cover the whole scope. */
  void resetCursor() {
    request.setCursor(ByteString.EMPTY);
  }

  /** Replaces the subscriptions of the next sync. */
  void subscribe(List<Subscription> subscriptions) {
    request.clearSubscriptions().addAllSubscriptions(subscriptions);
  }

  /** Uploads the queued transactions and keeps them, as if the reply were lost. */
  void syncWithoutReply() throws IOException, InterruptedException {
    var _ = postSync();
  }

  /** Returns the verdicts of the queued transactions, which stay queued if it throws. */
  List<Verdict> sync() throws IOException, InterruptedException {
    CodedInputStream reply = CodedInputStream.newInstance(postSync());
    List<Verdict> verdicts = new ArrayList<>();
    while (true) {
      SyncFrame frame =
          reply.readMessage(SyncFrame.parser(), ExtensionRegistryLite.getEmptyRegistry());
      verdicts.addAll(frame.getVerdicts().getVerdictsList());
      if (frame.getVerdicts().hasRules()) {
        request.setRulesDigest(frame.getVerdicts().getRules().getDigest());
      }
      if (frame.hasError()) {
        throw new NomadtreeException(frame.getError());
      } else if (frame.hasEnd()) {
        SyncEnd end = frame.getEnd();
        watermark = end.getWatermark();
        homeAddress = end.getHomeAddress();
        request.clearTransactions().clearUnresolvedNonces();
        request.setCursor(end.getCursor()).setEpoch(end.getEpoch());
        for (Verdict verdict : verdicts) {
          if (verdict.getStatus() != VerdictStatus.COMMITTED) {
            request.addUnresolvedNonces(verdict.getTransaction().getNonce());
          }
        }
        return verdicts;
      }
    }
  }

  private byte[] postSync() throws IOException, InterruptedException {
    request.setMinimumWatermark(watermark).setOldestBase(watermark);
    return connection.postSync(homeAddress, token, request.build());
  }
}
