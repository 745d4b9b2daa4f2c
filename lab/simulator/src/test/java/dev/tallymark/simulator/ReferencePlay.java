package dev.tallymark.simulator;

import static dev.tallymark.simulator.OfficeFleet.OFFICE;
import static dev.tallymark.simulator.OfficeFleet.SCHEMA;
import static dev.tallymark.simulator.OfficeFleet.SCHEMA_TEXT;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.depot.Depot;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.Weather;
import dev.tallymark.language.core.Reference;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.oracle.Oracle;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A random history of a fleet with an office, with faults, and the judge of its readers. */
class ReferencePlay {
  static final long STEP = 1_000;
  private static final int STEPS = 14;
  private static final List<String> TIERS = List.of("gold", "silver", "basic");

  /** The same rules under another name, which the output copies. */
  static String indirect(String source) {
    String declaration = source.lines().findFirst().orElseThrow();
    String columns = declaration.replaceAll("^.decl o|: \\w+", "");
    return source.replaceAll("\\bo\\(", "inner(")
        + declaration
        + "\no"
        + columns
        + " :- inner"
        + columns
        + ".\n";
  }

  record Reader(Deployment program, String source, long since) {}

  final Random random;
  final OfficeFleet fleet;
  final List<String> sites = new ArrayList<>(List.of("d000", "d001"));
  final Map<String, Long> closes = new HashMap<>();
  final List<Reader> readers = new ArrayList<>();
  long horizon = Time.NEVER;

  ReferencePlay(long seed) {
    random = new Random(seed * 7_919 + 1);
    fleet = new OfficeFleet(seed, 2, 3, 1 + random.nextInt(3));
  }

  void run() {
    int officeJoins = random.nextInt(3);
    int depotJoins = random.nextInt(2 * STEPS);
    fleet.nodes.world.network().setWeather(random.nextBoolean() ? Weather.STORM : Weather.CALM);
    for (int step = 0; step < STEPS; step++) {
      if (step == officeJoins) {
        fleet.withOffice();
        sites.add(OFFICE);
        IntStream.range(0, 4).forEach(_ -> change(Reference.BEGINNING));
      }
      if (step == depotJoins) {
        addDepot();
      }
      if (step == 0 || random.nextInt(2) == 0) {
        deploy();
      }
      for (String site : sites) {
        play(site, step * STEP);
      }
      strike();
    }
    fleet.nodes.world.network().setWeather(Weather.CALM);
    sites.forEach(site -> fleet.close(Time.FOR_EVER, site));
    readers.forEach(this::judge);
  }

  /** Facts expire between its two replacements, if it is given a retention. */
  void replacing(String source, OptionalLong retention) {
    replacing(source, retention, StartPoint.BEGINNING);
  }

  void replacing(String source, OptionalLong retention, StartPoint start) {
    fleet.withOffice();
    sites.add(OFFICE);
    IntStream.range(0, 12).forEach(_ -> change(Reference.BEGINNING));
    var reader = new Reader(fleet.deploy("p", source, start, LocalWork.AT_DEPOTS), source, 0);
    for (int step = 0; step < STEPS; step++) {
      for (String site : sites) {
        play(site, step * STEP);
      }
      if (step == 7) {
        retention.ifPresent(fleet::retain);
      }
      fleet.nodes.settle();
      if (step == 5 || step == 10) {
        fleet.nodes.world.run(20_000);
        assertThat(
                new Reviser(fleet.nodes, "t0")
                    .replace(reader.program, step == 5 ? indirect(source) : source))
            .as(source)
            .isInstanceOf(ReplaceOutcome.Done.class);
      }
    }
    sites.forEach(site -> fleet.close(Time.FOR_EVER, site));
    judge(reader);
  }

  private void addDepot() {
    fleet.nodes.catalog.apply(new Change.AddSite("d002", ScriptedFleet.site("d002"), "another"));
    fleet.nodes.startDepot("d002");
    Supplier<OptionalLong> joined =
        () -> requireNonNull(fleet.nodes.catalog.fleet().sites().get("d002")).joinedAt();
    assertThat(fleet.nodes.world.runUntil(() -> joined.get().isPresent(), 120_000)).isTrue();
    closes.put("d002", joined.get().getAsLong());
    sites.add("d002");
  }

  private void deploy() {
    String source = pick(ReferenceCampaignTest.SHAPES);
    long since = random.nextInt(3) == 0 ? random.nextInt(6) * STEP : 0;
    Deployment program =
        fleet.deploy(
            "p" + readers.size(),
            source,
            since == 0 ? StartPoint.BEGINNING : StartPoint.hidingBefore(since),
            pick(List.of(LocalWork.values())));
    readers.add(new Reader(program, source, since));
  }

