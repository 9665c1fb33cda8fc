package io.nomadtree.integration.device;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.nomadtree.client.Device;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.server.auth.Principal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;

/** A device whose token the test replaces, and whose files it inspects. */
abstract class TabletTestBase extends ClusterTestBase {
  private final Random random = new Random(1);

  /** Null makes the token supplier throw. */
  volatile String token;

  JsonDevice tablet;

  @AfterEach
  void closeTablet() {
    if (tablet != null) {
      tablet.close();
    }
  }

  /** Closes the former instance, as a restart of the app does. */
  void openTablet(Path store) {
    closeTablet();
    ClientOptions options = ClientOptions.of(shared.cluster()::getUrls, this::getToken);
    tablet = new JsonDevice(Device.open(store, options), "/" + testName);
  }

  private String getToken() {
    if (token == null) {
      throw new IllegalStateException("the identity provider is unreachable");
    }
    return token;
  }

  /** Supplies a token of the subject {@code testName + name}, who may write {@code path}. */
  void signIn(String name, String path) {
    List<String> paths = List.of(path.replace("~", "/" + testName));
    Principal principal = new Principal(testName + name, false, List.of(), paths, List.of());
    token = shared.cluster().getTokenIssuer().issueToken(principal, Duration.ofHours(1));
  }

  /** Returns inserts of nodes with texts that compress by a quarter only. */
  String[] formatRandomInserts(String parent, int count, int byteCount) {
    return IntStream.range(0, count)
        .mapToObj(
            _ -> {
              byte[] bytes = new byte[byteCount];
              random.nextBytes(bytes);
              return "{'op':'insert','parent':'%s','fields':{'text':'%s'}}"
                  .formatted(parent, Base64.getEncoder().encodeToString(bytes));
            })
        .toArray(String[]::new);
  }

  static List<Path> listFilesWithText(Path store, String text) throws IOException {
    List<Path> matches = new ArrayList<>();
    try (Stream<Path> files = Files.walk(store)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (Files.readString(file, ISO_8859_1).contains(text)) {
          matches.add(file);
        }
      }
    }
    return matches;
  }
}
