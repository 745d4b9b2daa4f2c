package dev.tallymark.language.rules;

import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.syntax.Expr;
import dev.tallymark.language.text.Findings;
import dev.tallymark.language.text.Limits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * A witness is a variable that only a {@code min} or {@code max} binds, and that is used outside
 * it. {@code n = max h : { s(x, h) }} with the witness {@code x} becomes {@code n = max h1 : {
 * s(x1, h1) }, s(x, h2), h2 = n}.
 *
 * <p>A {@code top} always gets such a copy, since it has several results. It becomes {@code c =
 * top(10) h1 : { s(x1, h1) }, s(x, h2), h2 >= c, n = h2}, where the aggregate gives only its
 * cutoff.
 */
record Witnesses(Variables variables, Binding binding, Names names, Findings findings) {

  /** The body with its witnesses bound. {@code results} are the head's terms, or the target. */
  List<Item> bind(List<Item> body, List<Expr> results, Set<String> given) {
    var cutoffs = new HashSet<Expr.Variable>();
    // A copied body may hold further aggregates with witnesses, each less deep than the last.
    for (int round = 0;
        round <= Limits.NESTING && body.stream().anyMatch(Item.Fold.class::isInstance);
        round++) {
      Set<String> bound = binding.closure(given, body);
      var loose = new LinkedHashSet<>(variables.surface(body, results).keySet());
      loose.removeAll(bound);
      refuseAmbiguous(body, given, loose);
      var next = new ArrayList<Item>();
      for (Item item : body) {
        if (item instanceof Item.Fold fold
            && fold.hasWitnesses()
            && !cutoffs.contains(fold.result())) {
          Set<String> wanted = readAtResult(fold, given, body);
          wanted.addAll(loose);
          next.addAll(
              wanted.isEmpty() && !fold.fold().isCutoff()
                  ? List.of(fold)
                  : expose(fold, binding.taken(fold, given, body), wanted, cutoffs));
        } else {
          next.add(item);
        }
        if (item instanceof Item.Fold fold && !loose.isEmpty()) {
          next.addAll(hoisted(fold, binding.taken(fold, given, body), Set.of(), loose, cutoffs));
        }
      }
      if (next.size() == body.size()) {
        break;
      }
      body = next;
    }
    return body;
  }

  /**
   * Refuses a variable that one aggregate binds as a witness, and another only through a nested
   * {@code min} or {@code max} that cannot stand alone. There it could as well be meant as outer,
   * and the two readings give different answers. Soufflé refuses it too.
   */
  private void refuseAmbiguous(List<Item> body, Set<String> given, Set<String> loose) {
    List<Item.Fold> folds =
        body.stream().filter(Item.Fold.class::isInstance).map(Item.Fold.class::cast).toList();
    for (Item.Fold fold : folds) {
      if (loose.isEmpty() || !fold.hasWitnesses()) {
        continue;
      }
      Set<String> taken = binding.taken(fold, given, body);
      Set<String> nested = witnesses(fold, taken, loose);
      nested.removeAll(binding.closure(taken, fold.body()));
      if (!nested.isEmpty()) {
        nested.removeAll(hoistedWitnesses(fold, taken, loose));
      }
      for (Item.Fold other : folds) {
        if (!nested.isEmpty() && !other.result().equals(fold.result())) {
          Set<String> passed = binding.taken(other, given, body);
          Set<String> bound = hoistedWitnesses(other, passed, loose);
          if (other.hasWitnesses()) {
            bound.addAll(witnesses(other, passed, loose));
          }
          nested.stream()
              .filter(bound::contains)
              .findFirst()
              .ifPresent(name -> findings.add(ambiguous(name, fold, other)));
        }
      }
    }
  }

  private Set<String> hoistedWitnesses(Item.Fold fold, Set<String> taken, Set<String> loose) {
    List<Item> copies = hoisted(fold, taken, Set.of(), loose, new HashSet<>());
    var bound = new LinkedHashSet<>(variables.surface(copies, List.of()).keySet());
    bound.retainAll(loose);
    return bound;
  }

