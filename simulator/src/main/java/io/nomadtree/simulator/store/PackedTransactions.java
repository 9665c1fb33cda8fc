package io.nomadtree.simulator.store;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.InvalidProtocolBufferException;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Transaction;
import java.util.List;

/** Transactions in a tenth of the heap that their objects take. Immutable. */
public final class PackedTransactions {
  private final byte[] compressed;
  private final int byteCount;

  public PackedTransactions(List<Transaction> transactions) {
    byte[] bytes = SyncRequest.newBuilder().addAllTransactions(transactions).build().toByteArray();
    compressed = Zstd.compress(bytes, /* level= */ 1);
    byteCount = bytes.length;
  }

  public List<Transaction> unpackTransactions() {
    try {
      return SyncRequest.parseFrom(Zstd.decompress(compressed, byteCount)).getTransactionsList();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("cannot parse " + byteCount + " bytes of transactions", e);
    }
  }
}
