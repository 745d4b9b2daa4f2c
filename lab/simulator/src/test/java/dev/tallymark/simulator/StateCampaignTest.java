package dev.tallymark.simulator;

import static dev.tallymark.simulator.OfficeFleet.OFFICE;
import static dev.tallymark.simulator.OfficeFleet.SCHEMA_TEXT;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.Weather;
import dev.tallymark.language.core.Reference;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.oracle.Oracle;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.TallyNode;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * States as outputs, under faults, starts, expiry and changes of their rules, against the oracle.
 */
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
          .toList();

  private static final List<Long> LATENESSES = List.of(0L, 0L, 1_000L, 3_500L);

  /** Longer than any wait, so that no change is refused for the answers that have expired. */
  private static final long ANSWERS_KEPT = 7_000;

  /** No fact here is late, so versions of one shape have one model. They differ in their waits. */
  private record Version(String shape, long lateness, int edit) {
    /** How long after its date a change is final. One shape has an insertion that waits. */
    long lag() {
      return lateness + (shape.contains("u <= t + 2s") ? 2_000 : 0);
    }

    String source() {
      return """
      .state o(p: symbol)
      .output o
      .late scan %dms
      +o(p) @ t :- scan{parcel: p, at: t, status: "never %d"}.
      %s"""
          .formatted(lateness, edit, shape);
    }
  }

  static LongStream seeds() {
    long first = Long.getLong("references.firstSeed", 0);
    return LongStream.range(first, first + Long.getLong("references.seeds", 12));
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
    private final TreeMap<Long, Version> versions = new TreeMap<>();
    private final long start = random.nextBoolean() ? Time.NEVER : random.nextInt(3, 7) * STEP - 1;
    private final boolean answersExpire = random.nextInt(3) == 0;
    private final Deployment program;

    /** All that a subscriber has had, who resumes at each step. */
    private final List<Tally.Answer> given = new ArrayList<>();

    private final Map<Version, Set<List<Object>>> models = new HashMap<>();
    private final Set<List<Object>> sinceTheRestart = new HashSet<>();
    private @Nullable TallyNode heard;
    private Optional<String> cursor = Optional.empty();

    /** The tuples that were read at a progress. */
    private final Map<Long, List<Object>> readings = new TreeMap<>();

    Play(long seed) {
      super(seed);
      fleet.withOffice();
      sites.add(OFFICE);
      IntStream.range(0, 6).forEach(_ -> change(Reference.BEGINNING));
      if (answersExpire) {
        fleet.nodes.catalog.apply(
            new Change.Retain(OptionalLong.empty(), OptionalLong.of(ANSWERS_KEPT)));
      }
      var first = new Version(pick(SHAPES), pick(LATENESSES), 0);
      versions.put(start, first);
      program = fleet.deploy("p", first.source(), StartPoint.at(start), LocalWork.AT_DEPOTS);
    }

    void change() {
      Weather weather = random.nextBoolean() ? Weather.STORM : Weather.CALM;
      for (int step = 0; step < 24; step++) {
        fleet.nodes.world.network().setWeather(weather);
        for (String site : sites) {
          play(site, step * STEP);
        }
        strike();
        read();
        if (random.nextInt(4) == 0) {
          replace();
        } else if (random.nextInt(12) == 0) {
          calmDown();
          fleet.nodes.wipeAndStart("t" + random.nextInt(3));
          calmDown();
        } else if (answersExpire && random.nextInt(3) == 0) {
          calmDown();
        }
      }
      calmDown();
      sites.forEach(site -> fleet.close(Time.FOR_EVER, site));
      judge();
    }

    private void calmDown() {
      fleet.nodes.world.network().setWeather(Weather.CALM);
      for (int i = 0; i < 6; i++) {
        fleet.nodes.world.run(5_000);
        listen();
      }
      List.of("t0", "t1", "t2").forEach(this::judgeWhatIsKept);
    }

    /** A new subscriber gets each change that is within the retention of that node's progress. */
    private void judgeWhatIsKept(String node) {
      List<Tally.Event> events = fleet.nodes.events(node, program, Optional.empty());
      long progress = fleet.nodes.progressOf(node, program);
      long oldest = answersExpire && progress != Time.NEVER ? progress - ANSWERS_KEPT : Time.NEVER;
      assertThat(ScriptedFleet.rowsOf(events))
          .as("what %s keeps at %d, of %s", node, progress, versions)
          .doesNotHaveDuplicates()
          .containsAll(
              given.stream()
                  .filter(answer -> oldest < answer.stamp() && answer.stamp() <= progress)
                  .map(answer -> Values.decode(answer.values()))
                  .toList());
    }

    /** In any weather. One that could not reach every node is made again in a calm. */
    private void replace() {
      Version last = versions.lastEntry().getValue();
      var next =
          new Version(
              random.nextInt(3) == 0 ? pick(SHAPES) : last.shape,
              random.nextBoolean() ? pick(LATENESSES) : last.lateness,
              last.edit + 1);
      ReplaceOutcome outcome = replaceBy(next);
      if (outcome instanceof ReplaceOutcome.Silent
          || outcome instanceof ReplaceOutcome.TooFewDepots) {
        calmDown();
        outcome = replaceBy(next);
      }
      assertThat(outcome).as("%s to %s", versions, next).isInstanceOf(ReplaceOutcome.Done.class);
      long at = Math.max(start, ((ReplaceOutcome.Done) outcome).at());
      versions.tailMap(at).clear();
      versions.put(at, next);
    }

    private ReplaceOutcome replaceBy(Version next) {
      List<ReplaceOutcome> outcome =
          new Reviser(fleet.nodes, "t0").begin(program, next.source(), OptionalLong.empty());
      while (!fleet.nodes.world.runUntil(() -> !outcome.isEmpty(), 5_000)) {
        listen();
      }
      return outcome.getFirst();
    }

    /** A row may come again only after its node has restarted, and then once. */
    private void listen() {
      TallyNode node = fleet.nodes.tally("t0").node();
      if (!node.equals(heard)) {
        heard = node;
        sinceTheRestart.clear();
      }
      for (Tally.Event event : fleet.nodes.events("t0", program, cursor)) {
        cursor = Optional.of(event.cursor());
        if (event instanceof Tally.Answer answer) {
          given.add(answer);
          List<Object> row = Values.decode(answer.values());
          assertThat(sinceTheRestart.add(row)).as("%s is new, in %s", row, versions).isTrue();
        }
      }
    }

    /** Each step is taken at any node. */
    private void read() {
      listen();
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
        listen();
      }
      listen();
      assertThat(hasEnded()).as("the end of %s", versions).isTrue();
      Set<List<Object>> changes = rowsUpTo(Time.FOR_EVER);
      for (String node : List.of("t0", "t1", "t2")) {
        List<List<Object>> kept = fleet.nodes.answers(node, program);
        if (answersExpire) {
          var expired = new HashSet<>(rowsUpTo(horizon - ANSWERS_KEPT));
          assertThat(kept)
              .doesNotHaveDuplicates()
              .isSubsetOf(changes)
              .containsAll(changes.stream().filter(row -> !expired.contains(row)).toList());
        } else {
          assertThat(kept).containsExactlyInAnyOrderElementsOf(changes);
        }
        assertThat(fleet.holding(node, program).stream().map(List::getFirst))
            .containsExactlyInAnyOrderElementsOf(holdingAt(Time.FOR_EVER, changes));
      }
      versions.keySet().forEach(from -> judgeVersion(from, changes));
      given.forEach(this::judgeRow);
      readings.forEach(this::judgeReading);
    }

    private Set<List<Object>> rowsUpTo(long stamp) {
      return given.stream()
          .filter(answer -> answer.stamp() <= stamp)
          .map(answer -> Values.decode(answer.values()))
          .collect(Collectors.toSet());
    }

    private Set<List<Object>> modelOf(Version version) {
      return requireNonNull(
          new Oracle(SCHEMA_TEXT, Map.of(), version.source(), 0)
              .model(fleet.facts, horizon)
              .get("o"));
    }

    /**
     * From a shape's first difference on, the tuples are its model's at every time, through all the
     * edits that keep the shape. Only a version of another shape may have another say, about the
     * times that were not final when it began.
     */
    private void judgeVersion(long from, Set<List<Object>> changes) {
      Version version = requireNonNull(versions.get(from));
      if (versions.lowerEntry(from) instanceof Map.Entry<Long, Version> before
          && before.getValue().shape.equals(version.shape)) {
        return;
      }
      long first = from == Time.NEVER ? from : from + 2 - (from == start ? version.lateness : 0);
      long last = Time.FOR_EVER;
      Version earlier = version;
      for (Map.Entry<Long, Version> later : versions.tailMap(from, false).entrySet()) {
        if (!later.getValue().shape.equals(version.shape)) {
          last = Math.min(last, later.getKey() - Math.max(earlier.lag(), later.getValue().lag()));
        }
        earlier = later.getValue();
      }
      judgeTimes(first, last, version, changes);
    }

    private void judgeTimes(long first, long last, Version version, Set<List<Object>> changes) {
      Set<List<Object>> model = modelOf(version);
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

    /** Whatever the shapes, each row leaves its tuple as some version has it at that time. */
    private void judgeRow(Tally.Answer answer) {
      List<Object> row = Values.decode(answer.values());
      assertThat(answer.stamp())
          .as("%s is not final before its time", row)
          .isGreaterThanOrEqualTo(at(row));
      assertThat(versions.values())
          .as("a version with %s", row)
          .anyMatch(
              version ->
                  holdingAt(at(row), models.computeIfAbsent(version, this::modelOf))
                          .contains(row.getFirst())
                      == row.getLast().equals("insert"));
    }

    private void judgeReading(long through, List<Object> tuples) {
      assertThat(tuples)
          .as("the reading at %d of %s", through, versions)
          .containsExactlyInAnyOrderElementsOf(holdingAt(Time.FOR_EVER, rowsUpTo(through)));
      Version first = versions.firstEntry().getValue();
      if (start + 2 <= through && start != Time.NEVER && versions.headMap(through).size() == 1) {
        // Each tuple that has held throughout the longest wait is there, right after the start.
        Set<List<Object>> model = modelOf(first);
        long settled = through - first.lag();
        Set<Object> steady = holdingAt(settled, model);
        model.stream()
            .filter(row -> at(row) > settled)
            .forEach(row -> steady.remove(row.getFirst()));
        assertThat(tuples).as("the reading at %d of %s", through, versions).containsAll(steady);
      }
    }

    private boolean hasEnded() {
      return Stream.of("t0", "t1", "t2")
          .allMatch(node -> fleet.nodes.progressOf(node, program) == Time.FOR_EVER);
    }
  }
}