  private static Diagnostic ambiguous(String variable, Item.Fold nesting, Item.Fold other) {
    String name = "`" + Names.written(variable) + "`";
    return Diagnostic.error(
            "ambiguous-witness",
            name + " could be a witness of this aggregate, or be given to it",
            nesting.span(),
            "a nested `min` or `max` in here uses " + name + " and the local variables around it")
        .label(other.span(), name + " is a witness of this aggregate")
        .help("bind " + name + " in a rule of its own, and read that relation here");
  }

  /** A state that is read at the aggregate's result cannot bind a variable for the aggregate. */
  private Set<String> readAtResult(Item.Fold fold, Set<String> given, List<Item> body) {
    var read = new LinkedHashSet<String>();
    for (Item item : body) {
      if (item instanceof Item.Read state && state.time().isPresent()) {
        read.addAll(variables.of(state.arguments()));
      }
    }
    if (!read.isEmpty()) {
      read.removeAll(binding.without(fold, given, body));
    }
    return read;
  }

  /** It adds to {@code cutoffs} the result of a {@code top} or {@code bottom} that it leaves. */
  private List<Item> expose(
      Item.Fold fold, Set<String> taken, Set<String> loose, Set<Expr.Variable> cutoffs) {
    Set<String> witnesses = witnesses(fold, taken, loose);
    boolean isCutoff = fold.fold().isCutoff();
    if (witnesses.isEmpty() && !isCutoff) {
      return List.of(fold);
    }
    Expr.Variable result =
        isCutoff ? Variables.rename(fold.result(), names::copyOf) : fold.result();
    // A loose variable that this aggregate cannot bind may yet be another's witness.
    Predicate<String> outer = name -> taken.contains(name) || loose.contains(name);
    var own = new HashMap<String, String>();
    var items = new ArrayList<Item>();
    items.add(
        variables.renameWithin(
            fold,
            result,
            name ->
                outer.test(name) && !witnesses.contains(name)
                    ? name
                    : own.computeIfAbsent(name, names::like)));
    // Only the copy's surface joins the body. Aggregates within it still count their own variables.
    Set<String> surface = variables.surface(fold.body(), fold.target().stream().toList()).keySet();
    Function<String, String> fresh =
        name -> surface.contains(name) ? names.copyOf(name) : names.like(name);
    var copied = new HashMap<String, String>();
    Item.Fold copy =
        variables.renameWithin(
            fold,
            fold.result(),
            name -> outer.test(name) ? name : copied.computeIfAbsent(name, fresh));
    items.addAll(copy.body());
    Expr value = copy.target().orElseThrow();
    if (isCutoff) {
      value = ((Expr.Call) value).arguments().getFirst();
      items.add(new Item.Test(Literal.Operator.EQUAL, fold.result(), value, fold.span()));
      cutoffs.add(result);
    }
    items.add(new Item.Test(fold.fold().witnessTest().orElseThrow(), value, result, fold.span()));
    return items;
  }

  private Set<String> witnesses(Item.Fold fold, Set<String> known, Set<String> loose) {
    Set<String> bound = binding.closure(known, fold.body());
    var found = new LinkedHashSet<>(bound);
    for (Item item : fold.body()) {
      if (item instanceof Item.Fold inner && inner.hasWitnesses()) {
        found.addAll(witnesses(inner, bound, loose));
      }
    }
    found.retainAll(loose);
    return found;
  }

  /**
   * Soufflé lets a witness reach out through any number of aggregates. That has a meaning when the
   * inner one takes none of their {@code locals}, and so could stand beside them.
   */
  private List<Item> hoisted(
      Item.Fold through,
      Set<String> taken,
      Set<String> locals,
      Set<String> loose,
      Set<Expr.Variable> cutoffs) {
    Set<String> between = binding.closure(taken, through.body());
    between.removeIf(name -> taken.contains(name) && !locals.contains(name));
    var copies = new ArrayList<Item>();
    for (Item item : through.body()) {
      if (item instanceof Item.Fold inner) {
        Set<String> passed = binding.taken(inner, taken, through.body());
        if (inner.hasWitnesses()
            && Collections.disjoint(passed, between)
            && !witnesses(inner, passed, loose).isEmpty()) {
          var result = Variables.rename(inner.result(), names::copyOf);
          copies.addAll(
              expose(variables.renameWithin(inner, result, name -> name), passed, loose, cutoffs));
        }
        copies.addAll(hoisted(inner, passed, between, loose, cutoffs));
      }
    }
    return copies;
  }
}
