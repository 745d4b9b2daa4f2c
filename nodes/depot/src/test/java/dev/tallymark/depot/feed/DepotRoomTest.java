package dev.tallymark.depot.feed;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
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
import dev.tallymark.seal.Mark;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a program takes at a depot counts against the quota, also while it does nothing. */
class DepotRoomTest {
  private static final Schema SCHEMA =
      Language.schema(
              new Source("schema", ".stream s(depot: symbol owner, at: time clock, n: number)"))
          .orElseThrow();
  private static final Genesis GENESIS = SmallFleet.genesis(SCHEMA, 1, 0, 1, 1);
  private static final String HEAD = ".decl o(at: time) .output o ";
  private static final String LAST = "o(t) :- s(d, t, n), !{ s(d, u, n), u > t, u <= t + 5 }";

  private final World world = new World(1);
  private final Host host = world.start("d", made -> made).node();
  private Fleet fleet = GENESIS.fleet();

  @Test
  void soDoesTheStateThatItSleepsWithAfterARestart() {
    add(HEAD + LAST + ".");
    MemoryPool before = pool();
    Parts parts = run(before, 2_000);
    long taken = pool().freeBytes() - before.freeBytes();
    assertThat(taken).isGreaterThan(50 << 10);
    parts.stop();

    MemoryPool after = pool();
    run(after, 0);
    assertThat(pool().freeBytes() - after.freeBytes()).isGreaterThan(taken / 2);
  }

  @Test
  void soDoItsGuards() {
    String listed = ".decl w(n: number) " + repeated(250, i -> "w(" + i + ").");
    for (int program = 0; program < 8; program++) {
      int from = 200 * program;
      add(HEAD + listed + repeated(200, i -> "o(t) :- s(_, t, n), w(n), t != " + (from + i) + "."));
    }

    assertThat(run(pool(), 0).suspended()).hasSizeBetween(1, 7);
  }

  @Test
  void soDoTheRulesOfManySmallEngines() {
    String tests = repeated(200, i -> ", n != " + -i);
    IntStream.range(0, 200).forEach(i -> add(HEAD + LAST + tests + ", t != " + i + "."));

    assertThat(run(pool(), 2).suspended()).hasSizeBetween(1, 190);
  }

  /** The thread of a higher lane may stop it, and must touch nothing of this lane's. */
  @Test
  void aProgramThatIsStoppedAsksForATurnOnItsOwnThread() {
    add(HEAD + LAST + ".");
    var turnsAskedFor = new int[1];
    Works works =
        Works.of(host, GENESIS, "d000", Lane.founding(Priority.NORMAL), new OneEntry(2), () -> 1);
    var parts = new Parts(works, pool(), () -> turnsAskedFor[0]++, _ -> {});
    parts.follow(fleet);
    parts.work();
    world.run(100);
    turnsAskedFor[0] = 0;

    requireNonNull(parts.running(fleet.version())).guard().stop("another lane needs its room");
    assertThat(turnsAskedFor[0]).isZero();
    world.run(1);
    assertThat(turnsAskedFor[0]).isOne();
    parts.work();
    assertThat(parts.suspended()).hasSize(1);
  }

  /** Its memory no longer counts once it is stopped, and a turn may make many more engines. */
  @Test
  void aStoppedProgramLosesItsLoneEngineBeforeAnotherIsMade() {
    add(HEAD + "o(t) :- s(_, t, n), n != -1.");
    add(HEAD + "o(t) :- s(_, t, n), n != -2.");
    Parts parts = run(pool(), 2);
    Program stopped = requireNonNull(parts.running(fleet.version() - 1));
    Program other = requireNonNull(parts.running(fleet.version()));
    StatelessPart part = stopped.alone(stopped.reads().getFirst());
    var entry = (Entry.Facts) new OneEntry(20_000).read(0);
    var _ = part.at(0, entry, parts.fuel(1));
    assertThat(part.bytes()).isPositive();

    stopped.guard().stop("another needs its room");
    var _ = other.alone(other.reads().getFirst());

    assertThat(part.bytes()).isZero();
  }

  private static MemoryPool pool() {
    return new MemoryPool(GENESIS.quotas(), 10 << 20);
  }

  private void add(String source) {
    fleet =
        Transition.of(fleet, new Change.AddProgram("p" + fleet.version(), source, 0, true)).fleet();
  }

  /** For long enough that all state is saved. */
  private Parts run(MemoryPool pool, int facts) {
    Works works =
        Works.of(
            host, GENESIS, "d000", Lane.founding(Priority.NORMAL), new OneEntry(facts), () -> 1);
    var parts = new Parts(works, pool, () -> {}, _ -> {});
    parts.follow(fleet);
    for (int turn = 0; turn < 1_000; turn++) {
      parts.work();
      world.run(100);
    }
    return parts;
  }

  private static String repeated(int times, IntFunction<String> text) {
    return IntStream.range(0, times).mapToObj(text).collect(joining());
  }

  private record OneEntry(int facts) implements CommittedLog {
    @Override
    public boolean leads() {
      return true;
    }

    @Override
    public long length() {
      return 1;
    }

    @Override
    public Entry read(long position) {
      return new Entry.Facts(
          0,
          IntStream.range(0, facts)
              .mapToObj(n -> Values.encode(List.of("d000", 1L, (long) n)))
              .toList());
    }

    @Override
    public Prefix prefix(long position) {
      return new Prefix(position, position, List.of(Mark.NONE, Mark.NONE), 1, List.of());
    }

    @Override
    public void watch(Runnable watcher) {}
  }
}
