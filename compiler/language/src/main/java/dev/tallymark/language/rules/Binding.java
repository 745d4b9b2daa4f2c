package dev.tallymark.language.rules;

import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.syntax.Expr;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;

/** Works out which variables a body binds. */
record Binding(Variables variables) {

  /** With the result of every aggregate taken as known. */
  Set<String> closure(Set<String> given, List<Item> body) {
    return closure(given, body, (fold, known) -> true);
  }

  /** The given variables and all that follow, where an aggregate binds its result once ready. */
  Set<String> closure(
      Set<String> given, List<Item> body, BiPredicate<Item.Fold, Set<String>> ready) {
    var known = new LinkedHashSet<>(given);
    int before;
    do {
      before = known.size();
      for (Item item : body) {
        variables.budget().visit(1, item.span());
        switch (item) {
          case Item.Read read -> {
            if (knows(known, read.time().stream().toList())) {
              read.arguments().forEach(a -> Variables.bare(a).ifPresent(known::add));
            }
          }
          case Item.Test test when test.operator() == Literal.Operator.EQUAL -> {
            assign(known, test.left(), List.of(test.right()));
            assign(known, test.right(), List.of(test.left()));
          }
          case Item.Each each -> assign(known, each.value(), each.bounds());
          case Item.Fold fold when ready.test(fold, known) -> known.add(fold.result().name());
          default -> {}
        }
      }
    } while (known.size() > before);
    variables.budget().visit(known.size(), body.isEmpty() ? Span.NOWHERE : body.getFirst().span());
    return known;
  }

  /**
   * The variables that an aggregate takes from the body around it: those bound without its help. A
   * variable of the target is the aggregate's own if it can bind it, as in Soufflé.
   */
  Set<String> taken(Item.Fold fold, Set<String> given, List<Item> around) {
    Set<String> taken = offered(fold, given, around);
    var ofTarget = variables.of(fold.target().stream().toList());
    var others = new LinkedHashSet<>(taken);
    others.removeAll(ofTarget);
    ofTarget.retainAll(closure(others, fold.body()));
    taken.removeAll(ofTarget);
    return taken;
  }

  /** The aggregate's variables that have the names of ones bound outside it. */
  Set<String> offered(Item.Fold fold, Set<String> given, List<Item> around) {
    Set<String> offered = variables.within(fold);
    offered.retainAll(without(fold, given, around));
    return offered;
  }

  Set<String> without(Item.Fold fold, Set<String> given, List<Item> around) {
    return closure(given, around, (other, known) -> !other.result().equals(fold.result()));
  }

  private void assign(Set<String> known, Expr target, List<Expr> from) {
    Variables.bare(target)
        .filter(name -> !known.contains(name) && knows(known, from))
        .ifPresent(known::add);
  }

  private boolean knows(Set<String> known, List<Expr> exprs) {
    return exprs.isEmpty() || known.containsAll(variables.of(exprs));
  }
}
