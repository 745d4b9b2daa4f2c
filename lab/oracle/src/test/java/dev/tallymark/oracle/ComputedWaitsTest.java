package dev.tallymark.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.oracle.random.RandomCases;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Programs whose waits were once derived too short. A weight of 0 leaves a quotient undefined. */
class ComputedWaitsTest {
  private static final String OUT = ".decl out(p: symbol, t: time) .output out\n";

  @Test
  void aNegationWaitsAsLongAsTheCandidatesBeneathIt() {
    // The last two give a shorter wait before u and t are made one than after.
    for (String test : List.of("t + n <= u", "t + t + n <= u + u", "t + n <= u + u - t")) {
      judge(
          """
          .decl still(p: symbol, t: time, n: number)
          still(p, t, n) :- scan{parcel: p, at: t, weight: n}, !{ move{at: u}, u = t, %s }.
          out(p, t) :- scan{parcel: p, at: t, weight: n}, !still(p, t, n).
          """
              .formatted(test));
    }
  }

  @Test
  void oneRuleLendsNoUndefinedBoundToTheRowsOfAnother() {
    judge(
        """
        .decl limit(p: symbol, t: time, n: number, x: time)
        limit(p, t, n, t + 1) :- scan{parcel: p, at: t, weight: n}.
        limit(p, t, n, max(t + 1, t + 4 / n)) :- scan{parcel: p, at: t, weight: n}.
        out(p, t) :- scan{parcel: p, at: t, weight: n},
                     !{ limit(p, t, n, x), move{at: u}, t - 3 < u, u <= x }.
        """);
  }

  @Test
  void aBranchThatIsNotTakenDoesNotShowThatItHasAValue() {
    judge(
        """
        out(p, t) :- scan{parcel: p, at: t, weight: n},
                     !{ !{ move{at: u}, u <= max(if(n = 0, t, 4 / n), 4 / n) },
                        move{parcel: p, at: v}, v <= if(n = 0, t, 4 / n) }.
        """);
  }

  @Test
  void aThirdRuleKeepsTheBoundThatTwoOthersShare() {
    judge(
        """
        .decl limit(p: symbol, t: time, n: number, x: time)
        limit(p, t, n, t + 1) :- scan{parcel: p, at: t, weight: n}.
        limit(p, t, n, max(t + 1, t + 4 / n)) :- scan{parcel: p, at: t, weight: n}.
        limit(p, t, n, max(t + 1, t + 4 / n)) :- scan{parcel: p, due: t, at: t, weight: n}.
        out(p, t) :- scan{parcel: p, at: t, weight: n},
                     !{ limit(p, t, n, x), move{at: u}, t - 3 < u, u <= x }.
        """);
  }

  @Test
  void tooManyWaitsAreMergedIntoOneThatHasAValue() {
    var rules = new StringBuilder(".decl moved(p: symbol, t: time, n: number)\n");
    for (int depot = 0; depot < 66; depot++) {
      rules.append(
          """
          moved(p, t, n) :- scan{parcel: p, at: t, weight: n},
                            move{depot: "d%03d", at: u}, t < u, u <= %s.
          """
              .formatted(depot, depot < 3 ? "t + 2" : "max(t + 2, t + 4 / n)"));
    }
    judge(rules + "out(p, t) :- scan{parcel: p, at: t, weight: n}, !moved(p, t, n).", 6);
  }

  @Test
  void aWaitThatKeepsGrowingIsWidenedToOneThatHasAValue() {
    judge(
        """
        .decl near(p: symbol, t: time, n: number)
        near(p, t, n) :- scan{parcel: p, at: t, weight: n},
                         move{at: u}, t < u, u <= t + 4 / n, u <= t + 6.
        near(p, t, n - 1) :- near(p, t, n), n > -3, n < 5.
        out(p, t) :- scan{parcel: p, at: t}, !near(p, t, 0).
        """);
  }

  /** The judge reports an answer that comes before a fact which would have changed it. */
  @Test
  void aRangeWithAStepIsAwaitedThroughItsLastValue() {
    for (String range :
        List.of(
            "0, 6, 2",
            "0, 7, 3",
            "0, 1, 4",
            "-3, 4, 2",
            "6, 0, -2",
            "7, -1, -3",
            "3, 3, 2",
            "0, 4, -1",
            "n, n + 5, 2",
            "n + 5, n, -2",
            "0, n, 2")) {
      for (String sign : List.of("+", "-")) {
        judge(
            """
            .decl on(p: symbol, w: time)
            on(p, t %s k) :- scan{parcel: p, at: t, weight: n}, n > -4, n < 4, k = range(%s).
            out(p, t) :- move{parcel: p, at: t}, count : { on(_, t) } = 0.
            out(p, t) :- move{parcel: p, at: t}, count : { on(_, t) } = 2.
            """
                .formatted(sign, range),
            8);
      }
    }
  }

  private static void judge(String rules) {
    judge(rules, 40);
  }

  private static void judge(String rules, int seeds) {
    int answers = 0;
    for (int seed = 0; seed < seeds; seed++) {
      Case subject = RandomCases.around(OUT + rules, seed);
      Layout layout = seed % 4 == 0 ? new Layout.OneProcess() : new Layout.Fleet(seed % 4);
      Plan plan = Judge.compile(subject, layout).orElseThrow();
      try {
        answers += Judge.check(subject, plan, layout, seed).size();
      } catch (Violation broken) {
        throw new AssertionError("seed %d, %s: %s".formatted(seed, layout, broken), broken);
      }
    }
    assertThat(answers).as("answers over all seeds").isPositive();
  }
}
