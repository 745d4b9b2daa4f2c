package dev.tallymark.analyzer;

import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;

/** The row of passes from source text to plan. */
public final class Compiler {
  private Compiler() {}

  /** The same schema, source and layout give the same plan on every node. */
  public static Result<Plan> compile(Schema schema, Source source, Layout layout) {
    return Language.check(schema, source)
        .then(Analyzer::analyze)
        .then(analysis -> Planner.plan(analysis, layout));
  }
}
