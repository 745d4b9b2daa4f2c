package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.site;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.link.LinkText;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * A site is destroyed while its last messages have reached only some twins, and is written off
 * while tally nodes fail. A second fleet that is given the same facts, and loses none, says what is
 * true. {@code -Dwriteoff.seeds=N} runs more seeds.
 */
class WriteOffUnderFaultsTest {
  private static final int SEEDS = Integer.getInteger("writeoff.seeds", 12);
  private static final List<String> DEPOTS = List.of("d000", "d001", "d002");
  private static final String DOOMED = "d002";

  /** It changes keys, so that what a twin was sent by the lost site passes on to other shards. */
  static final String BUSY =
      """
      .decl hop(parcel: symbol, depot: symbol, at: time)
      hop(p, e, u) :- scan{parcel: p, at: t}, scan{parcel: p, depot: e, at: u}, t < u, u <= t + 30h.
      .decl busy(depot: symbol, day: time, n: number)
      .output busy
      busy(d, h, n) :- hop(_, d, t), h = bucket(t, 24h), n = count : { hop(_, d, u), h <= u, u < h + 24h }.
      """;

  @Test
  void labeledAnswersAreTheSameEverywhereAndAllOthersAreTrue() {
    long labeled = LongStream.range(0, SEEDS).map(seed -> new Run(seed).play()).sum();
    assertThat(labeled).isGreaterThan(SEEDS);
  }

  private static final class Run {
    private final long seed;
    private final SplittableRandom random;
    private final List<String> tallies;
    private final ScriptedFleet fleet;
    private final ScriptedFleet unharmed = new ScriptedFleet(DEPOTS.size(), 1, 1);
    private final Map<Deployment, Deployment> programs = new LinkedHashMap<>();

    Run(long seed) {
      this.seed = seed;
      random = new SplittableRandom(seed);
      tallies = List.of("t0", "t1", "t2").subList(0, random.nextInt(2, 4));
      fleet = ScriptedFleet.seeded(seed, DEPOTS.size(), tallies.size(), random.nextInt(1, 4));
      deploy("missing", ScriptedFleet.example("missing"));
      deploy("busy", BUSY);
    }

    /** Returns how many answers were labeled. */
    long play() {
      scanAndClose(0, 30, DEPOTS);
      fleet.settle();
      Runnable mend = cutTheSiteFromSomeTwins();
      scanAndClose(30, 60, DEPOTS);
      site(DOOMED).forEach(node -> fleet.member(node).crash());
      fleet.world.run(random.nextInt(100, 15_000));
      mend.run();

      fleet.catalog.apply(new Change.WriteOffSite(DOOMED, "fire", "admin"));
      for (int hour = 60; hour < 120; hour += 20) {
        strike();
        scanAndClose(hour, hour + 20, DEPOTS.subList(0, 2));
      }
      fleet.close(200 * HOUR, "d000", "d001");
      unharmed.close(200 * HOUR, "d000", "d001", DOOMED);
      fleet.world.run(40_000);
      return programs.keySet().stream().mapToLong(this::judge).sum();
    }

    private void deploy(String name, String source) {
      programs.put(fleet.deploy(name, source), unharmed.deploy(name, source));
    }

    private void scanAndClose(int fromHour, int toHour, List<String> depots) {
      for (long hour = fromHour + 10; hour <= toHour; hour += 10) {
        for (String depot : depots) {
          List<String> parcels = random.ints(4, 0, 24).mapToObj(number -> "p" + number).toList();
          long at = hour * HOUR - random.nextInt(9) * HOUR;
          for (ScriptedFleet one : List.of(fleet, unharmed)) {
            one.scans(parcels, depot, at, "arrive");
            one.close(hour * HOUR, depot);
          }
        }
      }
    }

    /** Each tally node loses all, only the seals, a third or none of what the site sends it. */
    private Runnable cutTheSiteFromSomeTwins() {
      int[] ways = random.ints(tallies.size(), 0, 4).toArray();
      return fleet
          .world
          .network()
          .lose(
              message ->
                  site(DOOMED).contains(message.from())
                      && message.topic() == Topic.FLOW
                      && switch (ways[tallies.indexOf(message.to())]) {
                        case 0 -> true;
                        case 1 -> LinkText.isSeal(message.topic(), message.body());
                        case 2 -> random.nextInt(3) == 0;
                        default -> false;
                      });
    }

    private void strike() {
      fleet.world.run(random.nextInt(1, 1_500));
      String node = tallies.get(random.nextInt(tallies.size()));
      Runnable mend =
          switch (random.nextInt(4)) {
            case 0 -> {
              fleet.tally(node).powerCut();
              yield fleet.tally(node)::start;
            }
            case 1 -> {
              fleet.tally(node).pause();
              yield fleet.tally(node)::resume;
            }
            case 2 -> {
              fleet.catalog.setCutOff(node, true);
              yield () -> fleet.catalog.setCutOff(node, false);
            }
            default ->
                fleet
                    .world
                    .network()
                    .lose(message -> message.to().equals(node) && random.nextBoolean());
          };
      fleet.world.run(random.nextInt(1, 4_000));
      mend.run();
    }

    private long judge(Deployment program) {
      List<List<Object>> truth = unharmed.answers("t0", requireNonNull(programs.get(program)));
      var labeledAt = new ArrayList<Set<List<Object>>>();
      for (String node : tallies) {
        String where = "seed %d, %s at %s".formatted(seed, program.name(), node);
        List<Tally.Event> events = fleet.events(node, program, Optional.empty());
        assertThat(events)
            .as(where)
            .anyMatch(
                event ->
                    event instanceof Tally.Progress last
                        && last.through() == 200 * HOUR
                        && last.writtenOff().equals(List.of(DOOMED)));
        var labeled = new HashSet<List<Object>>();
        WriteOffTest.labelsOf(events)
            .forEach(
                (row, sites) -> {
                  if (sites.isEmpty()) {
                    assertThat(truth).as(where).contains(row);
                  } else {
                    labeled.add(row);
                  }
                });
        labeledAt.add(labeled);
        assertThat(WriteOffTest.labelsOf(events).keySet())
            .as(where)
            .containsAll(labeledAt.getFirst());
        assertThat(WriteOffTest.labelsOf(fleet.events("t0", program, Optional.empty())).keySet())
            .as(where)
            .containsAll(labeled);
        expectOneCountADay(program, labeled, where);
      }
      return labeledAt.getFirst().size();
    }

    /** Every node hears both twins, so twins that differed would show as two counts of one day. */
    private static void expectOneCountADay(
        Deployment program, Set<List<Object>> labeled, String where) {
      if (program.name().equals("busy")) {
        assertThat(labeled.stream().map(row -> row.subList(0, 2)))
            .as(where)
            .doesNotHaveDuplicates();
      }
    }
  }
}
