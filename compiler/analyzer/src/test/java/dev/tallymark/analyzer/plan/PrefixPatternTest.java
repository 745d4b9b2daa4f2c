package dev.tallymark.analyzer.plan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.language.core.Regexes;
import java.util.List;
import org.junit.jupiter.api.Test;

class PrefixPatternTest {
  private static final List<String> PIECES =
      List.of("", "N", "NG", "7", "f", "_", "-", "\n", "\r", "é", "٣", "𝟘");

  @Test
  void itAgreesWithTheEngine() {
    for (String pattern :
        List.of("NG.*", "NG.+", ".*", "N[0-9]+", "NG-\\d*", "\\w+", "N[0-9a-fA-Z]*")) {
      PrefixPattern quick = PrefixPattern.of(pattern).orElseThrow();
      for (int i = 0; i < PIECES.size() * PIECES.size() * PIECES.size(); i++) {
        String value =
            piece(i) + piece(i / PIECES.size()) + piece(i / PIECES.size() / PIECES.size());
        byte[] padded = ("x" + value + "\n").getBytes(UTF_8);
        assertThat(quick.matches(padded, 1, padded.length - 1))
            .as("%s on %s", pattern, value)
            .isEqualTo(Regexes.compile(pattern).matches(value));
      }
    }
  }

  private static String piece(int number) {
    return PIECES.get(number % PIECES.size());
  }

  @Test
  void otherFormsAreLeftToTheEngine() {
    assertThat(List.of("NG", "NG*", "N.G.*", "NG|TR.*", "NG[^0-9]+", "NG.*7", "(?i)ng.*", "NG.*?"))
        .noneMatch(PrefixPattern::isOne);
  }
}
