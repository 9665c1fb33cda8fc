package io.nomadtree.server.api;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The origins whose pages may call the API from a browser. Requests carry a bearer token and no
 * cookie, so credentials are never allowed. Thread-safe.
 *
 * @param allowedOrigins null for the origins on loopback, with any port
 */
public record CorsPolicy(@Nullable List<String> allowedOrigins) {
  private static final Pattern ORIGIN = Pattern.compile("[a-z][a-z0-9+.-]*://[a-z0-9.:\\[\\]-]+");
  private static final Pattern LOOPBACK_ORIGIN =
      Pattern.compile("https?://(localhost|127\\.0\\.0\\.1|\\[::1\\])(:[0-9]+)?");
  private static final String PREFLIGHT_LIFETIME_SECONDS = "7200";

  public CorsPolicy {
    for (String origin : allowedOrigins == null ? List.<String>of() : allowedOrigins) {
      if (origin == null || !ORIGIN.matcher(origin).matches()) {
        throw new IllegalArgumentException(
            "allowedOrigins has \"%s\"; expected SCHEME://HOST[:PORT] in lower case, without a path"
                .formatted(origin));
      }
    }
  }

  /** Adds the headers for an allowed origin, and returns true if it has answered a preflight. */
  boolean handleRequest(HttpCall call) {
    String origin = call.getHeader(HttpHeaderNames.ORIGIN);
    if (origin == null) {
      return false;
    }
    boolean isAllowed =
        allowedOrigins == null
            ? LOOPBACK_ORIGIN.matcher(origin).matches()
            : allowedOrigins.contains(origin);
    call.setResponseHeader(HttpHeaderNames.VARY, "Origin");
    if (isAllowed) {
      call.setResponseHeader(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, origin)
          .setResponseHeader(HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS, "Retry-After");
    }
    if (!call.getMethod().equals(HttpMethod.OPTIONS)) {
      return false;
    }
    call.setStatus(isAllowed ? 204 : 403)
        .setResponseHeader(HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS, "GET, POST")
        .setResponseHeader(
            HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS,
            "Authorization, Content-Type, Content-Encoding")
        .setResponseHeader(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, PREFLIGHT_LIFETIME_SECONDS)
        .sendResponse(ByteString.EMPTY);
    return true;
  }
}
