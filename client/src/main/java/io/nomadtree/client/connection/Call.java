package io.nomadtree.client.connection;

import org.jspecify.annotations.Nullable;

/**
 * The destination and limits of one request.
 *
 * @param url the base URL of a node, such as {@code https://host:7400}
 * @param timeoutMillis the limit for the whole request, including its reply
 * @param idleTimeoutMillis the limit for each read or write without progress
 * @param connectTimeoutMillis the limit for opening a TCP connection
 * @param uploadMillis added to {@code idleTimeoutMillis} until the reply begins, because a request
 *     that is still draining from the link's buffers looks like silence
 * @param nextUrl the node that a retry would use, or null. The request may fail early with a {@link
 *     java.net.ConnectException} if that node accepts a connection sooner, and a sync also if that
 *     node reports the failure of this one
 */
public record Call(
    String url,
    String token,
    long timeoutMillis,
    long idleTimeoutMillis,
    long connectTimeoutMillis,
    long uploadMillis,
    @Nullable String nextUrl) {
  /** Uses {@code idleTimeoutMillis} for connecting too. */
  public Call(String url, String token, long timeoutMillis, long idleTimeoutMillis) {
    this(url, token, timeoutMillis, idleTimeoutMillis, idleTimeoutMillis, 0, null);
  }

  public Call withUploadMillis(long value) {
    return new Call(
        url, token, timeoutMillis, idleTimeoutMillis, connectTimeoutMillis, value, nextUrl);
  }

  /** Omits the token. */
  @Override
  public String toString() {
    return "Call[" + url + "]";
  }
}
