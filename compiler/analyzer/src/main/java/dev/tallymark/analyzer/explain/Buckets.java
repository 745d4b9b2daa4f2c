package dev.tallymark.analyzer.explain;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import java.util.LinkedHashMap;
import java.util.List;

/** Writes {@code w} for {@code bucket(w, 1h)} where the rules show that to be the same. */
record Buckets(Needs needs) {
  /** For the relations of a plan, which include those that the planner made up. */
  static Buckets of(Plan plan) {
    var relations = new LinkedHashMap<String, Relation>();
    plan.stages().stream()
        .flatMap(stage -> stage.tables().stream())
        .forEach(table -> relations.put(table.relation().name(), table.relation()));
    List<Rule> rules =
        plan.stages().stream()
            .flatMap(stage -> stage.strata().stream().flatMap(List::stream))
            .map(Steps::asRule)
            .toList();
    return new Buckets(Needs.of(new Program(plan.schema(), relations, rules, List.of())));
  }

  Wait plain(Wait wait, List<Literal> holding) {
    List<Term> through = wait.through().stream().map(time -> plain(time, holding)).toList();
    return switch (wait) {
      case Wait.Close close -> new Wait.Close(close.stream(), close.owners(), through);
      case Wait.Ticks _ -> new Wait.Ticks(through);
    };
  }

  Term plain(Term time, List<Literal> holding) {
    Linear plain = Linear.of(time);
    for (var part : Linear.of(time).parts().entrySet()) {
      if (part.getKey() instanceof Linear.Floor(var inner, var width)) {
        Linear bucket = inner.floor(width);
        // The inside may be a multiple of the width, or just short of one, as `w - 1` is.
        for (long gap : new long[] {0, Math.floorMod(inner.constant(), width)}) {
          Linear exact = inner.plus(-gap);
          if (needs.proves(holding, exact.toTerm(), exact.floor(width).toTerm())) {
            plain = plain.plus(exact.minus(bucket).times(part.getValue()));
            break;
          }
        }
      }
    }
    return plain.toTerm();
  }
}
