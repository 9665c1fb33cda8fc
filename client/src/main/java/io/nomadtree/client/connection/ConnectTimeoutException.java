package io.nomadtree.client.connection;

import java.io.IOException;
import java.net.ConnectException;

/** A timeout before the TCP and TLS handshakes had ended. The request was not sent. */
public final class ConnectTimeoutException extends ConnectException {
  private static final long serialVersionUID = 1L;

  ConnectTimeoutException(IOException cause) {
    super("timeout while connecting");
    initCause(cause);
  }
}
