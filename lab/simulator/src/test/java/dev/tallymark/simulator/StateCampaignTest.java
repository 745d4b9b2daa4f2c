package dev.tallymark.simulator;

import static dev.tallymark.simulator.OfficeFleet.OFFICE;
import static dev.tallymark.simulator.OfficeFleet.SCHEMA_TEXT;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.engine.Values;
import dev.tallymark.fakes.Weather;
import dev.tallymark.language.core.Reference;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.oracle.Oracle;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** States as outputs, under faults and changes of their rules, against the oracle. */
class StateCampaignTest {
  private static final List<String> SHAPES =
      Stream.of(
              """
              +o(p) @ t :- scan{parcel: p, at: t, status: "arrive"}.
              -o(p) @ t :- scan{parcel: p, at: t, status: "delivered"}.
              """,
              "+o(p) @ t :- scan{parcel: p, at: t, status: \"gold\"}.",
              """
              +o(p) @ t :- booked{parcel: p, at: t}.
              -o(p) @ t + 1500ms :- scan{parcel: p, at: t}.
              """,
              """
              +o(p) @ t :- booked{parcel: p, at: t}, !{ scan{parcel: p, at: u}, u > t, u <= t + 2s }.
              -o(p) @ t :- scan{parcel: p, at: t}.
              """,
              """
              +o(p) @ t :- scan{parcel: p, at: t}, !o(p) @ t.
              -o(p) @ t :- scan{parcel: p, at: t}, o(p) @ t.
              """,
              """
              +o(p) @ t :- booked{parcel: p, customer: c, at: t}, account{customer: c} @ t.
              -o(p) @ t :- scan{parcel: p, at: t, status: "delivered"}.
              """,
              """
              +o(p) @ t :- scan{parcel: p, at: t}.
              -o(p) @ w :- tick(3s, w), booked{parcel: p, at: t}, t <= w, t > w - 3s,
                !{ scan{parcel: p, at: u}, u >= t, u <= w }.
              """)
          .map(rules -> ".state o(p: symbol)\n.output o\n" + rules)
          .toList();

  /** No rule above waits longer after the time of its change. */
  private static final long LONGEST_WAIT = 2_000;

