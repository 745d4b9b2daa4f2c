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
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Readers of references, on random histories and under random faults, against the oracle. Answers
 * are never withdrawn, so one that came too soon is still there when later rows have refuted it.
 */
class ReferenceCampaignTest {
  private static final long STEP = 1_000;
  private static final int STEPS = 14;
  private static final List<String> TIERS = List.of("gold", "silver", "basic");

  private static final String MISSING =
      """
      .decl missing(p: symbol, t: time)
      missing(p, t) :- scan{parcel: p, at: t, status: s}, s != "delivered",
                       !{ scan{parcel: p, at: u}, t < u, u <= t + 2s }.
      """;

  /** The columns of the one output, and its rules. */
  static final List<String> SHAPES =
      List.of(
          program(
              "p: symbol, k: symbol",
              "o(p, k) :- booked{parcel: p, customer: c, at: t}, account{customer: c, tier: k} @ t."),
          program(
              "p: symbol, k: symbol",
              MISSING
                  + "o(p, k) :- missing(p, t), booked{parcel: p, customer: c}, account{customer: c, tier: k} @ t."),
          program(
              "p: symbol, k: symbol",
              MISSING
                  + "o(p, k) :- missing(p, t), booked{parcel: p, customer: c, at: b}, b <= t, b > t - 5s, account{customer: c, tier: k} @ t + 2s, !cancelled{parcel: p} @ t + 2s."),
          program(
              "p: symbol, t: time",
              "o(p, t) :- booked{parcel: p, customer: c, at: t}, !account{customer: c} @ t."),
          program(
              "p: symbol, t: time",
              "o(p, t) :- booked{parcel: p, customer: c, at: t}, !account{customer: c, tier: \"gold\"} @ t - 1s."),
          program(
              "p: symbol, t: time, a: time",
              "o(p, t, a) :- scan{parcel: p, at: t}, cancelled(p, a) @ t."),
          program(
              "p: symbol, r: symbol",
              "o(p, r) :- scan{parcel: p, depot: d, at: t}, holiday{depot: d, day: t / 4000, reason: r} @ t."),
          program(
              "p: symbol, t: time, x: number",
              "o(p, t, x) :- booked{parcel: p, customer: c, at: t}, account{customer: c, zone: b} @ t, rate{zone: b, cents: x} @ t."),
          program(
              "p: symbol, k: symbol, l: symbol",
              "o(p, k, l) :- booked{parcel: p, customer: c, at: t}, account{customer: c, tier: k} @ t, account{customer: c, tier: l} @ t + 3s, k != l."),
          program(
              "w: time, n: number",
              "o(w, n) :- tick(2s, w), n = count : { account{tier: \"gold\"} @ w + 1 }."),
          program(
              "w: time, c: symbol, k: symbol",
              "o(w, c, k) :- tick(3s, w), account{customer: c, tier: k} @ w + 1."),
          program("c: symbol, b: number", "o(c, b) :- account{customer: c, zone: b} @ 9000."),
          program("k: symbol", "o(k) :- account{customer: \"c1\", tier: k} @ 11000."),
          program("t: time", "o(t) :- scan{at: t}, cancelled{parcel: \"p1\"} @ t."),
          program(
              "w: time, n: number",
              "o(w, n) :- tick(2s, w), n = count : { booked{parcel: p, customer: c, at: t}, w <= t, t < w + 2s, account{customer: c, tier: \"gold\"} @ t }."),
          program(
              "p: symbol, t: time",
              "o(p, t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 2s, !cancelled{parcel: p} @ u }."),
          program(
              "p: symbol, t: time",
              ".state vip(c: symbol)\n+vip(c) @ t :- booked{customer: c, at: t}, account{customer: c, tier: \"gold\"} @ t.\n-vip(c) @ t :- booked{customer: c, at: t}, !account{customer: c} @ t.\no(p, t) :- booked{parcel: p, customer: c, at: t}, vip(c) @ t."),
          program(
              "b: number, t: time",
              "o(b, t) :- booked{customer: c, at: t}, account{customer: c, zone: b} @ t.\no(x % 4, t) :- o(b, t), rate{zone: b, cents: x} @ t."),
          program(
              "w: time, n: number",
              "o(w, n) :- tick(2s, w), n = count : { booked{parcel: p, customer: c, at: t}, w <= t, t < w + 2s, !account{customer: c} @ t }."),
          program(
              "w: time, k: symbol, n: number",
              "o(w, k, n) :- tick(4s, w), (k = \"gold\"; k = \"basic\"), n = sum x : { booked{parcel: p, depot: _d, customer: c, at: t}, w <= t, t < w + 4s, account{customer: c, tier: k, zone: z} @ t, rate{zone: z, cents: x} @ t }."),
          program(
              "p: symbol, t: time",
              "o(p, t) :- scan{parcel: p, at: t}, !{ booked{parcel: p, customer: c, at: b}, b <= t, b > t - 3s, account{customer: c} @ b }."),
          program(
              "p: symbol",
              "o(p) :- booked{parcel: p, at: t}, count : { scan{parcel: p, depot: d, at: u}, u > t, u < t + 4s, holiday{depot: d, day: 1} @ u } >= 2."),
          program("p: symbol, t: time", MISSING + "o(p, t) :- missing(p, t)."));

