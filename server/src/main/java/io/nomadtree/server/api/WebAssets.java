package io.nomadtree.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Serves the web pages that web/build.js made, from memory and without a token. Only the paths of
 * its manifest are served, so no request names a file. Immutable.
 */
final class WebAssets {
  /** Where server/pom.xml puts web/dist in the jar. */
  static final String RESOURCE_DIRECTORY = "/io/nomadtree/web/";

  /** Scripts, styles and requests come from the node alone, and never from a page's text. */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' blob:;"
          + " connect-src 'self'; manifest-src 'self'; base-uri 'none'; form-action 'none';"
          + " frame-ancestors 'none'";

  /** The example app compiles SQLite's WebAssembly module, and reads its pages from blobs. */
  private static final String APP_SECURITY_POLICY =
      CONTENT_SECURITY_POLICY
          .replace("script-src 'self'", "script-src 'self' 'wasm-unsafe-eval'")
          .replace("connect-src 'self'", "connect-src 'self' blob:");

  private static final Pattern ACCEPTS_GZIP =
      Pattern.compile("\\bgzip\\b(?!\\s*;\\s*q=0(\\.0*)?\\s*(,|$))");

  private record Asset(
      String contentType, String etag, ByteString content, ByteString gzippedContent) {}

  private final Map<String, Asset> assetsByPath = new HashMap<>();

  /** Loads the assets in {@code resourceDirectory}, which a build without Node.js lacks. */
  WebAssets(String resourceDirectory) {
    try (InputStream manifest = getClass().getResourceAsStream(resourceDirectory + "assets.json")) {
      if (manifest != null) {
        for (JsonNode entry : new ObjectMapper().readTree(manifest)) {
          String name = resourceDirectory + entry.get("file").asText();
          assetsByPath.put(
              entry.get("path").asText(),
              new Asset(
                  entry.get("contentType").asText(),
                  "W/\"" + entry.get("hash").asText() + "\"",
                  readResource(name),
                  readResource(name + ".gz")));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot load the web assets in " + resourceDirectory, e);
    }
  }

  /** Answers {@code call} and returns true, if it asks for an asset. */
  boolean handleRequest(HttpCall call) {
    if (!call.getMethod().equals(HttpMethod.GET) && !call.getMethod().equals(HttpMethod.HEAD)) {
      return false;
    }
    String path = call.getPath();
    Asset asset = assetsByPath.get(path);
    if (asset != null) {
      sendAsset(call, path, asset);
    } else if (assetsByPath.containsKey(path + "/")) {
      call.setStatus(308)
          .setResponseHeader(HttpHeaderNames.LOCATION, path + "/")
          .sendResponse(ByteString.EMPTY);
    } else {
      return false;
    }
    return true;
  }

  private static void sendAsset(HttpCall call, String path, Asset asset) {
    call.setResponseHeader(HttpHeaderNames.CONTENT_TYPE, asset.contentType())
        .setResponseHeader(HttpHeaderNames.ETAG, asset.etag())
        .setResponseHeader(HttpHeaderNames.CACHE_CONTROL, "no-cache")
        .setResponseHeader(HttpHeaderNames.VARY, "Accept-Encoding")
        .setResponseHeader(
            "Content-Security-Policy",
            path.startsWith("/app/") ? APP_SECURITY_POLICY : CONTENT_SECURITY_POLICY)
        .setResponseHeader("X-Content-Type-Options", "nosniff")
        .setResponseHeader("Referrer-Policy", "no-referrer");
    if (asset.etag().equals(call.getHeader(HttpHeaderNames.IF_NONE_MATCH))) {
      call.setStatus(304).sendResponse(ByteString.EMPTY);
    } else if (acceptsGzip(call.getHeader(HttpHeaderNames.ACCEPT_ENCODING))) {
      call.setResponseHeader(HttpHeaderNames.CONTENT_ENCODING, "gzip")
          .sendResponse(asset.gzippedContent());
    } else {
      call.sendResponse(asset.content());
    }
  }

  private static boolean acceptsGzip(@Nullable String acceptEncoding) {
    return acceptEncoding != null && ACCEPTS_GZIP.matcher(acceptEncoding).find();
  }

  private static ByteString readResource(String name) throws IOException {
    try (InputStream input = WebAssets.class.getResourceAsStream(name)) {
      if (input == null) {
        throw new FileNotFoundException(name);
      }
      return ByteString.readFrom(input);
    }
  }
}
