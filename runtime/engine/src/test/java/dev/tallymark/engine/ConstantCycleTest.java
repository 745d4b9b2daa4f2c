package dev.tallymark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A relation that reads no stream, but recurses through a negation, and names a need's depots. */
class ConstantCycleTest {
  private static final String DUTY =
      """
      .decl slot, duty(depot: symbol, at: time)
      slot("d0", 1). slot("d0", 2). slot("d1", 3).
      duty(d, t) :- slot(d, t), !{ duty(_, u), t - 1 <= u, u < t }.
      .decl out(p: symbol)
      .output out
      """;

  private static final String NOT_SEEN_ON_DUTY =
      DUTY
          + """
          out(p) :- scan{parcel: p, depot: "d0", at: t},
            !{ scan{parcel: p, depot: d, at: u}, duty(d, 3), t < u, u <= t + 100 }.""";

  private static final String TWO_CANDIDATES_SAVED_BY_AN_OLDER_BUILD =
      "544d453200000065bd1c8d3407020653594d424f4c0454494d45030653594d424f4c0653594d424f4c04"
          + "54494d45010653594d424f4c030653594d424f4c0653594d424f4c0454494d45020653594d424f4c0454"
          + "494d45020653594d424f4c0454494d45020653594d424f4c0454494d4500000005457276350000000000"
          + "00000063a26b92be0109446c6f7374426430141400010a45666f756e64426430141400050442643002ff"
          + "ffffffffffffffff0100050442643004ffffffffffffffffff0100050442643106ffffffffffffffffff"
          + "01000606446c6f7374141400060745666f756e641414000000000000000000";

  @Test
  void aCandidateThatComesBeforeTheFirstCutWaitsForItsDepots() {
    var rig = new Rig(NOT_SEEN_ON_DUTY);
    rig.scan("lost", "d0", 10);
    rig.scan("found", "d0", 10);
    rig.close(10);
    rig.finish(1);
    assertThat(rig.answers()).isEmpty();

    rig.scan("found", "d1", 20);
    rig.close(110);
    rig.finish(1);
    assertThat(rig.answers()).containsExactly(List.of("lost"));
  }

  @Test
  void aRestoredEngineKnowsTheDepotsOfItsRows() throws IOException {
    var rig =
        new Rig(
            DUTY
                + """
                .decl seen(p: symbol, t: time)
                seen(p, t) :- scan{parcel: p, depot: d, at: t}, duty(d, 3).
                out(p) :- seen(p, t), seen(p, u), t < u, u <= t + 100.""");
    rig.scan("twice", "d1", 10);
    rig.close(5);
    rig.finish(1);
    rig.restart();
    rig.scan("twice", "d1", 20);
    rig.finish(1);
    assertThat(rig.answers()).containsExactly(List.of("twice"));
  }

  @Test
  void whatAnOlderBuildSavedBeforeItsFirstCutGoesOnRightly() throws IOException {
    var rig = new Rig(NOT_SEEN_ON_DUTY);
    rig.restore(HexFormat.of().parseHex(TWO_CANDIDATES_SAVED_BY_AN_OLDER_BUILD));
    rig.close(10);
    rig.finish(1);
    rig.restart();
    rig.close(15);
    rig.finish(1);
    assertThat(rig.answers()).isEmpty();

    rig.scan("found", "d1", 20);
    rig.close(110);
    rig.finish(1);
    assertThat(rig.answers()).containsExactly(List.of("lost"));
  }

  @Test
  void aCandidateThatIsItselfAConstantWaitsToo() {
    var rig =
        new Rig(
            DUTY
                + """
                .decl wanted(p: symbol)
                wanted("lost"). wanted("found").
                out(p) :- wanted(p), !{ scan{parcel: p, depot: d, at: u}, duty(d, 3), u <= 100 }.""");
    rig.close(10);
    rig.finish(1);
    assertThat(rig.answers()).isEmpty();

    rig.scan("found", "d1", 20);
    rig.close(100);
    rig.finish(1);
    assertThat(rig.answers()).containsExactly(List.of("lost"));
  }

  @Test
  void itIsWholeBeforeTheFirstFactIsJoinedWithIt() {
    var rig = new Rig(DUTY + "out(p) :- scan{parcel: p, depot: d}, duty(d, 3).");
    rig.scan("a", "d0", 10);
    rig.scan("b", "d1", 10);
    rig.finish(1);
    assertThat(rig.answers()).containsExactly(List.of("b"));
  }
}
