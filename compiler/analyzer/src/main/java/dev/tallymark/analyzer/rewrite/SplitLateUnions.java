package dev.tallymark.analyzer.rewrite;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Negation;
import dev.tallymark.language.core.Literal.Point;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.rules.LateUnions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Has rules read a stream and its late facts apart, where they read {@linkplain LateUnions the
 * union}. Shards then search both streams in place, and no program keeps a copy of the union.
 *
 * <p>A rule gets one copy for each way to choose between punctual and late facts, and a negation
 * becomes one for each. A selection from a union is split as the union is. So the rules for
 * punctual facts are those of the program with no lateness, and get the same operators.
 */
public final class SplitLateUnions {
  /** Each split atom doubles the copies of its rule. */
  private static final int MAX_SPLIT_IN_A_JOIN = 3;

  private static final int MAX_SPLIT_WITH_A_NEGATION = 2;

  /** What can stand for an atom, for the punctual or for the late facts beneath it. */
  private record Parts(
      Function<Atom, List<Literal>> punctual, Function<Atom, List<Literal>> late) {}

  private final Needs needs;
  private final Feeds feeds;
  private final Namespace names;
  private final boolean keepsWaitsWhole;
  private final NarrowLateUnions narrowing;
  private final List<Rule> rules = new ArrayList<>();
  private final Map<String, Parts> parts = new HashMap<>();

  /** The relations whose tuples each follow from one fact, and those of late facts among them. */
  private final Set<String> selections = new HashSet<>();

  private final Set<String> lateSelections = new HashSet<>();

  private SplitLateUnions(Needs needs, Feeds feeds, Namespace names, boolean keepsWaitsWhole) {
    this.keepsWaitsWhole = keepsWaitsWhole;
    this.feeds = feeds;
    this.needs = needs;
    this.names = names;
    narrowing = new NarrowLateUnions(needs.dependencies(), names, rules::add);
  }

  /**
   * Of the negations that one becomes, the last keeps its span, and so its whole need.
   *
   * @param keepsWaitsWhole leaves each rule's own negation one step, which can take a wait over
   */
  public static Program apply(Program program, Needs needs, boolean keepsWaitsWhole) {
    var names = new Namespace(program);
    // These two would no longer find their patterns afterwards.
    List<Clause> clauses =
        program.rules().stream().map(rule -> new Clause(rule, rule, Optional.empty())).toList();
    Draft aligned = AlignWindows.apply(new Draft(clauses, List.of(), Map.of()), names);
    Feeds feeds = Feeds.of(NegateZeroCounts.apply(aligned).program(names));
    Dependencies dependencies = feeds.dependencies();
    var pass = new SplitLateUnions(needs, feeds, names, keepsWaitsWhole);
    for (List<String> component : dependencies.components()) {
      component.forEach(relation -> pass.add(relation, dependencies.rules(relation)));
    }
    Program split = names.program(List.copyOf(pass.rules));
    return new Program(
        split.schema(), split.relations(), split.rules(), split.outputs(), program.directives());
  }

  private void add(String relation, List<Rule> written) {
    List<Rule> copies = written.stream().flatMap(rule -> copiesOf(rule).stream()).toList();
    rules.addAll(copies);
    // The changes of a state are compacted, which they can be only as a whole.
    if (copies.isEmpty()
        || relation.startsWith("+")
        || relation.startsWith("-")
        || !copies.stream().allMatch(this::selects)) {
      return;
    }
    Map<Boolean, List<Rule>> byLateness =
        copies.stream().collect(Collectors.groupingBy(this::isLate));
    selections.add(relation);
    if (byLateness.get(false) instanceof List<Rule> punctual
        && byLateness.get(true) instanceof List<Rule> late) {
      parts.put(relation, new Parts(partOf(punctual, false), partOf(late, true)));
    }
  }

  private List<Rule> copiesOf(Rule rule) {
    var body = new ArrayList<Literal>();
    var lateLinks = new ArrayList<Literal>();
    int mostSplit = MAX_SPLIT_IN_A_JOIN;
    for (Literal literal : rule.body()) {
      if (!(literal instanceof Point point) || needs.timeless(point)) {
        body.add(literal);
      } else if (point instanceof Negation negation
          && !keepsWaitsWhole
          && waitsABoundedTime(negation, rule.body())) {
        List<Literal> chain = chainOf(withJoinUnfolded(negation, rule.body()));
        body.add(chain.getFirst());
        lateLinks.addAll(chain.subList(1, chain.size()));
        mostSplit = Math.min(mostSplit, MAX_SPLIT_WITH_A_NEGATION);
      } else {
        // Such a point keeps rows of its own, which each copy of the rule would keep again.
        body.add(unsplit(point));
        mostSplit = 0;
      }
    }
    body.addAll(lateLinks);
    List<List<Literal>> bodies =
        unionsIn(body) <= mostSplit
            ? choices(body)
            : List.of(narrowing.apply(body, usedAfterTheBody(rule), _ -> true));
    return bodies.stream().map(one -> new Rule(rule.head(), one, rule.span())).toList();
  }

  private Set<Variable> usedAfterTheBody(Rule rule) {
    List<Literal> waits =
        rule.body().stream().filter(one -> one instanceof Point && !feeds.fixed(one)).toList();
    Set<Variable> used = Variables.of(rule.head());
    used.addAll(ColumnsForChanges.in(rule.body(), waits, feeds, names));
    return used;
  }

