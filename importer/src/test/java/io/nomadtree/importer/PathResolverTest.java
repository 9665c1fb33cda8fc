package io.nomadtree.importer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.nomadtree.client.ServerClient;
import io.nomadtree.client.connection.Call;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.connection.Connection;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReadResponse;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.SyncRequest;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class PathResolverTest {
  private static final NodeId CHILD = new NodeId(7, 7, 0);

  @Test
  void readsByPathIfTheListingEndsBeforeItsFirstChild() {
    ClientOptions options =
        ClientOptions.of(List.of("http://unused.invalid"), "token")
            .withConnection(new SlowServer());

    try (ServerClient server = new ServerClient(options)) {
      assertThat(new PathResolver(server, 1).findNode(List.of("child"))).isEqualTo(CHILD);
    }
  }

  /** Ends the first page of a listing after the parent, and expects no second page. */
  private static final class SlowServer implements Connection {
    @Override
    public <T extends Message> T send(Call call, String path, Message request, Parser<T> parser)
        throws IOException {
      ReadRequest read = (ReadRequest) request;
      assertThat(read.getPageToken()).isEmpty();
      ReadResponse.Builder page = ReadResponse.newBuilder();
      if (read.hasNode()) {
        page.addNodes(Node.newBuilder().setId(read.getNode()))
            .setNextPageToken(ByteString.copyFromUtf8("next"));
      } else {
        page.addNodes(Node.newBuilder().setId(CHILD.toBytes()));
      }
      return parser.parseFrom(page.build().toByteString());
    }

    @Override
    public void sync(Call call, SyncRequest request, Consumer<SyncFrame> frameConsumer) {
      throw new AssertionError("a PathResolver must not sync");
    }

    @Override
    public void close() {}
  }
}
