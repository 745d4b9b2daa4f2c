package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import java.util.List;

/** A column that is added to the schema changes a program only where that takes whole facts. */
public final class SchemaGrowth {
  private SchemaGrowth() {}

  /** Whether the source means the same under both. It is refused if either schema refuses it. */
  public static Result<Boolean> keepsMeaning(Source source, Schema older, Schema newer) {
    return Language.check(older, source)
        .then(
            before ->
                Language.check(newer, source)
                    .then(after -> Result.of(widths(before).equals(widths(after)), List.of())));
  }

  /** How many columns each output has, and how many variables each aggregate counts. */
  private static List<List<Integer>> widths(Program program) {
    return List.of(
        program.outputs().stream().map(name -> program.relation(name).columns().size()).toList(),
        program.rules().stream()
            .flatMap(rule -> Literals.points(rule.body()).stream())
            .map(point -> Points.counted(point).size())
            .toList());
  }
}
