package io.nomadtree.bench.nomadtree;

import static io.nomadtree.bench.workload.Checks.RESENT_UPLOAD_COUNT;
import static io.nomadtree.bench.workload.Checks.checkEqual;

import com.google.protobuf.ByteString;
import io.nomadtree.bench.workload.LoadDriver;
import io.nomadtree.bench.workload.Workers;
import io.nomadtree.bench.workload.Workload;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Verdict;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;

/**
 * The checks after a run. Each throws if the cluster's answers are wrong.
 *
 * @param firstRetainedIndex the history of earlier syncs can have been pruned
 */
record RunChecker(
    List<ApiConnection> connections,
    Fleet fleet,
    LoadDriver driver,
    SyncLog log,
    int firstRetainedIndex) {
  private static final int MAX_CHECKED_DOWNLOAD_COUNT = 60;

  /** A check holds two copies of the key account, which has millions of nodes after a long run. */
  private static final int CONCURRENT_DOWNLOAD_CHECK_COUNT = 6;

  private record AccountTotals(long orderCount, long lineCount, long balance) {}

  private interface TransactionVisitor {
    void visit(int syncIndex, Workload.Upload upload, int transactionIndex, Verdict verdict);
  }

  void checkResends() throws ExecutionException, InterruptedException {
    Workers.runAll(
        connections,
        RESENT_UPLOAD_COUNT,
        (connection, index) -> {
          int syncIndex =
              firstRetainedIndex
                  + (int)
                      ((long) index
                          * (driver.getSyncCount() - firstRetainedIndex)
                          / RESENT_UPLOAD_COUNT);
          Workload.Upload upload = driver.createUpload(syncIndex);
          byte[] request =
              fleet.encodeUpload(
                  upload,
                  driver.getBase(syncIndex),
                  SyncRequest.newBuilder().setSkipDownload(true));
          checkEqual(
              "verdicts of the resent sync " + syncIndex,
              log.getVerdicts(syncIndex),
              connection
                  .sync(
                      fleet.getToken(upload.deviceId()), request, Workload.TRANSACTIONS_PER_UPLOAD)
                  .verdicts());
        });
  }

  /**
   * Checks that exactly those transactions were refused that schema.sql refuses in the same commit
   * order: since the base, one of the prices changed or another device wrote the leaf last.
   */
  void checkRefusals() throws IOException {
    Map<Long, NavigableMap<Long, Integer>> writersByContact = new HashMap<>();
    visitTransactions(
        (syncIndex, upload, index, verdict) -> {
          long leafId = upload.leafIds()[index];
          if (!driver.getResult(syncIndex).isRefused(index)
              && leafId == Workload.getContactNodeId(upload.accountIds()[index])) {
            writersByContact
                .computeIfAbsent(leafId, _ -> new TreeMap<>())
                .put(verdict.getTimestamp(), upload.deviceId());
          }
        });
    visitTransactions(
        (syncIndex, upload, index, verdict) -> {
          long base = driver.getBase(syncIndex);
          NavigableMap<Long, Integer> writers = writersByContact.get(upload.leafIds()[index]);
          Map.Entry<Long, Integer> lastWrite =
              writers == null ? null : writers.lowerEntry(verdict.getTimestamp());
          boolean hasConflict =
              lastWrite != null
                  && lastWrite.getKey() > base
                  && lastWrite.getValue() != upload.deviceId();
          for (int line = 0; line < Workload.LINES_PER_ORDER; line++) {
            long priceId = upload.priceIds()[index * Workload.LINES_PER_ORDER + line];
            hasConflict |=
                fleet.getPrices().getPrice(priceId, base)
                    != fleet.getPrices().getPrice(priceId, verdict.getTimestamp());
          }
          if (hasConflict != driver.getResult(syncIndex).isRefused(index)) {
            throw new IllegalStateException(
                "transaction %d of sync %d has hasConflict=%b, but the verdict %s"
                    .formatted(index, syncIndex, hasConflict, verdict));
          }
        });
  }

  /** Compares the order count, line count and balance of each account with the verdicts. */
  void checkAccounts() throws IOException, ExecutionException, InterruptedException {
    long[] orderCounts = new long[Workload.ACCOUNT_COUNT + 1];
    long[] balances = new long[Workload.ACCOUNT_COUNT + 1];
    visitTransactions(
        (syncIndex, upload, index, _) -> {
          if (!driver.getResult(syncIndex).isRefused(index)) {
            orderCounts[upload.accountIds()[index]]++;
            balances[upload.accountIds()[index]] += upload.balanceDeltas()[index];
          }
        });
    long timestamp =
        connections.getFirst().readCurrentSnapshot(fleet.getAdministratorToken()).timestamp();
    int[] accountIds = fleet.getLayout().listAccountIds();
    Workers.runAll(
        connections,
        accountIds.length,
        (connection, index) -> {
          int id = accountIds[index];
          checkEqual(
              "totals of account " + id,
              new AccountTotals(
                  orderCounts[id], orderCounts[id] * Workload.LINES_PER_ORDER, balances[id]),
              computeTotals(id, readAccount(connection, id, timestamp)));
        });
  }

  /** Checks that sampled downloads turn the snapshot at their base into that at their watermark. */
  void checkDownloads() throws ExecutionException, InterruptedException {
    List<Map.Entry<Integer, List<ByteString>>> samples =
        new ArrayList<>(
            new TreeMap<>(log.getSampledDownloads()).tailMap(firstRetainedIndex).entrySet());
    int checkedCount = Math.min(samples.size(), MAX_CHECKED_DOWNLOAD_COUNT);
    Workers.runAll(
        connections.subList(0, Math.min(connections.size(), CONCURRENT_DOWNLOAD_CHECK_COUNT)),
        checkedCount,
        (connection, index) -> {
          Map.Entry<Integer, List<ByteString>> sample =
              samples.get(index * samples.size() / checkedCount);
          int syncIndex = sample.getKey();
          int deviceId = driver.createUpload(syncIndex).deviceId();
          Replica replica = readScope(connection, deviceId, driver.getBase(syncIndex));
          replica.applyDownload(sample.getValue());
          replica.checkEqualTo(
              "download of sync " + syncIndex,
              readScope(connection, deviceId, driver.getResult(syncIndex).watermark()));
        });
  }

  private Replica readScope(ApiConnection connection, int deviceId, long timestamp)
      throws IOException {
    Replica replica = new Replica();
    for (int accountId : Workload.getAccountIds(deviceId)) {
      readAccount(connection, accountId, timestamp).forEach(replica::putNode);
    }
    return replica;
  }

  private List<Node> readAccount(ApiConnection connection, int accountId, long timestamp)
      throws IOException {
    return connection.readSubtree(
        fleet.getAdministratorToken(), fleet.getLayout().getAccount(accountId), timestamp);
  }

  private AccountTotals computeTotals(int accountId, List<Node> nodes) {
    NodeId account = fleet.getLayout().getAccount(accountId);
    long orderCount = 0;
    long lineCount = 0;
    long balance = 0;
    for (Node node : nodes) {
      if (node.getName().equals("balance")) {
        balance =
            Values.toNumber(Values.findField(node.getFieldsList(), TreeLayout.AMOUNT_FIELD))
                .longValueExact();
      } else if (node.getName().isEmpty() && NodeId.of(node.getParent()).equals(account)) {
        orderCount++;
      } else if (node.getName().isEmpty()) {
        lineCount++;
      }
    }
    return new AccountTotals(orderCount, lineCount, balance);
  }

  private void visitTransactions(TransactionVisitor visitor) throws IOException {
    for (int syncIndex = 0; syncIndex < driver.getSyncCount(); syncIndex++) {
      Workload.Upload upload = driver.createUpload(syncIndex);
      List<Verdict> verdicts = log.getVerdicts(syncIndex);
      for (int i = 0; i < verdicts.size(); i++) {
        visitor.visit(syncIndex, upload, i, verdicts.get(i));
      }
    }
  }
}
