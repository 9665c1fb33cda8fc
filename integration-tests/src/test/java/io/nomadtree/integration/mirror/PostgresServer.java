package io.nomadtree.integration.mirror;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.server.node.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;

/** A PostgreSQL server on loopback, from POSTGRES_BIN or else from Debian's package. */
public final class PostgresServer {
  private final Path programDirectory = findProgramDirectory();
  private final Path directory;
  private final int port;

  public PostgresServer(Path directory) throws IOException, InterruptedException {
    this.directory = directory;
    // The server does not run as root.
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwxrwx"));
    port = Ports.reserveBasePort(1, directory);
    runProgram("initdb", "-U", "mirror", "-A", "trust", "-E", "UTF8", "--locale=C", "--no-sync");
    start();
  }

  private static Path findProgramDirectory() throws IOException {
    String configured = System.getenv("POSTGRES_BIN");
    if (configured != null) {
      return Path.of(configured);
    }
    try (Stream<Path> versions = Files.list(Path.of("/usr/lib/postgresql"))) {
      return versions
          .map(version -> version.resolve("bin"))
          .filter(programs -> Files.exists(programs.resolve("initdb")))
          .max(Comparator.naturalOrder())
          .orElseThrow();
    }
  }

  public String getUrl() {
    return "postgresql://mirror@127.0.0.1:" + port + "/postgres";
  }

  void start() throws IOException, InterruptedException {
    String options = "-h 127.0.0.1 -p %d -k '' -c fsync=off".formatted(port);
    runProgram("pg_ctl", "start", "-w", "-l", directory.resolve("log").toString(), "-o", options);
  }

  /** Ends all its processes without a checkpoint, so that the next start recovers from a crash. */
  public void kill() throws IOException, InterruptedException {
    runProgram("pg_ctl", "stop", "-w", "-m", "immediate");
  }

  public Connection openConnection() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=mirror");
  }

  /** Returns each row with "|" between its cells. */
  public List<String> queryRows(String query) throws SQLException {
    List<String> rows = new ArrayList<>();
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement();
        ResultSet result = statement.execute(query) ? statement.getResultSet() : null) {
      while (result != null && result.next()) {
        StringJoiner row = new StringJoiner("|");
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          row.add(result.getString(column));
        }
        rows.add(row.toString());
      }
    }
    return rows;
  }

  private void runProgram(String name, String... arguments)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    if (System.getProperty("user.name").equals("root")) {
      command.addAll(List.of("runuser", "-u", "nobody", "--"));
    }
    command.addAll(List.of(programDirectory.resolve(name).toString(), "-D", "data"));
    command.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as("%s: %s", command, output).isZero();
  }
}
