package dev.tallymark.analyzer.blind;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Plans;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Relation;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Right plans that lose a mark, as if the passes before the check had a hole. */
class TokenCheckTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "r(p, t) :- lost(p, _, t).",
        "r(p, t) :- scan{parcel: p, at: t}.",
        "r(substr(p, 0, 3), t) :- scan{parcel: p, at: t}.",
        "r(x, t) :- scan{parcel: p, at: t}, y = cat(p, \"\"), x = cat(y, \"\").",
        "r(p, t) :- scan{parcel: p, depot: d, at: t}, !packed{item: p, depot: d, at: t}."
      })
  void aBlindedValueInAnUnmarkedColumnIsFound(String rule) {
    Plan plan = BlindingTest.compile(rule, Plans.SHARDED).orElseThrow();
    List<Stage> stages =
        plan.stages().stream()
            .map(
                s -> s.with(s.tables().stream().map(TokenCheckTest::unmarked).toList(), s.strata()))
            .toList();
    var leaking = new Plan(plan.schema(), stages, plan.outputs(), plan.streams(), plan.ticks());
    assertThat(TokenCheck.check(plan).diagnostics()).isEmpty();
    assertThat(TokenCheck.check(leaking).diagnostics())
        .extracting(Diagnostic::code)
        .contains("blinded-leak");
  }

  private static Table unmarked(Table table) {
    Relation relation = table.relation();
    List<Column> columns =
        relation.columns().stream()
            .map(c -> new Column(c.name(), c.type(), Column.Role.PLAIN))
            .toList();
    return relation.kind() instanceof Relation.Stream
        ? table
        : new Table(
            new Relation(relation.name(), columns, relation.kind(), relation.span()),
            table.received(),
            table.row(),
            table.complete(),
            table.spent(),
            table.arranged());
  }
}
