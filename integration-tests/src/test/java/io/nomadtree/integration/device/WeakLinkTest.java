package io.nomadtree.integration.device;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.nomadtree.client.Device;
import io.nomadtree.client.connection.Call;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.connection.Connection;
import io.nomadtree.client.connection.OkHttpConnection;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.SyncRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A device whose link drops after a fixed number of bytes in each direction. */
class WeakLinkTest extends ClusterTestBase {
  private static final int LINK_BYTES = 40_000;

  private final Random random = new Random(1);

  @Test
  void finishesAnUploadAndADownloadThatAreLargerThanOneConnection() throws IOException {
    office.commit(
        IntStream.range(0, 400).mapToObj(i -> formatNote("~/east", i)).toArray(String[]::new));
    DroppingConnection connection = new DroppingConnection();
    ClientOptions options =
        ClientOptions.of(shared.cluster().getUrls(), shared.cluster().getAdministratorToken());
    try (JsonDevice weak =
        new JsonDevice(
            Device.open(directory.resolve("weak"), options.withConnection(connection)),
            "/" + testName)) {
      weak.execute("{'command':'subscribe','paths':['~']}");
      weak.sync();
      assertThat(connection.dropCount).isGreaterThan(3);
      for (int i = 0; i < 100; i++) {
        weak.transact(
            formatNote("~/west", i), "{'op':'add','node':'~/west/acme','field':'total','delta':1}");
      }

      weak.syncCommit();

      assertThat(weak.getField("~/west/acme", "total")).isEqualTo("100");
      assertThat(weak.read("~")).isEqualTo(rep.readAt("~", "latest"));
    }
  }

  /** Returns an insert of about 1 KB that compresses poorly. */
  private String formatNote(String parent, int number) {
    String text = random.longs(64).mapToObj(Long::toHexString).collect(Collectors.joining());
    return "{'op':'insert','parent':'%s','name':'note%d','fields':{'text':'%s'}}"
        .formatted(parent, number, text);
  }

  private static final class DroppingConnection implements Connection {
    private final Connection delegate = new OkHttpConnection();
    private int dropCount;
    private int receivedBytes;

    @Override
    public void sync(Call call, SyncRequest request, Consumer<SyncFrame> frameConsumer)
        throws IOException {
      receivedBytes = 0;
      try {
        checkBytes(request.getSerializedSize());
        delegate.sync(
            call,
            request,
            frame -> {
              receivedBytes += frame.getSerializedSize();
              checkBytes(receivedBytes);
              frameConsumer.accept(frame);
            });
      } catch (UncheckedIOException e) {
        throw e.getCause();
      }
    }

    private void checkBytes(int byteCount) {
      if (byteCount > LINK_BYTES) {
        dropCount++;
        throw new UncheckedIOException(
            new IOException("link dropped after " + LINK_BYTES + " bytes"));
      }
    }

    @Override
    public <T extends Message> T send(
        Call call, String path, Message request, Parser<T> replyParser) throws IOException {
      return delegate.send(call, path, request, replyParser);
    }

    @Override
    public void close() {
      delegate.close();
    }
  }
}
