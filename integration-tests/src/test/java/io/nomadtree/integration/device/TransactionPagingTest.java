package io.nomadtree.integration.device;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.TransactionId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TransactionPagingTest extends ClusterTestBase {
  @Test
  void listsEachRecordOnceWithTheNewestFirst() {
    List<TransactionId> ids = new ArrayList<>();
    for (int count = 0; count < 5; count++) {
      ids.addFirst(
          rep.device()
              .transact(
                  tx -> {
                    tx.setMetadata("order", testName);
                    tx.add(tx.resolve("/" + testName + "/west/acme"), "total", 1);
                  })
              .id());
    }
    rep.sync();
    FindTransactionsRequest request =
        FindTransactionsRequest.newBuilder()
            .setBusinessKey(testName)
            .setMaxRecordCount(2)
            .setNewestFirst(true)
            .build();

    assertThat(office.device().getServer().findTransactions(request))
        .extracting(record -> record.getTransaction().getId())
        .isEqualTo(ids);
  }
}
