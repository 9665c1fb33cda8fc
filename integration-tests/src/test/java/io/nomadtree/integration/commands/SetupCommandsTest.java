package io.nomadtree.integration.commands;

import static io.nomadtree.integration.commands.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.server.auth.ClusterKey;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.auth.TokenVerifier;
import io.nomadtree.server.node.NodeConfiguration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.InstantSource;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests the commands that only read and write files. */
class SetupCommandsTest {
  private static final String HOSTS = "--hosts=a.invalid,b.invalid,b.invalid";
  private static final String ARCHIVE = "--archive=/mnt/archive";

  @TempDir Path directory;

  @Test
  void createsNodeDirectoriesThatCanBeMoved() throws IOException {
    runCommand("cluster", "init", "--data-dir", directory, HOSTS, ARCHIVE, "--retention=36h")
        .assertSuccess();
    Path moved = Files.move(directory.resolve("node-3"), directory.resolve("moved"));

    NodeConfiguration configuration = NodeConfiguration.read(moved.resolve("node.json"));
    assertThat(configuration.formatUrl()).isEqualTo("https://b.invalid:7401");
    assertThat(configuration.tuning().retention()).hasHours(36);
    assertThat(configuration.archive().location()).isEqualTo("/mnt/archive");
    assertThat(configuration.archive().keyFile()).exists().hasParent(moved);
    assertThat(configuration.tls().keyFile()).exists().hasParent(moved);
    for (String file :
        List.of("cluster.key", "admin.token", "ca.key", "moved/node.key", "moved/archive.key")) {
      assertOwnerOnly(directory.resolve(file));
    }
  }

  @Test
  void neverReplacesTheKeyOfAnExistingCluster() throws IOException {
    runCommand("cluster", "init", "--data-dir", directory, HOSTS, ARCHIVE).assertSuccess();
    String key = Files.readString(directory.resolve("cluster.key"));

    runCommand("cluster", "init", "--data-dir", directory, HOSTS, ARCHIVE)
        .assertFailure(1, "already has");

    assertThat(directory.resolve("cluster.key")).hasContent(key);
  }

  @Test
  void issuesTokenWithGrants() throws IOException {
    runCommand("cluster", "init", "--data-dir", directory, HOSTS, ARCHIVE).assertSuccess();
    Path tokenFile = directory.resolve("rep.token");

    runLine(
            "token issue --cluster DIR --subject rep-1 --read /prices --write /west/a,b"
                + " --add /stock/ --lifetime 12h --output DIR/rep.token")
        .assertSuccess();

    ClusterKey key = ClusterKey.read(directory.resolve("cluster.key"));
    TokenVerifier verifier = new TokenVerifier(key, null, InstantSource.system());
    assertThat(verifier.verifyToken(Files.readString(tokenFile).strip()))
        .isCompletedWithValue(
            new Principal(
                "rep-1", false, List.of("/prices"), List.of("/west/a,b"), List.of("/stock")));
    assertOwnerOnly(tokenFile);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          cluster                                                     | 2 | Missing required subcommand
          cluster start                                               | 2 | --data-dir
          cluster start --data-dir DIR --nodes 0                      | 1 | nodeCount=0
          cluster start --data-dir DIR --shards 5000                  | 1 | shardCount=5000
          cluster start --data-dir DIR --nodes 4 --replicas 4         | 1 | replicaCount=4
          cluster start --data-dir DIR --base-port 65500              | 1 | basePort=65500
          cluster stop --data-dir DIR                                 | 1 | has no cluster.json
          cluster status                                              | 2 | give either --cluster
          cluster status --url localhost --token-file DIR/token       | 2 | http[s]://HOST
          cluster status --cluster DIR --url http://a.invalid         | 2 | exclude each other
          cluster init --data-dir DIR --hosts a:1 --archive none      | 1 | no host name
          cluster init --data-dir DIR --hosts a --oidc-issuer b       | 2 | --oidc-jwks-url
          cluster init --data-dir DIR --hosts a                       | 2 | --archive
          cluster init --data-dir DIR --hosts a --archive s3://b/c    | 1 | needs an S3 endpoint
          server --config DIR/node.json                               | 1 | no such file
          token issue --cluster DIR --subject a                       | 2 | at least one of --read
          token issue --cluster DIR --subject a --admin --lifetime 30 | 2 | with the unit
          """)
  void reportsMistakeInOneLine(String commandLine, int exitCode, String expectedMessage) {
    assertThat(runLine(commandLine).assertFailure(exitCode, expectedMessage)).isEmpty();
    assertThat(directory.resolve("cluster.key")).doesNotExist();
  }

  private CommandResult runLine(String commandLine) {
    return runCommand(
        Stream.of(commandLine.split(" "))
            .map(argument -> argument.replace("DIR", directory.toString()))
            .toArray());
  }

  private static void assertOwnerOnly(Path file) throws IOException {
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
  }
}
