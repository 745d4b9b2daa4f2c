package dev.tallymark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Roster;
import java.util.List;
import org.junit.jupiter.api.Test;

class HoldupsTest {
  @Test
  void everyWaitOfEveryCandidateIsNamed() {
    // Each candidate waits for d0, and then for the depot that scanned it.
    var rig =
        new Rig(
            """
            .decl alone(parcel: symbol)
            .output alone
            alone(p) :- scan{parcel: p, depot: d, at: t},
              !{ scan{parcel: q, depot: "d0", at: u}, t < u, u <= t + 5,
                 scan{parcel: q, depot: d, at: v}, t < v, v <= t + 10 }.
            """);
    rig.scan("first", "d0", 10);
    rig.scan("second", "d1", 20);
    rig.close(0);
    rig.finish(Long.MAX_VALUE / 2);

    assertThat(rig.engine.holdups(Cut.level(new Roster(List.of("d0", "d1")), 2, 0)))
        .extracting(Engine.Holdup::depot)
        .containsOnly("d0", "d1");
  }

  @Test
  void soIsADepotThatOnlyOneOfVeryManyCandidatesWaitsFor() {
    var rig =
        new Rig(
            """
            .decl alone(parcel: symbol)
            .output alone
            alone(p) :- scan{parcel: p, depot: d, at: t},
              !{ scan{parcel: p, depot: "d0", at: u}, t < u, u <= t + 5,
                 scan{parcel: p, depot: d, at: v}, t < v, v <= t + 10 }.
            """);
    for (int parcel = 0; parcel < 110_000; parcel++) {
      rig.scan("P" + parcel, "d0", 10);
    }
    rig.finish(Long.MAX_VALUE / 2);
    rig.scan("last", "d1", 20);
    rig.finish(Long.MAX_VALUE / 2);

    Engine.HoldupSearch search = rig.engine.beginHoldups();
    while (!search.run(1_000)) {}

    assertThat(search.holdups(Cut.level(new Roster(List.of("d0", "d1", "d2")), 2, 0)))
        .containsExactly(new Engine.Holdup("d0", 0, 15), new Engine.Holdup("d1", 0, 30));
  }
}