  /** The office's closes may run well ahead of the depots', or well behind. */
  void play(String site, long now) {
    long closed = closes.getOrDefault(site, Time.NEVER);
    for (int i = random.nextInt(site.equals(OFFICE) ? 7 : 4); i > 0; i--) {
      // Round times make many changes fall on the very time of a read.
      long at = (Math.max(closed, -1) / 500 + 1 + random.nextInt(8)) * 500;
      if (site.equals(OFFICE)) {
        change(at - random.nextInt(2));
      } else if (random.nextBoolean()) {
        fleet.send("scan", parcel(), site, at, pick(List.of("arrive", "gold", "delivered")));
      } else {
        fleet.send("booked", parcel(), site, at, customer());
      }
    }
    long through =
        now
            + (site.equals(OFFICE) ? random.nextInt(-4, 4) : random.nextInt(-1, 1)) * STEP
            - random.nextInt(3);
    if (through > closed && random.nextInt(4) > 0) {
      fleet.close(through, site);
      closes.put(site, through);
      horizon = site.equals(OFFICE) ? horizon : Math.max(horizon, through);
    }
  }

  void change(long at) {
    boolean deleted = random.nextInt(4) == 0;
    long zone = random.nextInt(4);
    Depot.Reply reply =
        switch (random.nextInt(6)) {
          case 0 -> fleet.change("cancelled", deleted, parcel(), at);
          case 1 ->
              fleet.change(
                  "holiday",
                  deleted,
                  zone,
                  pick(List.of("d000", "d001")),
                  at,
                  deleted ? "" : pick(TIERS));
          case 2 -> fleet.change("rate", deleted, zone, at, deleted ? 0L : random.nextLong(9));
          default ->
              fleet.change(
                  "account",
                  deleted,
                  customer(),
                  at,
                  deleted ? "" : pick(TIERS),
                  deleted ? 0L : zone);
        };
    assertThat(reply).isInstanceOfAny(Depot.Acked.class, Depot.Conflict.class, Depot.Late.class);
  }

  void strike() {
    Machine<?> victim =
        random.nextBoolean()
            ? fleet.nodes.tally("t" + random.nextInt(3))
            : fleet.nodes.member(pick(ScriptedFleet.site(pick(sites))));
    switch (random.nextInt(8)) {
      case 0 -> victim.crash();
      case 1 -> victim.powerCut();
      case 2 -> {
        Runnable heal = fleet.nodes.world.network().isolate(ScriptedFleet.site(pick(sites)));
        fleet.nodes.world.after(3_000, heal);
      }
      default -> {}
    }
    fleet.nodes.world.run(random.nextInt(2_000));
    if (!victim.isUp()) {
      victim.start();
    }
  }

  Set<List<Object>> modelOf(Reader reader) {
    return requireNonNull(
        new Oracle(SCHEMA_TEXT, Map.of(), reader.source, reader.since)
            .model(fleet.facts, horizon)
            .get("o"));
  }

  void judge(Reader reader) {
    Set<List<Object>> model = modelOf(reader);
    for (String node : List.of("t0", "t2")) {
      for (int wait = 0;
          wait < 60 && fleet.nodes.progressOf(node, reader.program) != Time.FOR_EVER;
          wait++) {
        fleet.nodes.settle();
      }
      List<Tally.Answer> answers = fleet.answers(node, reader.program);
      assertThat(answers.stream().map(answer -> Values.decode(answer.values())))
          .as(
              "since %d, %s\n%s%s",
              reader.since, reader.program.options().localWork(), reader.source, fleet.facts)
          .containsExactlyInAnyOrderElementsOf(model);
      assertThat(fleet.nodes.progressOf(node, reader.program))
          .as(reader.source)
          .isEqualTo(Time.FOR_EVER);
      answers.stream()
          .flatMap(answer -> answer.need().parts().stream())
          .forEach(
              part ->
                  assertThat(part.depots().equals(Depots.OFFICE))
                      .as("the office is named in just the needs of references")
                      .isEqualTo(SCHEMA.isReference(part.stream())));
    }
  }

  private String parcel() {
    return "p" + random.nextInt(6);
  }

  private String customer() {
    return "c" + random.nextInt(4);
  }

  <T> T pick(List<T> some) {
    return some.get(random.nextInt(some.size()));
  }
}
