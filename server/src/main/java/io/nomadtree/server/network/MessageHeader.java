package io.nomadtree.server.network;

import io.netty.handler.codec.DecoderException;
import io.nomadtree.server.runtime.Transport.Channel;

/** The 32 bits before each message of a peer connection: 4 for the channel, 28 for the length. */
@SuppressWarnings("EnumOrdinal") // Hello.MAGIC versions the order of the channels.
public record MessageHeader(Channel channel, int length) {
  /** A header without a message. It shows the peer that the connection works. */
  public static final int KEEP_ALIVE_BITS = -1;

  private static final int LENGTH_BITS = 28;
  private static final Channel[] CHANNELS = Channel.values();

  public static MessageHeader decode(int bits) {
    int channelIndex = bits >>> LENGTH_BITS;
    int length = bits & ((1 << LENGTH_BITS) - 1);
    if (channelIndex >= CHANNELS.length || length > TcpTransport.MAX_MESSAGE_BYTES) {
      throw new DecoderException(
          "channelIndex=%d or length=%d is out of range".formatted(channelIndex, length));
    }
    return new MessageHeader(CHANNELS[channelIndex], length);
  }

  public int encode() {
    return (channel.ordinal() << LENGTH_BITS) | length;
  }
}
