package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Compaction;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.Feeds;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Lets an engine drop the rows of a reference that no arrangement can hold for it, because the
 * office chooses them by a blinded value. The office also sends when each of their keys changes,
 * and the earlier rows go once no step reads as of an earlier time.
 */
final class OwnReferenceRows {
  private final List<Outline> outlines;
  private final Outline office;
  private final Namespace names;

  private OwnReferenceRows(List<Outline> outlines, Namespace names) {
    this.outlines = outlines;
    this.names = names;
    office = outlines.getFirst();
  }

  static void letExpire(
      List<Outline> outlines, List<Step> ambient, Set<String> arranged, Namespace names) {
    if (names.schema().references().isEmpty()) {
      return;
    }
    var pass = new OwnReferenceRows(outlines, names);
    Feeds feeds = ArrangeInputs.feedsOf(outlines, ambient, names);
    var steps = new ArrayList<>(ambient);
    outlines.forEach(outline -> steps.addAll(outline.steps));
    List<Step> atOffice = List.copyOf(pass.office.steps);
    for (Send send : List.copyOf(pass.office.sends)) {
      if (!arranged.contains(send.relation())
          && ArrangeInputs.comesOnlyFromDepots(send, outlines)
          && StreamSelection.of(send.relation(), atOffice, feeds, names).orElse(null)
              instanceof StreamSelection rows
          && rows.stream().isReference()
          && rows.hasClock()
          && !rows.worksOnTokens()) {
        pass.add(send, rows, new Lifetimes(steps, Map.of(), names));
      }
    }
  }

  private void add(Send send, StreamSelection rows, Lifetimes lifetimes) {
    Reference reference = Reference.of(rows.stream());
    List<Term> fact = rows.fact().arguments();
    int clock = rows.head().indexOf(fact.get(reference.clock()));
    int stage = IntStream.range(0, outlines.size()).filter(send::reaches).findFirst().orElseThrow();
    Set<Variable> varying = varyingWithinAKey(rows, reference);
    List<Integer> columns =
        IntStream.range(0, rows.head().size())
            .filter(
                column -> column == clock || !varying.contains((Variable) rows.head().get(column)))
            .boxed()
            .toList();

    var change = new ArrayList<>(names.whole(reference.relation().name()).arguments());
    change.replaceAll(column -> names.fresh("change", column.type()));
    reference.key().forEach(column -> change.set(column, fact.get(column)));
    var body =
        new ArrayList<Literal>(List.of(new Atom(rows.fact().relation(), change, Span.NOWHERE)));
    rows.rest().stream()
        .filter(one -> Collections.disjoint(Variables.of(one), varying))
        .forEach(body::add);
    // A deletion ends itself too.
    Term at = change.get(reference.clock());
    var ends = new Term.Call(Functor.ADD, List.of(at, change.get(reference.deleted())), Type.TIME);
    body.add(Literals.equal(rows.head().get(clock), ends));
    var first = new Term.Numeric(Reference.BEGINNING, Type.TIME);
    body.add(new Comparison(Literal.Operator.GREATER, at, first, Span.NOWHERE));
    body.add(
        new Comparison(Literal.Operator.LESS_OR_EQUAL, at, rows.head().get(clock), Span.NOWHERE));
    List<Variable> row = columns.stream().map(rows.head()::get).map(Variable.class::cast).toList();
    Atom changes =
        names.declare(
            send.relation() + "/ended", row, body, ArrangeInputs.spanOf(send.relation(), office));

    var time = names.row(changes.relation()).get(columns.indexOf(clock));
    List<Wait> after = lifetimes.doneWith(send.relation(), clock, time, outlines.get(stage).steps);
    if (after.stream().anyMatch(wait -> wait.through().isEmpty())) {
      outlines.get(stage).compactions.add(new Compaction.Purged(send.relation(), time, after));
      return;
    }
    office.steps.add(new Step.Join(changes, List.copyOf(body)));
    office.sends.add(
        send instanceof Send.ByKey byKey && columns.containsAll(byKey.key())
            ? new Send.ByKey(
                changes.relation(),
                stage,
                byKey.key().stream().map(columns::indexOf).toList(),
                byKey.home())
            : new Send.Broadcast(changes.relation(), stage));
    outlines.get(stage).received.add(changes.relation());
    outlines
        .get(stage)
        .compactions
        .add(new Compaction.Superseded(send.relation(), clock, changes.relation(), after, columns));
  }

  /** The variables of the columns outside the key, and whatever is computed with those. */
  private static Set<Variable> varyingWithinAKey(StreamSelection rows, Reference reference) {
    List<Term> fact = rows.fact().arguments();
    Set<Variable> key = Variables.ofTerms(reference.key().stream().map(fact::get).toList());
    var varying = new HashSet<>(Variables.ofTerms(fact));
    varying.removeAll(key);
    for (int before = -1; before != varying.size(); ) {
      before = varying.size();
      for (Literal literal : rows.rest()) {
        if (!Collections.disjoint(Variables.of(literal), varying)) {
          Variables.of(literal).stream().filter(one -> !key.contains(one)).forEach(varying::add);
        }
      }
    }
    return varying;
  }
}
