package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.Compaction;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Aggregate;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Lets each shard aggregate what its own joins and negations derive, such as the parcels that were
 * lost in each hour. Only these <i>shares</i> then travel to the shard of their group, which would
 * otherwise be sent every tuple, and keep them all.
 *
 * <p>A share waits for just what the whole aggregate does, so no answer waits any longer.
 */
final class AggregateBeforeExchange {
  /** With more, a count has about as many groups as tuples, and shares would add to its work. */
  private static final int MOST_SYMBOLS_OF_A_COUNTED_GROUP = 1;

  private final Outline sending;
  private final Outline receiving;
  private final Send.ByKey send;
  private final Map<String, ArrangementSpec> arranged;
  private final int shards;
  private final Namespace names;

  private AggregateBeforeExchange(
      Outline sending,
      Outline receiving,
      Send.ByKey send,
      Map<String, ArrangementSpec> arranged,
      int shards,
      Namespace names) {
    this.sending = sending;
    this.receiving = receiving;
    this.send = send;
    this.arranged = arranged;
    this.shards = shards;
    this.names = names;
  }

  static void apply(
      List<Outline> outlines, Map<String, ArrangementSpec> arranged, int shards, Namespace names) {
    List<String> sent =
        outlines.stream().flatMap(one -> one.sends.stream()).map(Send::relation).toList();
    for (Outline sending : outlines.subList(1, outlines.size())) {
      for (Send send : List.copyOf(sending.sends)) {
        if (send instanceof Send.ByKey byKey && Collections.frequency(sent, send.relation()) == 1) {
          new AggregateBeforeExchange(
                  sending, outlines.get(byKey.stage()), byKey, arranged, shards, names)
              .rewriteIfAggregated();
        }
      }
    }
  }

  private void rewriteIfAggregated() {
    List<Step> readers =
        readersOf(send.relation()).stream()
            .sorted(Comparator.comparing(Step.Decide.class::isInstance))
            .toList();
    if (readers.size() != 2
        || !(readers.getFirst() instanceof Step.Join finder)
        || !(readers.getLast() instanceof Step.Decide total)
        || !(total.point() instanceof Aggregate whole)
        || !(whole.body().getFirst() instanceof Atom tuples)
        || !isOverWholeTuples(whole, tuples)
        || !findsOnlyItsGroups(finder, total, tuples)
        || !waitsByGroup(total)) {
      return;
    }
    if (Points.isExtreme(whole)) {
      rewrite(finder, total, tuples, whole.outer());
    } else if (whole.outer().stream().filter(one -> one.type() == Type.SYMBOL).count()
        <= MOST_SYMBOLS_OF_A_COUNTED_GROUP) {
      IntStream.range(0, tuples.arguments().size())
          .filter(this::liesBy)
          .findFirst()
          .ifPresent(column -> rewriteTotal(finder, total, tuples, tuples.arguments().get(column)));
    }
  }

  /** Two shards' equal totals must not pass for one, so each names its shard. */
  private void rewriteTotal(Step.Join finder, Step.Decide total, Atom tuples, Term subject) {
    Variable shard = names.fresh("shard", Type.NUMBER);
    Atom members = declare("/members", withLast(Variables.of(tuples), shard), tuples, total);
    List<Term> ofShard = List.of(subject, new Term.Numeric(shards, Type.NUMBER));
    sending.steps.add(
        new Step.Join(
            members,
            List.of(
                tuples,
                Literals.equal(shard, new Term.Call(Functor.SHARD_OF, ofShard, Type.NUMBER)))));
    rewrite(finder, total, members, withLast(total.point().outer(), shard));
  }

  private void rewrite(Step.Join finder, Step.Decide total, Atom members, List<Variable> group) {
    var whole = (Aggregate) total.point();
    var tuples = (Atom) whole.body().getFirst();
    Variable share = names.fresh("share", whole.result().type());
    Atom groups = declare("/groups", group, members, total);
    Atom shares = declare("/shares", withLast(group, share), members, total);
    var part =
        new Aggregate(
            share,
            whole.fold(),
            whole.target(),
            whole.over(),
            group,
            List.of(members),
            whole.span());
    sending.steps.add(new Step.Join(groups, List.of(members)));
    sending.steps.add(
        new Step.Decide(shares, groups, part, List.of(), total.need(), Optional.empty()));

    List<Integer> key =
        send.key().stream().map(tuples.arguments()::get).map(shares.arguments()::indexOf).toList();
    sending.sends.remove(send);
    sending.sends.add(new Send.ByKey(shares.relation(), send.stage(), key, send.home()));
    receiving.received.remove(send.relation());
    receiving.received.add(shares.relation());

    var merged =
        new Aggregate(
            whole.result(),
            Points.isExtreme(whole) ? whole.fold() : Literal.Fold.SUM,
            Optional.of(share),
            Variables.of(shares).stream().filter(one -> !whole.outer().contains(one)).toList(),
            whole.outer(),
            List.of(shares),
            whole.span());
    Collections.replaceAll(receiving.steps, finder, Steps.mapAtoms(finder, _ -> shares));
    Collections.replaceAll(
        receiving.steps,
        total,
        new Step.Decide(
            total.head(), total.candidate(), merged, total.then(), total.need(), total.order()));
  }

