package io.nomadtree.server.office;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Hashes;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Hmac;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.InspectionResponse;
import io.nomadtree.server.proto.StoredTransaction;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import javax.crypto.Mac;
import org.jspecify.annotations.Nullable;

/**
 * Derives the transaction ID of a subject's idempotency key with the cluster's secret, so no other
 * subject can compute it before it is used. Thread-safe.
 */
final class IdempotencyKeys {
  private static final int SECRET_BYTES = 32;

  private record Secret(Hmac hmac, boolean mayHaveLegacyIds) {}

  private volatile @Nullable Secret secret;

  TransactionId deriveId(ClusterAccess cluster, String key) {
    // A subject can contain the separator, so its length comes first.
    Mac mac = loadSecret(cluster).hmac.createMac();
    mac.update(
        ByteBuffer.allocate(Integer.BYTES).putInt(cluster.principal().subject().length()).flip());
    return createId(mac.doFinal(encodeKey(cluster, key)));
  }

  /** A restore keeps the secret, and so this ID. No input of {@link #deriveId} is as short. */
  String deriveClusterId(ClusterAccess cluster) {
    return HexFormat.of().formatHex(loadSecret(cluster).hmac.createMac().doFinal(), 0, Long.BYTES);
  }

  /**
   * Returns the caller's transaction for {@code key} from a release that derived IDs without a
   * secret, or null. Any subject can have uploaded that ID.
   */
  @Nullable StoredTransaction findLegacyTransaction(ClusterAccess cluster, String key) {
    if (!loadSecret(cluster).mayHaveLegacyIds) {
      return null;
    }
    StoredTransaction stored =
        cluster.findTransaction(createId(Hashes.createSha256().digest(encodeKey(cluster, key))));
    return stored != null && stored.getAuthor().equals(cluster.principal().subject())
        ? stored
        : null;
  }

  Hmac loadHmac(ClusterAccess cluster) {
    return loadSecret(cluster).hmac;
  }

  private Secret loadSecret(ClusterAccess cluster) {
    Secret known = secret;
    if (known == null) {
      byte[] proposed = new byte[SECRET_BYTES];
      cluster.runtime().random().nextBytes(proposed);
      InspectionResponse response =
          cluster
              .getCalls()
              .callOwner(
                  NodeId.ROOT.placementKey(),
                  InspectionRequest.newBuilder()
                      .setIdempotencySecret(ByteString.copyFrom(proposed)));
      known =
          new Secret(
              new Hmac(response.getIdempotencySecret().toByteArray()),
              response.getMayHaveLegacyIds());
      secret = known;
    }
    return known;
  }

  private static byte[] encodeKey(ClusterAccess cluster, String key) {
    return (cluster.principal().subject() + "\n" + key).getBytes(StandardCharsets.UTF_8);
  }

  private static TransactionId createId(byte[] hash) {
    ByteBuffer bits = ByteBuffer.wrap(hash);
    return TransactionIds.create(bits.getLong() | 1, bits.getLong() | 1);
  }
}
