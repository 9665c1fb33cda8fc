package io.nomadtree.server.rules;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Hashes;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.Metadata;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.RuleSet;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Value;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Hmac;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.StoredRules;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.shard.TransactionStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import javax.crypto.Mac;
import org.jspecify.annotations.Nullable;

/**
 * The transactions with which {@code /v1/rules/set} writes {@link RuleParser#NODE}. Until the first
 * rules exist, any writer of the root can imitate one. So each is signed with the cluster's secret.
 * One of release 0.4.0 has no signature, and only the grants of its upload identify it.
 */
public final class RuleCommits {
  public static final String VERSION_FIELD = "version";
  public static final String DOCUMENT_FIELD = "document";

  private static final String LABEL = "rules";
  private static final int SIGNATURE_BYTES = 16;

  private RuleCommits() {}

  public static Metadata createMetadata(TransactionId id, String document, Hmac secret) {
    ByteString hash = hashDocument(document);
    return Metadata.newBuilder()
        .setLabel(LABEL)
        .setRequestHash(hash)
        .setBusinessKey(computeSignature(id, hash, secret))
        .build();
  }

  public static ByteString hashDocument(String document) {
    return ByteString.copyFrom(Hashes.createSha256().digest(document.getBytes(UTF_8)));
  }

  static boolean isSigned(StoredTransaction stored, Hmac secret) {
    Transaction transaction = TransactionStore.parseTransaction(stored);
    Metadata metadata = transaction.getMetadata();
    return metadata
        .getBusinessKey()
        .equals(computeSignature(transaction.getId(), metadata.getRequestHash(), secret));
  }

  /** The input of an idempotency key starts with a length, which is never negative. */
  private static String computeSignature(TransactionId id, ByteString documentHash, Hmac secret) {
    Mac mac = secret.createMac();
    mac.update(
        ByteBuffer.allocate(Integer.BYTES + 2 * Long.BYTES)
            .putInt(-1)
            .putLong(id.getHomeKey())
            .putLong(id.getNonce())
            .flip());
    return HexFormat.of().formatHex(mac.doFinal(documentHash.toByteArray()), 0, SIGNATURE_BYTES);
  }

  /**
   * Returns the rules that {@code stored} has committed with {@code verdict}. Returns null for
   * another kind of transaction, and for a pruned one. It does not check who has made it.
   */
  public static @Nullable StoredRules parseRules(StoredTransaction stored, Verdict verdict) {
    if (verdict.getStatus() != VerdictStatus.COMMITTED) {
      return null;
    }
    Transaction transaction = TransactionStore.parseTransaction(stored);
    Metadata metadata = transaction.getMetadata();
    // An administrator's retry of an imitation has its metadata.
    if (!metadata.getLabel().equals(LABEL) || Resolutions.isRetry(transaction)) {
      return null;
    }
    Value version = findWrittenValue(transaction, VERSION_FIELD);
    String document = findWrittenValue(transaction, DOCUMENT_FIELD).getText();
    if (!version.hasDecimal() || !metadata.getRequestHash().equals(hashDocument(document))) {
      return null;
    }
    RuleSet.Builder rules;
    try {
      Arguments json = new Arguments(Json.parse(document.getBytes(UTF_8)), "the rules");
      rules = RuleParser.parseRules(json.getList("rules")).toBuilder();
    } catch (IOException | NomadtreeException _) {
      // The request commits no such document.
      return null;
    }
    rules
        .setVersion(Values.toNumber(version).intValue())
        .setCommit(
            CommittedOperation.newBuilder()
                .setTransaction(transaction.getId())
                .setOperationIndex(transaction.getOperationsCount() - 1)
                .setCommitTimestamp(verdict.getTimestamp())
                .setKind(OperationKind.SET)
                .setNode(RuleParser.NODE.toBytes())
                .setAuthor(stored.getAuthor()));
    return StoredRules.newBuilder().setRules(rules).setDocument(document).build();
  }

  private static Value findWrittenValue(Transaction transaction, String field) {
    for (Operation operation : transaction.getOperationsList()) {
      if (operation.getSet().getField().equals(field)
          && operation.getSet().getNode().equals(RuleParser.NODE.toBytes())) {
        return operation.getSet().getValue();
      }
    }
    return Values.ABSENT;
  }

  /** Completes once every shard has {@code rules}, or a later version. */
  public static CompletableFuture<Void> installRules(ShardRouter router, StoredRules rules) {
    return router
        .callAll(
            ShardRequest.newBuilder()
                .setInspection(InspectionRequest.newBuilder().setInstallRules(rules)))
        .thenAccept(_ -> {});
  }
}
