package io.nomadtree.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.server.proto.LockMode;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.tree.Cell;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LockSetTest {
  private static final NodeId NODE = new NodeId(1, 2, 3);

  @Test
  void decodesMoreNamesThanWriterRemembers() {
    LockSet locks = new LockSet(0);
    List<LockKey> expected = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      expected.add(LockKey.ofField(new Cell(new NodeId(1, 2, i), "field-" + i % 100)));
      locks.add(expected.getLast(), Lock.READ);
    }
    ByteString encoded = locks.encodeByShard(ShardMap.createUniform(List.of(1), 1, 1)).get(1);

    assertThat(LockSet.decode(encoded)).map(entry -> entry.key).isEqualTo(expected);
  }

  @Test
  void coversWeakerLocksButNoEscrow() {
    LockKey partition = LockKey.ofPartition(NODE);
    LockKey field = LockKey.ofField(new Cell(NODE, "stock"));
    Lock escrow =
        new Lock(LockMode.ESCROW, Escrow.of(Values.ofDecimal(BigDecimal.ONE), null, null));
    LockSet locks = new LockSet(0);
    locks.add(partition, Lock.WRITE);
    locks.add(field, escrow);

    assertThat(locks.covers(partition, Lock.READ)).isTrue();
    assertThat(locks.covers(partition, Lock.EXCLUSIVE)).isFalse();
    assertThat(locks.covers(field, Lock.READ)).isFalse();
    assertThat(locks.covers(field, escrow)).isFalse();
  }
}
