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
import dev.tallymark.seal.Mark;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The log has a fact and then a close for each time, and a fact's {@code n} is its time. */
class LaggingPartsTest {
  private static final Schema SCHEMA =
      Language.schema(
              new Source("schema", ".stream s(depot: symbol owner, at: time clock, n: number)"))
          .orElseThrow();
  private static final Genesis GENESIS = SmallFleet.genesis(SCHEMA, 1, 0, 1, 1);
  private static final int CLOSES = 20_000;

  private final World world = new World(1);
  private final Host host = world.start("d", made -> made).node();
  private final Ticking log = new Ticking();
  private final Parts parts =
      new Parts(
          Works.of(host, GENESIS, "d000", Lane.founding(Priority.NORMAL), log, () -> 1),
          new MemoryPool(GENESIS.quotas()),
          () -> {},
          _ -> {});
  private Fleet fleet = GENESIS.fleet();

  @Test
  void partsThatStartTogetherReadTheLogOnce() {
    List<StatefulPart> all = IntStream.range(0, 10).mapToObj(i -> add(500 + i, "", 0)).toList();
    all.forEach(this::catchUp);

    assertThat(log.reads).isLessThan((int) log.length() * 3 / 2);
    for (int i = 0; i < all.size(); i++) {
      assertThat(derivingAt(all.get(i))).containsExactly(closeOf(500 + i + 5));
    }
  }

  @Test
  void aPartThatNeedsLittleHistoryDoesNotWaitForThoseThatNeedAll() {
    StatefulPart old = add(1, "", 0);
    catchUp(add(CLOSES - 10, "", CLOSES - 20));
    assertThat(parts.dispatcher().evaluated(old)).isLessThan(log.length() / 2);
  }

  @Test
  void aSlowPartHoldsUpNoOtherAndMissesNothing() {
    StatefulPart slow = add(900, ", x = range(0, 10000000), (x + t) % 10000000 = 899", 0);
    StatefulPart quick = add(900, "", 0);
    catchUp(quick);
    assertThat(parts.dispatcher().evaluated(slow)).isLessThan(log.length());

    catchUp(slow);
    assertThat(derivingAt(slow)).containsExactly(closeOf(905));
  }

  @Test
  void theyRestWhileTheFlowsAreBusy() {
    StatefulPart part = add(1, "", 0);
    log.onRead = () -> world.run(1);
    parts.work();
    long reached = part.position();

    parts.dispatcher().yieldToFlows(true);
    parts.work();
    assertThat(part.position()).isEqualTo(reached);
    world.run(1_000);
    parts.work();
    assertThat(part.position()).isGreaterThan(reached);
  }

  /** A program that answers for one fact, once five more closes have come. */
  private StatefulPart add(long n, String more, long since) {
    String source =
        """
        .decl last(at: time) .output last
        last(t) :- s(d, t, %d)%s, !{ s(d, u, %d), u > t, u <= t + 5 }.
        """
            .formatted(n, more, n);
    fleet =
        Transition.of(fleet, new Change.AddProgram("p" + fleet.version(), source, since, true))
            .fleet();
    parts.follow(fleet);
    parts.work();
    return requireNonNull(requireNonNull(parts.running(fleet.version())).stateful());
  }

  private void catchUp(StatefulPart part) {
    for (int turn = 0; turn < 10_000 && parts.dispatcher().behind().contains(part); turn++) {
      parts.work();
      world.run(1);
    }
    assertThat(parts.dispatcher().behind()).doesNotContain(part);
  }

  private List<Long> derivingAt(StatefulPart part) {
    return LongStream.range(0, log.length())
        .filter(at -> !part.derivations().at(at, parts.fuel(0)).byShard().isEmpty())
        .boxed()
        .toList();
  }

  private static long closeOf(long time) {
    return 2 * time - 1;
  }

  private static final class Ticking implements CommittedLog {
    int reads;
    Runnable onRead = () -> {};

    @Override
    public boolean leads() {
      return true;
    }

    @Override
    public long length() {
      return 2 * CLOSES;
    }

    @Override
    public long firstFor(long since) {
      return 2 * Math.max(0, since - 1);
    }

    @Override
    public Entry read(long position) {
      reads++;
      onRead.run();
      long time = position / 2 + 1;
      return position % 2 == 0
          ? new Entry.Facts(0, List.of(Values.encode(List.of("d000", time, time))))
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
