package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.arrange.WindowedCount;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.place.ArrangeInputs.Arranged;
import dev.tallymark.analyzer.place.CountedTable.Part;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.Feeds;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.Narrowness;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Aggregate;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Changes keys last in a count or a sum over parcels or their facts, such as those of each route
 * and hour. Each shard totals its own parcels from the arrangement that they are in anyway, and
 * only these <i>shares</i> travel to the shard of their group, where they are summed. That is
 * exact, since no parcel is on two shards. For a percentile, each shard counts each value.
 *
 * <p>A share waits for no close that its readers do not, so no answer waits any longer.
 */
final class CountOnSubjectShards {
  /**
   * {@code finders} only find the groups that have tuples. Other readers need the tuples
   * themselves.
   */
  private record Counted(CountedTable table, List<Step> finders, boolean hasOtherReaders) {}

  private final List<Outline> outlines;
  private final Outline depots;
  private final Namespace names;
  private final int shards;
  private final LocalWork localWork;
  private final List<Arranged> arranged = new ArrayList<>();

  private CountOnSubjectShards(List<Outline> outlines, Layout.Fleet layout, Namespace names) {
    this.outlines = outlines;
    shards = layout.shards();
    localWork = layout.localWork();
    this.names = names;
    depots = outlines.getFirst();
  }

  /** It may put a new stage in front of the shards' others. */
  static List<Arranged> apply(
      List<Outline> outlines, Feeds feeds, Layout.Fleet layout, Namespace names) {
    var pass = new CountOnSubjectShards(outlines, layout, names);
    if (pass.find(feeds).isEmpty()) {
      return List.of();
    }
    if (layout.shards() > 1) {
      Outline.insertFirstStage(outlines);
    }
    pass.find(feeds).forEach(pass::rewrite);
    return pass.arranged;
  }

  private List<Counted> find(Feeds feeds) {
    var found = new ArrayList<Counted>();
    var narrowness = new Narrowness(feeds, names);
    for (Send send : depots.sends) {
      if (send instanceof Send.ByKey byKey && ArrangeInputs.comesOnlyFromDepots(byKey, outlines)) {
        List<Step> readers = readersOf(send.relation(), outlines.get(byKey.stage()));
        List<Step> aggregates =
            readers.stream()
                .filter(
                    step ->
                        step instanceof Step.Decide decide
                            && decide.point() instanceof Aggregate total
                            && total.body().stream()
                                    .filter(literal -> !feeds.fixed(literal))
                                    .count()
                                == 1)
                // Few tuples have about as many values.
                .filter(
                    step ->
                        !(CountedTable.isPercentile(step) && narrowness.isNarrow(send.relation())))
                .toList();
        if (!aggregates.isEmpty()) {
          CountedTable.of(
                  byKey,
                  StreamSelection.unionOf(send.relation(), depots.steps, feeds, names),
                  aggregates,
                  names)
              .map(table -> withReaders(table, readers))
              .filter(this::isWorthwhile)
              .ifPresent(found::add);
        }
      }
    }
    return found;
  }

  private Counted withReaders(CountedTable table, List<Step> readers) {
    Outline stage = outlines.get(table.send().stage());
    List<Step> finders =
        readers.stream()
            .filter(
                step ->
                    !isSentOn(step.head().relation(), stage)
                        && table.findsGroups(
                            step, readersOf(step.head().relation(), stage), wholeOf(table)))
            .toList();
    return new Counted(
        table,
        finders,
        isSentOn(table.send().relation(), stage)
            || finders.size() + table.totals().size() < readers.size());
  }

  /** Conditions may spare the depots most rows, unless the shards were asked to do their work. */
  private boolean isWorthwhile(Counted counted) {
    CountedTable table = counted.table;
    return (!counted.hasOtherReaders || localWork == LocalWork.ALL_ON_SHARDS)
        && table.groupColumns(wholeOf(table)).containsAll(table.send().key())
        && table.parts().stream()
            .allMatch(
                part ->
                    !part.selection().isPinned(table.subject(), localWork)
                        && (localWork.offloads()
                            || (part.members().isPlain() && part.spec().flags().isEmpty()))
                        && table.totals().stream()
                            .flatMap(total -> weightOf(total, table).stream())
                            .allMatch(weight -> isComputed(weight, part, table)));
  }

