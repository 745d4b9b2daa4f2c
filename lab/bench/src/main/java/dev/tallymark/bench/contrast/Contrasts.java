package dev.tallymark.bench.contrast;

import dev.tallymark.bench.run.Workload;
import dev.tallymark.bench.traffic.Fact;
import dev.tallymark.bench.traffic.Hot;
import dev.tallymark.fakes.World;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.Invariant;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs the production nodes beside the designs that they avoid, in virtual time, on one script. The
 * figures are counts and virtual milliseconds, so a seed gives the same ones on any machine.
 *
 * @param home the repository
 * @param out takes the lines of a table
 */
public record Contrasts(Path home, long seed, int depots, int shards, Consumer<String> out) {
  /** The target's share for one depot: 11,112 facts a second at 600. */
  private static final double FACTS_A_DEPOT = 18.52;

  private static final int TWO_DAYS = 49;
  private static final int NESTING = 400;

  /** Tuples sent by recursions that feed a negation. */
  public void traffic() throws IOException {
    Setting northgate = northgate(TWO_DAYS);
    Setting nests =
        Setting.of(home, seed, shards, Script.nests(seed, depots, NESTING, 24, TWO_DAYS));
    out.accept(
        "| program | inputs | answers | hashed joins send | ÷ inputs | we send, a twin | ÷ (inputs + answers) | we send, in all | their bindings | our steps |");
    out.accept("| --- ".repeat(10) + "|");
    for (String name : List.of("cut_off", "one_way", "no_even_way", "no_peer")) {
      traffic(name, "", northgate, RecursionTraffic.legs(24));
    }
    traffic("by_turns", "", northgate, RecursionTraffic.legs(12));
    traffic("missing_unless_contained", "", northgate, RecursionTraffic::scansAndPackings);
    traffic(
        "missing_unless_contained",
        ", " + NESTING + " deep",
        nests,
        RecursionTraffic::scansAndPackings);
  }

  private void traffic(
      String name, String remark, Setting setting, Function<Fact, Stream<Object>> input)
      throws IOException {
    var counts = RecursionTraffic.measure(setting, Setting.program(home, name), input);
    print(
        "| `%s`%s | %,d | %,d | %,d | %.1f | %,d | %.2f | %,d | %,d | %,d |",
        name,
        remark,
        counts.inputs(),
        counts.answers().size(),
        counts.naive().sent(),
        counts.naive().sent() / (double) counts.inputs(),
        counts.ours().forOneTwin(),
        counts.ours().forOneTwin() / (double) (counts.inputs() + counts.answers().size()),
        counts.ours().inAll(),
        counts.naive().bindings(),
        counts.steps());
  }

  /**
   * Waits while every node pauses for two seconds a minute, with seals and with a global barrier.
   */
  public void barrier(int seconds) throws IOException {
    Setting setting = northgate(seconds);
    out.accept("| program | answers | seals: p50 ms | p90 | p99 | barrier: p50 ms | p90 | p99 |");
    out.accept("| --- ".repeat(8) + "|");
    var world = new World(seed);
    var fleet = new RealFleet(world, setting, host -> host);
    var ours = new LinkedHashMap<Source, Arrivals>();
    for (String name :
        List.of("lulls", "scans_per_region", "steps1", "steps2", "steps4", "steps8")) {
      Source program = Setting.program(home, name);
      ours.put(program, fleet.deploy(program));
    }
    setting.pauseEveryNode(world);
    fleet.play();
    ours.forEach(
        (program, bySeals) -> {
          Arrivals barred = underBarrier(setting, program);
          Invariant.check(
              barred.rows().equals(bySeals.rows()), "both designs give the same answers");
          // Pauses end with the script, which would flatter the answers of its last third.
          long until = Script.momentOf(seconds * 2L / 3);
          print(
              "| `%s` | %,d | %s | %s |",
              program.name(), bySeals.rows().size(), spread(bySeals, until), spread(barred, until));
        });
  }

  static Arrivals underBarrier(Setting setting, Source program) {
    var world = new World(setting.seed());
    var fleet = new BarrierFleet(world, setting, program);
    setting.pauseEveryNode(world);
    return fleet.play();
  }

  /** The wait of {@code missing} when {@code cut_off} shares the depots' lines with it. */
  public void flood(long bitsPerSecond) throws IOException {
    Setting setting = northgate(3 * 24 + 1);
    out.accept("| beside `missing` | bytes leaving depots | its wait: p50 ms | p90 | p99 |");
    out.accept("| --- ".repeat(5) + "|");
    for (Flood.Neighbor neighbor : Flood.Neighbor.values()) {
      Flood flood =
          Flood.run(
              setting,
              bitsPerSecond,
              Setting.program(home, "missing"),
              Setting.program(home, "cut_off"),
              neighbor);
      print(
          "| %s | %,d | %s |",
          neighbor.words, flood.bytes(), spread(flood.watched(), Long.MAX_VALUE));
    }
  }

  /** One engine's work for each of Northgate's programs, with and without a hot key. */
  public void skew(long rate) throws IOException {
    out.accept(
        "| program | steps a fact (in the worst second) | with a hot parcel | with a hot route |");
    out.accept("| --- ".repeat(4) + "|");
    var rows = new LinkedHashMap<String, String>();
    for (Hot hot : Hot.values()) {
      Setting setting =
          Setting.of(home, seed, 1, Script.northgate(seed, depots, rate, TWO_DAYS, hot));
      for (String name : Workload.NORTHGATE) {
        OneEngine work = OneEngine.run(setting, Setting.program(home, name));
        rows.merge(
            name,
            String.format(
                Locale.ROOT,
                " %.1f (%.1f) |",
                work.steps() / (double) (rate * TWO_DAYS),
                work.worst() / (double) rate),
            String::concat);
      }
    }
    rows.forEach((name, cells) -> print("| `%s` |%s", name, cells));
  }

  private Setting northgate(int seconds) throws IOException {
    return Setting.of(
        home,
        seed,
        shards,
        Script.northgate(seed, depots, Math.round(depots * FACTS_A_DEPOT), seconds));
  }

  private static String spread(Arrivals arrivals, long until) {
    return IntStream.of(50, 90, 99)
        .mapToObj(
            percent ->
                String.format(
                    Locale.ROOT, "%,d", arrivals.percentile(percent, Script.START, until)))
        .collect(Collectors.joining(" | "));
  }

  private void print(String format, Object... values) {
    out.accept(String.format(Locale.ROOT, format, values));
  }
}
