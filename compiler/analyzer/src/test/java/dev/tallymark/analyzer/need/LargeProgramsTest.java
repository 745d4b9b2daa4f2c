package dev.tallymark.analyzer.need;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.explain.Analyzed;
import dev.tallymark.language.core.Diagnostic;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Programs that would take exponential time, or overflow the stack, if nothing were bounded. */
class LargeProgramsTest {
  private static final String FIRST =
      ".decl r0(d: symbol, t: time) r0(d, t) :- scan{depot: d, at: t}.\n";

  /** Repeats a rule, in which {@code HERE} and {@code BELOW} name two layers. */
  private static String layers(int count, String rules) {
    return FIRST
        + IntStream.rangeClosed(1, count)
            .mapToObj(
                i ->
                    (".decl HERE(d: symbol, t: time) " + rules)
                        .replace("HERE", "r" + i)
                        .replace("BELOW", "r" + (i - 1)))
            .collect(Collectors.joining("\n"))
        + "\n.decl o(t: time) o(t) :- packed{depot: n, at: t}, !r%d(n, t).\n".formatted(count);
  }

  @Test
  void aLongChainStaysExact() {
    assertThat(Analyzed.needs("o", layers(3_000, "HERE(d, t - 1s) :- BELOW(d, t).")))
        .containsExactly("scan, depot n, t + 50m");
  }

  @Test
  void aLongCycleStaysExact() {
    String program =
        layers(500, "HERE(d, t) :- BELOW(d, t).")
            + "r0(d, t) :- scan{depot: d, at: t}, !r500(d, t - 1).";
    assertThat(Analyzed.needs("o", program)).containsExactly("scan, depot n, t");
  }

  @Test
  void doublingGroupsWidenToTheFleet() {
    String rules = "HERE(d, t) :- BELOW(e, t), (region(d, e); route_stop(d, e)).";
    assertThat(Analyzed.needs("o", layers(40, rules))).containsExactly("scan, every depot, t");
  }

  @Test
  void doublingBucketsStillHaveABound() {
    String rules = "HERE(d, bucket(t, 7)) :- BELOW(d, t). HERE(d, bucket(t, 11)) :- BELOW(d, t).";
    assertThat(Analyzed.needs("o", layers(40, rules)))
        .isNotEmpty()
        .allMatch(need -> need.startsWith("scan, depot n"));
  }

  @Test
  void aDeepChainOfBucketsIsCutShort() {
    String rules = "HERE(d, bucket(bucket(t, 7), 11)) :- BELOW(d, t).";
    assertThat(Analyzed.needs("o", layers(5, rules)))
        .isNotEmpty()
        .allMatch(need -> need.startsWith("scan, depot n") && need.split("bucket").length <= 9);
  }

  @Test
  void hugeConstantsAreRefusedRatherThanWrapped() {
    assertThat(Analyzed.errors(layers(4, "HERE(d, t - 4000000000000000000) :- BELOW(d, t).")))
        .extracting(Diagnostic::code)
        .containsExactly("unbounded-need");
  }
}
