package dev.tallymark.tally.twin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.Clock;
import dev.tallymark.node.MemoryPool;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.fleet.Quotas;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import java.util.List;
import org.junit.jupiter.api.Test;

class TickLimitTest {
  private static final long MINUTE = 60_000;

  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema.dl",
                  """
                  .stream scan(route: symbol, depot: symbol owner, at: time clock)
                  .stream dispatch(depot: symbol owner, at: time clock)
                  .static stop(route: symbol, depot: symbol)
                  """))
          .orElseThrow();

  private static final String IDLERS =
      """
      .decl line(route: symbol, n: number)
      line("none", n) :- n = range(0, 3).
      .decl idle(route: symbol, n: number, minute: time)
      idle(r, n, w) :- line(r, n), tick(1m, w),
                       !{ stop(r, d), scan{route: r, depot: d, at: t}, bucket(t, 1m) = w }.
      .decl idlers(minute: time, n: number) .output idlers
      idlers(w, k) :- w = range(0, 60) * 1m, k = count : { idle("none", _, w) }.
      """;

  /** The later stage may be on a node of a build that counts on every tick up to the horizon. */
  @Test
  void underThePlanOfAnEarlierBuildALaterStageIsToldHowFarTheTicksHaveCome() {
    var program = new Deployment(1, "idle", IDLERS, Time.NEVER);
    Planned own = Planned.of(program, SmallFleet.genesis(SCHEMA, 1, 0, 2, 2));
    Plan plan = own.plan();
    var earlier =
        new Planned(
            program,
            new Plan(SCHEMA, plan.stages(), plan.outputs(), plan.streams(), true),
            own.genesis(),
            own.onEveryShard(),
            own.outline(),
            own.unusable());
    Clock clock = new World(1).start("twin", host -> host).node().clock();
    var guard = new MemoryPool(Quotas.DEFAULT, 1 << 30).guard(program, clock, () -> {});
    var limit = new TickLimit(earlier, guard, clock, () -> false);
    Engine engine = Engines.create(earlier.setup(1), (_, _) -> {});
    Cut closes =
        Cut.level(new Roster(List.of("d000")), SCHEMA.streams().size(), MINUTE)
            .after(SCHEMA.streamNumber("dispatch"), "d000", 60 * MINUTE);

    assertThat(limit.sentOnUnder(closes, engine, false).horizon()).isEqualTo(MINUTE);
  }
}
