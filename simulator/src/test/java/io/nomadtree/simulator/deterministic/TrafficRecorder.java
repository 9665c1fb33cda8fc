package io.nomadtree.simulator.deterministic;

import com.google.protobuf.ByteString;
import io.netty.channel.Channel;
import io.nomadtree.server.proto.RpcMessage;
import io.nomadtree.server.runtime.Transport;
import io.nomadtree.server.storage.Messages;
import java.util.ArrayList;
import java.util.List;

/** Records the messages between nodes, while a test asks for it. */
final class TrafficRecorder {
  /**
   * @param rpc the default instance on the channels that carry no calls
   * @param sharesMessage whether it is a later part of a batch, and so no message of its own
   */
  record Message(
      int senderNodeId, Transport.Channel channel, RpcMessage rpc, boolean sharesMessage) {}

  private List<Message> messages;

  /** Returns the messages that the nodes send while {@code action} runs, in order. */
  List<Message> record(Runnable action) {
    List<Message> recorded = new ArrayList<>();
    messages = recorded;
    action.run();
    messages = null;
    return recorded;
  }

  Transport wrap(int nodeId, Transport transport) {
    return new Transport() {
      @Override
      public void send(int targetNodeId, Channel channel, ByteString message) {
        if (messages != null) {
          RpcMessage rpc =
              channel == Channel.COMMIT || channel == Channel.BULK
                  ? Messages.parse(RpcMessage.parser(), message)
                  : RpcMessage.getDefaultInstance();
          List<RpcMessage> parts = rpc.hasBatch() ? rpc.getBatch().getMessagesList() : List.of(rpc);
          for (int index = 0; index < parts.size(); index++) {
            messages.add(new Message(nodeId, channel, parts.get(index), index > 0));
          }
        }
        transport.send(targetNodeId, channel, message);
      }

      @Override
      public void setReceiver(Channel channel, Receiver receiver) {
        transport.setReceiver(channel, receiver);
      }
    };
  }
}
