package io.nomadtree.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.nomadtree.server.runtime.Transport.Channel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SendQueueTest {
  @Test
  void dropsMessagesPastCapacityUntilDrained() throws IOException {
    SendQueue queue = new SendQueue(1_000);
    var message = new SendQueue.Message(Channel.RAFT, ByteString.copyFrom(new byte[600]));

    assertThat(queue.offer(message)).isTrue();
    assertThat(queue.offer(message)).isTrue();
    assertThat(queue.offer(message)).isFalse();
    queue.drainTo(ByteBuffer.allocate(2_000));
    assertThat(queue.offer(message)).isTrue();
  }

  @Test
  void preservesMessagesWhereverTheStreamIsSplit() throws IOException {
    Random random = new Random(1);
    SendQueue queue = new SendQueue(1 << 20);
    List<ByteString> sent = new ArrayList<>();
    for (int i = 0; i < 2_000; i++) {
      byte[] content = new byte[random.nextInt(40)];
      random.nextBytes(content);
      BytesValue message = BytesValue.of(ByteString.copyFrom(content));
      sent.add(message.toByteString());
      queue.offer(
          random.nextBoolean()
              ? new SendQueue.Message(Channel.BULK, message)
              : new SendQueue.Message(Channel.BULK, sent.getLast()));
    }
    List<ByteString> received = new ArrayList<>();
    MessageReader reader = new MessageReader((_, message) -> received.add(message));

    while (!queue.isEmpty()) {
      ByteBuffer target = ByteBuffer.allocate(5 + random.nextInt(60));
      if (random.nextBoolean()) {
        queue.requestKeepAlive();
      }
      queue.drainTo(target);
      ByteBuf buffer = Unpooled.wrappedBuffer(target.flip());
      while (buffer.isReadable()) {
        reader.read(buffer.readSlice(1 + random.nextInt(buffer.readableBytes())).nioBuffer());
      }
    }

    assertThat(received).isEqualTo(sent);
  }
}
