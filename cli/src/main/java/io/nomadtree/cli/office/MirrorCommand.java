package io.nomadtree.cli.office;

import io.nomadtree.cli.ConnectionOptions;
import io.nomadtree.mirror.DatabaseAddress;
import io.nomadtree.mirror.Mapping;
import io.nomadtree.mirror.Mirror;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code nomadtree mirror}. */
@Command(
    name = "mirror",
    description = "Copy the tree into PostgreSQL tables, and keep them current.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class MirrorCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--mapping",
      required = true,
      paramLabel = "FILE",
      description = "The JSON file that maps paths and fields to tables and columns.")
  private Path mappingFile;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "URL",
      description =
          "postgresql://USER@HOST:PORT/DATABASE. PGPASSWORD or ~/.pgpass has the password.")
  private String databaseUrl;

  @Option(
      names = "--schema",
      paramLabel = "NAME",
      description = "The schema of the tables. Default: ${DEFAULT-VALUE}.")
  private String schema = "nomadtree";

  @Option(names = "--follow", description = "Wait for more commits instead of stopping at the end.")
  private boolean isFollowing;

  @Option(
      names = "--recopy",
      description =
          "Replace all rows with a new snapshot, and the tables if the mapping has changed.")
  private boolean replacesTables;

  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter output = spec.commandLine().getOut();
    Mirror mirror =
        new Mirror(
            connection.resolve(),
            Mapping.readFile(mappingFile),
            new DatabaseAddress(databaseUrl, schema),
            isFollowing,
            message -> {
              output.println(message);
              output.flush();
            });
    try {
      mirror.run(replacesTables);
    } catch (SQLException e) {
      throw new IOException("PostgreSQL: " + e.getMessage(), e);
    }
    return ExitCode.OK;
  }
}
