package io.nomadtree.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.core.rules.CounterConstraint;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.proto.LockMode;
import io.nomadtree.server.rpc.ClusterVersion;
import io.nomadtree.server.tree.Cell;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PackedLocksTest {

  @Test
  void decodesMoreNamesThanWriterRemembers() {
    PackedWriter output = new PackedWriter(0);
    List<LockKey> expected = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      expected.add(LockKey.ofField(new Cell(new NodeId(1, 2, i), "field-" + i % 100)));
      PackedLocks.write(output, expected.getLast(), Lock.READ);
    }

    assertThat(PackedLocks.decode(output.build(), /* declaresAllWrites= */ true))
        .map(entry -> entry.key)
        .isEqualTo(expected);
  }

  @Test
  void encodesWhereAnUpperBoundFailsOnlyOnceTheUpgradeIsFinal() {
    Value limit = Values.ofDecimal(BigDecimal.valueOf(100));
    Value delta = Values.ofDecimal(BigDecimal.ONE);
    Lock lock =
        new Lock(LockMode.ESCROW, Escrow.of(delta, null, limit, true, CounterConstraint.NONE));

    assertThat(encodeAndDecode(lock.forVersion(new ClusterVersion(1, 1)))).isEqualTo(lock);
    Escrow earlier = encodeAndDecode(lock.forVersion(new ClusterVersion(0, 1))).escrow();
    assertThat(earlier.failsAbove()).isNull();
    assertThat(earlier.upperBound()).isEqualByComparingTo("100");
  }

  private static Lock encodeAndDecode(Lock lock) {
    PackedWriter output = new PackedWriter(64);
    PackedLocks.write(output, LockKey.ofField(new Cell(NodeId.ROOT, "balance")), lock);
    return PackedLocks.decode(output.build(), /* declaresAllWrites= */ true).getFirst().lock;
  }

  @Test
  void coversWeakerLocksButNoEscrow() {
    Lock escrow =
        new Lock(
            LockMode.ESCROW,
            Escrow.of(Values.ofDecimal(BigDecimal.ONE), null, null, true, CounterConstraint.NONE));

    assertThat(Lock.WRITE.covers(Lock.READ, /* isPartition= */ true)).isTrue();
    assertThat(Lock.WRITE.covers(Lock.EXCLUSIVE, /* isPartition= */ true)).isFalse();
    assertThat(escrow.covers(Lock.READ, /* isPartition= */ false)).isFalse();
    assertThat(escrow.covers(escrow, /* isPartition= */ false)).isFalse();
  }

  @Test
  void countsReadLockAsWriteUnlessTheAttemptDeclaresAllWrites() {
    PackedWriter output = new PackedWriter(64);
    PackedLocks.write(output, LockKey.ofPartition(NodeId.ROOT), Lock.READ);
    PackedLocks.write(output, LockKey.ofField(new Cell(NodeId.ROOT, "price")), Lock.READ);

    assertThat(PackedLocks.decode(output.build(), /* declaresAllWrites= */ true))
        .map(entry -> entry.lock)
        .containsExactly(Lock.READ, Lock.READ);
    assertThat(PackedLocks.decode(output.build(), /* declaresAllWrites= */ false))
        .map(entry -> entry.lock)
        .containsExactly(Lock.WRITE, Lock.READ);
  }
}
