package io.nomadtree.simulator.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.codec.Chunks;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TextGeneratorTest {
  @Test
  void textCompressesAboutThreeToOne() {
    SplittableRandom random = new SplittableRandom(1);
    StringBuilder text = new StringBuilder();
    for (int i = 0; i < 1000; i++) {
      text.append(TextGenerator.createText(60, random));
    }
    byte[] bytes = text.toString().getBytes(StandardCharsets.UTF_8);

    assertThat(bytes).hasSize(60_000);
    assertThat((double) bytes.length / Chunks.compress(bytes).size()).isBetween(2.7, 3.3);
  }
}
