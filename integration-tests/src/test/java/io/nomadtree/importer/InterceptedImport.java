package io.nomadtree.importer;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.nomadtree.cli.bulk.ImportCommand;
import io.nomadtree.client.connection.Call;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.connection.Connection;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.SyncRequest;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import picocli.CommandLine;

/** Runs {@code import} with a callback before each upload. */
public final class InterceptedImport {
  private InterceptedImport() {}

  /** Runs while an upload waits. */
  public interface UploadCallback {
    /** The first upload has {@code uploadNumber} 1. */
    void handleUpload(int uploadNumber) throws IOException;

    /** Runs before each request that is no upload. */
    default void handleRead() {}
  }

  /** Returns the exit code, or throws the failure for which the command exits with 1. */
  public static int runImport(ClientOptions options, Stream<?> arguments, UploadCallback callback)
      throws Exception {
    return runImport(options, arguments, /* parallelism= */ 1, callback);
  }

  /** With a {@code parallelism} above 1, {@code callback} must be thread-safe. */
  public static int runImport(
      ClientOptions options, Stream<?> arguments, int parallelism, UploadCallback callback)
      throws Exception {
    ImportCommand command = new ImportCommand();
    new CommandLine(command)
        .setOut(new PrintWriter(Writer.nullWriter()))
        .setErr(new PrintWriter(Writer.nullWriter()))
        .parseArgs(
            Stream.concat(
                    arguments.map(Object::toString),
                    Stream.of("--parallelism=" + parallelism, "--jobs=1"))
                .toArray(String[]::new));
    return command.importInput(
        options.withConnection(
            new InterceptingConnection(options.connection(), callback, new AtomicInteger())));
  }

  private record InterceptingConnection(
      Connection delegate, UploadCallback callback, AtomicInteger uploadCount)
      implements Connection {
    @Override
    public void sync(Call call, SyncRequest request, Consumer<SyncFrame> frameConsumer)
        throws IOException {
      callback.handleUpload(uploadCount.incrementAndGet());
      delegate.sync(call, request, frameConsumer);
    }

    @Override
    public <T extends Message> T send(Call call, String path, Message request, Parser<T> parser)
        throws IOException {
      callback.handleRead();
      return delegate.send(call, path, request, parser);
    }

    @Override
    public void close() {
      delegate.close();
    }
  }
}
