package io.nomadtree.server.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.nomadtree.server.runtime.NodeMemory;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectionMemoryTest {
  private final NodeMemory memory = new NodeMemory(40 << 20, Runnable::run);
  private final ConnectionMemory connections = new ConnectionMemory(memory);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void longHeadsLowerTheLimitUntilTheirConnectionsClose(boolean isComplete) {
    String head =
        "GET / HTTP/1.1\r\nAuthorization: " + "a".repeat(60_000) + (isComplete ? "\r\n\r\n" : "");
    List<EmbeddedChannel> channels = Stream.generate(() -> receiveText(head)).limit(100).toList();

    assertThat(connections.chargeConnections(100)).isBetween(40, 50);
    assertThat(memory.getChargedBytes()).isGreaterThan(100 * 60_000);
    channels.forEach(EmbeddedChannel::finishAndReleaseAll);
    assertThat(connections.chargeConnections(0)).isEqualTo(1024);
    assertThat(memory.getChargedBytes()).isZero();
  }

  @Test
  void bodyDoesNotCountAsAHead() {
    EmbeddedChannel channel =
        receiveText("POST / HTTP/1.1\r\nContent-Length: 100000\r\n\r\n" + "a".repeat(50_000));
    channel.writeInbound(Unpooled.wrappedBuffer(new byte[40_000]));

    assertThat(connections.chargeConnections(1)).isEqualTo(1024);
    channel.finishAndReleaseAll();
  }

  private EmbeddedChannel receiveText(String text) {
    EmbeddedChannel channel = new EmbeddedChannel();
    connections.addDecoder(
        channel.pipeline(),
        new HttpRequestDecoder(new HttpDecoderConfig().setMaxHeaderSize(64 << 10)));
    channel.writeInbound(Unpooled.copiedBuffer(text, US_ASCII));
    return channel;
  }
}
