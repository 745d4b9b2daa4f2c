package dev.tallymark.engine;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A symbol is one word in an engine, however long it is. */
class LongSymbolsTest {
  @Test
  void aRowThatRepeatsALongSymbolIsNeverBuilt() {
    String columns =
        IntStream.range(0, 400).mapToObj(i -> "c" + i + ": symbol").collect(joining(","));
    var rig =
        new Rig(
            ".decl o(%s)\n.output o\no(%s) :- scan(p, _, _)."
                .formatted(columns, String.join(",", Collections.nCopies(400, "p"))));
    rig.scan("x".repeat(100_000), "d0", 1);

    assertThatThrownBy(() -> rig.finish(1000))
        .isInstanceOf(Runaway.class)
        .hasMessageContaining("cannot be sent");
    assertThat(rig.sent).isEmpty();
  }

  @Test
  void aSavedEngineHasEachLongSymbolOnce() throws IOException {
    var rig =
        new Rig(
            """
            .decl lost(parcel: symbol, at: time)
            .output lost
            lost(p, t) :- scan(p, _, t), !{ scan(p, _, u), t < u, u <= t + 1000 }.
            """);
    String first = "a".repeat(100_000);
    String second = "b".repeat(100_000);
    for (int at = 1; at <= 200; at++) {
      rig.scan(at % 2 == 0 ? second : first, "d0", at);
    }
    rig.finish(1000);
    var saved = new ByteArrayOutputStream();
    rig.engine.save(saved);

    assertThat(saved.size()).isLessThan(250_000);
    rig.restore(saved.toByteArray());
    rig.close(5_000);
    rig.finish(1000);
    assertThat(rig.answers())
        .containsExactlyInAnyOrder(List.of(first, 199L), List.of(second, 200L));
  }

  @Test
  void longSymbolsLieInPagesAndComeBackWhole() throws IOException {
    var pages = new FilePages();
    var rig =
        new Rig(
            """
            .decl lost(parcel: symbol, at: time)
            .output lost
            lost(p, t) :- scan(p, _, t), !{ scan(p, _, u), t < u, u <= t + 1000 }.
            """,
            pages);
    var expected = new ArrayList<List<Object>>();
    for (long at = 1; at <= 4_000; at++) {
      String parcel = (at + "é").repeat(at % 100 == 0 ? 10_000 : 100 + (int) (at * 7 % 900));
      rig.scan(parcel, "d0", at);
      if (at % 3 == 0) {
        rig.scan(parcel, "d1", at + 1);
      }
      expected.add(List.of(parcel, at % 3 == 0 ? at + 1 : at));
      if (at % 500 == 0) {
        rig.close(at - 1_000);
        rig.finish(1000);
      }
    }
    assertThat(rig.engine.stateBytes()).isGreaterThan(6 << 20);
    assertThat(rig.engine.unpagedBytes()).isLessThan(2 << 20);

    rig.restart();
    rig.close(10_000);
    rig.finish(1000);
    assertThat(Set.copyOf(rig.answers()).equals(Set.copyOf(expected))).isTrue();
    assertThat(rig.engine.stateBytes()).isLessThan(1 << 20);
  }
}