  private boolean isOverWholeTuples(Aggregate whole, Atom tuples) {
    Set<Variable> columns = Variables.of(tuples);
    var told = new HashSet<>(whole.over());
    told.addAll(whole.outer());
    boolean adds = whole.fold() == Literal.Fold.COUNT || whole.fold() == Literal.Fold.SUM;
    return whole.body().size() == 1
        && tuples.relation().equals(send.relation())
        && List.copyOf(columns).equals(tuples.arguments())
        && columns.containsAll(told)
        && Linear.isInteger(whole.result().type())
        && (adds ? told.containsAll(columns) : Points.isExtreme(whole) && !isSummarized())
        && send.key().stream().map(tuples.arguments()::get).allMatch(whole.outer()::contains);
  }

  /** A sift then discards most of its tuples. */
  private boolean isSummarized() {
    return sending.compactions.stream()
        .anyMatch(
            one -> one instanceof Compaction.Summarized && one.relation().equals(send.relation()));
  }

  /** The groups are found only once their shares are final, so nothing else may wait for them. */
  private boolean findsOnlyItsGroups(Step.Join finder, Step.Decide total, Atom tuples) {
    List<Variable> group = total.point().outer();
    String candidates = finder.head().relation();
    List<Literal> tests = finder.body().subList(1, finder.body().size());
    return finder.body().getFirst() instanceof Atom found
        && tests.stream().allMatch(Literal.Comparison.class::isInstance)
        && group.containsAll(Variables.of(tests))
        && List.copyOf(Variables.of(found)).equals(found.arguments())
        && group.stream()
            .allMatch(one -> found.arguments().indexOf(one) == tuples.arguments().indexOf(one))
        && candidates.equals(total.candidate().relation())
        && finder.head().arguments().equals(total.candidate().arguments())
        && group.containsAll(Variables.of(finder.head()))
        && readersOf(candidates).size() == 1
        && receiving.sends.stream().noneMatch(one -> one.relation().equals(candidates))
        && definitions(receiving).isEmpty();
  }

  private static boolean waitsByGroup(Step.Decide total) {
    return total.order().isEmpty()
        && !total.need().isEmpty()
        && total.need().stream().allMatch(Wait.Close.class::isInstance);
  }

  /** Whether each tuple is derived only on the shard of its value in this column. */
  private boolean liesBy(int column) {
    return !definitions(sending).isEmpty()
        && definitions(sending).stream()
            .allMatch(step -> searchesBy(step.head().arguments().get(column), step));
  }

  private boolean searchesBy(Term value, Step step) {
    List<Literal> body =
        switch (step) {
          case Step.Join join -> join.body();
          case Step.Decide decide when decide.point().outer().contains(value) ->
              decide.point().body();
          default -> List.of();
        };
    return value instanceof Variable
        && value.type() == Type.SYMBOL
        && body.stream()
            .anyMatch(
                literal ->
                    literal instanceof Atom atom
                        && arranged.get(atom.relation()) instanceof ArrangementSpec spec
                        && spec.home().isEmpty()
                        && atom.arguments().get(spec.keyIndex()).equals(value));
  }

  private Atom declare(String suffix, List<Variable> row, Atom source, Step total) {
    return names.declare(send.relation() + suffix, row, List.of(source), total.head().span());
  }

  private List<Step> definitions(Outline stage) {
    return stage.steps.stream()
        .filter(step -> step.head().relation().equals(send.relation()))
        .toList();
  }

  private List<Step> readersOf(String relation) {
    return receiving.steps.stream().filter(step -> Steps.inputs(step).contains(relation)).toList();
  }

  private static List<Variable> withLast(Collection<Variable> first, Variable last) {
    return Stream.concat(first.stream(), Stream.of(last)).toList();
  }
}
