package dev.tallymark.depot.feed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Entry;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.Host;
import dev.tallymark.node.MemoryPool;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.Transition;
import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.DepotClaim;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.Order;
import dev.tallymark.node.link.Outlink;
import dev.tallymark.node.link.Pace;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.Reach;
import dev.tallymark.node.link.Reigns;
import dev.tallymark.node.link.Squeeze;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.flow.FlowName;
import dev.tallymark.seal.flow.Forward;
import dev.tallymark.seal.flow.Outflow;
import dev.tallymark.seal.flow.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LogReaderTest {
  private static final Schema SCHEMA =
      Language.schema(new Source("schema", ".stream s(depot: symbol owner, at: time clock)"))
          .orElseThrow();
  private static final Genesis GENESIS = SmallFleet.genesis(SCHEMA, 1, 0, 1, 1);
  private static final FlowName FLOW = new FlowName(1, 2);
  private static final int CLOSES = 200;
  private static final int NEAR = 20;
  private static final String SEEN = ".decl seen(at: time) .output seen seen(t) :- s{at: t}.";
  private static final String LATER = SEEN.replace("seen(t)", "seen(t + 1h)");

  private final List<Forward> wire = new ArrayList<>();
  private final Outflow flow = new Outflow(FLOW, wire::add);
  private long now;
  private final World world = new World(1);
  private final Parts parts = parts();
  private Outlink.Cursor reader = reader(1L, 2L);

  @Test
  void aProgramThatIsHeldStaysBehindAndTheOthersAreSealed() {
    DepotClaim claim = fill(stop(2, Pace.HELD));
    assertThat(claim.coverage().of(1).horizon()).isEqualTo(CLOSES);
    assertThat(claim.coverage().of(2).position()).isZero();
    assertThat(claim.backfilling()).containsExactly(2L);

    claim = fill(Pace.FREE);
    assertThat(claim.coverage().exceptions()).isEmpty();
    assertThat(claim.coverage().usual().horizon()).isEqualTo(CLOSES);
  }

  @Test
  void aNewProgramWithNothingToReceiveIsSealedThoughItIsHeld() {
    parts.follow(fleet(SEEN, SEEN, SEEN.replace("s{at: t}", "s{depot: \"elsewhere\", at: t}")));
    var have = new Coverage(Sealer.reach(new Ticking(), 2 * CLOSES), new TreeMap<>());
    have = have.with(ProgramSet.of(List.of(3L)), Reach.START);
    reader =
        new LogReader(
            new Ticking(), parts, 0, new Order(List.of(1L, 3L), Reigns.NONE, have), _ -> {});
    assertThat(fill(stop(3, Pace.HELD)).coverage().of(3).horizon()).isEqualTo(CLOSES);
  }

  @Test
  void aProgramStopsAtTheCloseThatTheTwinNames() {
    DepotClaim claim = fill(stop(2, 50));
    assertThat(claim.coverage().of(1).horizon()).isEqualTo(CLOSES);
    assertThat(claim.coverage().of(2).horizon()).isEqualTo(50);
  }

  /** A twin starts a backfill only for a program that a seal puts before the usual place. */
  @Test
  void aLoneProgramThatStopsFarBehindIsSealedAsBehindThePack() {
    reader = reader(1L);
    fill(stop(1, 50));
    DepotClaim claim = fill(Pace.FREE);
    assertThat(claim.backfilling()).containsExactly(1L);
    assertThat(claim.coverage().of(1).horizon()).isEqualTo(50);
    assertThat(claim.coverage().usual().horizon()).isEqualTo(CLOSES);
  }

  @Test
  void soAreAllOfALanesProgramsIfTheyStopOneAfterAnother() {
    fill(new Pace(new TreeMap<>(Map.of(1L, 50L, 2L, 90L))));
    DepotClaim claim = fill(Pace.FREE);
    assertThat(claim.backfilling()).containsExactly(1L, 2L);
    assertThat(claim.coverage().of(2).horizon()).isEqualTo(90);
    assertThat(claim.coverage().usual().horizon()).isEqualTo(CLOSES);
  }

  @Test
  void aStrayIsNotSentAgainWhatThePackHasHad() {
    fill(stop(2, Pace.HELD));
    assertThat(fill(Pace.FREE).coverage().of(2).horizon()).isEqualTo(CLOSES);
    assertThat(privateTuples()).isZero();
  }

  @Test
  void aStrayIsSentWhatNobodyInThePackReads() {
    parts.follow(fleet(SEEN, SEEN, LATER));
    reader = reader(1L, 3L);
    fill(stop(3, CLOSES - NEAR));
    assertThat(fill(Pace.FREE).coverage().of(3).horizon()).isEqualTo(CLOSES);
    assertThat(privateTuples()).isEqualTo(NEAR);
  }

  @Test
  void aProgramThatTheDepotHearsOfLateIsSentItsOwnTuples() {
    var have = new Coverage(Sealer.reach(new Ticking(), 2 * (CLOSES - NEAR)), new TreeMap<>());
    reader =
        new LogReader(
            new Ticking(), parts, 0, new Order(List.of(1L, 3L), Reigns.NONE, have), _ -> {});
    assertThat(fill(Pace.FREE).coverage().of(3).horizon()).isEqualTo(CLOSES - NEAR);
    parts.follow(fleet(SEEN, SEEN, LATER));
    assertThat(fill(Pace.FREE).coverage().of(3).horizon()).isEqualTo(CLOSES);
    assertThat(privateTuples()).isEqualTo(NEAR);
  }

  @Test
  void aStrayThatIsFarBehindIsLeftToABackfill() {
    parts.follow(fleet(SEEN, SEEN, LATER));
    reader = reader(1L, 3L);
    fill(stop(3, Pace.HELD));
    DepotClaim claim = fill(Pace.FREE);
    assertThat(claim.coverage().of(3).position()).isZero();
    assertThat(claim.backfilling()).containsExactly(3L);
    assertThat(privateTuples()).isZero();
  }

  @Test
  void aBackfillSendsEachExtractOnceAndPicksProgramsUpWhereTheyAre() {
    parts.follow(fleet(SEEN, SEEN, LATER));
    fill(Pace.FREE);
    wire.clear();
    var have = Coverage.nothing();
    have = have.with(ProgramSet.of(List.of(3L)), Sealer.reach(new Ticking(), 2 * (CLOSES - 50)));
    reader =
        new BackfillReader(
            new Ticking(),
            parts,
            0,
            new Order(List.of(1L, 2L, 3L, 9L), Reigns.NONE, have),
            _ -> {});

    DepotClaim claim = fill(Pace.FREE);
    assertThat(claim.current()).isTrue();
    assertThat(claim.coverage().usual().horizon()).isEqualTo(CLOSES);
    assertThat(claim.coverage().exceptions())
        .as("the program that is unknown here")
        .isEqualTo(Map.of(9L, Reach.START));
    assertThat(items().flatMap(item -> ((Item.Shared) item).tuples().stream()))
        .hasSize(CLOSES + 50);
  }

  @Test
  void aCostlyProgramIsLeftOutOfThePackAndStillSentAllItsTuples() {
    assertThat(fillWithCostlyProgramOf("somebody else").coverage().of(3).horizon())
        .isEqualTo(CLOSES);
    assertThat(privateTuples()).isEqualTo(NEAR);
    assertThat(items().filter(Item.Shared.class::isInstance)).hasSize(NEAR);
  }

  @Test
  void aLoneAuthorsCostlyProgramStaysInThePack() {
    fillWithCostlyProgramOf(fleet(SEEN).programs().firstEntry().getValue().author());
    assertThat(privateTuples()).isZero();
  }

  @Test
  void extractsAreChargedToTheirReadersUntilThePackHasCaughtUp() {
    ExtractCosts costs = parts.extracts().costs();
    flow.receive(new Reply.Ack(FLOW, 0, 0, List.of(), true, Pace.FREE.encode(), 0), 0);
    for (int turn = 0; turn < 20 && costs.work() == 0; turn++) {
      parts.work();
      reader.fill(flow, now += 100);
    }
    assertThat(costs.facts()).isBetween(1L, CLOSES - 1L);
    assertThat(costs.byProgram().values()).containsExactly(costs.work() / 2, costs.work() / 2);

    fill(Pace.FREE);
    assertThat(costs.work()).isZero();
  }

  private DepotClaim fillWithCostlyProgramOf(String author) {
    var costly = new Change.AddProgram("costly", LATER, 0, true, author);
    parts.follow(Transition.of(fleet(SEEN, SEEN), costly).fleet());
    while (parts.running(3) == null) {
      parts.work();
    }
    SharedExtract extract = requireNonNull(parts.running(3)).reads().getFirst().extract;
    parts.extracts().costs().charge(extract, Integer.MAX_VALUE);
    var have = new Coverage(Sealer.reach(new Ticking(), 2 * (CLOSES - NEAR)), new TreeMap<>());
    reader =
        new LogReader(
            new Ticking(), parts, 0, new Order(List.of(1L, 3L), Reigns.NONE, have), _ -> {});
    return fill(Pace.FREE);
  }

  private static Pace stop(long program, long close) {
    return new Pace(new TreeMap<>(Map.of(program, close)));
  }

  private long privateTuples() {
    return items().filter(Item.Derived.class::isInstance).count();
  }

  private Stream<Item> items() {
    return wire.stream()
        .filter(Forward.Data.class::isInstance)
        .flatMap(data -> Item.readAll(Squeeze.unpack(((Forward.Data) data).body())).stream());
  }

  private LogReader reader(Long... programs) {
    var order = new Order(List.of(programs), Reigns.NONE, Coverage.nothing());
    return new LogReader(new Ticking(), parts, 0, order, _ -> {});
  }

  private DepotClaim fill(Pace pace) {
    flow.receive(new Reply.Ack(FLOW, 0, 0, List.of(), true, pace.encode(), 0), 0);
    for (int turn = 0; turn < 20; turn++) {
      parts.work();
      reader.fill(flow, now += 100);
      world.run(1);
    }
    return DepotClaim.decode(((Forward.Seal) wire.getLast()).claim());
  }

  private static Fleet fleet(String... sources) {
    Fleet fleet = GENESIS.fleet();
    for (String source : sources) {
      String name = "p" + fleet.programs().size();
      fleet = Transition.of(fleet, new Change.AddProgram(name, source, 0, true)).fleet();
    }
    return fleet;
  }

  private Parts parts() {
    Host host = world.start("d", made -> made).node();
    var parts =
        new Parts(
            Works.of(host, GENESIS, "d000", Lane.founding(Priority.NORMAL), new Ticking(), () -> 1),
            new MemoryPool(GENESIS.quotas()),
            () -> {},
            _ -> {});
    parts.follow(fleet(SEEN, SEEN));
    return parts;
  }

  /** For each time from 1 on, a fact and then a close. */
  private record Ticking() implements CommittedLog {
    @Override
    public boolean leads() {
      return true;
    }

    @Override
    public long length() {
      return 2 * CLOSES;
    }

    @Override
    public Entry read(long position) {
      long time = position / 2 + 1;
      return position % 2 == 0
          ? new Entry.Facts(0, List.of(Values.encode(List.of("d000", time))))
          : new Entry.Close(marks(time));
    }

    @Override
    public Prefix prefix(long position) {
      return new Prefix(position, position, marks(position / 2), position / 2, List.of());
    }

    @Override
    public void watch(Runnable watcher) {}

    private static List<Mark> marks(long time) {
      return List.of(new Mark(time, time), new Mark(time, 0));
    }
  }
}