  /**
   * What each tuple adds to a total, over the table's own columns. Empty if the number of tuples
   * tells that.
   */
  private Optional<Term> weightOf(Step.Decide total, CountedTable table) {
    List<Term> counted = table.countedBy(total).arguments();
    Atom whole = wholeOf(table);
    return ((Aggregate) total.point())
        .target()
        .filter(_ -> !CountedTable.isPercentile(total))
        .filter(
            target ->
                target.type() != Type.NUMBER
                    || !table.groupColumns(whole).contains(counted.indexOf(target)))
        .map(Substitution.by(variable -> whole.arguments().get(counted.indexOf(variable)))::apply);
  }

  private boolean isComputed(Term weight, Part part, CountedTable table) {
    Atom whole = wholeOf(table);
    var rule =
        new Step.Join(
            new Atom("", List.of(weight), whole.span()),
            part.selection().unfold(whole, "", part.spec(), names));
    return WindowedCount.membersOf(rule, part.spec(), names.schema())
        .columns()
        .getFirst()
        .isPresent();
  }

  private void rewrite(Counted counted) {
    CountedTable table = counted.table;
    Outline summing = outlines.get(table.send().stage());
    var sharesByWeight = new HashMap<Optional<Term>, String>();
    Function<Optional<Term>, String> shares =
        weight -> sharesByWeight.computeIfAbsent(weight, _ -> addShares(table, weight));
    for (Step.Decide total : table.totals()) {
      Collections.replaceAll(
          summing.steps, total, summing(shares.apply(weightOf(total, table)), total, table));
    }
    for (Step finder : counted.finders) {
      Collections.replaceAll(
          summing.steps, finder, reading(shares.apply(Optional.empty()), finder, table));
    }
    if (!counted.hasOtherReaders) {
      depots.sends.remove(table.send());
      summing.received.remove(table.send().relation());
    }
  }

  /**
   * Returns the table of the shards' totals, which has the columns of a group, a shard and its
   * share.
   */
  private String addShares(CountedTable table, Optional<Term> weight) {
    Send.ByKey send = table.send();
    Atom whole = wholeOf(table);
    List<Integer> group = table.groupColumns(whole);
    var columns = new ArrayList<Variable>();
    group.forEach(column -> columns.add((Variable) whole.arguments().get(column)));
    columns.add(names.fresh("shard", Type.NUMBER));
    columns.add(
        names.fresh(
            weight.isEmpty() ? "count" : "sum", weight.map(Term::type).orElse(Type.NUMBER)));
    Atom shares =
        names.declare(
            send.relation() + "/shares",
            columns,
            List.of(whole),
            ArrangeInputs.spanOf(send.relation(), depots));
    int first = shards > 1 ? 1 : send.stage();
    table.parts().forEach(part -> addPart(table, part, weight, shares, first));
    if (shards > 1) {
      outlines
          .get(first)
          .sends
          .add(
              new Send.ByKey(
                  shares.relation(),
                  send.stage(),
                  send.key().stream().map(group::indexOf).toList(),
                  send.home()));
      outlines.get(send.stage()).received.add(shares.relation());
    }
    return shares.relation();
  }

