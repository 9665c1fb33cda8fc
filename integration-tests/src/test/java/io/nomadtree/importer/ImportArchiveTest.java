package io.nomadtree.importer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.nomadtree.cli.bulk.ImportCommand;
import io.nomadtree.client.connection.Call;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.connection.Connection;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.WaitForArchiveResponse;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** An import is subject to the archive's backpressure, and waits for the archive at its end. */
class ImportArchiveTest extends BulkTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void waitsOnceAfterItsUploadsAndWarnsUnlessArchived(boolean isArchived) throws Exception {
    writeFile(
        "mapping.json",
        """
        {"tables": [{"file": "rows.csv", "columns": {"id": "text"}, "nodes": [{}]}]}
        """);
    writeFile("rows.csv", "id\na\n");
    StringWriter output = new StringWriter();
    ImportCommand command = new ImportCommand();
    new CommandLine(command)
        .setOut(new PrintWriter(output))
        .setErr(new PrintWriter(output))
        .parseArgs(getImportArguments().toArray(String[]::new));
    ClientOptions options = createClientOptions();
    List<String> requests = new CopyOnWriteArrayList<>();

    int exitCode =
        command.importInput(
            options.withConnection(
                new RecordingConnection(options.connection(), requests, isArchived)));

    assertThat(exitCode).isZero();
    assertThat(requests).containsOnly("import", "wait").containsOnlyOnce("wait").endsWith("wait");
    assertThat(output.toString().contains("the archive does not hold")).isEqualTo(!isArchived);
  }

  /** Replaces the outcome of the wait with {@code isArchived}. */
  private record RecordingConnection(Connection delegate, List<String> requests, boolean isArchived)
      implements Connection {
    @Override
    public void sync(Call call, SyncRequest request, Consumer<SyncFrame> frameConsumer)
        throws IOException {
      requests.add(request.getIsImport() ? "import" : "sync");
      delegate.sync(call, request, frameConsumer);
    }

    @Override
    public <T extends Message> T send(Call call, String path, Message request, Parser<T> parser)
        throws IOException {
      T reply = delegate.send(call, path, request, parser);
      if (reply instanceof WaitForArchiveResponse wait && wait.hasArchived()) {
        requests.add("wait");
        return parser.parseFrom(wait.toBuilder().setArchived(isArchived).build().toByteString());
      }
      return reply;
    }

    @Override
    public void close() {
      delegate.close();
    }
  }
}
