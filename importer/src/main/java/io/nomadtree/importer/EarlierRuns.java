package io.nomadtree.importer;

import io.nomadtree.client.ServerClient;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.FindTransactionsResponse;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/**
 * Looks up the transactions that earlier runs of a part have uploaded. Without the administrator
 * role, it finds only the bases of the token's own subject. Thread-safe.
 */
record EarlierRuns(ServerClient server) {
  /** Returns the base of the transaction {@code id}, if it has a verdict. */
  OptionalLong findBase(TransactionId id) {
    return findBase(
        FindTransactionsRequest.newBuilder().setTransaction(id).setBaseOnly(true), _ -> true);
  }

  /** Returns the base of the transaction {@code id}, if a restore has replayed it. */
  OptionalLong findReplayedBase(TransactionId id) {
    return findBase(FindTransactionsRequest.newBuilder().setTransaction(id), Verdict::hasClaim);
  }

  private OptionalLong findBase(
      FindTransactionsRequest.Builder request, Predicate<Verdict> condition) {
    return findPage(request).getRecordsList().stream()
        .filter(record -> condition.test(record.getVerdict()))
        .mapToLong(record -> record.getTransaction().getBase())
        .findFirst();
  }

  /**
   * Returns the first odd key, in a sequence derived from {@code inputHash}, whose transaction has
   * no verdict. A run that repeats one that a restore has lost thus gets the key of that run.
   * Without the administrator role the key is random.
   *
   * <p>If two runs select one key, their bases differ unless they have the same snapshot. So a
   * later run gets {@code ID_REUSED}, and never the verdict of an earlier one.
   *
   * @param firstTransactionId maps a key to the ID of the first transaction that the run uploads
   */
  long selectUnusedKey(long inputHash, LongFunction<TransactionId> firstTransactionId) {
    for (long index = 0; ; index++) {
      long key = new Hasher().addLong(inputHash).addLong(index).computeLong() | 1;
      Optional<FindTransactionsResponse> page =
          findPageIfAuthorized(
              FindTransactionsRequest.newBuilder().setTransaction(firstTransactionId.apply(key)));
      if (page.isEmpty()) {
        return new SecureRandom().nextLong() | 1;
      }
      if (page.get().getRecordsCount() == 0) {
        return key;
      }
    }
  }

  private FindTransactionsResponse findPage(FindTransactionsRequest.Builder request) {
    return findPageIfAuthorized(request).orElse(FindTransactionsResponse.getDefaultInstance());
  }

  private Optional<FindTransactionsResponse> findPageIfAuthorized(
      FindTransactionsRequest.Builder request) {
    try {
      return Optional.of(server.findTransactionPage(request.build()));
    } catch (NomadtreeException e) {
      if (e.getCode() == ErrorCode.NOT_AUTHORIZED) {
        return Optional.empty();
      }
      throw e;
    }
  }
}
