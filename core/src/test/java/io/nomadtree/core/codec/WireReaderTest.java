package io.nomadtree.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WireReaderTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 15, 16, 2047, 2048, 1 << 25})
  void readsWhatProtobufHasWritten(int fieldNumber) throws IOException {
    long[] scalars = {0, 1, 127, 128, 1L << 31, Long.MAX_VALUE, -1};
    int[] lengths = {0, 1, 127, 128, 20_000};
    ByteString.Output message = ByteString.newOutput();
    CodedOutputStream output = CodedOutputStream.newInstance(message);
    for (long scalar : scalars) {
      output.writeUInt64(fieldNumber, scalar);
      output.writeFixed64(fieldNumber, scalar);
      output.writeFixed32(fieldNumber, (int) scalar);
    }
    for (int length : lengths) {
      output.writeString(fieldNumber, "x".repeat(length));
    }
    output.flush();

    WireReader input = WireReader.of(message.toByteString());

    for (long scalar : scalars) {
      for (long expected : new long[] {scalar, scalar, scalar & 0xffff_ffffL}) {
        assertThat(input.nextField()).isTrue();
        assertThat(input.getNumber()).isEqualTo(fieldNumber);
        assertThat(input.getScalar()).isEqualTo(expected);
      }
    }
    for (int length : lengths) {
      assertThat(input.findField(fieldNumber)).isTrue();
      assertThat(input.getText()).isEqualTo("x".repeat(length));
    }
    assertThat(input.nextField()).isFalse();
  }

  @Test
  void skipsAnUnknownFieldWhoseNumberHasAKnownOneInItsLowBits() throws IOException {
    byte[] message = new byte[16];
    CodedOutputStream output = CodedOutputStream.newInstance(message);
    output.writeString((1 << 28) + 1, "unknown");
    output.writeUInt32(1, 5);

    WireReader input = new WireReader(message, 0, output.getTotalBytesWritten());

    assertThat(input.findField(1)).isTrue();
    assertThat(input.getScalar()).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 200})
  void rejectsContentThatPassesTheLimit(int length) {
    byte[] message = new WireWriter(0).addField(1, new byte[length]).build();

    assertThatThrownBy(new WireReader(message, 0, message.length - 1)::nextField)
        .isInstanceOf(IndexOutOfBoundsException.class);
  }
}
