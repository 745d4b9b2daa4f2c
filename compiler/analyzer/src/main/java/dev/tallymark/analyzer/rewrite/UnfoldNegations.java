package dev.tallymark.analyzer.rewrite;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.bound.Order;
import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.StreamClocks.Clock;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Negation;
import dev.tallymark.language.core.Literal.Point;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Replaces a negated relation by its rules, where each then searches a single relation that
 * changes. A union becomes a chain of negations, and a join loses the atoms that the candidate
 * implies. Shards can then search arrangements in place, where they would have built the relation.
 *
 * <p>Each new negation waits for the whole need of the one that was written.
 */
public final class UnfoldNegations {
  /** Each rule becomes a step that all surviving candidates must pass. */
  private static final int MAX_RULES = 4;

  private final Draft draft;
  private final Needs needs;
  private final Namespace names;
  private final Homes homes;
  private final Feeds feeds;
  private final Dependencies dependencies;
  private final StreamClocks streamClocks;
  private final Map<Point, Point> written;

  /** The relations with a use of a private column beneath them. Their rules stay at the depots. */
  private final Set<String> fromPrivateValues = new HashSet<>();

  private UnfoldNegations(Draft draft, Needs needs, Namespace names) {
    this.draft = draft;
    this.needs = needs;
    this.names = names;
    homes = draft.homes(needs, names);
    feeds = homes.feeds();
    dependencies = feeds.dependencies();
    streamClocks = new StreamClocks(dependencies, names);
    written = new HashMap<>(draft.written());
    for (List<String> component : dependencies.components()) {
      if (component.stream()
          .flatMap(name -> dependencies.rules(name).stream())
          .anyMatch(this::usesPrivateValues)) {
        fromPrivateValues.addAll(component);
      }
    }
  }

  /** {@code needs} is that of the program as it was written. */
  public static Draft apply(Draft draft, Needs needs, Namespace names) {
    if (draft.clauses().stream().noneMatch(clause -> negatesADerivedRelation(clause, names))) {
      return draft;
    }
    var pass = new UnfoldNegations(draft, needs, names);
    List<Clause> clauses = draft.clauses().stream().map(pass::rewrite).toList();
    return new Draft(clauses, draft.ranks(), pass.written);
  }

  private static boolean negatesADerivedRelation(Clause clause, Namespace names) {
    return Literals.atoms(clause.rule().body().stream().filter(Negation.class::isInstance).toList())
        .stream()
        .anyMatch(atom -> names.relation(atom.relation()).kind() instanceof Relation.Derived);
  }

  private Clause rewrite(Clause clause) {
    List<Literal> body = clause.rule().body();
    if (!negatesADerivedRelation(clause, names)
        || feeds.temporal(clause.rule().head().relation())
        || homes.local(body)) {
      return clause;
    }
    var rewritten = new ArrayList<Literal>();
    for (Literal literal : body) {
      List<Negation> chain = literal instanceof Negation whole ? chain(whole, body) : List.of();
      chain.forEach(link -> written.put(link, (Point) literal));
      rewritten.addAll(chain.isEmpty() ? List.of(literal) : chain);
    }
    return clause.part(clause.rule().head(), rewritten);
  }

  /** One negation for each rule of the negated relation, or none if it is better left alone. */
  private List<Negation> chain(Negation whole, List<Literal> around) {
    if (!(soleChangingAtom(whole.body()).orElse(null) instanceof Atom use)
        || !canUnfold(use.relation())) {
      return List.of();
    }
    List<Rule> rules = dependencies.rules(use.relation());
    List<Clock> clocks = streamClocks.in(around);
    // A plain selection is searched in place as it is.
    boolean isSelection =
        rules.size() == 1 && soleChangingAtom(rules.getFirst().body()).isPresent();
    if (isSelection || (rules.size() > 1 && !waitsAFixedTime(whole, clocks))) {
      return List.of();
    }
    var chain = new ArrayList<Negation>();
    for (Rule rule : rules) {
      Optional<List<Literal>> body =
          unfold(rule, use, whole.body())
              .map(unfolded -> ImpliedAtoms.drop(unfolded, whole.outer(), around))
              .filter(left -> soleChangingAtom(left).isPresent());
      if (body.isEmpty()) {
        return List.of();
      }
      chain.add(new Negation(whole.outer(), List.copyOf(body.get()), whole.span()));
    }
    // A candidate's likeliest witness is another fact of its own stream.
    chain.sort(Comparator.comparing(link -> !sharesAStream(streamClocks.in(link.body()), clocks)));
    return chain;
  }