  private static String program(String columns, String rules) {
    return ".decl o(" + columns + ")\n.output o\n" + rules + "\n";
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("references.seeds", 24));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyReaderGivesTheModel(long seed) {
    new Play(seed).run();
  }

  static IntStream shapes() {
    return IntStream.range(0, SHAPES.size());
  }

  /** The new text means the same, so the versions together must give the model. */
  @ParameterizedTest
  @MethodSource("shapes")
  void soDoesOneThatIsReplaced(int shape) {
    new Play(shape + Long.getLong("references.seeds", 0)).replacing(SHAPES.get(shape));
  }

  /** The same rules under another name, which the output copies. */
  private static String indirect(String source) {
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

  private record Reader(Deployment program, String source, long since) {}

  private static final class Play {
    private final Random random;
    private final OfficeFleet fleet;
    private final List<String> sites = new ArrayList<>(List.of("d000", "d001"));
    private final Map<String, Long> closes = new HashMap<>();
    private final List<Reader> readers = new ArrayList<>();
    private long horizon = Time.NEVER;

    Play(long seed) {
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

    void replacing(String source) {
      fleet.withOffice();
      sites.add(OFFICE);
      IntStream.range(0, 12).forEach(_ -> change(Reference.BEGINNING));
      var reader = new Reader(fleet.deploy("p", source), source, 0);
      for (int step = 0; step < STEPS; step++) {
        for (String site : sites) {
          play(site, step * STEP);
        }
        fleet.nodes.settle();
        if (step == 5 || step == 10) {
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
      String source = pick(SHAPES);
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
    private void play(String site, long now) {
      long closed = closes.getOrDefault(site, Time.NEVER);
      for (int i = random.nextInt(site.equals(OFFICE) ? 7 : 4); i > 0; i--) {
        // Round times make many changes fall on the very time of a read.
        long at = (Math.max(closed, -1) / 500 + 1 + random.nextInt(8)) * 500;
        if (site.equals(OFFICE)) {
          change(at - random.nextInt(2));
        } else if (random.nextBoolean()) {
          fleet.send("scan", parcel(), site, at, pick(List.of("arrive", "depart", "delivered")));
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

    private void change(long at) {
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

    private void strike() {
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

    private void judge(Reader reader) {
      Set<List<Object>> model =
          requireNonNull(
              new Oracle(SCHEMA_TEXT, Map.of(), reader.source, reader.since)
                  .model(fleet.facts, horizon)
                  .get("o"));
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

    private <T> T pick(List<T> some) {
      return some.get(random.nextInt(some.size()));
    }
  }
}
