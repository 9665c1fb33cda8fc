package io.nomadtree.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.core.codec.DecodedOperation;
import io.nomadtree.core.rules.CompiledRules;
import io.nomadtree.protocol.OperationKind;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LockTest {
  @ParameterizedTest
  @EnumSource(names = {"MAX", "MIN"})
  void sharesFieldForDatesButNotForLongTexts(OperationKind kind) {
    Lock date = createLock(kind, "2027-01-09T08:00:00.000000000+01:00");

    assertThat(date.isCompatible(createLock(kind, "2027-01-10"))).isTrue();
    assertThat(date.isCompatible(createLock(kind, "x".repeat(1000)))).isFalse();
  }

  private static Lock createLock(OperationKind kind, String operand) {
    return Lock.forField(
        new DecodedOperation.FieldAccess(
            kind,
            NodeId.ROOT,
            "visited",
            Values.ofText(operand),
            null,
            ByteString.EMPTY,
            null,
            null,
            List.of(),
            null,
            /* validFrom= */ 0,
            /* isReplayed= */ false,
            false),
        CompiledRules.NONE);
  }
}
