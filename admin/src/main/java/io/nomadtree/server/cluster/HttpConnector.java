package io.nomadtree.server.cluster;

import io.nomadtree.server.network.Sockets;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.URI;
import java.net.URL;
import java.net.UnknownHostException;
import java.nio.channels.SocketChannel;
import java.util.List;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * Opens an {@link HttpURLConnection} to an address of its host that accepts connections. By itself
 * that class tries only the first. Unlike HttpClient, it adds no TLS set-up to a command's start.
 */
final class HttpConnector {
  private static final int CONNECT_TIMEOUT_MILLIS = 3_000;

  interface Resolver {
    InetAddress[] resolveHost(String host) throws UnknownHostException;
  }

  private final @Nullable SSLSocketFactory trustedSockets;
  private final Resolver resolver;

  /** One instance, because it is part of the key under which connections are kept alive. */
  private final SSLSocketFactory socketFactory = new SelectingSocketFactory();

  /** Without {@code trustedSockets}, the JDK's authorities are trusted. */
  HttpConnector(@Nullable SSLSocketFactory trustedSockets, Resolver resolver) {
    this.trustedSockets = trustedSockets;
    this.resolver = resolver;
  }

  HttpURLConnection openConnection(URI uri) throws IOException {
    URL url = uri.toURL();
    HttpURLConnection connection = (HttpURLConnection) url.openConnection();
    if (connection instanceof HttpsURLConnection secureConnection) {
      secureConnection.setSSLSocketFactory(socketFactory);
    } else if (uri.getHost() != null
        && ProxySelector.getDefault().select(uri).contains(Proxy.NO_PROXY)) {
      int port = url.getPort() < 0 ? url.getDefaultPort() : url.getPort();
      InetSocketAddress alternative = findAlternativeAddress(url.getHost(), port);
      if (alternative != null) {
        // Plain HTTP has no socket factory. As to a proxy, the request then has an absolute URL,
        // which every server must accept (RFC 9112, section 3.2.2), and keeps its Host header.
        // The JDK resolves a proxy's name again, so it gets the literal.
        String literal = alternative.getAddress().getHostAddress();
        Proxy proxy = new Proxy(Proxy.Type.HTTP, new InetSocketAddress(literal, port));
        connection = (HttpURLConnection) url.openConnection(proxy);
      }
    }
    connection.setConnectTimeout(CONNECT_TIMEOUT_MILLIS);
    return connection;
  }

  /** Returns null if the first address of {@code host} is its only one, or is reachable. */
  private @Nullable InetSocketAddress findAlternativeAddress(String host, int port)
      throws IOException {
    List<InetAddress> addresses = List.of(resolver.resolveHost(host));
    if (addresses.size() == 1) {
      return null;
    }
    try (SocketChannel probe = Sockets.connectToAny(addresses, port, CONNECT_TIMEOUT_MILLIS)) {
      InetAddress address = probe.socket().getInetAddress();
      return address.equals(addresses.getFirst()) ? null : new InetSocketAddress(address, port);
    }
  }

  /** HttpsURLConnection connects a plain socket of this factory, and then layers TLS over it. */
  private final class SelectingSocketFactory extends SSLSocketFactory {
    @Override
    public Socket createSocket() {
      return new Socket() {
        @Override
        public void connect(SocketAddress endpoint, int timeout) throws IOException {
          InetSocketAddress first = (InetSocketAddress) endpoint;
          InetSocketAddress alternative =
              first.isUnresolved()
                  ? null
                  : findAlternativeAddress(first.getHostString(), first.getPort());
          super.connect(alternative == null ? first : alternative, timeout);
        }
      };
    }

    @Override
    public Socket createSocket(Socket socket, String host, int port, boolean autoClose)
        throws IOException {
      return getDelegate().createSocket(socket, host, port, autoClose);
    }

    @Override
    public Socket createSocket(String host, int port) throws IOException {
      return getDelegate().createSocket(host, port);
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress localHost, int localPort)
        throws IOException {
      return getDelegate().createSocket(host, port, localHost, localPort);
    }

    @Override
    public Socket createSocket(InetAddress host, int port) throws IOException {
      return getDelegate().createSocket(host, port);
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort)
        throws IOException {
      return getDelegate().createSocket(host, port, localHost, localPort);
    }

    @Override
    public String[] getDefaultCipherSuites() {
      return getDelegate().getDefaultCipherSuites();
    }

    @Override
    public String[] getSupportedCipherSuites() {
      return getDelegate().getSupportedCipherSuites();
    }

    private SSLSocketFactory getDelegate() {
      return trustedSockets == null
          ? HttpsURLConnection.getDefaultSSLSocketFactory()
          : trustedSockets;
    }
  }
}
