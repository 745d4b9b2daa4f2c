package dev.tallymark.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The timeout only turns a hang into a failure. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RunawayTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "a(0). a(x + 1) :- a(x).",
        "a(x) :- scan(_, _, t), x = range(t, 9000000000000000000), x < 0.",
        "a(n) :- n = count : { x = range(0, 9000000000000000000), x % 2 = 0 }.",
        "a(1) :- scan(_, _, x), scan(_, _, y), scan(_, _, z), scan(_, _, u), x * y * z * u = -1.",
        "a(w) :- tick(1ms, w), !scan(_, _, w)."
      })
  void endlessWorkYieldsWhenTheFuelRunsOut(String rules) {
    var rig = new Rig(".decl a(x: number)\n.output a\n" + rules);
    for (int at = 0; at < 1000; at++) {
      rig.scan("p", "d0", at);
    }
    rig.close(1L << 50);
    for (int i = 0; i < 20; i++) {
      assertThat(rig.engine.run(1000)).isFalse();
    }
    assertThat(rig.engine.finished()).isEmpty();
    assertThat(rig.engine.stateBytes()).isLessThan(4 << 20);
  }

  @Test
  void aSymbolThatDoublesHitsAHardBound() {
    var rig = new Rig(".decl a(x: symbol)\n.output a\na(\"x\"). a(cat(x, x)) :- a(x).");
    assertThatThrownBy(() -> rig.finish(1000)).isInstanceOf(Runaway.class);
  }
}
