package dev.tallymark.language.rules;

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
        String deletes = state.deletes().name();
        rules.addAll(
            new StateOutputs(state.relation())
                .changes(rules.stream().anyMatch(rule -> rule.head().relation().equals(deletes))));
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
   * The same program for a version that begins after a time. Each of its states first inserts all
   * the tuples that hold, and then has only later changes.
   *
   * @param lifetimes by state, the longest that a tuple can hold after its last insertion
   */
  public static Program after(
      Program program, long start, Function<String, OptionalLong> lifetimes) {
    List<Relation> states =
        program.outputs().stream().map(program::relation).filter(StateOutput::is).toList();
    if (states.isEmpty()) {
      return program;
    }
    long first = StateOutput.firstChangeAfter(start);
    var rules = new ArrayList<Rule>();
    for (Rule rule : program.rules()) {
      rules.add(
          states.contains(program.relation(rule.head().relation())) ? later(rule, first) : rule);
    }
    states.forEach(
        one ->
            rules.add(
                new StateOutputs(StateOutput.tuplesOf(one))
                    .holding(first, lifetimes.apply(one.name()))));
    return new Program(
        program.schema(),
        program.relations(),
        List.copyOf(rules),
        program.outputs(),
        program.directives());
  }

  private static Rule later(Rule rule, long time) {
    List<Term> row = rule.head().arguments();
    var guard =
        new Literal.Comparison(Operator.GREATER, row.get(row.size() - 2), time(time), rule.span());
    return new Rule(rule.head(), with(rule.body(), guard), rule.span());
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
  private Rule holding(long time, OptionalLong lifetime) {
    List<Literal> body = holdsBefore(time(time + 1), true);
    if (lifetime.isPresent()) {
      Term inserted = ((Literal.Atom) body.getFirst()).arguments().getLast();
      Term earliest = time(time + 1 - lifetime.getAsLong());
      body =
          with(body, new Literal.Comparison(Operator.GREATER_OR_EQUAL, inserted, earliest, span));
    }
    return rule(time(time), StateOutput.INSERT, body);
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

  private static Term time(long millis) {
    return new Term.Numeric(millis, Type.TIME);
  }

  private static <T> List<T> with(List<T> some, T last) {
    return Stream.concat(some.stream(), Stream.of(last)).toList();
  }
}
