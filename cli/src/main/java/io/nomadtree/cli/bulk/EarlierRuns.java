package io.nomadtree.cli.bulk;

import io.nomadtree.client.ServerClient;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.FindTransactionsResponse;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.VerdictStatus;
import java.util.OptionalLong;

/**
 * Looks up the transactions that earlier runs of a part have uploaded. The search needs the
 * administrator role, so with another token it finds nothing. Thread-safe.
 */
record EarlierRuns(ServerClient server) {
  /** Returns the base of the transaction {@code id}, if it has a verdict. */
  OptionalLong findBase(TransactionId id) {
    return findPage(FindTransactionsRequest.newBuilder().setTransaction(id))
        .getRecordsList()
        .stream()
        .mapToLong(record -> record.getTransaction().getBase())
        .findFirst();
  }

  /**
   * Returns whether the first commit with {@code businessKey} above {@code timestamp} has a base
   * below it.
   */
  boolean hasCommitAcross(String businessKey, long timestamp) {
    FindTransactionsRequest.Builder request =
        FindTransactionsRequest.newBuilder()
            .setBusinessKey(businessKey)
            .setAfterTimestamp(timestamp)
            .setMaxRecordCount(1);
    FindTransactionsResponse page;
    do {
      page = findPage(request);
      for (TransactionRecord record : page.getRecordsList()) {
        if (record.getVerdict().getStatus() == VerdictStatus.COMMITTED) {
          return record.getTransaction().getBase() < timestamp;
        }
        request.setAfterTimestamp(record.getVerdict().getTimestamp());
      }
    } while (page.getHasMore());
    return false;
  }

  private FindTransactionsResponse findPage(FindTransactionsRequest.Builder request) {
    try {
      return server.findTransactionPage(request.build());
    } catch (NomadtreeException e) {
      if (e.getCode() == ErrorCode.NOT_AUTHORIZED) {
        return FindTransactionsResponse.getDefaultInstance();
      }
      throw e;
    }
  }
}
