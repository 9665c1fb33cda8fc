package io.nomadtree.bench.nomadtree;

import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.time.Duration;
import javax.net.SocketFactory;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.NoHttpResponseException;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.io.entity.EntityUtils;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;
import org.apache.hc.core5.io.CloseMode;
import org.jspecify.annotations.Nullable;

/**
 * One blocking keep-alive connection, without a pool or a helper thread. A request takes one write.
 * One thread uses it at a time.
 */
final class HttpConnection {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final Http1Config CONFIGURATION =
      Http1Config.custom().setBufferSize(BUFFER_BYTES).setChunkSizeHint(BUFFER_BYTES).build();

  @SuppressWarnings("ArrayRecordComponent")
  record Reply(boolean isSuccessful, byte[] body) {}

  private final URI url;
  private final SocketFactory sockets;
  private final int timeoutMillis;
  private @Nullable DefaultBHttpClientConnection connection;

  HttpConnection(String baseUrl, SocketFactory sockets, Duration timeout) {
    url = URI.create(baseUrl);
    this.sockets = sockets;
    timeoutMillis = Math.toIntExact(timeout.toMillis());
  }

  /** Sends the request again on a new connection if the node has closed the previous one. */
  Reply post(String path, String token, byte[] body) throws IOException {
    ClassicHttpRequest request = new BasicClassicHttpRequest("POST", path);
    request.addHeader(HttpHeaders.HOST, url.getAuthority());
    request.addHeader(HttpHeaders.AUTHORIZATION, "Bearer " + token);
    request.addHeader(HttpHeaders.CONTENT_TYPE, "application/x-protobuf");
    request.addHeader(HttpHeaders.CONTENT_LENGTH, body.length);
    request.setEntity(new ByteArrayEntity(body, null));
    DefaultBHttpClientConnection previous = connection;
    if (previous != null) {
      try {
        return exchange(previous, request);
      } catch (SocketException | NoHttpResponseException _) {
        previous.close(CloseMode.IMMEDIATE);
      }
    }
    connection = openConnection();
    return exchange(connection, request);
  }

  private DefaultBHttpClientConnection openConnection() throws IOException {
    Socket socket = sockets.createSocket(url.getHost(), url.getPort());
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(timeoutMillis);
    DefaultBHttpClientConnection opened = new DefaultBHttpClientConnection(CONFIGURATION);
    opened.bind(socket);
    return opened;
  }

  private static Reply exchange(DefaultBHttpClientConnection connection, ClassicHttpRequest request)
      throws IOException {
    try {
      connection.sendRequestHeader(request);
      connection.sendRequestEntity(request);
      connection.flush();
      ClassicHttpResponse response = connection.receiveResponseHeader();
      if (response == null) {
        throw new NoHttpResponseException("the node closed the connection");
      }
      connection.receiveResponseEntity(response);
      return new Reply(
          response.getCode() == HttpStatus.SC_OK, EntityUtils.toByteArray(response.getEntity()));
    } catch (HttpException e) {
      throw new IOException("the reply to " + request.getPath() + " is not valid HTTP", e);
    }
  }
}
