package dev.tallymark.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Term;
import dev.tallymark.oracle.Violation.Promise;
import dev.tallymark.oracle.random.RandomCases;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The judge must notice a plan that is wrong by the least possible amount. */
class MutationTest {
  private static final int MOST_CASES = 3_000;
  private static final Set<Promise> WRONG_ANSWER =
      Set.of(Promise.SOUND, Promise.COMPLETE, Promise.FINAL);

  @Test
  void aNeedThatIsOneMillisecondTooSmall() {
    assertCaught(stage -> withNeeds(stage, wait -> shifted(wait, -1)));
  }

  @Test
  void aNeedThatLacksOneDepot() {
    assertCaught(stage -> withNeeds(stage, MutationTest::withoutTheLastDepot));
  }

  @Test
  void stateThatIsForgottenOneMillisecondEarly() {
    assertCaught(stage -> withSpent(stage, wait -> shifted(wait, -1)));
  }

  @Test
  void stateThatIsForgottenWithoutWaitingForOneDepot() {
    assertCaught(stage -> withSpent(stage, MutationTest::withoutTheLastDepot));
  }

  // A difference from the unchanged plan would be too easy: only the oracle's verdict counts.
  private static void assertCaught(UnaryOperator<Stage> mutation) {
    assertThat(LongStream.range(0, MOST_CASES).anyMatch(seed -> catches(seed, mutation))).isTrue();
  }

  private static boolean catches(long seed, UnaryOperator<Stage> mutation) {
    var layout = new Layout.OneProcess();
    Case subject = RandomCases.of(seed);
    try {
      Judge.compile(subject, layout)
          .value()
          .ifPresent(plan -> Judge.check(subject, mutated(plan, mutation), layout, seed));
      return false;
    } catch (Violation violation) {
      return WRONG_ANSWER.contains(violation.promise);
    }
  }

  private static Plan mutated(Plan plan, UnaryOperator<Stage> mutation) {
    List<Stage> stages = plan.stages().stream().map(mutation).toList();
    return new Plan(plan.schema(), stages, plan.outputs(), plan.streams(), plan.ticks());
  }

  private static Stage withNeeds(Stage stage, Function<Wait, Stream<Wait>> change) {
    UnaryOperator<Step> mutation =
        step ->
            step instanceof Step.Decide d
                ? new Step.Decide(
                    d.head(), d.candidate(), d.point(), d.then(), all(d.need(), change), d.order())
                : step;
    List<List<Step>> strata =
        stage.strata().stream().map(steps -> steps.stream().map(mutation).toList()).toList();
    return new Stage(stage.tables(), strata, stage.sends(), stage.stateless());
  }

  private static Stage withSpent(Stage stage, Function<Wait, Stream<Wait>> change) {
    List<Table> tables =
        stage.tables().stream()
            .map(
                t ->
                    new Table(
                        t.relation(), t.received(), t.row(), t.complete(), all(t.spent(), change)))
            .toList();
    return new Stage(tables, stage.strata(), stage.sends(), stage.stateless());
  }

  private static List<Wait> all(List<Wait> waits, Function<Wait, Stream<Wait>> change) {
    return waits.stream().flatMap(change).toList();
  }

  private static Stream<Wait> shifted(Wait wait, long by) {
    if (!(wait instanceof Wait.Close close)) {
      return Stream.of(wait);
    }
    List<Term> through =
        close.through().stream()
            .<Term>map(
                t ->
                    new Term.Call(
                        Functor.ADD, List.of(t, new Term.Numeric(by, t.type())), t.type()))
            .toList();
    return Stream.of(new Wait.Close(close.stream(), close.owners(), through));
  }

  private static Stream<Wait> withoutTheLastDepot(Wait wait) {
    if (!(wait instanceof Wait.Close(String stream, Wait.Every _, List<Term> through))) {
      return Stream.of(wait);
    }
    return Stream.of("d000", "d001")
        .map(depot -> new Wait.Close(stream, new Wait.One(new Term.Symbol(depot)), through));
  }
}
