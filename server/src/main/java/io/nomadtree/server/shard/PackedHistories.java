package io.nomadtree.server.shard;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.Writer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.BiConsumer;

/** The encoding of node histories between shards. */
public final class PackedHistories {
  /** Of a history with one header, and its node. */
  static final int ESTIMATED_BYTES = 100;

  private PackedHistories() {}

  public static ByteString encode(Map<NodeId, NodeHistory> histories) {
    if (histories.isEmpty()) {
      return ByteString.EMPTY;
    }
    PackedWriter output = new PackedWriter(ESTIMATED_BYTES * histories.size());
    histories.forEach(
        (node, history) -> {
          output.writeNode(node);
          write(output, history);
        });
    return output.build();
  }

  /** Writes the history without the ID of its node. */
  static void write(PackedWriter output, NodeHistory history) {
    List<Header> headers = history.headers();
    output.writeInt(headers.size());
    for (int i = 0; i < headers.size(); i++) {
      Header header = headers.get(i);
      output.writeWriter(header.writer());
      output.writeBoolean(header.isCreation());
      output.writeNode(header.parent());
      output.writeUniqueText(header.name());
      output.writeOptionalNode(header.endedRoot());
      output.writeOptionalNode(header.mergedInto());
      if (header.mergedInto() != null) {
        output.writeBoolean(header.isCombined());
      }
    }
    output.writeInt(history.forwardings().size());
    for (int i = 0; i < history.forwardings().size(); i++) {
      Header forwarding = history.forwardings().get(i);
      output.writeWriter(forwarding.writer());
      output.writeNode(forwarding.parent());
      output.writeUniqueText(forwarding.name());
      output.writeNode(Objects.requireNonNull(forwarding.mergedInto()));
    }
  }

  /** Returns the histories in their encoded order. */
  public static SequencedMap<NodeId, NodeHistory> decode(ByteString bytes) {
    SequencedMap<NodeId, NodeHistory> histories = new LinkedHashMap<>();
    decode(bytes, histories::put);
    return histories;
  }

  public static void decode(ByteString bytes, BiConsumer<NodeId, NodeHistory> sink) {
    for (PackedReader input = new PackedReader(bytes); input.hasNext(); ) {
      NodeId node = input.readNode();
      sink.accept(node, read(input, node));
    }
  }

  public static NodeHistory read(PackedReader input, NodeId node) {
    Header[] headers = new Header[input.readInt()];
    for (int i = 0; i < headers.length; i++) {
      Writer writer = input.readWriter();
      Writer creator = input.readBoolean() ? writer : headers[i - 1].creator();
      NodeId parent = input.readNode();
      String name = input.readUniqueText();
      NodeId endedRoot = input.readOptionalNode();
      NodeId into = input.readOptionalNode();
      boolean isCombined = into != null && input.readBoolean();
      headers[i] = new Header(writer, creator, parent, name, endedRoot, into, isCombined);
    }
    return new NodeHistory(List.of(headers), readForwardings(input, node));
  }

  private static List<Header> readForwardings(PackedReader input, NodeId node) {
    Header[] forwardings = new Header[input.readInt()];
    for (int i = 0; i < forwardings.length; i++) {
      forwardings[i] =
          Header.createForwarding(
              input.readWriter(), node, input.readNode(), input.readUniqueText(), input.readNode());
    }
    return List.of(forwardings);
  }
}
