package dev.tallymark.depot.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.share.FindExtracts;
import dev.tallymark.engine.Extractor;
import dev.tallymark.engine.Values;
import dev.tallymark.engine.run.SharedExtractor;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExtractorTest {
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema",
                  """
                  .stream s(a: symbol, b: symbol, depot: symbol owner, at: time clock)
                  .static known(a: symbol)
                  """))
          .orElseThrow();
  private static final String KNOWN = "a name too long to be its own word";

  private final Extractor extractor = Extractor.create(SCHEMA);
  private final List<Object> sent = new ArrayList<>();

  @Test
  void staticSymbolsOutliveThoseOfTheFacts() {
    Extractor.Lens lens = lens("out(b) :- s(a, b, _, _), known(a).");
    for (int i = 0; i < 50_000; i++) {
      show(i % 10_000 == 0 ? KNOWN : "another long name, " + i + ".", "b" + i);
      assertThat(lens.apply(100)).isTrue();
    }
    assertThat(sent).containsExactly("b0", "b10000", "b20000", "b30000", "b40000");
  }

  @Test
  void aLensThatIsMadeAfterAFactWasDecodedSeesAllOfIt() {
    show("a", "b");
    assertThat(lens("out(a) :- s(a, _, _, _).").apply(100)).isTrue();
    assertThat(lens("out(b) :- s(_, b, _, _).").apply(100)).isTrue();
    assertThat(sent).containsExactly("a", "b");
  }

  @Test
  void aLensFailsWhenItsFuelRunsOut() {
    show("a", "b");
    assertThat(lens("out(a) :- s(a, _, _, t), x = range(0, 1000), x * x = t.").apply(100))
        .isFalse();
  }

  @Test
  void constantsOutliveTheSymbolsOfTheFacts() {
    Extractor.Lens lens = lens("out(b) :- s(a, b, _, _), a = \"" + KNOWN + "!\".");
    for (int i = 1; i <= 20_000; i++) {
      show(i % 10_000 == 0 ? KNOWN + "!" : "another long name, " + i + ".", "b" + i);
      assertThat(lens.apply(100)).isTrue();
    }
    assertThat(sent).containsExactly("b10000", "b20000");
  }

  @Test
  void aLensFailsBeforeItMakesALongSymbol() {
    show("a".repeat(60_000), "b");
    assertThat(lens("out(b) :- s(a, b, _, _), strlen(cat(a, a, a, a)) > 1.").apply(100)).isFalse();
    assertThat(sent).isEmpty();
  }

  @Test
  void aLensThatWouldBeSlowToMakeFails() {
    show(KNOWN, "b");
    String atoms =
        IntStream.range(0, 300)
            .mapToObj(i -> ", known(x#), x# != b".replace("#", "" + i))
            .collect(Collectors.joining());
    assertThat(lens("out(b) :- s(_, b, _, _)" + atoms + ".").apply(100_000)).isFalse();
  }

  @Test
  void lensesFailOnceWhatTheyHaveWorkedOutFillsTheirRoom() {
    String rules =
        """
        .decl listed(x: symbol)
        listed(cat("%s", to_string(n))) :- n = range(0, 150).
        out(b) :- s(a, b, _, _), listed(a).
        """
            .formatted("x".repeat(1_000));
    Stage stage = stageOf(rules);
    var small = new SharedExtractor(SCHEMA, 64 << 20);
    small.show(0, Values.encode(List.of("a", "b", "d", 2L)));
    long working =
        IntStream.range(0, 100)
            .filter(_ -> small.lens(stage, Map.of(), _ -> {}).apply(100))
            .count();

    assertThat(working).isBetween(10L, 28L);
  }

  private void show(String a, String b) {
    extractor.show(0, Values.encode(List.of(a, b, "d", 2L)));
  }

  private static Stage stageOf(String rule) {
    var source = new Source("p", ".decl out(x: symbol) .output out " + rule);
    Plan plan = Compiler.compile(SCHEMA, source, new Layout.Fleet(1)).orElseThrow();
    return FindExtracts.in(plan).extracts().getFirst().form().stage(SCHEMA);
  }

  private Extractor.Lens lens(String rule) {
    return extractor.lens(
        stageOf(rule),
        Map.of("known", List.of(Values.encode(List.of(KNOWN)))),
        tuple -> sent.addAll(Values.decode(tuple.values())));
  }
}
