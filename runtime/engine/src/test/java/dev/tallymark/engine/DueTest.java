package dev.tallymark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Roster;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** An engine that is kept from the cuts that it does not await is never a cut behind. */
class DueTest {
  private static final Roster ROSTER = new Roster(List.of("d0", "d1"));

  @Test
  void acrossTheFleet() {
    skipsMostCuts("out(p, t) :- scan(p, _, t), !{ scan(p, _, u), t < u, u <= t + 50 }.");
  }

  @Test
  void withinOneDepot() {
    skipsMostCuts("out(p, t) :- scan(p, d, t), !{ scan(p, d, u), t < u, u <= t + 50 }.");
  }

  @Test
  void oneThatIsNeverWokenToForgetStillAnswersAtTheSameCuts() {
    String program =
        """
        .decl out(parcel: symbol, at: time) .output out
        out(p, t) :- scan(p, _, t), !{ scan(p, _, u), t < u, u <= t + 50 }.
        """;
    var eager = new Rig(program);
    var lazy = new Rig(program);
    var random = new Random(1);
    Cut cut = Cut.level(ROSTER, 1, 0);
    int onlyToForget = 0;
    for (int now = 1; now <= 5_000; now++) {
      String depot = "d" + random.nextInt(2);
      if (random.nextInt(10) == 0) {
        String parcel = "p" + random.nextInt(3);
        eager.scan(parcel, depot, now);
        lazy.scan(parcel, depot, now);
        lazy.finish(1_000);
      }
      cut = cut.after(0, depot, now);
      eager.engine.advance(cut);
      eager.finish(1_000);
      if (lazy.engine.dueToDerive().isReachedBy(cut) && lazy.engine.awaitsToDerive(cut)) {
        lazy.engine.advance(cut);
        lazy.finish(1_000);
      }
      onlyToForget += lazy.engine.awaits(cut) ? 1 : 0;
      assertThat(lazy.sent).hasSameSizeAs(eager.sent);
    }
    assertThat(lazy.answers()).isNotEmpty().containsExactlyInAnyOrderElementsOf(eager.answers());
    assertThat(onlyToForget).isPositive();
  }

  private static void skipsMostCuts(String rule) {
    String program = ".decl out(parcel: symbol, at: time)\n.output out\n" + rule;
    var eager = new Rig(program);
    var lazy = new Rig(program);
    var random = new Random(1);
    Cut cut = Cut.level(ROSTER, 1, 0);
    int given = 0;
    for (int now = 1; now <= 5_000; now++) {
      String depot = "d" + random.nextInt(2);
      if (random.nextInt(30) == 0) {
        String parcel = "p" + random.nextInt(3);
        eager.scan(parcel, depot, now);
        lazy.scan(parcel, depot, now);
        lazy.finish(1_000);
      }
      cut = cut.after(0, depot, now);
      eager.engine.advance(cut);
      eager.finish(1_000);
      if (lazy.engine.due().isReachedBy(cut) && lazy.engine.awaits(cut)) {
        given++;
        lazy.engine.advance(cut);
        lazy.finish(1_000);
      }
      assertThat(lazy.sent).hasSameSizeAs(eager.sent);
    }
    assertThat(lazy.answers()).isNotEmpty().containsExactlyInAnyOrderElementsOf(eager.answers());
    assertThat(lazy.engine.stateBytes()).isEqualTo(eager.engine.stateBytes());
    assertThat(given).isLessThan(1_000);
  }
}
