package dev.tallymark.analyzer.place;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.Compaction;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.rewrite.Feeds;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.Narrowness;
import dev.tallymark.analyzer.rewrite.Schedule;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Leaves the links of a gathered recursion on the shards that own their keys, if it follows only a
 * few of them. Its home shard requests each key that it reaches. A further, last stage joins the
 * requests with the arrangement, and sends the links that it finds, now or later, back home.
 *
 * <p>That is the only cycle in a plan. Requests follow from a stage's tuples by joins alone, so the
 * stage can wait with each cut until all of them have been answered: see {@link Plan#linkStage}.
 */
final class FetchLinks {
  private final List<Outline> outlines;
  private final Map<String, ArrangementSpec> specs;
  private final Namespace names;
  private final List<Step> all;
  private final Feeds feeds;
  private final ImpliedLimits limits;
  private final Set<String> sparse = new HashSet<>();
  private final Outline owners = new Outline();

  private FetchLinks(
      List<Outline> outlines,
      List<Step> ambient,
      Map<String, ArrangementSpec> specs,
      Namespace names) {
    this.outlines = outlines;
    this.specs = specs;
    this.names = names;
    all =
        Stream.concat(ambient.stream(), outlines.stream().flatMap(one -> one.steps.stream()))
            .toList();
    feeds = Feeds.of(Steps.program(all, names));
    limits = new ImpliedLimits(all, names);
  }

  /**
   * Returns the arranged tables, none of which is gathered any more. Empty if the outlines stay as
   * they are.
   */
  static Optional<Map<String, ArrangementSpec>> apply(
      List<Outline> outlines,
      List<Step> ambient,
      Map<String, ArrangementSpec> specs,
      Layout.Fleet layout,
      Namespace names) {
    if (specs.values().stream().allMatch(spec -> spec.home().isEmpty())) {
      return Optional.empty();
    }
    var pass = new FetchLinks(outlines, ambient, specs, names);
    pass.findSparseRelations(layout.localWork().offloads());
    if (!pass.isPossible()) {
      return Optional.empty();
    }
    pass.rewrite();
    ChooseHome.apply(outlines, layout.shards());
    var spread = new HashMap<>(specs);
    spread.replaceAll((_, spec) -> spec.spread());
    return Optional.of(spread);
  }

  /**
   * Narrow selections, and all that is joined with one. Survivors of a negation may be many, and
   * then their links travel twice more. So they count only in a plan that is made to share the
   * store.
   */
  private void findSparseRelations(boolean withSurvivors) {
    var narrowness = new Narrowness(feeds, names);
    Map<String, List<Step>> byHead =
        all.stream().collect(Collectors.groupingBy(step -> step.head().relation()));
    for (List<String> component : feeds.dependencies().components()) {
      String first = component.getFirst();
      if (byHead.containsKey(first) && feeds.feed(first) == Feeds.Feed.STREAMS) {
        sparse.addAll(component);
        if (!narrowness.isNarrow(first)
            && !component.stream()
                .flatMap(name -> requireNonNull(byHead.get(name)).stream())
                .allMatch(step -> (withSurvivors && isNegation(step)) || readsSparse(step))) {
          component.forEach(sparse::remove);
        }
      }
    }
  }

  private static boolean isNegation(Step step) {
    return step instanceof Step.Decide decide && decide.point() instanceof Literal.Negation;
  }

  private boolean readsSparse(Step step) {
    return step instanceof Step.Join
        && Steps.inputs(step).stream().anyMatch(one -> sparse.contains(one) && !isGathered(one));
  }

  /**
   * A tick can pass without a cut. A copy of a link might outstay an {@code offsite} limit, and no
   * purge would reach a copy of a reference's row.
   */
  private boolean isPossible() {
    return specs.values().stream()
            .noneMatch(spec -> spec.home().isPresent() && names.schema().isReference(spec.stream()))
        && all.stream()
            .flatMap(step -> Steps.inputs(step).stream())
            .map(input -> names.relation(input).kind())
            .noneMatch(
                kind ->
                    kind instanceof Relation.Tick
                        || (kind instanceof Relation.Stream stream && stream.offsite().isPresent()))
        && outlines.stream().filter(this::gathers).allMatch(this::canFetch);
  }

  private boolean canFetch(Outline home) {
    return home.compactions.stream().allMatch(Compaction.Recent.class::isInstance)
        && home.received.stream().filter(specs::containsKey).allMatch(this::isGathered)
        && home.sends.stream().noneMatch(send -> isGathered(send.relation()))
        && home.steps.stream().allMatch(step -> linksIn(step).isEmpty() || canFetch(step, home));
  }

  private boolean canFetch(Step step, Outline home) {
    List<Atom> links = linksIn(step);
    return links.size() == 1
        && step instanceof Step.Join join
        && readsSparse(join)
        && keyOf(links.getFirst()) instanceof Variable key
        && Variables.of(before(links.getFirst(), join)).contains(key)
        && followsByJoinsAlone(step, home, new HashSet<>());
  }

  private boolean followsByJoinsAlone(Step step, Outline home, Set<Step> seen) {
    List<String> inputs = Steps.inputs(step);
    return !seen.add(step)
        || (step instanceof Step.Join
            && inputs.stream().noneMatch(input -> feeds.feed(input) == Feeds.Feed.DECISIONS)
            && home.steps.stream()
                .filter(earlier -> inputs.contains(earlier.head().relation()))
                .allMatch(earlier -> followsByJoinsAlone(earlier, home, seen)));
  }

  private void rewrite() {
    // The cut that a shard has finished in its first stage says how far it has the links.
    if (gathers(outlines.get(1))) {
      Outline.insertFirstStage(outlines);
    }
    for (int stage = 2; stage < outlines.size(); stage++) {
      for (String table : List.copyOf(outlines.get(stage).received)) {
        if (isGathered(table)) {
          fetch(table, stage);
        }
      }
    }
    outlines.add(owners);
  }

  private void fetch(String table, int stage) {
    Outline depots = outlines.getFirst();
    Outline home = outlines.get(stage);
    int key = requireNonNull(specs.get(table)).keyIndex();
    depots.sends.removeIf(send -> send.relation().equals(table));
    depots.sends.add(new Send.ByKey(table, outlines.size(), List.of(key), 0));
    home.received.remove(table);
    owners.received.add(table);

    String found = names.declareLike(streamOf(table) + "/found", table);
    owners.sends.add(new Send.ByKey(found, stage, List.of(), 0));
    home.received.add(found);
    for (Step step : List.copyOf(home.steps)) {
      if (step instanceof Step.Join join && Steps.inputs(join).contains(table)) {
        request(join, found, home);
      }
    }
    home.steps.replaceAll(
        step ->
            Steps.mapAtoms(
                step, atom -> atom.relation().equals(table) ? Steps.renamed(atom, found) : atom));
  }

  /**
   * A request has the key, and the times from which on links are wanted. It leaves the others out,
   * since the tuples of a recursion can be far more than its links.
   */
  private void request(Step.Join join, String found, Outline home) {
    Atom link = linksIn(join).getFirst();
    List<Literal> before = before(link, join);
    Set<Variable> row = Variables.ofTerms(List.of(keyOf(link)));
    testsOfTimes(join).forEach(test -> row.addAll(lowerBoundsOf(link, test)));
    row.retainAll(Variables.of(before));
    Span span = join.head().span();
    Atom request = names.declare(streamOf(link.relation()) + "/requested", row, before, span);
    home.steps.add(new Step.Join(request, before));
    home.sends.add(new Send.ByKey(request.relation(), outlines.size(), List.of(0), 0));
    owners.received.add(request.relation());

    var body = new LinkedHashSet<Literal>(List.of(link, request));
    Set<Variable> known = Variables.of(List.of(link, request));
    testsOfTimes(join).filter(test -> known.containsAll(Variables.of(test))).forEach(body::add);
    body.addAll(limits.of(join.body(), link, request));
    owners.steps.add(new Step.Join(new Atom(found, link.arguments(), span), List.copyOf(body)));
  }

  /** The part of a body that can be evaluated without the link. */
  private static List<Literal> before(Atom link, Step.Join join) {
    return List.copyOf(new Schedule(join.body()).takeAll(literal -> !literal.equals(link)));
  }

  private static Stream<Comparison> testsOfTimes(Step.Join join) {
    return join.body().stream()
        .flatMap(literal -> literal instanceof Comparison test ? Stream.of(test) : Stream.empty())
        .filter(test -> Variables.of(test).stream().allMatch(one -> one.type() == Type.TIME));
  }

  private static Set<Variable> lowerBoundsOf(Atom link, Comparison test) {
    return switch (test.operator()) {
      case LESS, LESS_OR_EQUAL -> variablesBelow(test.left(), test.right(), link);
      case GREATER, GREATER_OR_EQUAL -> variablesBelow(test.right(), test.left(), link);
      default -> Set.of();
    };
  }

  private static Set<Variable> variablesBelow(Term lower, Term upper, Atom link) {
    return Collections.disjoint(Variables.of(upper), Variables.of(link))
        ? Set.of()
        : Variables.of(lower);
  }

  private List<Atom> linksIn(Step step) {
    return Steps.atoms(step).stream().filter(atom -> isGathered(atom.relation())).toList();
  }

  private Term keyOf(Atom link) {
    return link.arguments().get(requireNonNull(specs.get(link.relation())).keyIndex());
  }

  private String streamOf(String table) {
    return names.schema().streams().get(requireNonNull(specs.get(table)).stream()).name();
  }

  private boolean gathers(Outline stage) {
    return stage.received.stream().anyMatch(this::isGathered);
  }

  private boolean isGathered(String table) {
    return specs.get(table) instanceof ArrangementSpec spec && spec.home().isPresent();
  }
}
