package io.nomadtree.cli.device;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.nomadtree.cli.ConnectionOptions;
import io.nomadtree.client.connection.Call;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.connection.Clock;
import io.nomadtree.client.connection.Connection;
import io.nomadtree.client.connection.OkHttpConnection;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.server.cluster.ClusterEndpoint;
import io.nomadtree.server.runtime.NativeLibraries;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Connects the SDK to the cluster that the command line selects. The URLs, the token and a changed
 * CA file are read before each request. Offline work needs neither, and uses the token only to
 * select its subject.
 */
public final class EndpointConnection implements Connection {
  private final ConnectionOptions options;
  private @Nullable Connection delegate;
  private long caModifiedMillis;

  private EndpointConnection(ConnectionOptions options) {
    this.options = options;
  }

  /** A file that cannot be read fails the request with an {@link UncheckedIOException}. */
  public static ClientOptions createClientOptions(ConnectionOptions options) {
    NativeLibraries.loadZstd();
    EndpointConnection connection = new EndpointConnection(options);
    return new ClientOptions(
        () -> connection.resolveEndpoint().urls(),
        connection::readToken,
        connection,
        Clock.SYSTEM,
        new SecureRandom());
  }

  @Override
  public void sync(Call call, SyncRequest request, Consumer<SyncFrame> frameConsumer)
      throws IOException {
    getDelegate().sync(call, request, frameConsumer);
  }

  @Override
  public <T extends Message> T send(Call call, String path, Message request, Parser<T> replyParser)
      throws IOException {
    return getDelegate().send(call, path, request, replyParser);
  }

  @Override
  public synchronized void close() {
    if (delegate != null) {
      delegate.close();
    }
  }

  private synchronized Connection getDelegate() {
    Path caFile = resolveEndpoint().caFile();
    long modifiedMillis = caFile == null ? 0 : caFile.toFile().lastModified();
    if (delegate == null || modifiedMillis != caModifiedMillis) {
      Connection replacement =
          caFile == null ? new OkHttpConnection() : OkHttpConnection.createTrusting(caFile);
      // That ends only idle connections.
      close();
      delegate = replacement;
      caModifiedMillis = modifiedMillis;
    }
    return delegate;
  }

  private ClusterEndpoint resolveEndpoint() {
    try {
      return options.resolve();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String readToken() {
    try {
      return resolveEndpoint().readToken();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
