package dev.tallymark.language.rules;

import static java.util.Objects.requireNonNull;

import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.syntax.Expr;
import dev.tallymark.language.text.Findings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides which variables each negation and aggregate takes from outside, checks that all others
 * are bound, and renames them so that a name means one variable throughout its rule.
 */
final class Scoping {
  private final Findings findings;
  private final Names names;
  private final Variables variables;
  private final Binding binding;
  private final Set<String> used = new HashSet<>();

  private Scoping(Findings findings, Budget budget, Names names) {
    this.findings = findings;
    this.names = names;
    this.variables = new Variables(budget);
    this.binding = new Binding(variables);
  }

  static Draft scope(Draft draft, Findings findings, Budget budget, Names names) {
    var scoping = new Scoping(findings, budget, names);
    Scope scope = scoping.scope(draft.body(), Variables.expressions(draft.head()), Map.of());
    return new Draft(
        draft.effect(),
        scoping.variables.rename(draft.head(), scope::unique),
        scope.body(),
        draft.span());
  }

  private record Scope(List<Item> body, Map<String, String> renaming) {
    String unique(String name) {
      return renaming.getOrDefault(name, name);
    }
  }

  /** {@code outer} gives the unique name of each variable that is taken from outside. */
  private Scope scope(List<Item> written, List<Expr> results, Map<String, String> outer) {
    Set<String> given = outer.keySet();
    var body =
        new ArrayList<>(
            new Witnesses(variables, binding, names, findings).bind(written, results, given));
    var taken = new HashMap<Expr.Variable, Set<String>>();
    folds(body).forEach(fold -> taken.put(fold.result(), taken(fold, given, body)));
    Set<String> bound =
        binding.closure(
            given,
            body,
            (fold, known) -> known.containsAll(requireNonNull(taken.get(fold.result()))));
    Map<String, Expr.Variable> surface = variables.surface(body, results);
    new Ungrounded(variables, binding, findings).report(body, surface, bound);

    var scope = new Scope(new ArrayList<>(), new HashMap<>(outer));
    for (String name : surface.keySet()) {
      scope.renaming().computeIfAbsent(name, this::unused);
    }
    folds(body).forEach(fold -> nameResult(fold, given, body, scope));
    for (Item item : body) {
      scope
          .body()
          .add(
              switch (item) {
                case Item.Absent absent -> {
                  Scope inner =
                      scope(absent.body(), List.of(), pass(variables.within(absent), scope));
                  yield new Item.Absent(inner.body(), absent.braced(), absent.span());
                }
                case Item.Fold fold -> {
                  Scope inner =
                      scope(
                          fold.body(),
                          fold.target().stream().toList(),
                          pass(
                              requireNonNull(taken.get(fold.result())),
                              scope,
                              surface.keySet(),
                              bound,
                              fold));
                  yield new Item.Fold(
                      Variables.rename(fold.result(), scope::unique),
                      fold.fold(),
                      fold.target().map(t -> variables.rename(t, inner::unique)),
                      inner.body(),
                      fold.wildcardsCount(),
                      fold.span());
                }
                default -> variables.rename(item, scope::unique);
              });
    }
    return scope;
  }

  private static List<Item.Fold> folds(List<Item> body) {
    return body.stream().filter(Item.Fold.class::isInstance).map(Item.Fold.class::cast).toList();
  }

  private Set<String> taken(Item.Fold fold, Set<String> given, List<Item> body) {
    Set<String> taken = binding.taken(fold, given, body);
    Set<String> offered = binding.offered(fold, given, body);
    fold.target()
        .ifPresent(
            target ->
                variables.visit(
                    target,
                    variable -> {
                      if (offered.contains(variable.name()) && !taken.contains(variable.name())) {
                        String name = "`" + Names.written(variable.name()) + "`";
                        findings.add(
                            Diagnostic.warning(
                                    "shadowed",
                                    "this "
                                        + name
                                        + " is not the "
                                        + name
                                        + " outside the aggregate",
                                    variable.span(),
                                    "ranges over the aggregate's body")
                                .note(
                                    "a variable of the aggregated expression is local if the body binds it")
                                .help("give it a name of its own"));
                      }
                    }));
    return taken;
  }

  private String unused(String name) {
    return used.add(name) ? name : Names.isCopy(name) ? names.copyOf(name) : names.like(name);
  }

  /** In {@code n = count : ...} the result is simply {@code n}, if nothing else binds that. */
  private void nameResult(Item.Fold fold, Set<String> given, List<Item> body, Scope scope) {
    for (int i = 0; i < body.size(); i++) {
      if (body.get(i) instanceof Item.Test test
          && test.operator() == Literal.Operator.EQUAL
          && test.right().equals(fold.result())
          && test.left() instanceof Expr.Variable named
          && !binding.without(fold, given, body).contains(named.name())) {
        scope.renaming().put(fold.result().name(), scope.unique(named.name()));
      }
    }
  }

  private static Map<String, String> pass(Set<String> wanted, Scope scope) {
    var outer = new LinkedHashMap<String, String>();
    wanted.stream()
        .filter(scope.renaming()::containsKey)
        .forEach(name -> outer.put(name, scope.unique(name)));
    return outer;
  }

  /** Variables reported as unbound are passed too, so that they are not reported again inside. */
  private Map<String, String> pass(
      Set<String> taken, Scope scope, Set<String> surface, Set<String> bound, Item.Fold fold) {
    Set<String> wanted = variables.within(fold);
    wanted.removeIf(
        name -> !taken.contains(name) && (bound.contains(name) || !surface.contains(name)));
    return pass(wanted, scope);
  }
}
