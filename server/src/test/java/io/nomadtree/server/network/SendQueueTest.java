package io.nomadtree.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.nomadtree.server.runtime.MemoryShare;
import io.nomadtree.server.runtime.NodeMemory;
import io.nomadtree.server.runtime.Transport.Channel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SendQueueTest {
  private static final SendQueue.Message MESSAGE =
      new SendQueue.Message(Channel.RAFT, ByteString.copyFrom(new byte[1 << 20]));

  private final NodeMemory memory = new NodeMemory(2560L << 20, Runnable::run);
  private final PeerBacklog backlog = new PeerBacklog(memory);

  @Test
  void dropsMessagesPastCapacityUntilDrained() throws IOException {
    SendQueue queue = new SendQueue(backlog);

    assertThat(fillQueue(queue)).isEqualTo(64);
    queue.drainTo(ByteBuffer.allocate(2_000));
    assertThat(fillQueue(queue)).isEqualTo(1);
  }

  @Test
  void slowPeersStayWithinOneShareAndLeaveRoomForTheOthers() {
    List<SendQueue> queues = Stream.generate(() -> new SendQueue(backlog)).limit(20).toList();

    for (int index = 0; index < 100; index++) {
      queues.forEach(queue -> queue.offer(MESSAGE));
    }

    long shareBytes = memory.getShareBytes(MemoryShare.PEER_QUEUES);
    assertThat(memory.getChargedBytes()).isBetween(shareBytes / 2, shareBytes);
    SendQueue healthy = new SendQueue(backlog);
    assertThat(healthy.offer(MESSAGE)).isTrue();
    healthy.close();
    queues.forEach(SendQueue::close);
    queues.forEach(queue -> queue.offer(MESSAGE));
    assertThat(memory.getChargedBytes()).isZero();
  }

  private static int fillQueue(SendQueue queue) {
    int messageCount = 0;
    while (queue.offer(MESSAGE)) {
      messageCount++;
    }
    return messageCount;
  }

  @Test
  void preservesMessagesWhereverTheStreamIsSplit() throws IOException {
    Random random = new Random(1);
    SendQueue queue = new SendQueue(backlog);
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
