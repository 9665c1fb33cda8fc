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
import org.jspecify.annotations.Nullable;

/** The encoding of node histories between shards. */
public final class PackedHistories {
  private PackedHistories() {}

  public static ByteString encode(Map<NodeId, NodeHistory> histories) {
    PackedWriter output = new PackedWriter();
    histories.forEach((node, history) -> write(output, node, history));
    return output.build();
  }

  static void write(PackedWriter output, NodeId node, NodeHistory history) {
    List<Header> headers = history.headers();
    output.writeNode(node);
    output.writeInt(headers.size());
    for (int i = 0; i < headers.size(); i++) {
      Header header = headers.get(i);
      output.writeWriter(header.writer());
      output.writeBoolean(header.isCreation());
      output.writeNode(header.parent());
      output.writeUniqueText(header.name());
      writeOptionalNode(output, header.endedRoot());
      writeOptionalNode(output, header.mergedInto());
      if (header.mergedInto() != null) {
        output.writeBoolean(header.isCombined());
      }
    }
    if (node.isEnsured()) {
      output.writeInt(history.forwardings().size());
      for (Header forwarding : history.forwardings()) {
        output.writeWriter(forwarding.writer());
        output.writeNode(forwarding.parent());
        output.writeUniqueText(forwarding.name());
        output.writeNode(Objects.requireNonNull(forwarding.mergedInto()));
      }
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
      Header[] headers = new Header[input.readInt()];
      for (int i = 0; i < headers.length; i++) {
        Writer writer = input.readWriter();
        Writer creator = input.readBoolean() ? writer : headers[i - 1].creator();
        NodeId parent = input.readNode();
        String name = input.readUniqueText();
        NodeId endedRoot = readOptionalNode(input);
        NodeId into = readOptionalNode(input);
        headers[i] =
            new Header(
                writer,
                creator,
                parent,
                name,
                endedRoot,
                into,
                into != null && input.readBoolean());
      }
      Header[] forwardings = new Header[node.isEnsured() ? input.readInt() : 0];
      for (int i = 0; i < forwardings.length; i++) {
        forwardings[i] =
            Header.createForwarding(
                input.readWriter(),
                node,
                input.readNode(),
                input.readUniqueText(),
                input.readNode());
      }
      sink.accept(node, new NodeHistory(List.of(headers), List.of(forwardings)));
    }
  }

  private static void writeOptionalNode(PackedWriter output, @Nullable NodeId node) {
    output.writeBoolean(node != null);
    if (node != null) {
      output.writeNode(node);
    }
  }

  private static @Nullable NodeId readOptionalNode(PackedReader input) {
    return input.readBoolean() ? input.readNode() : null;
  }
}
