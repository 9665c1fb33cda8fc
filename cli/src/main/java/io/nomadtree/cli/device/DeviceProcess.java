package io.nomadtree.cli.device;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.client.Device;
import io.nomadtree.client.RetryConflictException;
import io.nomadtree.client.store.SaveOutcomeUnknownException;
import io.nomadtree.client.store.StoreException;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.json.Json;
import io.nomadtree.server.json.RetryConflictJson;
import io.nomadtree.server.runtime.Failures;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import okio.BufferedSource;
import okio.Okio;
import org.jspecify.annotations.Nullable;

/** The line protocol: one reply for each request, in UTF-8. No request ends the loop. */
public final class DeviceProcess {
  private static final int MAX_LINE_BYTES = 64 << 20;
  private static final byte NEWLINE = '\n';

  private final DeviceRequests requests;

  public DeviceProcess(Device device) {
    requests = new DeviceRequests(device);
  }

  /** Returns at the end of {@code input}. Blank lines get no reply. */
  public void run(InputStream input, OutputStream output) throws IOException {
    BufferedSource source = Okio.buffer(Okio.source(input));
    while (!source.exhausted()) {
      byte[] line = readLine(source);
      String reply =
          line != null
              ? executeLine(line)
              : formatError(
                  ErrorCode.LIMIT_EXCEEDED.name(),
                  "the request is longer than " + MAX_LINE_BYTES + " bytes");
      if (reply != null) {
        output.write((reply + "\n").getBytes(UTF_8));
        output.flush();
      }
    }
  }

  /** Consumes one line, and returns null if it exceeds the limit. */
  private static byte @Nullable [] readLine(BufferedSource source) throws IOException {
    boolean isTooLong = false;
    long newlineIndex;
    while ((newlineIndex = source.indexOf(NEWLINE, 0, MAX_LINE_BYTES)) < 0
        && source.getBuffer().size() >= MAX_LINE_BYTES) {
      source.skip(MAX_LINE_BYTES);
      isTooLong = true;
    }
    byte[] line =
        newlineIndex < 0 ? source.readByteArray() : source.readByteArray(newlineIndex + 1);
    return isTooLong ? null : line;
  }

  private @Nullable String executeLine(byte[] line) {
    try {
      JsonNode request = Json.parse(line);
      return request.isMissingNode() ? null : Json.format(requests.execute(request));
    } catch (IOException | NumberFormatException e) {
      return formatError(
          ErrorCode.MALFORMED.name(), "the request is not valid JSON: " + Json.describeFailure(e));
    } catch (RetryConflictException e) {
      ObjectNode reply = createError(e.getCode().name(), Failures.describe(e));
      reply
          .withObjectProperty("error")
          .putArray("conflicts")
          .addAll(RetryConflictJson.formatAll(e.getConflicts()));
      return Json.format(reply);
    } catch (SaveOutcomeUnknownException e) {
      ObjectNode reply = createError("SAVE_OUTCOME_UNKNOWN", Failures.describe(e));
      ArrayNode ids = reply.withObjectProperty("error").putArray("transactions");
      e.getTransactionIds().forEach(id -> ids.add(TransactionIds.format(id)));
      return Json.format(reply);
    } catch (RuntimeException e) {
      String code =
          switch (e) {
            case NomadtreeException error -> error.getCode().name();
            case StoreException _ -> "STORE_FAILED";
            case UncheckedIOException _ -> "IO_FAILED";
            default -> ErrorCode.INTERNAL.name();
          };
      return formatError(code, Failures.describe(e));
    }
  }

  private static String formatError(String code, String message) {
    return Json.format(createError(code, message));
  }

  private static ObjectNode createError(String code, String message) {
    ObjectNode reply = Json.createObject();
    reply.putObject("error").put("code", code).put("message", message);
    return reply;
  }
}
