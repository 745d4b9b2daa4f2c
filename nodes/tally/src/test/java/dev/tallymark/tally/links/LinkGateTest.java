package dev.tallymark.tally.links;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.Values;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.TwinName;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.exchange.Finished;
import dev.tallymark.tally.exchange.PerProgram;
import dev.tallymark.tally.exchange.StageCuts;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** One program on its home shard. Its stage 2 fetches links from a shard with twins a and b. */
class LinkGateTest implements LinkGate.Program {
  private static final long ID = 7;
  private static final long WALL_MILLIS = 100;
  private static final Roster ROSTER = new Roster(List.of("d1", "d2"));
  private static final LinkReceipt.Mark REQUESTED = new LinkReceipt.Mark(1, 5);
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema",
                  ".stream packed(item: symbol, container: symbol, depot: symbol owner, at: time clock)"))
          .orElseThrow();
  private static final String AROUND =
      """
      .decl around(container: symbol)
      .output around
      around(c) :- packed{item: "P1", container: c}.
      around(o) :- around(c), packed{item: c, container: o}.
      """;

  private final Plan plan =
      Compiler.compile(SCHEMA, new Source("around", AROUND), new Layout.Fleet(2)).orElseThrow();
  private final Engine.Setup setup =
      new Engine.Setup(SCHEMA, plan.stages().get(2), Map.of(), Time.NEVER);
  private final Engine engine = Engines.create(setup, (_, _) -> {});
  private final LinkOwners owners = new LinkOwners(1);
  private final LinkGate gate = new LinkGate(ID, plan, this, owners, REQUESTED);
  private boolean isAtRest = true;

  @Test
  void aTwinsReceiptCountsOnlyUnderItsOwnCut() {
    hear("a", new LinkReceipt.Mark(1, 4), level(20));
    assertThat(admit(level(20))).isNull();

    hear("b", REQUESTED, level(10));
    assertThat(gate.isDue()).isTrue();
    assertThat(admit(level(20))).isEqualTo(level(10));
    assertThat(gate.awaitsLaterCuts()).isTrue();

    hear("a", REQUESTED, level(20));
    assertThat(admit(level(20))).isEqualTo(level(20));
  }

  @Test
  void aReceiptForAnotherRunCountsForNothing() {
    hear("a", new LinkReceipt.Mark(2, 99), level(20));
    assertThat(admit(level(20))).isNull();
  }

  @Test
  void aProgramThatIsAwakeMayHaveFurtherRequests() {
    hear("a", REQUESTED, level(20));
    wake();
    assertThat(admit(level(20))).isNull();
  }

  @Test
  void whileTuplesArePostponedItAdmitsOnlyWhatIsBeforeThem() {
    Cut ahead = level(20).after(0, "d2", 10 * WALL_MILLIS);
    postponeATuple(ahead);

    hear("a", REQUESTED, ahead);
    assertThat(admit(ahead)).isEqualTo(level(20));
    assertThat(engine.hasPostponed()).isFalse();
    assertThat(isAtRest).isFalse();
  }

  @Test
  void postponedTuplesOutliveARestart() throws IOException {
    postponeATuple(level(20));

    Engine restored = Engines.copy(engine, setup, (_, _) -> {});
    assertThat(restored.run(1_000)).isTrue();
    assertThat(restored.size("around")).isEqualTo(1);
  }

  private void postponeATuple(Cut offered) {
    assertThat(admit(offered)).isNull();
    engine.receive("around", new Tuple(Values.encode(List.of("box")), 30, Need.NOTHING));
    assertThat(engine.run(1_000)).isTrue();
    assertThat(engine.size("around")).isZero();
  }

  private @Nullable Cut admit(Cut offered) {
    return gate.admit(StageCuts.of(2, _ -> offered), WALL_MILLIS, new CutMeets()).at(2);
  }

  private void hear(String node, LinkReceipt.Mark heard, Cut finished) {
    ProgramSet programs = ProgramSet.of(List.of(ID));
    var _ =
        owners.hear(
            new TwinName(0, node),
            new Finished(programs, new PerProgram<>(StageCuts.of(1, _ -> finished))),
            new LinkReceipt(heard, List.of(heard), programs, new TreeMap<>()));
  }

  private static Cut level(long through) {
    return Cut.level(ROSTER, SCHEMA.streams().size(), through);
  }

  @Override
  public boolean isAtRest() {
    return isAtRest;
  }

  @Override
  public List<Engine> engines() {
    return List.of(engine);
  }

  @Override
  public void wake() {
    isAtRest = false;
  }
}
