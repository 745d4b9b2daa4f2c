package dev.tallymark.tally.why;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/**
 * How far a body gets before it has to wait. The first phase of a body is its positive part, whose
 * bindings are its candidates. Each later phase adds the aggregates that can then be computed.
 *
 * @param body all that holds so far, without the negations
 * @param key the public variables on which the rest of the body depends. Each phase's key begins
 *     with that of the phase before.
 * @param negations those that can be tested now, and could not before
 * @param next what the next phase adds. It is empty for the last.
 * @param exact false if the rest also depends on private or withheld values, so that bindings with
 *     one key may have different fates
 */
record Phase(
    List<Literal> body,
    List<Variable> key,
    List<Literal.Negation> negations,
    List<Literal> next,
    boolean exact) {

  /**
   * The first key also has those of {@code shown} that the first phase binds.
   *
   * @param inLayers whether the relations that wait show their own candidates, so that their
   *     finished rows count as positive ones
   */
  static List<Phase> of(
      Subject subject,
      List<Literal> whole,
      Set<Variable> shown,
      Set<Variable> withheld,
      boolean inLayers) {
    var secrets = new HashSet<>(subject.privateVariables(whole));
    secrets.addAll(withheld);
    var rest = new ArrayList<>(whole);
    var body = new ArrayList<Literal>();
    var bound = new LinkedHashSet<Variable>();
    var key = new LinkedHashSet<Variable>();
    var phases = new ArrayList<Phase>();
    List<Literal> added = take(positiveAtoms(subject, whole, inLayers), rest, bound);
    do {
      body.addAll(added);
      var used = new HashSet<>(Variables.of(rest));
      used.addAll(phases.isEmpty() ? shown : Set.of());
      bound.stream().filter(used::contains).forEach(key::add);
      List<Literal.Negation> negations =
          rest.stream()
              .filter(literal -> literal instanceof Literal.Negation)
              .map(Literal.Negation.class::cast)
              .filter(negation -> bound.containsAll(negation.outer()))
              .toList();
      rest.removeAll(negations);
      List<Variable> open = key.stream().filter(it -> !secrets.contains(it)).toList();
      List<Literal> ready = ready(rest, bound);
      added = ready.isEmpty() ? List.of() : take(ready, rest, bound);
      phases.add(new Phase(List.copyOf(body), open, negations, added, open.size() == key.size()));
    } while (!added.isEmpty());
    return phases;
  }

  /**
   * With the windows between its times that follow from the whole body, and not from its own part.
   * A candidate outside them can give no row, and the search for one would read all of history.
   */
  Phase withinWindowsOf(Subject subject, List<Literal> whole) {
    List<Literal> narrow = Subject.join(body, windowsFor(subject, body, whole));
    // The search for what the next phase adds must end too, since that shows whether it fails.
    List<Literal> narrowNext =
        isFollowedByAtoms()
            ? Subject.join(next, windowsFor(subject, Subject.join(narrow, next), whole))
            : next;
    return new Phase(List.copyOf(narrow), key, negations, List.copyOf(narrowNext), exact);
  }

  private static List<Literal> windowsFor(
      Subject subject, List<Literal> body, List<Literal> whole) {
    Set<Variable> secrets = subject.privateVariables(whole);
    List<Variable> times =
        Variables.of(body.stream().filter(Literal.Atom.class::isInstance).toList()).stream()
            .filter(it -> it.type() == Type.TIME && !secrets.contains(it))
            .toList();
    var windows = new ArrayList<Literal>();
    for (Variable one : times) {
      for (Variable other : times) {
        // With a bound on one side alone, the other time could be so large that the sum wraps.
        if (mostAfter(subject, body, one, other).isEmpty()
            && mostAfter(subject, whole, other, one).isPresent()) {
          mostAfter(subject, whole, one, other).stream()
              .mapToObj(most -> Linear.of(other).plus(most).toTerm())
              .map(
                  end ->
                      new Literal.Comparison(
                          Literal.Operator.LESS_OR_EQUAL, one, end, Span.NOWHERE))
              .forEach(windows::add);
        }
      }
    }
    return windows;
  }

  /** By how much one time can be after another in a body. Empty if no bound is known. */
  private static OptionalLong mostAfter(
      Subject subject, List<Literal> body, Variable one, Variable other) {
    return subject.needs().upperBounds(body, Set.of(other), one).stream()
        .map(bound -> Linear.of(bound).minus(Linear.of(other)))
        .filter(Linear::isConstant)
        .mapToLong(Linear::constant)
        .min();
  }

  /** It holds once what the next phase adds has turned out not to. */
  Literal.Negation failure() {
    var known = new LinkedHashSet<>(Variables.of(next));
    known.retainAll(Variables.of(body));
    return new Literal.Negation(List.copyOf(known), next, Span.NOWHERE);
  }

  /** The variables that say which closes a binding waits for. */
  Set<Variable> awaitedBy(Subject subject) {
    var variables = new HashSet<Variable>();
    for (Literal point : Subject.join(negations, List.of(failure()))) {
      for (Wait wait : subject.needs().need((Literal.Point) point)) {
        variables.addAll(Variables.ofTerms(wait.through()));
        if (wait instanceof Wait.Close(_, Wait.One(var depot), _)) {
          variables.addAll(Variables.of(depot));
        } else if (wait instanceof Wait.Close(_, Wait.Group group, _)) {
          variables.addAll(Variables.of(group.body()));
        }
      }
    }
    return variables;
  }

  /** Whether the next phase can have several bindings for one of this phase, at different times. */
  boolean isFollowedByAtoms() {
    return next.stream().anyMatch(Literal.Atom.class::isInstance);
  }

  /** Whether the next phase adds only counts that nothing tests, if anything. */
  boolean cannotFailNext() {
    var bound = new HashSet<>(Variables.of(body));
    return next.stream()
        .allMatch(
            literal ->
                literal instanceof Literal.Aggregate count
                    && count.fold() == Literal.Fold.COUNT
                    && bound.add(count.result()));
  }

  /** Whether the next phase has at most one binding for each of this phase. */
  boolean hasOneSuccessor() {
    return !isFollowedByAtoms() && next.stream().noneMatch(Literal.Range.class::isInstance);
  }

  private static List<Literal> positiveAtoms(
      Subject subject, List<Literal> body, boolean inLayers) {
    return body.stream()
        .filter(
            literal ->
                literal instanceof Literal.Atom atom
                    && (inLayers || !subject.mayBeUndecided(atom.relation())))
        .toList();
  }

  private static List<Literal> ready(List<Literal> rest, Set<Variable> bound) {
    List<Literal> aggregates =
        rest.stream()
            .filter(it -> it instanceof Literal.Aggregate one && bound.containsAll(one.outer()))
            .toList();
    return aggregates.isEmpty()
        ? rest.stream().filter(Literal.Atom.class::isInstance).toList()
        : aggregates;
  }

  /** Takes these out of the rest, with all the comparisons that can then be evaluated. */
  private static List<Literal> take(List<Literal> first, List<Literal> rest, Set<Variable> bound) {
    var taken = new ArrayList<>(first);
    rest.removeAll(first);
    bound.addAll(Variables.of(first));
    var results = new HashSet<Variable>();
    for (Literal literal : rest) {
      if (literal instanceof Literal.Aggregate aggregate) {
        results.add(aggregate.result());
      }
    }
    for (int before = -1; before != taken.size(); ) {
      before = taken.size();
      for (Literal literal : List.copyOf(rest)) {
        if ((literal instanceof Literal.Comparison || literal instanceof Literal.Range)
            && Variables.of(literal).stream().noneMatch(results::contains)
            && Subject.isReady(literal, bound)) {
          taken.add(literal);
          rest.remove(literal);
          bound.addAll(Variables.of(literal));
        }
      }
    }
    return List.copyOf(taken);
  }
}