  private boolean canUnfold(String relation) {
    List<Rule> rules = dependencies.rules(relation);
    return names.relation(relation).kind() instanceof Relation.Derived
        && !Steps.changesAState(relation)
        && rules.size() <= MAX_RULES
        && !fromPrivateValues.contains(relation)
        && !dependencies.recursive(
            dependencies.components().get(dependencies.componentOf(relation)))
        && rules.stream()
            .flatMap(rule -> rule.body().stream())
            .allMatch(literal -> literal instanceof Atom || literal instanceof Comparison);
  }

  /**
   * Witnesses of the later links are kept until the first link has been decided. That is a bounded
   * time only if the need is a constant past the candidate's clock.
   */
  private boolean waitsAFixedTime(Negation whole, List<Clock> clocks) {
    List<Wait> need = needs.need(draft.asWritten(whole));
    return clocks.stream()
        .anyMatch(clock -> need.stream().allMatch(wait -> isNear(wait, clock.time())));
  }

  private static boolean isNear(Wait wait, Term time) {
    return wait.through().stream()
        .anyMatch(through -> Order.excess(Linear.of(through), Linear.of(time)) != Order.UNBOUNDED);
  }

  /** The body with the rule's in place of the atom. Empty unless the head is distinct variables. */
  private Optional<List<Literal>> unfold(Rule rule, Atom use, List<Literal> body) {
    var image = new HashMap<Variable, Term>();
    for (int column = 0; column < use.arguments().size(); column++) {
      Term argument = use.arguments().get(column);
      // An equation between floats is not the same as a match: there are two zeros.
      if (!(rule.head().arguments().get(column) instanceof Variable variable)
          || variable.type() != argument.type()
          || variable.type() == Type.FLOAT
          || image.put(variable, argument) != null) {
        return Optional.empty();
      }
    }
    var renaming =
        Substitution.by(v -> image.computeIfAbsent(v, _ -> names.fresh(v.name(), v.type())));
    var unfolded = new ArrayList<>(renaming.body(rule.body()));
    body.stream().filter(literal -> !literal.equals(use)).forEach(unfolded::add);
    return Optional.of(unfolded);
  }

  private Optional<Atom> soleChangingAtom(List<Literal> body) {
    List<Literal> changing = body.stream().filter(literal -> !feeds.fixed(literal)).toList();
    return changing.size() == 1 && changing.getFirst() instanceof Atom atom
        ? Optional.of(atom)
        : Optional.empty();
  }

  private static boolean sharesAStream(List<Clock> some, List<Clock> others) {
    return some.stream()
        .anyMatch(one -> others.stream().anyMatch(other -> other.stream().equals(one.stream())));
  }

  /** A private column that a rule leaves open has a variable that occurs once. */
  private boolean usesPrivateValues(Rule rule) {
    var occurrences = new HashMap<Term, Integer>();
    var _ =
        Substitution.by(
                variable -> {
                  occurrences.merge(variable, 1, Integer::sum);
                  return variable;
                })
            .apply(rule);
    for (Atom atom : Literals.atoms(rule.body())) {
      List<Column> columns = names.relation(atom.relation()).columns();
      for (int i = 0; i < columns.size(); i++) {
        if (columns.get(i).role() == Column.Role.PRIVATE
            && occurrences.getOrDefault(atom.arguments().get(i), 0) != 1) {
          return true;
        }
      }
      if (fromPrivateValues.contains(atom.relation())) {
        return true;
      }
    }
    return false;
  }
}
