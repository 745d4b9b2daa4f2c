package dev.tallymark.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.fakes.Weather;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.rules.Sums;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.oracle.Case;
import dev.tallymark.oracle.Event;
import dev.tallymark.oracle.Fact;
import dev.tallymark.oracle.random.IndirectNegations;
import dev.tallymark.oracle.random.LateCases;
import dev.tallymark.oracle.random.RandomCases;
import dev.tallymark.oracle.random.WindowedPrograms;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.question.Ask;
import dev.tallymark.tally.question.QuestionFailed;
import dev.tallymark.tally.why.Explanation;
import dev.tallymark.tally.why.Explanation.Verdict;
import dev.tallymark.tally.why.Reason;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Holds {@code ask} and {@code why} to the oracle, on random programs, part of the way through
 * their histories. {@code -Dquestions.seeds=N} runs more, from {@code -Dquestions.first}.
 */
class RandomQuestionsTest {
  private static final long FIRST = Long.getLong("questions.first", 0);
  private static final long AFTER_ALL_FACTS = 1_000;
  private static final long SEEDS = Long.getLong("questions.seeds", 40);

  /**
   * @param answers the rows that the program itself has given
   * @param withoutMore the oracle's rows, if the depots close and have no more facts
   * @param withFewer its rows on parts of the facts, each of which has a candidate
   */
  private record Expected(
      Set<List<Object>> answers, Set<List<Object>> withoutMore, Set<List<Object>> withFewer) {}

  private final Map<String, Integer> outcomes = new ConcurrentSkipListMap<>();

  @Test
  void askGivesTheAnswersThatAProgressCovers() {
    forEachSeed(Trial::ask);
    assertThat(outcomes.get("answers")).isGreaterThan((int) SEEDS / 2);
  }

  @Test
  void askCountsTheRowsThatWaitAndAsOfCountsOnlyThoseThatAreFinal() {
    forEachSeed(Trial::count);
    forEachSeed(LateCases::of, Trial::count);
    assertThat(outcomes.get("waiting")).isGreaterThan((int) SEEDS / 4);
    assertThat(outcomes.get("totals")).isGreaterThan((int) SEEDS);
    assertThat(outcomes.getOrDefault("not counted", 0)).isLessThanOrEqualTo((int) SEEDS / 20);
  }

  /** The bounds that end this program once made the compiler refuse its tick. */
  @Test
  void aProgramThatCanBeDeployedCanBeAsked() {
    var trial = new Trial(1165, RandomCases.withoutLateStreams(1165), new Random(1165 * 7919));
    assertThat(trial.begin()).isTrue();
    trial.ask();
  }

  @Test
  void noVerdictOfWhyIsWrong() {
    forEachSeed(Trial::why);
    assertThat(outcomes).containsKeys("DERIVED", "WAITING", "REFUTED", "NO_CANDIDATE");
    assertThat(outcomes.getOrDefault("refused", 0)).isLessThanOrEqualTo((int) SEEDS / 20);
  }

  @Test
  void norIsOneWrongUnderALateness() {
    forEachSeed(LateCases::of, Trial::why);
    assertThat(outcomes).containsKeys("DERIVED", "WAITING", "REFUTED", "too late");
    assertThat(outcomes.getOrDefault("refused", 0)).isLessThanOrEqualTo((int) SEEDS / 20);
  }

  private void forEachSeed(Consumer<Trial> check) {
    forEachSeed((drawn, _) -> drawn, check);
  }

  private void forEachSeed(BiFunction<Case, Long, Case> change, Consumer<Trial> check) {
    List<String> failures =
        LongStream.range(FIRST, FIRST + SEEDS)
            .parallel()
            .boxed()
            .flatMap(
                seed -> {
                  var random = new Random(new SplittableRandom(seed).nextLong());
                  var trial = new Trial(seed, change.apply(caseOf(seed, random), seed), random);
                  try {
                    if (trial.begin()) {
                      check.accept(trial);
                    }
                    return Stream.empty();
                  } catch (AssertionError | RuntimeException e) {
                    return Stream.of(
                        "seed %d: %s at %s\n%s"
                            .formatted(
                                seed,
                                e,
                                Stream.of(e.getStackTrace()).limit(4).toList(),
                                trial.subject.program()));
                  }
                })
            .toList();
    System.out.println(outcomes);
    assertThat(failures).isEmpty();
  }

  static Case caseOf(long seed, Random random) {
    Case open =
        switch ((int) (seed % 4)) {
          case 0 -> RandomCases.around(WindowedPrograms.of(random), seed);
          case 1 -> RandomCases.around(IndirectNegations.of(random), seed);
          default -> RandomCases.withoutLateStreams(seed);
        };
    return random.nextInt(4) == 0 ? RandomCases.blinded(open) : open;
  }

