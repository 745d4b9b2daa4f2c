package dev.tallymark.bench.eval;

import static dev.tallymark.bench.eval.Workload.HOUR;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.PlanText;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.bench.programs.Programs;
import dev.tallymark.bench.programs.Shape;
import dev.tallymark.bench.traffic.Hot;
import dev.tallymark.bench.traffic.Profile;
import dev.tallymark.bench.traffic.Traffic;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.Time;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * How the work of each shape of the cookbook and the benchmark grows with its facts: {@code
 * ShapeCosts HOME FACTS SHAPES [plans]}. Each shape whose name matches {@code SHAPES} runs in every
 * {@link Way}, on about so many facts and on ten times as many in the same hours. A tenth of the
 * facts have one parcel's number.
 */
public final class ShapeCosts {
  private static final int SHARDS = 2;
  static final int HOURS = 30;
  static final int BUSY_ONE_IN = 10;
  private static final int DEPOTS = 6;
  private static final int GROWTH = 10;
  private static final int FACTS_OF_A_PARCEL = 10;

  /** A run is stopped once its steps have grown so many times as much as its facts. */
  private static final int PATIENCE = 8;

  /** Where a program runs, and whether it starts in the middle of the facts. */
  enum Way {
    EVAL(new Layout.OneProcess(), false),
    DEPOTS(new Layout.Fleet(ShapeCosts.SHARDS, LocalWork.AT_DEPOTS), false),
    SHARDS(new Layout.Fleet(ShapeCosts.SHARDS, LocalWork.ALL_ON_SHARDS), false),
    DEPOTS_START(DEPOTS.layout, true),
    SHARDS_START(SHARDS.layout, true);

    @SuppressWarnings("ImmutableEnumChecker") // Layouts are records of values.
    private final Layout layout;

    private final boolean hasStart;

    Way(Layout layout, boolean hasStart) {
      this.layout = layout;
      this.hasStart = hasStart;
    }
  }

  record Subject(Source source, Workload small, Workload large) {
    Plan plan(Way way) {
      StartPoint start = StartPoint.at(way.hasStart ? large.middle() : Time.NEVER);
      return Compiler.compile(large.schema(), source, way.layout, start).orElseThrow().plan();
    }

    Growth growth(Way way) {
      Plan plan = plan(way);
      int shards = way == Way.EVAL ? 0 : SHARDS;
      StepCount.Result few = StepCount.of(plan, shards, small, Long.MAX_VALUE);
      long most = (few.steps() + small.facts()) * GROWTH * PATIENCE;
      long before = SharingCosts.cpuNanos();
      StepCount.Result many = StepCount.of(plan, shards, large, most);
      return new Growth(this, few, many, SharingCosts.cpuNanos() - before);
    }

    @Override
    public String toString() {
      return source.name();
    }
  }

  record Growth(Subject subject, StepCount.Result small, StepCount.Result large, long nanos) {
    /** Of the steps for each fact and answer. It is 1 for linear work, and 10 for quadratic. */
    double factor() {
      return stepsEach(large, subject.large) / stepsEach(small, subject.small);
    }

    /** Each fact counts as one step, since a filter's are too few to compare. */
    private static double stepsEach(StepCount.Result result, Workload load) {
      return (result.steps() + load.facts()) / (double) (load.facts() + result.answers().size());
    }
  }

  private ShapeCosts() {}

  public static void main(String[] arguments) throws IOException {
    System.out.println(
        "steps a fact at the larger size, their growth, and ns a fact, for "
            + List.of(Way.values()));
    subjects(Path.of(arguments[0]), Integer.parseInt(arguments[1])).stream()
        .filter(subject -> subject.source.name().matches(arguments[2]))
        .toList()
        .parallelStream()
        .forEach(subject -> System.out.println(report(subject, arguments.length > 3)));
  }

  private static String report(Subject subject, boolean withPlans) {
    var line = new StringBuilder("%-34.34s".formatted(subject));
    var plans = new StringBuilder();
    for (Way way : Way.values()) {
      Growth growth = subject.growth(way);
      long facts = subject.large.facts();
      line.append(
          " |%6d %s%4.1f %6d"
              .formatted(
                  growth.large.steps() / facts,
                  growth.large.isWhole() ? "x" : ">",
                  growth.factor(),
                  growth.nanos / facts));
      if (withPlans) {
        plans.append("\n== %s\n%s".formatted(way, PlanText.of(subject.plan(way))));
      }
    }
    return line.append(plans).toString();
  }

  static List<Subject> subjects(Path home, int facts) throws IOException {
    List<Source> recipes =
        Cookbook.recipes(home).stream().map(one -> new Source(one.title(), one.program())).toList();
    var subjects = new ArrayList<>(overCookbook(home, facts, recipes));
    Schema schema = schemaOf(home.resolve("examples/northgate"));
    Profile profile = profile(facts);
    Workload small = northgate(schema, profile);
    Workload large = northgate(schema, profile(GROWTH * facts));
    List<Source> sources =
        Stream.concat(
                Shape.everySet().stream()
                    .map(shape -> new Programs(profile, List.of(shape.name())).next()),
                Programs.missingVariants().stream())
            .map(program -> new Source(program.shape().name(), program.source()))
            .toList();
    for (Source source : sources) {
      subjects.add(new Subject(source, small, large));
    }
    return subjects;
  }

  static List<Subject> overCookbook(Path home, int facts, List<Source> programs)
      throws IOException {
    Schema schema = schemaOf(home.resolve("examples/cookbook"));
    int parcels = facts / FACTS_OF_A_PARCEL;
    Workload small = Workload.of(schema, Cookbook.traffic(parcels, HOURS, BUSY_ONE_IN));
    Workload large = Workload.of(schema, Cookbook.traffic(GROWTH * parcels, HOURS, BUSY_ONE_IN));
    return programs.stream().map(source -> new Subject(source, small, large)).toList();
  }

  /** Engines do not blind what they send, so the schema must not ask for that. */
  static Schema schemaOf(Path example) throws IOException {
    String text = Files.readString(example.resolve("schema.dl")).replace(" blinded", "");
    return Language.schema(new Source("schema.dl", text)).orElseThrow();
  }

  private static Profile profile(int facts) {
    return Profile.of(1, DEPOTS, facts / HOURS).flat().withLateShare(0).with(Hot.PARCEL);
  }

  private static Workload northgate(Schema schema, Profile profile) {
    var traffic = new Traffic(profile);
    Map<String, List<List<Object>>> rows = new HashMap<>();
    traffic
        .geography()
        .statics()
        .forEach(
            (name, table) -> rows.put(name, table.stream().map(List::<Object>copyOf).toList()));
    traffic.until(
        HOURS * HOUR,
        upload ->
            upload
                .facts()
                .forEach(
                    fact ->
                        rows.computeIfAbsent(fact.stream(), _ -> new ArrayList<>())
                            .add(fact.values())));
    return Workload.of(schema, rows);
  }
}
