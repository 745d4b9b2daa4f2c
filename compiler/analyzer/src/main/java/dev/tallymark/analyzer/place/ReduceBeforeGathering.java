package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.ir.Printer;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.Feeds;
import dev.tallymark.analyzer.rewrite.Homes;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.analyzer.rewrite.Schedule;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Point;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Spares a point that must be gathered on one shard most of a stream, by a semi-join on all shards.
 *
 * <p>In {@code !{ inside(p, c, l), scan{parcel: c, at: u}, l < u }} only the scans of containers
 * matter. They are picked out where they lie by parcel, and only they go on to the one shard, with
 * the survivors of the rule's earlier points. If it can, it follows the containers of those
 * survivors alone: see {@link RecursionOnDemand}.
 */
final class ReduceBeforeGathering {
  private final Namespace names;
  private final List<Step> all;
  private final Homes homes;
  private final Feeds feeds;
  private final List<Step> steps = new ArrayList<>();
  private final ImpliedLimits limits;

  private ReduceBeforeGathering(List<Step> all, Homes homes, Namespace names) {
    this.names = names;
    this.all = all;
    this.homes = homes;
    feeds = homes.feeds();
    limits = new ImpliedLimits(all, names);
  }

  static List<Step> apply(List<Step> steps, LocalWork localWork, Namespace names) {
    Division division = Division.of(steps, localWork, names);
    var onShards = new HashSet<>(division.onShards());
    var pass = new ReduceBeforeGathering(steps, division.homes(), names);
    for (Step step : steps) {
      Step reduced =
          step instanceof Step.Decide decide
                  && onShards.contains(step)
                  && pass.gathersSurvivors(decide)
              ? pass.reduce(decide)
              : step;
      pass.steps.add(reduced);
    }
    return List.copyOf(pass.steps);
  }

  /** If the candidates are a whole stream themselves, there is little to be saved. */
  private boolean gathersSurvivors(Step.Decide decide) {
    var common = new HashSet<>(decide.point().outer());
    Steps.atoms(decide).stream()
        .filter(atom -> !feeds.fixed(atom))
        .forEach(atom -> common.retainAll(Variables.of(atom)));
    return common.isEmpty()
        && !feeds.recurses(decide.head().relation(), decide.point())
        && definitions(decide.candidate().relation()).stream()
            .allMatch(Step.Decide.class::isInstance);
  }

  private Step reduce(Step.Decide decide) {
    Point point = decide.point();
    List<Atom> atoms =
        point.body().stream()
            .flatMap(
                l ->
                    l instanceof Atom atom && !feeds.fixed(atom) ? Stream.of(atom) : Stream.empty())
            .toList();
    for (Atom broad : atoms) {
      for (Atom link : atoms) {
        if (homes.local(broad.relation())
            && !sharesASymbol(broad, point.outer())
            && sharesASymbol(link, point.outer())
            && sharesASymbol(broad, Variables.of(link))
            && onDemand(decide, broad, link).or(() -> forAll(decide, broad, link)).orElse(null)
                instanceof Step reduced) {
          return reduced;
        }
      }
    }
    return decide;
  }

  /**
   * The recursion runs twice, before the semi-join and after it, since its tuples can be far more
   * than its links. What a candidate asks for is sure to be there only once that candidate's own
   * need is met here too. That delays no answer, provided that it has waited for as much already.
   */
  private Optional<Step> onDemand(Step.Decide decide, Atom broad, Atom link) {
    if (!(decide.point() instanceof Literal.Negation)
        || !feeds.dependencies().components().contains(List.of(link.relation()))
        || !feeds.dependencies().recursive(List.of(link.relation()))) {
      return Optional.empty();
    }
    Atom candidate = decide.candidate();
    List<Wait> arrived = limits.needs().settle(List.of(candidate), Variables.of(candidate));
    if (!definitions(candidate.relation()).stream()
        .allMatch(earlier -> needOf((Step.Decide) earlier, candidate).containsAll(arrived))) {
      return Optional.empty();
    }
    var tests = new ArrayList<>(decide.point().body());
    tests.addAll(impliedLimits(decide, link, candidate));
    return RecursionOnDemand.of(definitions(link.relation()), link, candidate, tests)
        .map(
            recursion -> {
              Atom asked = recursion.addCopy(steps, names);
              Atom ends = declareEnds(decide, broad, link);
              steps.add(new Step.Join(ends, List.of(asked)));
              var body = new ArrayList<>(decide.point().body());
              body.set(body.indexOf(broad), semiJoin(decide, broad, ends));
              body.set(body.indexOf(link), recursion.addCopy(steps, names));
              var need = new LinkedHashSet<>(decide.need());
              need.addAll(arrived);
              return with(decide, body, List.copyOf(need));
            });
  }

