package dev.tallymark.depot.feed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Entry;
import dev.tallymark.engine.Tuple;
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
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Two twins of one shard take extracts of an entry whose facts have the clocks 1, 2 and 3. */
class ExtractsTest {
  private static final Schema SCHEMA =
      Language.schema(new Source("schema", ".stream s(depot: symbol owner, at: time clock)"))
          .orElseThrow();
  private static final Genesis GENESIS = SmallFleet.genesis(SCHEMA, 1, 0, 2, 1);

  private final Host host = new World(1).start("d", made -> made).node();
  private final OneEntry log = new OneEntry();
  private final Parts parts =
      new Parts(
          Works.of(host, GENESIS, "d000", Lane.founding(Priority.NORMAL), log, () -> 2),
          new MemoryPool(GENESIS.quotas()),
          () -> {},
          _ -> {});
  private Fleet fleet = GENESIS.fleet();

  @Test
  void twinsThatWantDifferentSetsShareWhatTheyHaveInCommon() {
    long early = add("t < 2", 0);
    long late = add("t > 2", 0);
    assertThat(take(early, late)).containsExactly(1L, 3L);
    assertThat(take(late)).containsExactly(3L);
    assertThat(take(early)).containsExactly(1L);
    assertThat(log.reads).isOne();

    assertThat(take(early)).containsExactly(1L);
    assertThat(log.reads).as("what both twins have had is forgotten").isEqualTo(2);
  }

  @Test
  void anExtractIsEvaluatedAgainForAReaderThatStartsEarlier() {
    assertThat(take(add("t > 1", 3))).containsExactly(3L);
    assertThat(take(add("t > 1", 0))).containsExactly(2L, 3L);
  }

  @Test
  void anExtractDoesNotInheritTheResultsOfTheOneWhoseSlotItTakes() {
    long removed = add("t < 2", 0);
    assertThat(take(removed)).containsExactly(1L);
    apply(new Change.RemoveProgram(removed));
    assertThat(take(add("t > 2", 0))).containsExactly(3L);
  }

  @Test
  void anExtractIsChargedForTheFactsThatItsGuardTurnsAway() {
    long never = add("t > 9", 0);
    for (int reading = 0; reading < 8; reading++) {
      assertThat(take(never)).isEmpty();
    }
    assertThat(parts.extracts().costs().byProgram().get(parts.running(never))).isPositive();
  }

  private long add(String condition, long since) {
    String source = ".decl seen(at: time) .output seen seen(t) :- s{at: t}, " + condition + ".";
    apply(new Change.AddProgram("p" + fleet.version(), source, since, true));
    return fleet.version();
  }

  private void apply(Change change) {
    fleet = Transition.of(fleet, change).fleet();
    parts.follow(fleet);
    parts.work();
  }

  /** The stamps of the tuples that a flow is sent for these programs. */
  private List<Long> take(long... programs) {
    var wanted = new BitSet();
    for (long id : programs) {
      requireNonNull(parts.running(id)).reads().forEach(read -> wanted.set(read.extract.slot()));
    }
    Extracts extracts = parts.extracts();
    Harvest harvest = extracts.harvest(0, null);
    var results = extracts.gather(harvest, 0, wanted, parts.fuel(1_000_000)).orElseThrow();
    extracts.release(harvest, 0, wanted);
    return results.stream().flatMap(one -> one.tuples().stream()).map(Tuple::stamp).toList();
  }

  private static final class OneEntry implements CommittedLog {
    int reads;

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
      reads++;
      return new Entry.Facts(
          0, LongStream.of(1, 2, 3).mapToObj(at -> Values.encode(List.of("d000", at))).toList());
    }

    @Override
    public Prefix prefix(long position) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void watch(Runnable watcher) {}
  }
}
