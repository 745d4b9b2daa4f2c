package dev.tallymark.simulator;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.Type;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.ProgramOptions;
import dev.tallymark.node.fleet.Retention;
import dev.tallymark.oracle.Case;
import dev.tallymark.oracle.Fact;
import dev.tallymark.oracle.random.LateCases;
import dev.tallymark.oracle.random.RandomCases;
import dev.tallymark.oracle.random.Variants;
import dev.tallymark.oracle.random.WindowedPrograms;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** The random programs, static data and facts of one run. */
final class Workload {
  /** No program reads it. A fact that it acknowledges shows that a depot is whole again. */
  static final String PROBE = "probe";

  /** Private values that no program names, so that seeing one outside its site is a leak. */
  static final String SECRET = "SECRET-";

  /** No script has a later time. */
  static final int LAST = 23;

  static final String SCHEMA_TEXT =
      RandomCases.SCHEMA + ".stream probe(depot: symbol owner, at: time clock)\n";
  static final Schema SCHEMA = Language.schema(new Source("schema", SCHEMA_TEXT)).orElseThrow();

  /** Runs from this seed on blind every column that holds parcels, until the drills begin. */
  static final long FIRST_BLINDED_SEED = 1_000_000;

  /** In runs from this seed on most programs have a lateness, and more facts come late. */
  static final long FIRST_LATE_SEED = 60_000_000;

  /** In runs from this seed on most programs fetch links, and one run in four has a lateness. */
  static final long FIRST_LINKS_SEED = 900_000_000;

  /** From this seed on, every run instead has aggregates that the shards take in shares. */
  static final long FIRST_SHARES_SEED = 950_000_000;

  private static final Schema BLINDED_SCHEMA =
      Language.schema(
              new Source(
                  "schema", SCHEMA_TEXT.replace(RandomCases.SCHEMA, RandomCases.BLINDED_SCHEMA)))
          .orElseThrow();

  /** The naive evaluator is slow, so in a large fleet most depots only close. */
  private static final int BUSY_DEPOTS = 8;

  /** In so many runs the programs are variants of one, so that they share arrangements. */
  private static final int VARIANTS_PERCENT = 20;

  private static final int RARE_THEME_PERCENT = 8;

  private static final String BULKY = "c".repeat(40_000);
  private static final List<String> FED = List.of("scan", "move", "pack");

  private final Shape shape;
  private final Dice dice;
  private final boolean blinded;
  private final boolean late;
  private final boolean fetchesLinks;
  private final boolean takesShares;
  private final Map<String, List<List<Object>>> statics;

  private final Optional<String> theme;

  Workload(Shape shape, Dice dice, boolean blinded, long runSeed) {
    takesShares = runSeed >= FIRST_SHARES_SEED;
    fetchesLinks = runSeed >= FIRST_LINKS_SEED && !takesShares;
    late = runSeed >= FIRST_LATE_SEED && (runSeed < FIRST_LINKS_SEED || runSeed % 4 == 0);
    this.blinded = blinded;
    this.shape = shape;
    this.dice = dice;
    long seed = dice.random().nextLong();
    statics = RandomCases.of(seed).statics();
    var own = new SplittableRandom(seed);
    List<String> shapes =
        List.of(
                Variants.SILENCES,
                Variants.JOINS,
                Variants.SILENCES,
                Variants.JOINS,
                Variants.LINEAGES)
            .get(own.nextInt(5));
    theme =
        Optional.of(shapes.get(own.nextInt(shapes.size())))
            .filter(_ -> own.nextInt(100) < VARIANTS_PERCENT)
            .or(() -> sometimes(Variants.COUNTS, own))
            .or(() -> sometimes(Variants.KEYED, own))
            .filter(_ -> !fetchesLinks)
            .or(() -> linksTheme(runSeed))
            // Under a wall clock no program with a tick is taken, so such a theme would be drawn
            // for ever.
            .filter(one -> !(shape.wallClock() && one.contains("tick(")))
            // So would one that cannot be done on tokens.
            .filter(one -> !blinded || isAccepted(Variants.member(one, 6, own)));
  }

