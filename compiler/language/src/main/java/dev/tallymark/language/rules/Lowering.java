package dev.tallymark.language.rules;

import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.declare.Signature;
import dev.tallymark.language.syntax.Expr;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The last pass: a scoped and typed draft becomes a rule.
 *
 * @param relations the program's, to which the ticks that the rule reads are added
 */
record Lowering(
    Terms terms,
    Variables variables,
    StateReads states,
    Names names,
    Map<String, Relation> relations) {

  Rule lower(Draft draft) {
    Item.Read read = draft.head();
    Signature signature = read.signature();
    List<Term> arguments = arguments(read);
    Literal.Atom head =
        switch (draft.effect()) {
          case DERIVE -> new Literal.Atom(signature.name(), arguments, read.span());
          case INSERT -> StateReads.change(signature.inserts(), arguments, time(read), read.span());
          case DELETE -> StateReads.change(signature.deletes(), arguments, time(read), read.span());
        };
    return new Rule(head, body(draft.body(), Map.of()), draft.span());
  }

  private List<Literal> body(List<Item> body, Map<String, Expr.Variable> outer) {
    var visible = new HashMap<>(variables.surface(body, List.of()));
    visible.putAll(outer);
    var literals = new ArrayList<Literal>();
    for (Item item : body) {
      switch (item) {
        case Item.Read read -> read(read, literals);
        case Item.Test test -> {
          Term left = terms.of(test.left());
          Term right = terms.of(test.right());
          if (!namesResult(test, body)) {
            literals.add(new Literal.Comparison(test.operator(), left, right, test.span()));
          }
        }
        case Item.Each each -> {
          List<Term> bounds = each.bounds().stream().map(terms::of).toList();
          literals.add(
              new Literal.Range(
                  terms.of(each.value()),
                  bounds.get(0),
                  bounds.get(1),
                  bounds.stream().skip(2).findFirst(),
                  each.span()));
        }
        case Item.Absent absent -> {
          var taken = taken(absent, visible);
          literals.add(
              new Literal.Negation(
                  typed(taken.values().stream()), body(absent.body(), taken), absent.span()));
        }
        case Item.Fold fold -> literals.add(aggregate(fold, taken(fold, visible)));
      }
    }
    return List.copyOf(literals);
  }

  /** Scoping has made {@code n = count : ...} into {@code n = n}. */
  private static boolean namesResult(Item.Test test, List<Item> body) {
    return test.operator() == Literal.Operator.EQUAL
        && test.left() instanceof Expr.Variable left
        && test.right() instanceof Expr.Variable right
        && left.name().equals(right.name())
        && body.stream()
            .anyMatch(item -> item instanceof Item.Fold fold && fold.result().equals(right));
  }

  private Map<String, Expr.Variable> taken(Item point, Map<String, Expr.Variable> visible) {
    var taken = new LinkedHashMap<String, Expr.Variable>();
    for (String name : variables.within(point)) {
      Expr.Variable variable = visible.get(name);
      if (variable != null) {
        taken.put(name, variable);
      }
    }
    return taken;
  }

  private Literal aggregate(Item.Fold fold, Map<String, Expr.Variable> taken) {
    var over =
        variables.surface(fold.body(), List.of()).values().stream()
            .filter(v -> !taken.containsKey(v.name()) && !Names.isCopy(v.name()))
            .filter(v -> fold.wildcardsCount() || !Names.isWildcard(v.name()));
    Optional<Term> target = fold.target().map(terms::of);
    if (fold.fold() == Literal.Fold.COUNT && target.isPresent()) {
      return distinctCount(fold, target.get(), taken);
    }
    if (fold.fold().isCutoff()) {
      Set<String> ranked = variables.of(fold.target().stream().toList());
      over =
          variables.surface(fold.body(), List.of()).values().stream()
              .filter(v -> !taken.containsKey(v.name()) && ranked.contains(v.name()));
    }
    if (fold.fold() == Literal.Fold.MEAN) {
      target =
          target.map(
              t ->
                  t.type() == Type.FLOAT
                      ? t
                      : new Term.Call(Functor.TO_FLOAT, List.of(t), Type.FLOAT));
    }
    return new Literal.Aggregate(
        terms.of(fold.result()),
        fold.fold(),
        target,
        typed(over),
        typed(taken.values().stream()),
        body(fold.body(), taken),
        fold.span());
  }

  /** It ranges over the values of its expression alone. The other variables only have to exist. */
  private Literal distinctCount(Item.Fold fold, Term counted, Map<String, Expr.Variable> taken) {
    var body = new ArrayList<>(body(fold.body(), taken));
    Term.Variable value;
    if (counted instanceof Term.Variable local && !taken.containsKey(local.name())) {
      value = local;
    } else {
      value = new Term.Variable(names.like("value"), counted.type());
      body.add(new Literal.Comparison(Literal.Operator.EQUAL, value, counted, fold.span()));
    }
    return new Literal.Aggregate(
        terms.of(fold.result()),
        Literal.Fold.COUNT,
        Optional.empty(),
        List.of(value),
        typed(taken.values().stream()),
        List.copyOf(body),
        fold.span());
  }

  private List<Term.Variable> typed(Stream<Expr.Variable> untyped) {
    return untyped.map(terms::of).toList();
  }

  private void read(Item.Read read, List<Literal> literals) {
    Signature signature = read.signature();
    List<Term> arguments =
        arguments(read).stream().map(a -> simple(a, read.span(), literals)).toList();
    if (signature.isState()) {
      literals.addAll(
          states.lower(
              signature, arguments, simple(time(read), read.span(), literals), read.span()));
    } else if (signature.relation().isReference()) {
      literals.addAll(
          states.lower(
              Reference.of(signature.relation()),
              arguments,
              simple(time(read), read.span(), literals),
              read.span()));
    } else {
      relations.putIfAbsent(signature.name(), signature.relation());
      literals.add(new Literal.Atom(signature.name(), arguments, read.span()));
    }
  }

  /** The term if it is a variable or a constant, and otherwise a variable that equals it. */
  private Term simple(Term term, Span span, List<Literal> literals) {
    if (!(term instanceof Term.Call)) {
      return term;
    }
    var value = new Term.Variable(names.like("value"), term.type());
    literals.add(new Literal.Comparison(Literal.Operator.EQUAL, value, term, span));
    return value;
  }

  private List<Term> arguments(Item.Read read) {
    List<Column> columns = read.signature().relation().columns();
    return IntStream.range(0, columns.size())
        .mapToObj(i -> terms.inColumn(read.arguments().get(i), columns.get(i).type()))
        .toList();
  }

  private Term time(Item.Read read) {
    return terms.inColumn(read.time().orElseThrow(), Type.TIME);
  }
}