  /** The closes that a survivor of this step has waited for, in the terms of a later use. */
  private static List<Wait> needOf(Step.Decide earlier, Atom survivor) {
    List<Term> head = earlier.head().arguments();
    var later =
        Substitution.by(
            v ->
                head.contains(v)
                    ? survivor.arguments().get(head.indexOf(v))
                    : new Variable(v.name() + "'", v.type()));
    var waits = new ArrayList<Wait>();
    for (Wait wait : earlier.need()) {
      if (wait instanceof Wait.Close(String stream, Wait.Every every, List<Term> through)) {
        waits.add(new Wait.Close(stream, every, later.terms(through)));
      }
    }
    return waits;
  }

  private Optional<Step> forAll(Step.Decide decide, Atom broad, Atom link) {
    return reducer(decide, broad, link)
        .map(
            reducer -> {
              var body = new ArrayList<>(decide.point().body());
              body.set(body.indexOf(broad), semiJoin(decide, broad, reducer));
              return with(decide, body, decide.need());
            });
  }

  private static Step with(Step.Decide decide, List<Literal> body, List<Wait> need) {
    Point point = Points.with(decide.point(), body);
    return new Step.Decide(
        decide.head(), decide.candidate(), point, decide.then(), need, decide.order());
  }

  /** A relation for the values by which the link meets the broad atom. */
  private Atom declareEnds(Step.Decide decide, Atom broad, Atom link) {
    return names.declare(
        link.relation() + "/ends", meeting(decide, broad, link), List.of(link), link.span());
  }

  private static Set<Variable> meeting(Step.Decide decide, Atom broad, Atom link) {
    Set<Variable> meeting = Variables.of(broad);
    for (Literal literal : decide.point().body()) {
      if (literal instanceof Comparison
          && !Collections.disjoint(Variables.of(literal), Variables.of(broad))) {
        meeting.addAll(Variables.of(literal));
      }
    }
    meeting.retainAll(Variables.of(link));
    return meeting;
  }

  private static boolean sharesASymbol(Atom atom, Collection<Variable> variables) {
    return Variables.of(atom).stream()
        .anyMatch(v -> v.type() == Type.SYMBOL && variables.contains(v));
  }

  /**
   * An atom that depots derive, and that holds for all the values by which the link meets the broad
   * atom. For a recursion it is what the rules give without their recursive atoms.
   */
  private Optional<Atom> reducer(Step.Decide decide, Atom broad, Atom link) {
    if (homes.local(link.relation())) {
      return Optional.of(link);
    }
    Set<Variable> meeting = meeting(decide, broad, link);
    var rules = new LinkedHashMap<String, Step.Join>();
    for (Step step : definitions(link.relation())) {
      if (!(step instanceof Step.Join(var head, var body))) {
        return Optional.empty();
      }
      var schedule = new Schedule(body);
      List<Literal> base =
          schedule.takeAll(
              l -> !(l instanceof Atom atom) || feeds.fixed(atom) || homes.local(atom.relation()));
      List<Term> values =
          meeting.stream().map(v -> head.arguments().get(link.arguments().indexOf(v))).toList();
      if (!homes.local(base) || !schedule.bound().containsAll(Variables.ofTerms(values))) {
        return Optional.empty();
      }
      var rule = new Step.Join(new Atom("", values, head.span()), List.copyOf(base));
      rules.putIfAbsent(shape(rule), rule);
    }
    Atom reducer = declareEnds(decide, broad, link);
    rules
        .values()
        .forEach(
            rule ->
                steps.add(Steps.withHead(rule, Steps.renamed(rule.head(), reducer.relation()))));
    return Optional.of(reducer);
  }

  /** The same for rules that differ only in their variables' names. */
  private static String shape(Step rule) {
    var numbered = new HashMap<Variable, Variable>();
    return Printer.print(
        Substitution.by(
                v ->
                    numbered.computeIfAbsent(
                        v, _ -> new Variable(v.type().name() + numbered.size(), v.type())))
            .apply(Steps.asRule(rule)));
  }

  /**
   * Derives the rows of the broad atom that the reducer has a partner for, and returns their atom.
   */
  private Atom semiJoin(Step.Decide decide, Atom broad, Atom reducer) {
    Point point = decide.point();
    var body = new ArrayList<Literal>(List.of(broad, reducer));
    Set<Variable> known = Variables.of(body);
    point.body().stream()
        .filter(l -> l instanceof Comparison && known.containsAll(Variables.of(l)))
        .forEach(body::add);
    body.addAll(impliedLimits(decide, broad, reducer));
    Set<Variable> used = Variables.of(point.body().stream().filter(l -> !l.equals(broad)).toList());
    used.addAll(Points.read(point));
    used.addAll(Points.counted(point));
    List<Variable> row = Variables.of(broad).stream().filter(used::contains).toList();
    Atom head = names.declare(broad.relation() + "/linked", row, body, decide.head().span());
    steps.add(new Step.Join(head, List.copyOf(body)));
    return head;
  }

  /** How late the times of one atom can be for a tuple of another, going by the whole point. */
  private List<Literal> impliedLimits(Step.Decide decide, Atom limited, Atom known) {
    var body = new ArrayList<>(decide.point().body());
    body.add(decide.candidate());
    return limits.of(body, limited, known);
  }

  private List<Step> definitions(String relation) {
    return all.stream().filter(step -> step.head().relation().equals(relation)).toList();
  }
}
