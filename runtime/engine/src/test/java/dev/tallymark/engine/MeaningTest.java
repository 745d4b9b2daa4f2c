package dev.tallymark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.seal.Need;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The corners of functors, aggregates and arithmetic at the ends of the numbers. */
class MeaningTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          number   | x = -7 / 2                           | -3
          number   | x = -7 % 2                           | -1
          number   | x = bucket(-1, 10)                   | -10
          number   | x = 1 bshl 65                        | 2
          number   | x = to_number("0x1f")                | 31
          number   | x = to_number(" 12 boxes")           | 12
          number   | x = strlen("é")                      | 2
          number   | x = range(3, 0)                      | 3 2 1
          number   | x = range(5, 9, 0)                   | 5
          number   | x = range(9223372036854775806, 9223372036854775807, 5) | 9223372036854775806
          unsigned | x = max(1, 18446744073709551615)     | -1
          symbol   | x = substr("parcel", 3, -1)          | cel
          symbol   | x = substr("жук", 0, 1)              | ж
          symbol   | x = substr("жук", 2, 4)              | ук
          symbol   | x = substr("日本語", 1, 3)            | 本
          symbol   | x = cat("[", substr("é", 1, 1), "]") | []
          symbol   | k = range(0, 11), s = "a😀é日", x = cat(substr(s, 0, k), substr(s, k, -1)), strlen(substr(s, 0, k)) = 5 | a😀é日
          symbol   | x = max("😀", "\uffff")              | 😀
          symbol   | x = to_string(1.5)                   | 1.500000
          symbol   | x = min("b", "a long one", "ab")     | a long one
          number   | x = 1, match("a.*", "abc"), !match("b", "abc") | 1
          number   | x = sum y : { y = range(0, 0) }      | 0
          """)
  void aBodyHasSoufflesValue(String type, String body, String expected) {
    var rig = new Rig(".decl a(x: %s)\n.output a\na(x) :- %s.".formatted(type, body));
    rig.finish(1);
    assertThat(rig.answers().stream().map(row -> row.getFirst().toString()).toList())
        .satisfies(values -> assertThat(String.join(" ", values)).isEqualTo(expected));
  }

  @Test
  void theFirstLettersOfDifferentScriptsAreDifferentRows() {
    var rig = new Rig(".decl a(x: symbol)\n.output a\na(substr(p, 0, 1)) :- scan(p, _, _).");
    List.of("éa", "éb", "ж", "日本", "\0x", "\0\0").forEach(parcel -> rig.scan(parcel, "d0", 1));
    rig.finish(1);
    assertThat(rig.answers().stream().map(List::getFirst).distinct())
        .containsExactlyInAnyOrder("é", "ж", "日", "\0");
  }

  @Test
  void aMinusMayFollowTheColonOfAFieldWithoutASpace() {
    var rig =
        new Rig(
            ".decl a(x: symbol)\n.output a\na(p):-scan{at:-1+2,parcel:p},scan{parcel:p,at:-2+4}.");
    rig.scan("both", "d0", 1);
    rig.scan("both", "d0", 2);
    rig.scan("one", "d0", 1);
    rig.finish(1);
    assertThat(rig.answers()).containsExactly(List.of("both"));
  }

  @Test
  void aFunctorWithoutAValueDerivesNothingAndIsCounted() {
    var rig = new Rig(".decl a(x: number)\n.output a\na(6 / t) :- scan(_, _, t).");
    rig.scan("p", "d0", 0);
    rig.scan("p", "d0", 3);
    rig.finish(1);
    assertThat(rig.answers()).containsExactly(List.of(2L));
    assertThat(rig.engine.undefinedResults()).isOne();
  }

  @Test
  void aFloatSumIsExact() {
    var rig =
        new Rig(
            """
            .decl term(x: float)
            term(10000000000000000000.0). term(1.0). term(-10000000000000000000.0).
            .decl a(x: float)
            .output a
            a(s) :- s = sum x : { term(x) }.
            """);
    rig.finish(1);
    assertThat(rig.answers()).containsExactly(List.of(Values.bits(1.0)));
  }

  @Test
  void anIndexFindsRowsWhoseArithmeticWrapsAround() {
    var rig =
        new Rig(
            """
            .decl n(x: number)
            n(9223372036854775807). n(3). n(100).
            .decl a(x: number)
            .output a
            a(x) :- scan(_, _, t), n(x), x + 2 <= t.
            """);
    rig.scan("p", "d0", 5);
    rig.finish(1);
    assertThat(rig.answers()).containsExactlyInAnyOrder(List.of(3L), List.of(Long.MAX_VALUE));
  }

  @Test
  void aThresholdCountsEachMemberOnceAndCarriesTheLatestStamp() {
    var rig =
        new Rig(
            """
            .decl busy(depot: symbol)
            .output busy
            busy(d) :- scan(_, d, _), count : { scan(_, d, _) } >= 3.
            """);
    rig.scan("p", "d0", 1);
    rig.scan("q", "d0", 90);
    rig.close(100);
    rig.scan("q", "d0", 90);
    rig.scan("p", "d0", 1);
    rig.finish(1);
    assertThat(rig.sent).isEmpty();
    rig.scan("r", "d0", 101);
    rig.finish(1);
    assertThat(rig.answers()).containsExactly(List.of("d0"));
    assertThat(rig.sent.getFirst().stamp()).isEqualTo(101);
    assertThat(rig.sent.getFirst().need()).isEqualTo(Need.NOTHING);
  }
}
