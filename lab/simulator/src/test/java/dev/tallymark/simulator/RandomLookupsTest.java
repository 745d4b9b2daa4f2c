package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.NewRules;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.lookup.FactSelector;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.Weather;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.Type;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.oracle.Case;
import dev.tallymark.oracle.Event;
import dev.tallymark.oracle.Fact;
import dev.tallymark.oracle.random.RandomCases;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.question.Ask;
import dev.tallymark.tally.question.QuestionFailed;
import dev.tallymark.tally.replace.NewTable;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Narrows random programs to a parcel or two, and asks them while nodes fail. Each must give just
 * the answers of the deployed program on a calm fleet, which the naive evaluator must have too.
 * {@code -Dlookups.seeds=N} runs more, from {@code -Dlookups.first}.
 */
class RandomLookupsTest {
  private static final long FIRST = Long.getLong("lookups.first", 0);
  private static final long SEEDS = Long.getLong("lookups.seeds", 60);

  private final Map<String, Integer> counts = new ConcurrentSkipListMap<>();

  @Test
  void aLookupGivesTheAnswersOfTheDeployedProgram() {
    List<String> failures =
        LongStream.range(FIRST, FIRST + SEEDS)
            .parallel()
            .boxed()
            .flatMap(this::failuresOf)
            .toList();
    System.out.println(counts);
    assertThat(failures).isEmpty();
    assertThat(counts.get("lookups")).isGreaterThan((int) SEEDS);
    assertThat(counts.get("answers of lookups")).isGreaterThan((int) SEEDS / 2);
  }

  private Stream<String> failuresOf(long seed) {
    var random = new Random(new SplittableRandom(seed).nextLong());
    var trial = new Trial(seed, RandomQuestionsTest.caseOf(seed, random), random);
    try {
      trial.run();
      return Stream.empty();
    } catch (AssertionError | RuntimeException e) {
      var place = Stream.of(e.getStackTrace()).limit(5).toList();
      return Stream.of("seed %d: %s at %s\n%s".formatted(seed, e, place, trial.asked));
    }
  }

  private final class Trial {
    String asked = "";
    private final Case subject;
    private final Random random;
    private final QuestionFleet fleet;
    private final StartPoint startPoint;
    private int played;

    Trial(long seed, Case subject, Random random) {
      this.subject = subject;
      this.random = random;
      fleet = new QuestionFleet(seed, subject.schema(), subject.statics(), 1 + random.nextInt(3));
      startPoint =
          subject.since() > 0 ? StartPoint.hidingBefore(subject.since()) : StartPoint.BEGINNING;
    }

    void run() {
      // Only a depot can write to a stream of late facts.
      if (subject.program().contains("_late")
          || fleet.compile(subject.program(), startPoint).isEmpty()) {
        return;
      }
      watchTheWire();
      boolean atStreams = random.nextBoolean();
      boolean accepted = false;
      // The later ones differ only in a constant, and so are not planned again.
      for (String parcel : List.of("a", "b", "a")) {
        asked = atStreams ? withNarrowStreams(parcel) : withNarrowOutputs(parcel);
        if (fleet.compile(asked, startPoint).isPresent()) {
          playOn();
          if (isRefusedAsNew()) {
            assertThatThrownBy(
                    () -> fleet.start(asked, Optional.of(startPoint), OptionalLong.empty()))
                .isInstanceOf(QuestionFailed.class);
          } else {
            check();
            accepted = true;
          }
        }
      }
      if (accepted) {
        checkOtherTimesAndTables();
      }
    }

    /** The compiler accepts some rules that a fleet does not. */
    private boolean isRefusedAsNew() {
      var source = new Source("p.dl", asked);
      Plan plan = Compiler.compile(fleet.schema(), source, new Layout.Fleet(1)).orElseThrow();
      return !NewRules.refusals(Language.check(fleet.schema(), source).orElseThrow(), plan)
          .isEmpty();
    }

    private void watchTheWire() {
      fleet
          .world
          .network()
          .tap(
              message -> {
                if (message.topic() == Topic.LOOKUP && message.from().startsWith("d")) {
                  assertThat(new String(message.body(), StandardCharsets.ISO_8859_1))
                      .doesNotContain(RandomCases.PRIVATE, RandomCases.BLINDED);
                }
              });
    }

    private void playOn() {
      fleet.world.network().setWeather(Weather.CALM);
      int left = subject.history().size() - played;
      int until = played + left / 2 + random.nextInt(left / 2 + 1);
      subject.history().subList(played, until).forEach(fleet::play);
      played = until;
    }

    private void check() {
      causeAFault();
      int deployedBefore = fleet.deployablePlans;
      Ask ask = fleet.start(asked, Optional.of(startPoint), OptionalLong.empty());
      Set<List<Object>> rows = fleet.finish(ask);
      String kind = fleet.deployablePlans == deployedBefore ? "lookups" : "deployed questions";
      counts.merge(kind, 1, Integer::sum);
      counts.merge("answers of " + kind, rows.size(), Integer::sum);
      fleet.world.run(3_000);

      List<Event> events = subject.history().subList(0, played);
      long horizon =
          events.stream()
              .mapToLong(event -> event instanceof Event.Close close ? close.through() : Time.NEVER)
              .filter(time -> time != Time.FOR_EVER)
              .max()
              .orElse(Time.NEVER);
      assertThat(model(Event.facts(events), horizon)).containsAll(rows);
      assertThat(rows)
          .isEqualTo(
              RandomQuestionsTest.deployedAnswers(
                  subject.withProgram(asked),
                  startPoint,
                  Event.facts(events),
                  ask.through(),
                  horizon));
    }

