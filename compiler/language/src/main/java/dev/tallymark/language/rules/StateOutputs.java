package dev.tallymark.language.rules;

import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.StateOutput;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.declare.Declarations;
import dev.tallymark.language.declare.Signature;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Writes the rules of each {@link StateOutput}.
 *
 * <pre>
 * open(k, a, "insert") :- +open(k, a), !open(k) @ a.
 * open(k, a, "delete") :- -open(k, a), open(k) @ a, !+open(k, a).
 * </pre>
 */
public final class StateOutputs {
  private final Signature state;
  private final Span span;
  private final Names names = new Names();
  private final List<Term> tuple = new ArrayList<>();
  private final Variable at = new Variable(names.like(StateOutput.AT), Type.TIME);

  private StateOutputs(Relation relation) {
    state = new Signature(relation, List.of(), true);
    span = relation.span();
    relation.columns().forEach(one -> tuple.add(new Variable(names.like(one.name()), one.type())));
  }

  /** For a program whose outputs may name states, which are no relations so far. */
  public static Program expand(Program program, Declarations declarations) {
    var relations = new LinkedHashMap<>(program.relations());
    var rules = new ArrayList<>(program.rules());
    for (Signature state : declarations.all()) {
      if (state.isState() && program.outputs().contains(state.name())) {
        relations.put(state.name(), StateOutput.changesOf(state.relation()));
        var output = new StateOutputs(state.relation());
        rules.addAll(output.changes(output.hasDeletes(rules)));
      }
    }
    return new Program(
        program.schema(),
        Collections.unmodifiableMap(relations),
        List.copyOf(rules),
        program.outputs(),
        program.directives());
  }

  /**
   * The rule that inserts each tuple of a state's output that holds just after some date.
   *
   * @param dateOf gives that date for the tuple's columns
   * @param lifetime the longest that a tuple can hold after its last insertion
   */
  public static Rule holding(
      Program program, String output, Function<List<Term>, Term> dateOf, OptionalLong lifetime) {
    var rules = new StateOutputs(StateOutput.tuplesOf(program.relation(output)));
    return rules.holding(
        dateOf.apply(List.copyOf(rules.tuple)), rules.hasDeletes(program.rules()), lifetime);
  }

  private boolean hasDeletes(List<Rule> rules) {
    return rules.stream().anyMatch(rule -> rule.head().relation().equals(state.deletes().name()));
  }

  private List<Rule> changes(boolean hasDeletes) {
    Literal.Atom inserted = StateReads.change(state.inserts(), tuple, at, span);
    Rule insertion =
        rule(at, StateOutput.INSERT, List.of(inserted, none(holdsBefore(at, hasDeletes))));
    if (!hasDeletes) {
      return List.of(insertion);
    }
    List<Literal> deletion =
        with(holdsBefore(at, true), StateReads.change(state.deletes(), tuple, at, span));
    return List.of(
        insertion, rule(at, StateOutput.DELETE, with(deletion, none(List.of(inserted)))));
  }

  /**
   * It is read as if it had deletes, so that it waits for its time and is this version's to give.
   */
  private Rule holding(Term date, boolean hasDeletes, OptionalLong lifetime) {
    Term after = date instanceof Term.Numeric ? plus(date, 1) : at;
    List<Literal> body = holdsBefore(after, true);
    Term inserted = ((Literal.Atom) body.getFirst()).arguments().getLast();
    if (!hasDeletes) {
      body = body.subList(0, body.size() - 1); // That negation would read nothing.
    }
    if (after.equals(at)) {
      body = with(body, new Literal.Comparison(Operator.EQUAL, at, plus(date, 1), span));
    }
    if (lifetime.isPresent()) {
      Term earliest = plus(after, -lifetime.getAsLong());
      body =
          with(body, new Literal.Comparison(Operator.GREATER_OR_EQUAL, inserted, earliest, span));
    }
    return rule(plus(after, -1), StateOutput.INSERT, body);
  }

  private List<Literal> holdsBefore(Term time, boolean hasDeletes) {
    return new StateReads(hasDeletes ? Set.of(state.name()) : Set.of(), names)
        .lower(state, tuple, time, span);
  }

  private Literal none(List<Literal> body) {
    return new Literal.Negation(
        with(tuple, at).stream().map(Variable.class::cast).toList(), List.copyOf(body), span);
  }

  private Rule rule(Term time, String change, List<Literal> body) {
    return new Rule(
        new Literal.Atom(state.name(), with(with(tuple, time), new Term.Symbol(change)), span),
        List.copyOf(body),
        span);
  }

  private static Term plus(Term time, long millis) {
    return time instanceof Term.Numeric(long value, _)
        ? new Term.Numeric(value + millis, Type.TIME)
        : new Term.Call(
            Functor.ADD, List.of(time, new Term.Numeric(millis, Type.NUMBER)), Type.TIME);
  }

  private static <T> List<T> with(List<T> some, T last) {
    return Stream.concat(some.stream(), Stream.of(last)).toList();
  }
}