  private List<Literal> chainOf(Negation whole) {
    if (unionsIn(whole.body()) > MAX_SPLIT_WITH_A_NEGATION) {
      return List.of(unsplit(whole));
    }
    Span span = whole.span();
    var chain = new ArrayList<Literal>();
    List<List<Literal>> bodies = choices(withInnerPointsRewritten(whole.body()));
    for (List<Literal> body : bodies.subList(0, bodies.size() - 1)) {
      chain.add(
          new Negation(whole.outer(), body, new Span(span.source(), span.start(), span.end())));
    }
    chain.add(new Negation(whole.outer(), bodies.getLast(), span));
    return chain;
  }

  /** An aggregate must see the union, since a punctual and a late fact may give one binding. */
  private Literal unsplit(Point point) {
    Set<Variable> used = Points.read(point);
    used.addAll(Points.counted(point));
    return Points.with(
        point,
        narrowing.apply(withInnerPointsRewritten(point.body()), used, point.outer()::contains));
  }

  private List<Literal> withInnerPointsRewritten(List<Literal> body) {
    return body.stream()
        .flatMap(
            literal ->
                switch (literal) {
                  case Negation negation -> chainOf(negation).stream();
                  case Point point -> Stream.of(unsplit(point));
                  default -> Stream.of(literal);
                })
        .toList();
  }

  /** The first has only punctual facts. */
  private List<List<Literal>> choices(List<Literal> body) {
    List<List<Literal>> bodies = List.of(List.of());
    for (Literal literal : body) {
      List<List<Literal>> endings =
          literal instanceof Atom atom
                  && parts.get(atom.relation()) instanceof Parts(var punctual, var late)
              ? List.of(punctual.apply(atom), late.apply(atom))
              : List.of(List.of(literal));
      bodies =
          bodies.stream()
              .flatMap(
                  start ->
                      endings.stream()
                          .map(end -> Stream.concat(start.stream(), end.stream()).toList()))
              .toList();
    }
    return bodies;
  }

  /**
   * In {@code scan(p, t), !seen_again(p, t)}, the negated join has one atom that can still fail.
   */
  private Negation withJoinUnfolded(Negation whole, List<Literal> around) {
    if (!(soleChangingAtom(whole.body()).orElse(null) instanceof Atom use)) {
      return whole;
    }
    List<Rule> own = needs.dependencies().rules(use.relation());
    if (own.size() != 1
        || !Literals.points(own.getFirst().body()).isEmpty()
        || unionsIn(own.getFirst().body()) == 0
        || parts.containsKey(use.relation())
        || !NarrowLateUnions.canInline(own.getFirst())) {
      return whole;
    }
    var body = new ArrayList<>(narrowing.inlined(own.getFirst(), use));
    whole.body().stream().filter(other -> !other.equals(use)).forEach(body::add);
    List<Literal> left = ImpliedAtoms.drop(body, whole.outer(), around);
    return soleChangingAtom(left).isPresent() ? (Negation) Points.with(whole, left) : whole;
  }

  /**
   * The late witnesses are kept until the punctual ones have been searched. That is a bounded time
   * only if the need is within a constant of the candidate's clock.
   */
  private boolean waitsABoundedTime(Negation negation, List<Literal> body) {
    List<Wait> need = needs.need(negation);
    List<Literal> facts =
        body.stream().filter(one -> one instanceof Atom && !needs.timeless(one)).toList();
    for (Literal fact : facts) {
      for (Variable time : Variables.of(fact)) {
        if (Linear.isInteger(time.type())
            && needs.settle(List.of(fact), Set.of(time)).stream()
                .noneMatch(wait -> wait.through().isEmpty())
            && need.stream().allMatch(wait -> isNear(wait, time, body))) {
          return true;
        }
      }
    }
    return facts.isEmpty();
  }

  private boolean isNear(Wait wait, Variable time, List<Literal> body) {
    return wait.through().stream()
        .anyMatch(
            end ->
                Variables.of(end).isEmpty()
                    || Variables.ofTerms(needs.upperBounds(body, Set.of(time), end))
                        .contains(time));
  }

  private Function<Atom, List<Literal>> partOf(List<Rule> own, boolean isLate) {
    String whole = own.getFirst().head().relation();
    if (narrowing.isPlainUnion(whole) && own.size() == 1) {
      return use -> narrowing.inlined(own.getFirst(), use);
    }
    String part = names.declareLike(whole + (isLate ? "/late" : "/punctual"), whole);
    own.forEach(
        rule -> rules.add(new Rule(Steps.renamed(rule.head(), part), rule.body(), rule.span())));
    selections.add(part);
    if (isLate) {
      lateSelections.add(part);
    }
    return use -> List.of(Steps.renamed(use, part));
  }

  private boolean selects(Rule rule) {
    return soleChangingAtom(rule.body())
        .filter(atom -> names.isStream(atom.relation()) || selections.contains(atom.relation()))
        .isPresent();
  }

  private boolean isLate(Rule selection) {
    Atom atom = soleChangingAtom(selection.body()).orElseThrow();
    return lateSelections.contains(atom.relation())
        || LateUnions.ownClock(atom, names.schema()).isPresent();
  }

  private long unionsIn(List<Literal> body) {
    return body.stream()
        .filter(one -> one instanceof Atom atom && parts.containsKey(atom.relation()))
        .count();
  }

  private Optional<Atom> soleChangingAtom(List<Literal> body) {
    List<Literal> changing = body.stream().filter(this::changes).toList();
    return changing.size() == 1 && changing.getFirst() instanceof Atom atom
        ? Optional.of(atom)
        : Optional.empty();
  }

  private boolean changes(Literal literal) {
    return Literals.atoms(List.of(literal)).stream()
        .map(Atom::relation)
        .anyMatch(
            name -> !needs.timeless(name) || selections.contains(name) || LateUnions.isUnion(name));
  }
}
