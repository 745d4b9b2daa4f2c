package dev.tallymark.language.rules;

import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.syntax.Expr;
import dev.tallymark.language.text.Findings;
import dev.tallymark.language.text.Spelling;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Says why a variable has no value, and how to give it one. */
record Ungrounded(Variables variables, Binding binding, Findings findings) {

  void report(List<Item> body, Map<String, Expr.Variable> surface, Set<String> bound) {
    List<Expr.Variable> unbound =
        surface.values().stream().filter(v -> !bound.contains(v.name())).toList();
    if (unbound.isEmpty()) {
      return;
    }
    Set<String> ifFoldsWereReady = binding.closure(bound, body);
    var loose = unbound.stream().filter(v -> !ifFoldsWereReady.contains(v.name())).toList();
    if (loose.isEmpty()) {
      findings.add(circular(body, bound));
      return;
    }
    // `y = x + 1` lacks a value because `x` does: only the cause is worth a report.
    var causes = loose.stream().filter(v -> !isComputed(v, body)).toList();
    for (Expr.Variable variable : causes.isEmpty() ? loose : causes) {
      if (!findings.isFull()) {
        findings.add(explain(variable, body, bound));
      }
    }
  }

  private boolean isComputed(Expr.Variable variable, List<Item> body) {
    variables.budget().visit(body.size(), variable.span());
    Predicate<Expr> isIt = e -> Variables.bare(e).filter(variable.name()::equals).isPresent();
    return body.stream()
        .anyMatch(
            item ->
                switch (item) {
                  case Item.Test t -> t.operator() == Literal.Operator.EQUAL && isIt.test(t.left());
                  case Item.Each e -> isIt.test(e.value());
                  case Item.Read r -> r.arguments().stream().anyMatch(isIt);
                  default -> false;
                });
  }

  private static Diagnostic circular(List<Item> body, Set<String> bound) {
    var waiting =
        body.stream()
            .filter(i -> i instanceof Item.Fold f && !bound.contains(f.result().name()))
            .limit(3)
            .toList();
    var error =
        Diagnostic.error(
            "ungrounded",
            "these aggregates depend on each other",
            waiting.getFirst().span(),
            "needs the result of another");
    for (Item other : waiting.subList(1, waiting.size())) {
      error = error.label(other.span(), "so does this");
    }
    return error.help("rename the variables that are meant to be local");
  }

  private Diagnostic explain(Expr.Variable variable, List<Item> body, Set<String> bound) {
    if (Names.isWildcard(variable.name())) {
      return Diagnostic.error(
              "ungrounded", "`_` has no value here", variable.span(), "nothing binds this")
          .help("`_` can stand for a whole column of an atom in a body; elsewhere, use a variable");
    }
    String written = Names.written(variable.name());
    String name = "`" + written + "`";
    var error =
        Diagnostic.error(
            "ungrounded",
            "variable " + name + " is not bound",
            variable.span(),
            "nothing gives it a value");
    var candidates = bound.stream().map(Names::written).toList();
    if (Spelling.nearest(written, candidates).isPresent()) {
      return Spelling.suggest(error, written, candidates, "");
    }
    for (Item item : body) {
      if (item instanceof Item.Read read
          && variables.of(read.time().stream().toList()).contains(variable.name())) {
        return error
            .note("a state is read at a time that is already known")
            .help("bind " + name + " with an atom, or with `tick`");
      }
      if (!variables.within(item).contains(variable.name())) {
        continue;
      }
      if (item instanceof Item.Fold fold && !fold.hasWitnesses()) {
        return error
            .label(fold.span(), "`" + fold.word() + "` binds nothing outside itself")
            .help(
                "to get a result for each "
                    + name
                    + ", bind it with an atom outside the aggregate too");
      }
      if (item instanceof Item.Absent absent) {
        return error
            .label(absent.span(), "a negation binds nothing")
            .help(
                "bind "
                    + name
                    + " with an atom"
                    + (absent.braced()
                        ? " outside the braces"
                        : ", or write `_` for \"no value at all\""));
      }
    }
    return error.help(
        "use "
            + name
            + " as a column of an atom in the body, or set it with `"
            + written
            + " = ...`");
  }
}
