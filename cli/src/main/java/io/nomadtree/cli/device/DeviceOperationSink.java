package io.nomadtree.cli.device;

import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Operation;
import io.nomadtree.server.json.OperationSink;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Adds parsed operations to a transaction of the SDK, which checks them on the local view. */
record DeviceOperationSink(TransactionBuilder transaction) implements OperationSink {
  @Override
  public NodeId resolvePath(String path) {
    return transaction.resolve(path);
  }

  @Override
  public String selectChildName(NodeId parent, String name) {
    return transaction.selectChildName(parent, name);
  }

  @Override
  public @Nullable NodeId appendOperation(Operation operation) {
    return transaction.append(operation);
  }

  @Override
  public long nextRandomLong() {
    return ThreadLocalRandom.current().nextLong();
  }
}
