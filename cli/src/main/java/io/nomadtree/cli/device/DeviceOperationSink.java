package io.nomadtree.cli.device;

import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Operation;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.json.OperationSink;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
  public void appendAttachment(NodeId node, String field, Arguments json) {
    json.allowKeys("op", "node", "field", "file");
    try (InputStream content = Files.newInputStream(Path.of(json.getText("file")))) {
      transaction.attach(node, field, content);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public long nextRandomLong() {
    return ThreadLocalRandom.current().nextLong();
  }
}