  /** Adds the steps that total one shard's subjects. */
  private void addPart(
      CountedTable table, Part part, Optional<Term> weight, Atom shares, int first) {
    String relation = table.send().relation();
    Atom whole = wholeOf(table);
    Span span = shares.span();
    Outline stage = outlines.get(first);
    String rows = part.selection().deriveRows(part.spec(), span, depots, names);
    depots.sends.add(new Send.ByKey(rows, first, List.of(part.spec().keyIndex()), 0));
    stage.received.add(rows);
    arranged.add(new Arranged(relation, rows, part.spec()));

    var group = new ArrayList<>(Variables.of(shares));
    Variable share = group.removeLast();
    var body = new ArrayList<>(part.selection().unfold(whole, rows, part.spec(), names));
    Optional<Term> target =
        weight.map(term -> term instanceof Variable ? term : names.fresh("weight", term.type()));
    if (!target.equals(weight)) {
      body.add(Literals.equal(target.orElseThrow(), weight.orElseThrow()));
    }
    List<Term> ofShard =
        List.of(whole.arguments().get(table.subject()), new Term.Numeric(shards, Type.NUMBER));
    body.add(
        Literals.equal(group.getLast(), new Term.Call(Functor.SHARD_OF, ofShard, Type.NUMBER)));
    Set<Variable> member = Variables.of(whole);
    member.addAll(Variables.ofTerms(target.stream().toList()));
    member.add(group.getLast());
    Atom members = names.declare(relation + "/members", member, List.of(whole), span);
    stage.steps.add(new Step.Join(members, List.copyOf(body)));
    Atom groups = names.declare(relation + "/groups", group, List.of(whole), span);
    stage.steps.add(new Step.Join(groups, List.of(members)));

    group.forEach(member::remove);
    var point =
        new Aggregate(
            share,
            weight.isEmpty() ? Literal.Fold.COUNT : Literal.Fold.SUM,
            target,
            List.copyOf(member),
            List.copyOf(group),
            List.of(members),
            span);
    var need =
        new Wait.Close(
            part.selection().stream().name(),
            table.awaitedBy(part, whole).orElseThrow(),
            List.of(table.endOf(whole.arguments().get(table.window()), part)));
    stage.steps.add(
        new Step.Decide(shares, groups, point, List.of(), List.of(need), Optional.empty()));
  }

  /** The step with the shards' shares in place of the table. */
  private Step reading(String shares, Step step, CountedTable table) {
    List<Variable> row = names.row(shares);
    List<Variable> added =
        List.of(names.fresh("shard", Type.NUMBER), names.fresh("share", row.getLast().type()));
    List<Integer> group = table.groupColumns(wholeOf(table));
    return Steps.mapAtoms(
        step,
        atom ->
            atom.relation().equals(table.send().relation())
                ? new Atom(
                    shares,
                    Stream.concat(group.stream().map(atom.arguments()::get), added.stream())
                        .toList(),
                    atom.span())
                : atom);
  }

  private Step summing(String shares, Step.Decide total, CountedTable table) {
    var decide = (Step.Decide) reading(shares, total, table);
    var whole = (Aggregate) decide.point();
    Atom atom =
        Literals.atoms(whole.body()).stream()
            .filter(one -> one.relation().equals(shares))
            .findFirst()
            .orElseThrow();
    var over = new LinkedHashSet<>(whole.over());
    over.addAll(Variables.of(atom));
    whole.outer().forEach(over::remove);
    Term share = atom.arguments().getLast();
    if (CountedTable.isPercentile(total)) {
      return with(decide, repeating(whole, share, over));
    }
    Term target =
        whole.target().isPresent() && weightOf(total, table).isEmpty()
            ? new Term.Call(Functor.MULTIPLY, List.of(share, whole.target().get()), Type.NUMBER)
            : share;
    var sum =
        new Aggregate(
            whole.result(),
            Literal.Fold.SUM,
            Optional.of(target),
            List.copyOf(over),
            whole.outer(),
            whole.body(),
            whole.span());
    return with(decide, sum);
  }

  /** The aggregate with so many bindings in place of each. */
  private Literal.Point repeating(Aggregate whole, Term times, Set<Variable> over) {
    Variable copy = names.fresh("copy", Type.NUMBER);
    var body = new ArrayList<>(whole.body());
    body.add(
        new Literal.Range(
            copy, new Term.Numeric(0, Type.NUMBER), times, Optional.empty(), whole.span()));
    return Points.with(whole, body, Stream.concat(over.stream(), Stream.of(copy)).toList());
  }

  private static Step with(Step.Decide decide, Literal.Point point) {
    return new Step.Decide(
        decide.head(), decide.candidate(), point, decide.then(), decide.need(), decide.order());
  }

  private Atom wholeOf(CountedTable table) {
    return names.whole(table.send().relation());
  }

  private static List<Step> readersOf(String relation, Outline stage) {
    return stage.steps.stream().filter(step -> Steps.inputs(step).contains(relation)).toList();
  }

  private static boolean isSentOn(String relation, Outline stage) {
    return stage.sends.stream().anyMatch(send -> send.relation().equals(relation));
  }
}
