package dev.tallymark.language.rules;

import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.declare.Sort;
import dev.tallymark.language.syntax.Expr;
import dev.tallymark.language.text.Findings;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Checks declared subtypes, once primitive types agree: a join of disjoint types is empty by
 * mistake, and a head may not narrow a value without {@code as}.
 */
final class Subtyping {
  private record Use(Sort sort, Span span) {}

  private final Findings findings;
  private final Budget budget;
  private final Map<String, Use> narrowest = new HashMap<>();

  /** Variables that may be narrower than their columns show. */
  private final Set<String> unknown = new HashSet<>();

  private Subtyping(Findings findings, Budget budget) {
    this.findings = findings;
    this.budget = budget;
  }

  static void check(Draft draft, Findings findings, Budget budget) {
    var subtyping = new Subtyping(findings, budget);
    for (Item item : draft.body()) {
      if (item instanceof Item.Read read) {
        columns(read, subtyping::narrow);
      } else if (item instanceof Item.Test test && test.operator() == Literal.Operator.EQUAL) {
        Variables.expressions(test)
            .forEach(e -> Variables.bare(e).ifPresent(subtyping.unknown::add));
      }
    }
    columns(draft.head(), subtyping::store);
  }

  private static void columns(Item.Read read, BiConsumer<Expr.Variable, Sort> action) {
    for (int i = 0; i < read.arguments().size(); i++) {
      if (read.arguments().get(i) instanceof Expr.Variable variable) {
        action.accept(variable, read.signature().sorts().get(i));
      }
    }
  }

  private void narrow(Expr.Variable variable, Sort sort) {
    if (sort.isErased()) {
      unknown.add(variable.name());
      return;
    }
    Use earlier = narrowest.putIfAbsent(variable.name(), new Use(sort, variable.span()));
    if (earlier == null) {
      return;
    }
    charge(earlier.sort(), sort, variable.span());
    Optional<Sort> both = earlier.sort().meet(sort);
    if (both.isEmpty()) {
      findings.add(
          conflict(
              "no value is both `" + earlier.sort().name() + "` and `" + sort.name() + "`",
              variable,
              sort,
              earlier));
    } else if (!both.get().equals(earlier.sort())) {
      narrowest.put(variable.name(), new Use(both.get(), variable.span()));
    }
  }

  private void store(Expr.Variable variable, Sort sort) {
    Use use = narrowest.get(variable.name());
    if (use != null && !unknown.contains(variable.name())) {
      charge(use.sort(), sort, variable.span());
      if (!use.sort().isWithin(sort)) {
        findings.add(
            conflict(
                "not every `" + use.sort().name() + "` is a `" + sort.name() + "`",
                variable,
                sort,
                use));
      }
    }
  }

  private void charge(Sort a, Sort b, Span span) {
    budget.visit((long) a.members().size() * b.members().size(), span);
  }

  private static Diagnostic conflict(
      String message, Expr.Variable variable, Sort sort, Use earlier) {
    return Diagnostic.error(
            "type", message, variable.span(), "this column takes `" + sort.name() + "`")
        .label(earlier.span(), "this one gives `" + earlier.sort().name() + "`")
        .help(
            "if that is meant, write `as("
                + Names.written(variable.name())
                + ", "
                + sort.name()
                + ")`");
  }
}