    /** With any start and end, and across a new table, it must agree with the deployed question. */
    private void checkOtherTimesAndTables() {
      fleet.world.network().setWeather(Weather.CALM);
      for (var table : subject.statics().entrySet()) {
        if (random.nextInt(4) == 0) {
          List<byte[]> fewer = table.getValue().stream().skip(1).map(Values::encode).toList();
          var next =
              new NewTable(
                  StaticTable.Rows.of(table.getKey(), fewer),
                  OptionalLong.empty(),
                  "admin",
                  0,
                  false);
          fleet.<ReplaceOutcome>await(
              (node, done) -> node.tally().replacements().replace(node.catalog(), next, done));
        }
      }
      subject.history().stream().skip(played).forEach(fleet::play);
      Ask whole = fleet.start(asked, Optional.of(startPoint), OptionalLong.empty());
      var _ = fleet.finish(whole);
      long last = subject.facts().stream().mapToLong(Fact::clock).max().orElse(0);
      for (int i = 0; i < 3; i++) {
        var start = new StartPoint(random.nextLong(-1, last + 1), startPoint.since());
        long end = start.start() + 1 + random.nextLong(last + 2);
        OptionalLong through = end <= whole.through() ? OptionalLong.of(end) : OptionalLong.empty();
        fleet.allowsLookups = false;
        Set<List<Object>> expected = fleet.finish(fleet.start(asked, Optional.of(start), through));
        fleet.allowsLookups = true;
        assertThat(fleet.finish(fleet.start(asked, Optional.of(start), through)))
            .as("from %s through %s", start, through)
            .isEqualTo(expected);
        counts.merge("answers after a start", expected.size(), Integer::sum);
      }
      counts.merge("new tables", fleet.catalog.fleet().revisions().tables().size(), Integer::sum);
    }

    private void causeAFault() {
      Machine<?> node =
          random.nextInt(4) == 0
              ? fleet.tally("t1")
              : fleet.member("d00" + random.nextInt(3) + (random.nextInt(3) == 0 ? "-b" : "-a"));
      long from = random.nextInt(30);
      long until = from + random.nextInt(2_000);
      switch (random.nextInt(5)) {
        case 0 -> fleet.world.network().setWeather(Weather.STORM);
        case 1 -> {
          fleet.world.after(from, node::powerCut);
          fleet.world.after(until + 1, node::start);
        }
        case 2 -> {
          fleet.world.after(from, node::pause);
          fleet.world.after(until + 1, node::resume);
        }
        default -> {}
      }
    }

    /** Each stream is read through a relation that has only the facts of two parcels. */
    private String withNarrowStreams(String parcel) {
      String rules = subject.program();
      var views = new StringBuilder("\n.decl wanted(p: symbol)\n");
      views.append("wanted(\"%s\").\nwanted(\"c\").\n".formatted(parcel));
      for (Relation stream : fleet.schema().streams()) {
        String renamed = rules.replaceAll("\\b" + stream.name() + "(?=[({])", "some_$0");
        if (!renamed.equals(rules)) {
          rules = renamed;
          int[] indexed = FactSelector.indexedColumns(fleet.schema(), stream);
          String test = indexed.length == 0 ? "v0 = v0" : "wanted(v" + indexed[0] + ")";
          views.append(view("some_" + stream.name(), stream, test));
        }
      }
      return rules + views;
    }

    /** Each output keeps the rows whose first symbol is the parcel. */
    private String withNarrowOutputs(String parcel) {
      Schema schema = fleet.schema();
      var text =
          new StringBuilder(subject.program().replaceAll("\\.output \\w+(, *\\w+)*", "") + "\n");
      for (Relation output : Language.outputs(schema, new Source("p.dl", subject.program()))) {
        int column = output.columns().stream().map(it -> it.type()).toList().indexOf(Type.SYMBOL);
        if (column >= 0) {
          text.append(
              view("some_" + output.name(), output, "v%d = \"%s\"".formatted(column, parcel)));
          text.append(".output some_").append(output.name()).append('\n');
        }
      }
      return text.toString();
    }

    private Set<List<Object>> model(List<Fact> facts, long horizon) {
      var rows = new HashSet<List<Object>>();
      subject
          .withProgram(asked)
          .oracle()
          .model(facts, horizon)
          .forEach(
              (name, all) ->
                  all.forEach(
                      row -> rows.add(Stream.concat(Stream.of(name), row.stream()).toList())));
      return rows;
    }
  }

  private static String view(String name, Relation of, String condition) {
    String columns =
        of.columns().stream()
            .map(column -> column.name() + ": " + column.type().name().toLowerCase(Locale.ROOT))
            .collect(Collectors.joining(", "));
    String row =
        IntStream.range(0, of.columns().size())
            .mapToObj(at -> "v" + at)
            .collect(Collectors.joining(", "));
    return ".decl %1$s(%2$s)\n%1$s(%3$s) :- %4$s(%3$s), %5$s.\n"
        .formatted(name, columns, row, of.name(), condition);
  }
}
