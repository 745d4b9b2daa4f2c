package dev.tallymark.simulator;

import static dev.tallymark.simulator.OfficeFleet.OFFICE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.Depot;
import dev.tallymark.depot.DepotNode;
import dev.tallymark.depot.SnapshotOutcome;
import dev.tallymark.fakes.Machine;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.simulator.ReferenceModel.Line;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Mixes snapshots, dated and undated lines, retries of parts of requests, a source's records and
 * closes, while the office's members fail. A reader looks at the reference in each millisecond.
 */
class OfficeModelTest {
  private static final String EACH_MILLISECOND =
      """
      .decl o(t: time, c: symbol, k: symbol)
      .output o
      o(t, c, k) :- booked{at: t}, account{customer: c, tier: k} @ t.
      """;
  private static final List<String> KEYS = List.of("a", "b", "cc", "d", "e".repeat(200));
  private static final int STEPS = 60;
  private static final long END = 120;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("office.seeds", 24));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theReferenceIsTheModelsAtEveryTime(long seed) {
    new Play(seed).run();
  }

  private static final class Play {
    private final Random random;
    private final OfficeFleet fleet;
    private final OfficeWriter office;
    private final ReferenceModel model = new ReferenceModel();
    private final List<Map.Entry<String, List<Line>>> acknowledged = new ArrayList<>();
    private int serial;

    Play(long seed) {
      random = new Random(seed * 7_919 + 1);
      fleet = new OfficeFleet(seed, 1, 2, 1).withOffice();
      office = new OfficeWriter(fleet);
    }

    void run() {
      Deployment reader = fleet.deploy("reader", EACH_MILLISECOND);
      LongStream.rangeClosed(0, END).forEach(at -> fleet.send("booked", "p", "d000", at, "a"));
      for (int step = 0; step < STEPS; step++) {
        if (random.nextInt(4) == 0) {
          failSoon();
        }
        switch (random.nextInt(10)) {
          case 0, 1 -> snapshot();
          case 2, 3, 4 -> post();
          case 5 -> retry();
          case 6, 7 -> fromSource();
          default -> close(now() + random.nextInt(5));
        }
        fleet.nodes.settle();
        assertThat(office.current())
            .as("after step %d", step)
            .isEqualTo(model.asOf(model.firstOpen() + 1));
      }
      close(END);
      var rows = new ArrayList<List<Object>>();
      for (long at = 0; at <= END; at++) {
        long time = at;
        model.asOf(time).forEach((key, tier) -> rows.add(List.of(time, key, tier)));
      }
      assertThat(fleet.rows(reader)).containsExactlyInAnyOrderElementsOf(rows);
    }

    /** Within the next call. */
    private void failSoon() {
      List<Machine<DepotNode>> members =
          ScriptedFleet.site(OFFICE).stream().map(fleet.nodes::member).toList();
      Machine<DepotNode> one = members.get(random.nextInt(2));
      Runnable fault =
          switch (random.nextInt(4)) {
            case 0 -> one::crash;
            case 1 -> one::powerCut;
            case 2 -> one::wipe;
            default -> () -> members.forEach(Machine::powerCut);
          };
      long delay = random.nextInt(12);
      fleet.nodes.world.after(delay, fault);
      fleet.nodes.world.after(
          delay + Machine.RESTART_MILLIS, () -> members.forEach(Machine::start));
    }

    private void snapshot() {
      if (random.nextInt(3) == 0) {
        office.upload(fresh(), OfficeWriter.linesOf(someRows())); // and is broken off
      }
      Map<String, String> rows = someRows();
      assertThat(office.snapshot(fresh(), rows)).isInstanceOf(SnapshotOutcome.Stored.class);
      model.snapshot(rows);
    }

    private Map<String, String> someRows() {
      var rows = new TreeMap<String, String>();
      KEYS.forEach(key -> someTier().ifPresent(tier -> rows.put(key, tier)));
      return rows;
    }

    private void post() {
      var keys = new ArrayList<>(KEYS);
      Collections.shuffle(keys, random);
      var lines = new ArrayList<Line>();
      for (String key : keys.subList(0, random.nextInt(3))) {
        lines.add(new Line(key, Optional.of(now() + random.nextInt(9) - 1), someTier(), 0));
      }
      for (int more = random.nextInt(4); more > 0; more--) {
        lines.add(new Line(someKey(), Optional.empty(), someTier(), 0));
      }
      String request = fresh();
      boolean isTaken = office.post(request, OptionalLong.empty(), lines) instanceof Depot.Acked;
      assertThat(isTaken).as("%s", lines).isEqualTo(model.post(request, lines));
      if (isTaken) {
        acknowledged.add(Map.entry(request, lines));
      }
    }

    private void retry() {
      if (!acknowledged.isEmpty()) {
        Map.Entry<String, List<Line>> earlier =
            acknowledged.get(random.nextInt(acknowledged.size()));
        var lines = new ArrayList<>(earlier.getValue());
        lines.removeIf(_ -> random.nextInt(3) == 0);
        Collections.shuffle(lines, random);
        assertThat(office.post(earlier.getKey(), OptionalLong.empty(), lines))
            .isInstanceOf(Depot.Acked.class);
      }
    }

    private void fromSource() {
      List<Line> records =
          IntStream.range(0, 1 + random.nextInt(4))
              .mapToObj(
                  _ -> {
                    long time = now() + random.nextInt(12) - 6;
                    return random.nextBoolean()
                        ? new Line(someKey(), Optional.of(time), someTier(), 0)
                        : new Line(someKey(), Optional.empty(), someTier(), Math.max(0, time));
                  })
              .toList();
      assertThat(office.fromSource(fresh(), records)).isInstanceOf(Depot.Acked.class);
      records.forEach(model::fromSource);
    }

    private void close(long through) {
      fleet.close(through, OFFICE);
      model.close(through);
    }

    private long now() {
      return Math.max(0, model.firstOpen());
    }

    private String someKey() {
      return KEYS.get(random.nextInt(KEYS.size()));
    }

    private Optional<String> someTier() {
      return Optional.of("tier " + random.nextInt(3)).filter(_ -> random.nextInt(4) > 0);
    }

    private String fresh() {
      return "request-" + serial++;
    }
  }
}