  private Optional<String> linksTheme(long runSeed) {
    List<String> shapes = Variants.FETCHED_LINKS;
    return Optional.of(shapes.get(Math.floorMod(runSeed, shapes.size()))).filter(_ -> fetchesLinks);
  }

  private boolean isAccepted(String program) {
    return compile(new Source("theme", program), StartPoint.BEGINNING, LocalWork.AT_DEPOTS)
        .value()
        .isPresent();
  }

  /** Some of the runs that have no other theme run variants of one of these shapes. */
  private static Optional<String> sometimes(List<String> shapes, SplittableRandom random) {
    return Optional.of(shapes.get(random.nextInt(shapes.size())))
        .filter(_ -> random.nextInt(100) < RARE_THEME_PERCENT);
  }

  boolean hasLateness() {
    return late;
  }

  /** In a run with a lateness, mostly adds one to the program. */
  String perhapsLate(String program, Dice own) {
    return late && own.percent(85) ? LateCases.withLateness(program, own.random()) : program;
  }

  boolean isBlinded() {
    return blinded;
  }

  /** The schema that the fleet is founded with. */
  Schema schema() {
    return blinded ? BLINDED_SCHEMA : SCHEMA;
  }

  Genesis genesis(OptionalLong factsKept) {
    var tuples = new TreeMap<String, List<byte[]>>();
    statics.forEach((name, rows) -> tuples.put(name, rows.stream().map(Values::encode).toList()));
    return new Genesis(
        schema(),
        tuples,
        shape.wallClock() ? OptionalLong.of(dice.between(0, 5_000)) : OptionalLong.empty(),
        SmallFleet.genesis(
                schema(), shape.depots(), shape.spares(), shape.tallies(), shape.shards())
            .fleet()
            .with(0, Retention.FOR_EVER.keeping(factsKept, shape.answersKept())));
  }

  /** One that the compiler accepts. Under a wall clock it has no ticks, which would be too many. */
  Change.AddProgram program(String name) {
    while (true) {
      long seed = dice.random().nextLong();
      Case drawn = dice.percent(25) ? RandomCases.of(seed) : RandomCases.withoutLateStreams(seed);
      String text =
          perhapsLate(
              theme
                  .map(one -> Variants.member(one, 6, new SplittableRandom(seed)))
                  .orElse(drawn.program()),
              dice);
      var source = new Source(name, text);
      var layout = new Layout.Fleet(shape.shards());
      if (!(shape.wallClock() && text.contains("tick("))
          && new CompileBudget()
              .limit(source, () -> Compiler.compile(schema(), source, layout))
              .value()
              .isPresent()) {
        return new Change.AddProgram(name, text, eventTime(drawn.since()), true);
      }
    }
  }

  /** As the node that accepts it would send it on. */
  Change.AddProgram compiled(Change.AddProgram program) {
    var source = new Source(program.name(), program.source());
    return program.with(
        compile(source, program.startPoint(), program.options().localWork()).orElseThrow());
  }

  private Result<CompiledProgram> compile(
      Source source, StartPoint startPoint, LocalWork localWork) {
    return CompiledProgram.compile(
        schema(), new Layout.Fleet(shape.shards(), localWork), source, startPoint);
  }

  private List<List<String>> offloadedShapes() {
    return takesShares
        ? List.of(Variants.SHARES, Variants.SHARES, Variants.PERCENTILES, Variants.SEARCHED_STATES)
        : List.of(
            Variants.LOCAL_JOINS,
            Variants.LOCAL_COUNTS,
            Variants.BY_KEYS,
            Variants.SUMMARIES,
            Variants.TOTALS);
  }

