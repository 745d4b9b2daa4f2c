package dev.tallymark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WholePowerTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          number   | 3  | 35 | [[50031545098999707]]
          number   | 2  | 64 | [[0]]
          number   | -3 | 39 | [[-4052555153018976267]]
          number   | 0  | 0  | [[1]]
          number   | 2  | -1 | [[0]]
          number   | -1 | -3 | [[-1]]
          number   | -1 | -4 | [[1]]
          number   | 0  | -1 | []
          unsigned | 3  | 40 | [[-6289078614652622815]]
          unsigned | 3  | 18446744073709551615 | [[-6148914691236517205]]
          """)
  void aPowerIsExactAndWrapsAround(String type, String base, String exponent, String expected) {
    var rig =
        new Rig(
            ".decl n(b: %s, e: %s)\nn(%s, %s).\n.decl a(x: %s)\n.output a\na(b ^ e) :- n(b, e)."
                .formatted(type, type, base, exponent, type));
    rig.finish(1_000);
    assertThat(rig.answers()).hasToString(expected);
  }
}
