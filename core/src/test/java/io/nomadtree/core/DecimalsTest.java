package io.nomadtree.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class DecimalsTest {
  private static final String ALPHABET = "00112345678999999-.";

  @Test
  void parsesAndRejectsAsBigDecimalDoes() {
    Random random = new Random(1);
    for (int i = 0; i < 100_000; i++) {
      StringBuilder builder = new StringBuilder();
      random
          .ints(random.nextInt(23), 0, ALPHABET.length())
          .forEach(index -> builder.append(ALPHABET.charAt(index)));
      String text = builder.toString();

      assertThat(tryParse(Decimals::parse, text))
          .as(text)
          .isEqualTo(tryParse(BigDecimal::new, text));
    }
  }

  private static BigDecimal tryParse(Function<String, BigDecimal> parser, String text) {
    try {
      return parser.apply(text);
    } catch (NumberFormatException e) {
      return null;
    }
  }
}