  /** One that leaves its joins, counts or selections to the shards. */
  Change.AddProgram offloaded(String name, Dice own) {
    List<String> shapes = fetchesLinks ? Variants.ON_DEMAND : own.among(offloadedShapes());
    LocalWork where =
        own.percent(30)
                || takesShares
                || List.of(Variants.SUMMARIES, Variants.TOTALS).contains(shapes)
            ? LocalWork.ALL_ON_SHARDS
            : LocalWork.ON_SHARDS;
    var source =
        new Source(name, perhapsLate(Variants.member(own.among(shapes), 6, own.random()), own));
    StartPoint startPoint =
        own.percent(30) ? StartPoint.at(eventTime(own.between(0, 15))) : StartPoint.BEGINNING;
    return new Change.AddProgram(name, source.text(), 0, true)
        .with(ProgramOptions.DEFAULT.withLocalWork(where))
        .with(compile(source, startPoint, where).orElseThrow());
  }

  /** One with a {@code start}, and mostly with windows that let it leave early facts unread. */
  Change.AddProgram startingLater(String name, Dice own) {
    while (true) {
      String text =
          perhapsLate(
              own.percent(80)
                  ? WindowedPrograms.of(own.random())
                  : RandomCases.of(own.random().nextLong()).program(),
              own);
      var startPoint =
          new StartPoint(
              eventTime(own.between(0, 15)),
              own.percent(15)
                  ? OptionalLong.of(eventTime(own.between(1, 6)))
                  : OptionalLong.empty());
      var source = new Source(name, text);
      Optional<CompiledProgram> compiled =
          new CompileBudget()
              .limit(source, () -> compile(source, startPoint, LocalWork.AT_DEPOTS))
              .value();
      if (compiled.isPresent() && !(shape.wallClock() && text.contains("tick("))) {
        return new Change.AddProgram(name, text, 0, true).with(compiled.get());
      }
    }
  }

  /** The founding tables. */
  Map<String, List<List<Object>>> statics() {
    return statics;
  }

  /** Facts of a depot, by the time of the script that they belong to. */
  SortedMap<Long, List<Fact>> facts(String depot) {
    var byTime = new TreeMap<Long, List<Fact>>();
    boolean busy =
        depot.compareTo(SmallFleet.depot(3)) < 0 || dice.between(1, shape.depots()) <= BUSY_DEPOTS;
    for (int round = busy ? dice.between(1, 4) : 0; round > 0; round--) {
      for (Fact fact : drawFacts(depot)) {
        byTime.computeIfAbsent(fact.clock(), _ -> new ArrayList<>()).add(adapted(fact));
      }
    }
    return byTime;
  }

  private List<Fact> drawFacts(String depot) {
    var all =
        new Case(SCHEMA_TEXT, statics, List.of(depot), String.join("( ", FED) + "(", 0, List.of());
    return RandomCases.continuation(all, dice.random().nextLong(), (_, _) -> -1);
  }

  /** A wall clock passes the script's few milliseconds at once, so there they come in bunches. */
  long eventTime(long scriptTime) {
    return shape.wallClock()
        ? scriptTime % 4 + scriptTime / 4 * (4L * shape.millis() / LAST)
        : scriptTime;
  }

  private Fact adapted(Fact fact) {
    Relation stream = SCHEMA.streams().get(SCHEMA.streamNumber(fact.stream()));
    long shift = eventTime(fact.clock()) - fact.clock();
    var values = new ArrayList<>(fact.values());
    for (int i = 0; i < values.size(); i++) {
      if (stream.columns().get(i).type() == Type.TIME) {
        values.set(i, (Long) values.get(i) + shift);
      } else if (values.get(i).equals(RandomCases.PRIVATE + "y")) {
        values.set(i, SECRET + "y");
      } else if (values.get(i).equals("c")) {
        values.set(i, (shape.bulky() ? BULKY : "c") + (blinded ? "-" + RandomCases.BLINDED : ""));
      }
    }
    return new Fact(fact.stream(), fact.depot(), fact.clock() + shift, List.copyOf(values));
  }
}
