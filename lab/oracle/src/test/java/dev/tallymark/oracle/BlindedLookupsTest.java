package dev.tallymark.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.QuestionPlan;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Source;
import dev.tallymark.oracle.Answer.Row;
import dev.tallymark.oracle.random.RandomCases;
import dev.tallymark.seal.Time;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The rewrites that only runs and probes get, for a point that looks a blinded value up. A probe's
 * plan has them for any rules, so that their rows can be held against the oracle.
 */
class BlindedLookupsTest {
  private static final String COMMON =
      """
      .decl out(p: symbol, t: time, n: number) .output out
      .decl flagged(p: symbol, t: time)
      flagged("a", t) :- move{at: t}.
      flagged(p, t) :- quota(p, n), scan{at: t, weight: n}.
      .decl bag(i: symbol, p: symbol, t: time)
      bag(i, p, t) :- pack{at: t, item: i, container: p}.
      """;

  private static final List<String> MORE_BAGS =
      List.of(
          "",
          "bag(p, p, t + 1) :- move{parcel: p, at: t}.",
          "bag(i, q, u) :- bag(i, p, t), pack{item: p, container: q, at: u}, t < u, u < t + 4.");

  /** Two passes once gave the name {@code clock^2} to different variables of its plan. */
  @Test
  void aSumOverEveryFactGivesTheOraclesRows() {
    theyGiveTheOraclesRows(
        "bag(i, p, t), n = sum k : { quota(i, k), quota(p, k), scan{at: u, weight: k}, t < u, u <= t + 5 }");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "bag(i, p, t), n = count : { quota(i, k), scan{at: u, weight: k}, t < u, u <= t + 5 }",
        "bag(i, p, t), n = 0, !{ flagged(i, u), t < u, u <= t + 3 }",
        "pack{item: i, container: p, at: t}, n = 0, !{ flagged(i, u), flagged(p, u), t < u, u <= t + 3 }",
        "pack{item: i, container: p, at: t}, n = count : { move{at: v}, t < v, v <= t + 3,"
            + " !{ quota(i, k), scan{at: u, weight: k}, v < u, u <= v + 4 } }"
      })
  void theyGiveTheOraclesRows(String body) {
    int answers = 0;
    for (int seed = 0; seed < 12; seed++) {
      String program = COMMON + MORE_BAGS.get(seed % 3) + "\nout(p, t, n) :- " + body + ".";
      Case subject = RandomCases.blinded(RandomCases.around(program, seed));
      var expected = new HashSet<Row>();
      subject
          .oracle()
          .model(subject.facts(), Event.horizon(subject.history()))
          .forEach((name, rows) -> rows.forEach(row -> expected.add(new Row(name, row))));

      assertThat(rowsOf(subject, seed)).as("%s", subject).isEqualTo(expected);
      answers += expected.size();
    }
    assertThat(answers).isPositive();
  }

  private static HashSet<Row> rowsOf(Case subject, int seed) {
    StartPoint start =
        subject.since() == 0 ? StartPoint.BEGINNING : StartPoint.hidingBefore(subject.since());
    Plan plan =
        Language.schema(new Source("schema", subject.schema()))
            .then(schema -> Language.check(schema, new Source("program", subject.program())))
            .then(rules -> QuestionPlan.ofProbe(rules, new Layout.Fleet(2), start, Time.NEVER))
            .orElseThrow()
            .compiled()
            .plan();
    var rows = new HashSet<Row>();
    Runner fleet =
        new Fleet(subject, plan, 2, new SplittableRandom(seed), answer -> rows.add(answer.row()));
    fleet.announce();
    subject.history().forEach(fleet::take);
    for (Relation stream : plan.schema().streams()) {
      subject.depots().forEach(d -> fleet.take(new Event.Close(stream.name(), d, Event.FOR_EVER)));
    }
    fleet.settle();
    return rows;
  }
}