  private final class Trial {
    final Case subject;
    private final Random random;
    private final QuestionFleet fleet;
    private final StartPoint startPoint;
    private final List<Event> played;
    private Cut closes;

    Trial(long seed, Case subject, Random random) {
      this.subject = subject;
      this.random = random;
      fleet = new QuestionFleet(seed, subject.schema(), subject.statics(), 1 + random.nextInt(3));
      startPoint =
          subject.since() > 0 ? StartPoint.hidingBefore(subject.since()) : StartPoint.BEGINNING;
      int events = subject.history().size();
      played = subject.history().subList(0, events - random.nextInt(events * 2 / 3 + 1));
      closes = Cut.level(new Roster(subject.depots()), fleet.schema().streams().size(), Time.NEVER);
    }

    /** Says whether the program is one that the compiler accepts. */
    boolean begin() {
      // Only a depot can write to a stream of late facts.
      if (subject.program().contains("_late")
          || fleet.compile(subject.program(), startPoint).isEmpty()) {
        return false;
      }
      for (Event event : played) {
        fleet.play(event);
        if (event instanceof Event.Close(String stream, String depot, long through)) {
          closes = closes.after(fleet.schema().streamNumber(stream), depot, through);
        }
      }
      if (random.nextInt(4) == 0) {
        fleet.world.network().setWeather(Weather.STORM);
      }
      return true;
    }

    void ask() {
      var source = new Source("p.dl", subject.program());
      Optional<Deployment> stored = Optional.empty();
      if (!Sums.refusals(Language.check(fleet.schema(), source).orElseThrow()).isEmpty()) {
        assertThatThrownBy(
                () -> fleet.start(source.text(), Optional.of(startPoint), OptionalLong.empty()))
            .hasMessageContaining("uncounted-wildcard");
        // Rules that run already can still be asked, as `programs compare` does.
        stored = Optional.of(fleet.deploy("stored", subject.program(), startPoint));
      }
      var options =
          new Ask.Options(stored.map(Deployment::name), Optional.empty(), Optional.empty());
      var ask = new Ask(fleet, source, Optional.of(startPoint), OptionalLong.empty(), options);
      Set<List<Object>> asked = fleet.finish(ask);
      stored.ifPresent(program -> fleet.catalog.apply(new Change.RemoveProgram(program.origin())));
      assertThat(fleet.catalog.fleet().programs()).isEmpty();
      assertThat(model(Event.facts(played))).containsAll(asked);

      assertThat(asked)
          .isEqualTo(
              deployedAnswers(
                  subject, startPoint, Event.facts(played), ask.through(), closes.horizon()));
      outcomes.merge("answers", asked.size(), Integer::sum);
    }

    void count() {
      var source = new Source("p.dl", subject.program());
      if (!Sums.refusals(Language.check(fleet.schema(), source).orElseThrow()).isEmpty()) {
        return;
      }
      List<Fact> facts = Event.facts(played);
      long end = facts.isEmpty() ? 0 : facts.get(random.nextInt(facts.size())).clock();
      fleet.closeAll(end, subject.depots().toArray(String[]::new));
      Ask ask = fleet.start(subject.program(), Optional.of(startPoint), OptionalLong.of(end));
      Set<List<Object>> given = fleet.finish(ask);
      Set<List<Object>> withoutMore =
          model(facts.stream().filter(fact -> fact.clock() <= end).toList(), end);
      OptionalLong waiting = ask.countWaitingRows(() -> true);
      // With ticks inside a point, what comes later is not the model on the ticks so far.
      if (waiting.isPresent() && withoutMore.containsAll(given)) {
        assertThat(waiting).hasValue(withoutMore.size() - given.size());
      }
      outcomes.merge("not counted", waiting.isEmpty() ? 1 : 0, Integer::sum);
      outcomes.merge("waiting", (int) waiting.orElse(0), Integer::sum);

      Relation output = Language.outputs(fleet.schema(), source).getFirst();
      String counting =
          "%s\n.decl total_(n: number) .output total_ total_(n) :- n = count : %s(%s)."
              .formatted(
                  subject.program(),
                  output.name(),
                  String.join(", ", Collections.nCopies(output.columns().size(), "_")));
      var options =
          new Ask.Options(Optional.empty(), Optional.empty(), Optional.empty(), true, false);
      Ask then;
      try {
        then =
            new Ask(
                fleet,
                new Source("q.dl", counting),
                Optional.of(startPoint),
                OptionalLong.of(end),
                options);
      } catch (QuestionFailed refused) {
        assertThat(refused.getMessage()).doesNotContain("unbounded-need");
        outcomes.merge("not counted", 1, Integer::sum);
        return;
      }
      Set<List<Object>> asOf = fleet.finish(then);
      long total = asOf.stream().filter(row -> row.getFirst().equals(output.name())).count();
      if (asOf.remove(List.of("total_", total))) {
        outcomes.merge("totals", 1, Integer::sum);
      } else {
        // Constants can give the count a bound of its own.
        assertThat(then.countWaitingRows(() -> true).orElse(0))
            .as("%s at %d", asOf, end)
            .isPositive();
      }
      assertThat(asOf).containsAll(given);
      // Only a minimum that is found can be final sooner than a deployed program gives it.
      assertThat(subject.program().contains("min") ? withoutMore : given).containsAll(asOf);
    }

