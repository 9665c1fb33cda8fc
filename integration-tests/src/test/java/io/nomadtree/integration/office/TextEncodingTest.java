package io.nomadtree.integration.office;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.integration.device.ClusterTestBase;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.Charset;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Text is decoded as its sender meant it, or is an error. It never becomes another name. */
class TextEncodingTest extends OfficeTestBase {
  @BeforeEach
  void insertNode() {
    admin.commit(formatInsert("~", "süd", "{}"));
  }

  @Test
  void decodesAQueryThatIsNotPercentEncoded() throws IOException {
    assertThat(sendRawFeedRequest(UTF_8)).startsWith("HTTP/1.1 200").contains(topPath + "/süd");
  }

  @Test
  void rejectsAQueryThatIsNotUtf8() throws IOException {
    assertThat(sendRawFeedRequest(ISO_8859_1))
        .startsWith("HTTP/1.1 400")
        .contains("not valid UTF-8");
    assertFails(() -> admin.get("/v1/feed?path=~/s%%FCd"), "MALFORMED", "not valid UTF-8");
  }

  @Test
  void rejectsAnIdempotencyKeyThatWouldBecomeAnother() {
    admin.transact("key?", formatSet("~/west", "a", 1));

    assertFails(
        () -> admin.transact("key\\ud800", formatSet("~/west", "a", 1)), "MALFORMED", "surrogate");
  }

  @Test
  void launcherDecodesUtf8ArgumentsWithoutALocale() throws Exception {
    assertThat(runFeedWithoutLocale("s\\303\\274d", 0)).contains(topPath + "/s\\u00FCd");
    assertThat(runFeedWithoutLocale("s\\374d", 2)).contains("is not valid UTF-8");
  }

  @Test
  void launcherDecodesUtf8ArgumentsIfTheLocaleIsNotInstalled() throws Exception {
    assertThat(runFeed(Map.of("LANG", "xx_XX.UTF-8"), "s\\303\\274d", 0))
        .contains(topPath + "/s\\u00FCd");
  }

  private String sendRawFeedRequest(Charset charset) throws IOException {
    URI uri = URI.create(admin.url());
    String request =
        "GET /v1/feed?from=%s&path=%s/süd HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nConnection: close\r\n\r\n"
            .formatted(start, topPath, uri.getAuthority(), admin.token());
    try (Socket socket = new Socket(uri.getHost(), uri.getPort())) {
      socket.getOutputStream().write(request.getBytes(charset));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private String runFeedWithoutLocale(String name, int expectedExitCode) throws Exception {
    return runFeed(Map.of(), name, expectedExitCode);
  }

  /** The shell turns the octal escapes in {@code name} into bytes. */
  private String runFeed(Map<String, String> localeVariables, String name, int expectedExitCode)
      throws Exception {
    String command =
        "../nomadtree feed --cluster '%s' --from %s --path $'%s/%s'"
            .formatted(ClusterTestBase.getSharedDirectory(), start, topPath, name);
    ProcessBuilder builder = new ProcessBuilder("bash", "-c", command).redirectErrorStream(true);
    builder.environment().keySet().removeIf(key -> key.equals("LANG") || key.startsWith("LC_"));
    builder.environment().putAll(localeVariables);
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isEqualTo(expectedExitCode);
    return output;
  }
}
