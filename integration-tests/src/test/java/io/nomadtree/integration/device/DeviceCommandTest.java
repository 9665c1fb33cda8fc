package io.nomadtree.integration.device;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.cli.Main;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** {@code nomadtree device} as a real process, in the C locale. */
class DeviceCommandTest extends ClusterTestBase {
  private final List<Process> processes = new ArrayList<>();

  @AfterEach
  void killProcesses() throws InterruptedException {
    for (Process process : processes) {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void keepsOfflineWorkThroughAKillAndAnExpiredToken() throws Exception {
    Path tokenFile = Files.writeString(directory.resolve("token"), "expired");
    try (ServerSocket silentNode = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      Process offline = startDevice("http://127.0.0.1:" + silentNode.getLocalPort(), tokenFile);
      send(
          offline,
          JsonDevice.formatTransaction(formatInsert(rep.getId("~/east"), "Köln 😀", "{}")));
      JsonNode reply = send(offline, "{'command':'sync','timeoutMillis':200}");
      assertThat(reply.get("complete").asBoolean()).isFalse();
      assertThat(reply.get("pendingCount").asInt()).isOne();

      Process second = startDevice(shared.cluster().getUrl(1), tokenFile);
      assertThat(second.errorReader(UTF_8).lines()).anyMatch(line -> line.contains("already open"));
      assertThat(second.waitFor()).isOne();
      offline.destroyForcibly().waitFor();
    }

    Process online = startDevice(shared.cluster().getUrl(1), tokenFile);
    assertThat(send(online, "{'command':'sync'}").at("/error/code").asText())
        .isEqualTo("UNAUTHENTICATED");
    Files.writeString(tokenFile, shared.cluster().getAdministratorToken());
    assertThat(send(online, "{'command':'sync'}").at("/verdicts/0/status").asText())
        .isEqualTo("committed");
    JsonNode east =
        send(online, "{'command':'read','node':'/%s/east','at':'latest'}".formatted(testName));
    assertThat(east.at("/node/children/0/name").asText()).isEqualTo("Köln 😀");
    online.outputWriter(UTF_8).close();
    assertThat(online.waitFor()).isZero();
  }

  private Process startDevice(String url, Path tokenFile) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName(),
            "device",
            "--url=" + url,
            "--token-file=" + tokenFile,
            "--store=" + directory.resolve("process"));
    builder.environment().put("LC_ALL", "C");
    processes.add(builder.start());
    return processes.getLast();
  }

  private static JsonNode send(Process process, String request) throws IOException {
    process.outputWriter(UTF_8).append(request.replace('\'', '"')).append('\n').flush();
    return JsonDevice.parse(process.inputReader(UTF_8).readLine());
  }
}