    void why() {
      // Half of the programs have no answers of their own, so that the probes must find them.
      Deployment program = fleet.deploy("p", subject.program(), startPoint);
      Set<List<Object>> answers = settledAnswers(fleet, program);
      var later = new StartPoint(AFTER_ALL_FACTS, startPoint.since(), startPoint.scope());
      if (random.nextBoolean() && fleet.compile(subject.program(), later).isPresent()) {
        fleet.catalog.apply(new Change.RemoveProgram(program.id()));
        program = fleet.deploy("p", subject.program(), later);
        fleet.world.run(3_000);
      }
      Set<List<Object>> withoutMore = model(Event.facts(played));
      var possible = new HashSet<>(withoutMore);
      possible.addAll(model(subject.facts()));
      for (int i = 0; i < 6; i++) {
        List<Fact> more =
            RandomCases.continuation(
                subject,
                random.nextLong(),
                (stream, depot) -> closes.through(fleet.schema().streamNumber(stream), depot));
        possible.addAll(model(Stream.concat(Event.facts(played).stream(), more.stream()).toList()));
      }
      var withFewer = new HashSet<List<Object>>();
      for (int i = 0; i < 4; i++) {
        withFewer.addAll(
            model(Event.facts(played).stream().filter(_ -> random.nextBoolean()).toList()));
      }
      var expected = new Expected(answers, withoutMore, withFewer);
      var undone = new HashSet<>(withFewer);
      undone.removeAll(withoutMore);
      for (Set<List<Object>> kind : List.of(withoutMore, possible, undone, undone)) {
        List<List<Object>> rows =
            kind.stream().sorted(Comparator.comparing(Object::toString)).toList();
        if (!rows.isEmpty()) {
          check(program, rows.get(random.nextInt(rows.size())), expected);
        }
      }
    }

    private void check(Deployment program, List<Object> row, Expected expected) {
      Relation output = outputNamed((String) row.getFirst());
      boolean whole = random.nextInt(3) > 0;
      var given = new LinkedHashMap<String, Object>();
      for (int i = 0; i < output.columns().size(); i++) {
        if (whole || random.nextBoolean()) {
          given.put(output.columns().get(i).name(), row.get(i + 1));
        }
      }
      Explanation why;
      try {
        why = fleet.why(program, output.name(), given);
      } catch (QuestionFailed failed) {
        System.out.println("refused: " + given + failed.getMessage());
        outcomes.merge("refused", 1, Integer::sum);
        return;
      }
      outcomes.merge(why.verdict().name(), 1, Integer::sum);
      outcomes.merge("incomplete", why.isIncomplete() ? 1 : 0, Integer::sum);
      String what = output.name() + given + " is " + why.verdict();
      checkTree(why, output, what);
      why.tooLate().forEach(fact -> checkTooLate(fact, what));
      if (!why.unreachable().isEmpty()) {
        return;
      }
      if (matches(expected.answers, output, given)) {
        assertThat(why.verdict()).as(what).isEqualTo(Verdict.DERIVED);
      } else if (matches(expected.withoutMore, output, given)) {
        assertThat(why.verdict()).as(what).isIn(Verdict.DERIVED, Verdict.WAITING);
      }
      if (why.verdict() == Verdict.DERIVED) {
        assertThat(matches(expected.withoutMore, output, given)).as(what).isTrue();
        assertThat(matches(model(subject.facts()), output, given)).as(what).isTrue();
      }
      assertThat(why.awaits().isEmpty()).as(what).isEqualTo(why.verdict() != Verdict.WAITING);
      if (why.verdict() == Verdict.WAITING) {
        checkNeeds(why, what);
      }
      if (matches(expected.withFewer, output, given)) {
        assertThat(why.verdict()).as(what).isNotEqualTo(Verdict.NO_CANDIDATE);
      }
    }

    /** It was stored, and no answer depends on it. */
    private void checkTooLate(Reason named, String what) {
      List<Fact> all = Event.facts(played);
      List<Fact> others = all.stream().filter(fact -> !is(named, fact)).toList();
      assertThat(others).as("%s despite %s", what, named.row()).hasSizeLessThan(all.size());
      assertThat(model(others)).as("%s despite %s", what, named.row()).isEqualTo(model(all));
      outcomes.merge("too late", 1, Integer::sum);
    }

