package dev.tallymark.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.oracle.random.RandomCases;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Needs are not only safe, but exactly those that the language's rules give. */
class KnownNeedsTest {
  private static final int CASES = 150;

  @ParameterizedTest(name = "{0} shards")
  @ValueSource(ints = {0, 2})
  void eachAnswerHasTheNeedThatItsProgramWasBuiltToHave(int shards) {
    Layout layout = shards == 0 ? new Layout.OneProcess() : new Layout.Fleet(shards);
    var wrong = new ArrayList<String>();
    int compared = 0;
    for (long seed : Campaign.seeds(CASES).toArray()) {
      var known = new KnownNeed(seed);
      Case subject = RandomCases.around(known.program(), seed);
      try {
        compared += compare(known, subject, layout, seed);
        if (known.program().contains("min ")) {
          compareWithEarlyMinima(known, subject, layout, seed);
        }
      } catch (RuntimeException failure) {
        wrong.add("%n== seed %d: %s%n%s".formatted(seed, failure, known.program()));
      }
    }
    wrong.sort(Comparator.comparingInt(String::length));
    assertThat(wrong.stream().limit(5).toList()).as("%d are wrong", wrong.size()).isEmpty();
    assertThat(compared).isGreaterThan((int) Campaign.seeds(CASES).count());
  }

  private static int compare(KnownNeed known, Case subject, Layout layout, long seed) {
    Plan plan = Judge.compile(subject, layout, Analyzer::analyzeWithBounds).orElseThrow();
    var fleet = Cut.level(new Roster(subject.depots()), plan.schema().streams().size(), Time.NEVER);
    List<Answer> answers = Judge.check(subject, plan, layout, seed);
    for (Answer answer : answers) {
      Need expected = resolved(known.of(answer.row().values(), subject, plan.schema()), fleet);
      if (!resolved(answer.need(), fleet).equals(expected)) {
        throw new Violation(Violation.Promise.LEAST_NEED, answer + " should have " + expected);
      }
    }
    return answers.size();
  }

  /** A minimum may need less than its bound. The judge checks that its answers are still final. */
  private static void compareWithEarlyMinima(
      KnownNeed known, Case subject, Layout layout, long seed) {
    Plan plan = Judge.compile(subject, layout).orElseThrow();
    var fleet = Cut.level(new Roster(subject.depots()), plan.schema().streams().size(), Time.NEVER);
    for (Answer answer : Judge.check(subject, plan, layout, seed)) {
      Need most = resolved(known.of(answer.row().values(), subject, plan.schema()), fleet);
      if (!most.and(resolved(answer.need(), fleet)).equals(most)) {
        throw new Violation(Violation.Promise.LEAST_NEED, answer + " needs more than " + most);
      }
    }
  }

  private static Need resolved(Need need, Cut fleet) {
    return Need.of(
        need.parts().stream()
            .map(
                part ->
                    new Need.Part(
                        part.stream(),
                        part.through(),
                        fleet.resolve(part.stream(), part.depots(), Time.NEVER)))
            .toList());
  }
}
