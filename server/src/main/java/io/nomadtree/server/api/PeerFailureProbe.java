package io.nomadtree.server.api;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Answers {@code GET /peer-failure?address=HOST:PORT}, with which a device asks whether the node of
 * its slow sync has failed. A device cannot tell a paused node from a slow link, but the peers can.
 */
public final class PeerFailureProbe {
  static final String PATH = "/peer-failure";

  private static final long POLL_INTERVAL_MILLIS = 25;

  /** By then, the device's own idle timeout ends its request. */
  private static final int MAX_POLL_COUNT = 100;

  /** Finds out whether other nodes have failed. */
  public interface Detector {
    /** Returns a check that must be repeated, and is always false for an unknown address. */
    BooleanSupplier createCheck(String address);
  }

  private PeerFailureProbe() {}

  static void handleRequest(HttpCall call, Detector detector) {
    poll(call, detector.createCheck(parseAddress(call.getUri())), MAX_POLL_COUNT);
  }

  /** Returns an empty string if the parameter is missing or malformed. */
  private static String parseAddress(String uri) {
    try {
      return new QueryStringDecoder(uri)
          .parameters()
          .getOrDefault("address", List.of(""))
          .getFirst();
    } catch (IllegalArgumentException e) {
      return "";
    }
  }

  private static void poll(HttpCall call, BooleanSupplier check, int remainingCount) {
    if (call.getCompletion().isDone()) {
      return;
    }
    boolean hasFailed = check.getAsBoolean();
    if (hasFailed || remainingCount == 0) {
      call.setResponseHeader(HttpHeaderNames.CONTENT_TYPE, "text/plain")
          .setResponseHeader(HttpHeaderNames.CACHE_CONTROL, "no-store")
          .sendResponse(ByteString.copyFromUtf8(hasFailed ? "failed\n" : "unknown\n"));
    } else {
      var _ =
          call.getEventLoop()
              .schedule(
                  () -> poll(call, check, remainingCount - 1),
                  POLL_INTERVAL_MILLIS,
                  TimeUnit.MILLISECONDS);
    }
  }
}
