package io.nomadtree.server.commit;

import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.Writer;
import org.junit.jupiter.api.Test;

class EffectWriterTest {
  private final EffectWriter effects = new EffectWriter();

  @Test
  void encodingStopsOnceTheTransactionsOfAChunkExceedTheLimit() {
    encodeTransaction(/* nonce= */ 1, /* megabyteCount= */ 20);
    encodeTransaction(/* nonce= */ 2, /* megabyteCount= */ 20);

    assertThatExceptionOfType(NomadtreeException.class)
        .isThrownBy(() -> encodeTransaction(/* nonce= */ 3, /* megabyteCount= */ 20))
        .extracting(NomadtreeException::getCode)
        .isEqualTo(ErrorCode.LIMIT_EXCEEDED);
  }

  private void encodeTransaction(long nonce, int megabyteCount) {
    Writer writer = new Writer(1, nonce, /* timestamp= */ nonce, 0, OperationKind.SET, "rep");
    Value photo = Values.ofText("x".repeat(1_000_000));
    effects.begin(writer);
    for (int index = 0; index < megabyteCount; index++) {
      effects.addField(new Cell(NodeId.ROOT, "photo" + index), writer, photo);
    }
    var _ = effects.finish();
  }
}
