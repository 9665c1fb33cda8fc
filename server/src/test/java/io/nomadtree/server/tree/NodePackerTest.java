package io.nomadtree.server.tree;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.core.codec.WireReader;
import io.nomadtree.core.codec.WireWriter;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.Node;
import io.nomadtree.server.proto.BlockWrite;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.proto.StoredWriter;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodePackerTest {
  private static final NodeId FIRST_ID = new NodeId(-1, 2, 64);
  private static final long TIMESTAMP = 0x4000_0000_1234_5678L;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void unpacksToTheBytesOfTheGeneratedCode(int seed) {
    Random random = new Random(seed);
    Changes.Builder expected = Changes.newBuilder();
    NodeId previous = NodeId.ROOT;
    for (int offset = random.nextInt(2);
        offset < TreeKeys.BLOCK_SIZE;
        offset += random.nextInt(1, 3)) {
      NodeId id =
          new NodeId(FIRST_ID.placementKey(), FIRST_ID.group(), FIRST_ID.ordinal() + offset);
      NodeId parent = List.of(previous, NodeId.ROOT, new NodeId(-1, 2, 63)).get(random.nextInt(3));
      Node.Builder node =
          expected
              .addNodesBuilder()
              .setId(id.toBytes())
              .setParent(parent.toBytes())
              .setName("é".repeat(100 * random.nextInt(2)))
              .setValidFrom(TIMESTAMP);
      for (int count = random.nextInt(6); count > 0; count--) {
        node.addFieldsBuilder()
            .setName("ü".repeat(random.nextInt(1, 20 * seed)))
            .setValue(Values.ofText("x".repeat(random.nextInt(200))));
      }
      previous = id;
    }
    ByteString serialized = expected.build().toByteString();
    BlockWrite.Builder block = BlockWrite.newBuilder().setBlockIndex(2);

    assertThat(unpack(block.clone().setPackedNodes(NodePacker.repack(serialized))))
        .isEqualTo(serialized);
    ByteString compressed = Chunks.compress(NodePacker.repack(serialized).toByteArray());
    assertThat(unpack(block.clone().setCompressedNodes(compressed))).isEqualTo(serialized);
    assertThat(unpack(block.setNodes(serialized))).isEqualTo(serialized);
  }

  private static ByteString unpack(BlockWrite.Builder block) {
    EncodedWrite write =
        new EncodedWrite(
            PartitionWrite.newBuilder()
                .setPlacementKey(FIRST_ID.placementKey())
                .setWriter(
                    StoredWriter.newBuilder().setNonce(FIRST_ID.group()).setTimestamp(TIMESTAMP))
                .addBlocks(block)
                .build()
                .toByteString());
    WireReader item = write.openItems();
    assertThat(item.findField(PartitionWrite.BLOCKS_FIELD_NUMBER)).isTrue();
    return new EncodedBlockWrite(write, item).unpackNodes(new WireWriter(0)).buildByteString();
  }
}