  static LongStream seeds() {
    long first = Long.getLong("references.firstSeed", 0);
    return LongStream.range(first, first + Long.getLong("references.seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aStateHoldsWhatTheModelOfItsVersionDoes(long seed) {
    new Play(seed).change();
  }

  /** Just after that time. */
  private static Set<Object> holdingAt(long time, Collection<List<Object>> changes) {
    var holding = new HashSet<Object>();
    for (List<Object> change : inOrder(changes)) {
      if (at(change) <= time) {
        boolean changed =
            change.getLast().equals("insert")
                ? holding.add(change.getFirst())
                : holding.remove(change.getFirst());
        assertThat(changed).as("%s changes something, in %s", change, inOrder(changes)).isTrue();
      }
    }
    return holding;
  }

  private static List<List<Object>> inOrder(Collection<List<Object>> changes) {
    return changes.stream().sorted(Comparator.comparingLong(StateCampaignTest::at)).toList();
  }

  private static long at(List<Object> change) {
    return (Long) change.get(1);
  }

  private static final class Play extends ReferencePlay {
    private final TreeMap<Long, String> versions = new TreeMap<>(Map.of(Time.NEVER, pick(SHAPES)));
    private final Deployment program;

    /** The tuples that were read at a progress. */
    private final Map<Long, List<Object>> readings = new TreeMap<>();

    Play(long seed) {
      super(seed);
      fleet.withOffice();
      sites.add(OFFICE);
      IntStream.range(0, 6).forEach(_ -> change(Reference.BEGINNING));
      program = fleet.deploy("p", versions.firstEntry().getValue());
    }

    void change() {
      Weather weather = random.nextBoolean() ? Weather.STORM : Weather.CALM;
      for (int step = 0; step < 20; step++) {
        fleet.nodes.world.network().setWeather(weather);
        for (String site : sites) {
          play(site, step * STEP);
        }
        strike();
        read();
        if (random.nextInt(6) == 0) {
          calmDown();
          replace();
        } else if (random.nextInt(12) == 0) {
          calmDown();
          fleet.nodes.wipeAndStart("t" + random.nextInt(3));
          calmDown();
        }
      }
      calmDown();
      sites.forEach(site -> fleet.close(Time.FOR_EVER, site));
      judge();
    }

    private void calmDown() {
      fleet.nodes.world.network().setWeather(Weather.CALM);
      fleet.nodes.world.run(30_000);
    }

    private void replace() {
      String source = pick(SHAPES);
      if (!source.equals(versions.lastEntry().getValue())) {
        ReplaceOutcome outcome = new Reviser(fleet.nodes, "t0").replace(program, source);
        assertThat(outcome)
            .as("%s to %s", versions, source)
            .isInstanceOf(ReplaceOutcome.Done.class);
        versions.put(((ReplaceOutcome.Done) outcome).at(), source);
      }
    }

    /** Each step is taken at any node. */
    private void read() {
      var tuples = new ArrayList<Object>();
      for (Optional<String> after = Optional.empty(); ; ) {
        if (!(fleet.current("t" + random.nextInt(3), program, after, 2).orElse(null)
            instanceof Tally.Current step)) {
          return;
        }
        step.tuples().forEach(tuple -> tuples.add(Values.decode(tuple.values()).getFirst()));
        if (!step.more()) {
          readings.put(step.through(), tuples);
          return;
        }
        after = Optional.of(step.next());
      }
    }

    private void judge() {
      for (int wait = 0; wait < 60 && !hasEnded(); wait++) {
        fleet.nodes.settle();
      }
      assertThat(hasEnded()).as("the end of %s", versions).isTrue();
      List<List<Object>> changes = fleet.rows(program);
      for (String node : List.of("t1", "t2")) {
        assertThat(fleet.nodes.answers(node, program)).containsExactlyInAnyOrderElementsOf(changes);
      }
      versions.forEach((from, source) -> judgeVersion(from, source, changes));
      assertThat(fleet.holding("t1", program).stream().map(List::getFirst))
          .containsExactlyInAnyOrderElementsOf(holdingAt(Time.FOR_EVER, changes));
      List<Tally.Answer> answers = fleet.answers("t0", program);
      readings.forEach(
          (through, tuples) -> {
            List<List<Object>> byThen =
                answers.stream()
                    .filter(answer -> answer.stamp() <= through)
                    .map(answer -> Values.decode(answer.values()))
                    .toList();
            assertThat(tuples)
                .as("the reading at %d of %s", through, versions)
                .containsExactlyInAnyOrderElementsOf(holdingAt(Time.FOR_EVER, byThen));
          });
    }

    private void judgeVersion(long from, String source, List<List<Object>> changes) {
      Set<List<Object>> model =
          requireNonNull(
              new Oracle(SCHEMA_TEXT, Map.of(), source, 0).model(fleet.facts, horizon).get("o"));
      long first = from == Time.NEVER ? from : from + 2;
      long last =
          versions.higherKey(from) instanceof Long next ? next - LONGEST_WAIT : Time.FOR_EVER;
      LongStream.concat(
              LongStream.of(first),
              Stream.concat(model.stream(), changes.stream()).mapToLong(StateCampaignTest::at))
          .filter(time -> time >= first && time <= last)
          .forEach(
              time ->
                  assertThat(holdingAt(time, changes))
                      .as("at %d of %s: %s", time, versions, inOrder(changes))
                      .isEqualTo(holdingAt(time, model)));
    }

    private boolean hasEnded() {
      return Stream.of("t0", "t1", "t2")
          .allMatch(node -> fleet.nodes.progressOf(node, program) == Time.FOR_EVER);
    }
  }
}
