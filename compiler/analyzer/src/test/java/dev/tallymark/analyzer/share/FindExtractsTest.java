package dev.tallymark.analyzer.share;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Plans;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FindExtractsTest {
  private static final String LATE =
      """
      .decl %1$s(p: symbol, t: time) .output %1$s
      %1$s(%2$s, t) :- scan(%2$s, _, t, "%3$s", _, x, _), t > x.
      """;

  @Test
  void namesMakeNoDifferenceAndConstantsDo() {
    List<Long> ids = ids(LATE.formatted("late", "p", "R1"));
    assertThat(ids).hasSize(1).isEqualTo(ids(LATE.formatted("slow", "parcel", "R1")));
    assertThat(ids).isNotEqualTo(ids(LATE.formatted("late", "p", "R2")));
  }

  @Test
  void aStatefulStageLosesItsStatelessSends() {
    Outline outline =
        FindExtracts.in(
            Plans.plan(
                LATE.formatted("late", "p", "R1")
                    + """
                    .decl page(d: symbol, t: time) .output page
                    page(d, t) :- scan(_, d, t, _, _, _, _),
                      !{ scan(_, d, s, _, _, _, _), t - 1h <= s, s < t }.
                    """,
                Plans.SHARDED));
    assertThat(outline.extracts()).map(Extract::id).isEqualTo(ids(LATE.formatted("a", "b", "R1")));
    assertThat(outline.remainder().orElseThrow().sends()).hasSize(1);
  }

  @Test
  void aFormReadsBackAsItself() {
    for (String name : List.of("missing", "page_once", "no_deliveries", "late_per_route")) {
      Plan plan = Plans.example(name, Plans.SHARDED);
      Outline outline = FindExtracts.in(plan);
      var out = new Out();
      outline.write(out);
      assertThat(Outline.read(new In(out.toBytes()))).isEqualTo(outline);
      Stream.concat(
              outline.extracts().stream().map(Extract::form),
              outline.remainder().stream().map(Outline.Remainder::form))
          .forEach(
              form ->
                  assertThat(Form.of(form.stage(plan.schema()), plan.schema())).isEqualTo(form));
    }
  }

  private static List<Long> ids(String text) {
    return FindExtracts.in(Plans.plan(text, Plans.SHARDED)).extracts().stream()
        .map(Extract::id)
        .toList();
  }
}
