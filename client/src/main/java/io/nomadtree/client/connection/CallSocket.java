package io.nomadtree.client.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.Socket;
import java.util.Objects;
import okhttp3.Interceptor;
import okhttp3.Response;

/**
 * The network interceptor of one HTTP call. It records whether the call got a connection, and makes
 * the read timeout adjustable between the frames of the reply.
 */
final class CallSocket implements Interceptor {
  private volatile boolean isConnected;

  static void setReadTimeout(Response response, long timeoutMillis) {
    response.body().source().timeout().timeout(timeoutMillis, MILLISECONDS);
  }

  @Override
  public Response intercept(Chain chain) throws IOException {
    isConnected = true;
    Socket socket = Objects.requireNonNull(chain.connection()).socket();
    Response response = chain.proceed(chain.request());
    // OkHttp sets each timeout on both the socket and the source. After an empty body, the socket
    // can already belong to another call.
    if (response.body().contentLength() != 0) {
      socket.setSoTimeout(0);
    }
    return response;
  }

  boolean isConnected() {
    return isConnected;
  }

  /** Returns a {@link ConnectException} if the request was not sent, or else {@code failure}. */
  IOException classifyFailure(IOException failure) {
    if (isConnected || failure instanceof ConnectException) {
      return failure;
    }
    if (failure instanceof InterruptedIOException) {
      return new ConnectTimeoutException(failure);
    }
    ConnectException connectFailure = new ConnectException(failure.getMessage());
    connectFailure.initCause(failure);
    return connectFailure;
  }
}