    private void checkNeeds(Explanation why, String what) {
      for (Reason candidate : why.tree()) {
        for (Explanation.Awaited need : candidate.awaits()) {
          int stream = fleet.schema().streamNumber(need.stream());
          assertThat(need.depots())
              .as(what)
              .allMatch(depot -> closes.through(stream, depot) < need.through());
        }
      }
    }

    /** Every fact was stored and has no private value, and an answer follows from its facts. */
    private void checkTree(Explanation why, Relation output, String what) {
      var leaves = new ArrayList<Fact>();
      List<Reason> all = why.tree().stream().flatMap(Reason::all).toList();
      for (Reason reason : all) {
        assertThat(reason.row().toString()).as(what).doesNotContain(RandomCases.PRIVATE);
        if (reason.kind() == Reason.Kind.FACT) {
          List<Fact> stored = Event.facts(played).stream().filter(it -> is(reason, it)).toList();
          assertThat(stored).as("%s by %s", what, reason.row()).isNotEmpty();
          leaves.addAll(stored);
        }
      }
      if (why.verdict() == Verdict.DERIVED
          && !why.isIncomplete()
          && all.stream().noneMatch(it -> it.isSampled() || it.kind() == Reason.Kind.ABSENT)
          && all.stream().noneMatch(it -> it.kind() == Reason.Kind.AGGREGATE)) {
        var answer = new ArrayList<Object>(List.of(output.name()));
        why.tree().getFirst().row().values().forEach(it -> answer.add(QuestionFleet.valueOf(it)));
        assertThat(model(leaves)).as(what).contains(answer);
        outcomes.merge("proofs replayed", 1, Integer::sum);
      }
    }

    private boolean is(Reason leaf, Fact fact) {
      Relation stream = fleet.schema().streams().get(fleet.schema().streamNumber(fact.stream()));
      var shown = new LinkedHashMap<String, Object>();
      leaf.row().forEach((name, value) -> shown.put(name, QuestionFleet.valueOf(value)));
      var open = new LinkedHashMap<String, Object>();
      for (int i = 0; i < stream.columns().size(); i++) {
        open.put(stream.columns().get(i).name(), fact.values().get(i));
      }
      open.remove("signer");
      return leaf.relation().equals(Optional.of(fact.stream())) && shown.equals(open);
    }

    private Relation outputNamed(String name) {
      return Language.outputs(fleet.schema(), new Source("p.dl", subject.program())).stream()
          .filter(output -> output.name().equals(name))
          .findAny()
          .orElseThrow();
    }

    /** If there are no other facts, and no later tick. */
    private Set<List<Object>> model(List<Fact> facts) {
      return model(facts, closes.horizon());
    }

    private Set<List<Object>> model(List<Fact> facts, long lastTick) {
      var rows = new HashSet<List<Object>>();
      subject
          .oracle()
          .model(facts, lastTick)
          .forEach(
              (name, all) ->
                  all.forEach(
                      row -> rows.add(Stream.concat(Stream.of(name), row.stream()).toList())));
      return rows;
    }
  }

  /** Another fleet is given nothing after that time, and runs the program in the usual way. */
  static Set<List<Object>> deployedAnswers(
      Case subject, StartPoint startPoint, List<Fact> facts, long through, long horizon) {
    var other = new QuestionFleet(1, subject.schema(), subject.statics(), 1);
    Deployment plain = other.deploy("plain", subject.program(), startPoint);
    facts.stream().filter(it -> it.clock() <= through).forEach(other::play);
    if (through == Time.FOR_EVER && horizon != Time.NEVER) {
      other.closeAll(horizon, "d000");
    }
    other.closeAll(through, "d000", "d001", "d002");
    return settledAnswers(other, plain);
  }

  private static boolean matches(
      Set<List<Object>> rows, Relation output, Map<String, Object> given) {
    List<String> names = output.columns().stream().map(column -> column.name()).toList();
    return rows.stream()
        .filter(row -> row.getFirst().equals(output.name()))
        .anyMatch(
            row ->
                given.keySet().stream()
                    .allMatch(
                        name ->
                            requireNonNull(given.get(name))
                                .equals(row.get(1 + names.indexOf(name)))));
  }

  private static Set<List<Object>> settledAnswers(QuestionFleet fleet, Deployment program) {
    fleet.world.run(8_000);
    Tally.Subscription subscription =
        fleet.tally("t0").node().subscribe(program, Optional.empty(), () -> {});
    var rows = new HashSet<List<Object>>();
    while (subscription.unread() > 0) {
      for (Tally.Event event : subscription.poll(Integer.MAX_VALUE)) {
        if (event instanceof Tally.Answer answer) {
          rows.add(QuestionFleet.rowOf(answer));
        }
      }
    }
    subscription.cancel();
    return rows;
  }
}
