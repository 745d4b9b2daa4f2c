package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.arrange.RowSummary;
import dev.tallymark.analyzer.place.ArrangeInputs.Arranged;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.rewrite.Feeds;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.Narrowness;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Has the shards derive, from a stream's arrangement by its subject, the selections that the depots
 * would otherwise send. If one is wanted by another key, a stage in front sends it there. An
 * exchange between shards costs more than an extract, so that is not done if most facts would take
 * it.
 */
final class SelectOnShards {
  /** One of the selections whose union a relation is. */
  private record Part(StreamSelection selection, ArrangementSpec spec) {}

  private record Selected(Send.ByKey send, List<Part> parts) {}

  private final List<Outline> outlines;
  private final Outline depots;
  private final Feeds feeds;
  private final int shards;
  private final Namespace names;

  private SelectOnShards(List<Outline> outlines, Feeds feeds, int shards, Namespace names) {
    this.outlines = outlines;
    this.feeds = feeds;
    this.shards = shards;
    this.names = names;
    depots = outlines.getFirst();
  }

  /** It leaves the {@code excluded} relations alone, and adds at most so many tables. */
  static List<Arranged> apply(
      List<Outline> outlines,
      Feeds feeds,
      Set<String> excluded,
      int maxTables,
      int shards,
      Namespace names) {
    var pass = new SelectOnShards(outlines, feeds, shards, names);
    List<Selected> found = new ArrayList<>();
    int tables = 0;
    for (Selected one : pass.find(excluded).toList()) {
      tables += one.parts.size();
      if (tables <= maxTables) {
        found.add(one);
      }
    }
    if (found.stream().anyMatch(one -> one.send.stage() == 1 && !pass.liesRight(one))) {
      Outline.insertFirstStage(outlines);
      found.replaceAll(one -> new Selected((Send.ByKey) one.send.oneStageLater(), one.parts));
    }
    return found.stream().flatMap(one -> pass.move(one).stream()).toList();
  }

  private Stream<Selected> find(Set<String> excluded) {
    var narrowness = new Narrowness(feeds, names);
    List<String> sent = depots.sends.stream().map(Send::relation).toList();
    return depots.sends.stream()
        .filter(
            send ->
                !excluded.contains(send.relation())
                    && !ArrangeKeyedSteps.isSentByShards(send.relation(), outlines))
        .flatMap(
            send -> send instanceof Send.ByKey byKey ? selected(byKey).stream() : Stream.empty())
        .filter(
            one ->
                liesRight(one)
                    || ((narrowness.isNarrow(one.send.relation()) || sparesMostFacts(one))
                        && ArrangeInputs.comesOnlyFromDepots(one.send, outlines)
                        && Collections.frequency(sent, one.send.relation()) == 1));
  }

  private Optional<Selected> selected(Send.ByKey send) {
    List<StreamSelection> union =
        StreamSelection.unionOf(send.relation(), depots.steps, feeds, names);
    List<Part> parts =
        union.stream()
            .flatMap(
                selection ->
                    selection
                        .specBySubject()
                        .filter(selection::worksOnTokens)
                        .map(spec -> new Part(selection, spec))
                        .stream())
            .toList();
    return parts.isEmpty() || parts.size() < union.size()
        ? Optional.empty()
        : Optional.of(new Selected(send, parts));
  }

  private boolean sparesMostFacts(Selected one) {
    return one.parts.stream()
        .allMatch(
            part ->
                (part.selection.testsValues() && !recursesByDepot(one.send, part))
                    || isSummarized(one.send.relation(), part));
  }

  /**
   * A recursion through time needs all of history, in order. Within one depot, each depot works
   * through its own, where a few shards would exchange and decide every candidate on one core each.
   */
  private boolean recursesByDepot(Send.ByKey send, Part part) {
    List<Term> row = names.whole(send.relation()).arguments();
    return part.selection
            .ownerIn(row)
            .filter(owner -> send.key().contains(row.indexOf(owner)))
            .isPresent()
        && outlines.get(send.stage()).steps.stream()
            .anyMatch(
                step ->
                    step instanceof Step.Decide decide
                        && decide.order().isPresent()
                        && decide.candidate().relation().equals(send.relation()));
  }

  private boolean isSummarized(String relation, Part part) {
    return RowSummary.of(
            selecting(relation, part, "", Span.NOWHERE),
            part.spec,
            Summaries.of(relation, outlines, names),
            names.row(relation),
            names.schema())
        .isPresent();
  }

  private Step.Join selecting(String relation, Part part, String table, Span span) {
    var head = new Atom(relation, names.whole(relation).arguments(), span);
    return new Step.Join(head, part.selection.unfold(head, table, part.spec, names));
  }

  /** Whether its stage can use a tuple on the shard of the tuple's subject. */
  private boolean liesRight(Selected one) {
    return shards == 1
        || one.parts.stream()
            .allMatch(part -> one.send.key().equals(List.of(part.selection.subjectInHead())))
        || outlines.get(one.send.stage()).steps.stream()
            .noneMatch(step -> Steps.inputs(step).contains(one.send.relation()));
  }

  private List<Arranged> move(Selected one) {
    String relation = one.send.relation();
    Span span = ArrangeInputs.spanOf(relation, depots);
    int stage = liesRight(one) ? one.send.stage() : 1;
    Outline selecting = outlines.get(stage);
    depots.sends.remove(one.send);
    if (stage == one.send.stage()) {
      selecting.received.remove(relation);
    } else {
      selecting.sends.add(one.send);
    }
    if (one.parts.stream().anyMatch(part -> isSummarized(relation, part))) {
      selecting.compactions.add(Summaries.of(relation, outlines, names));
    }
    var arranged = new ArrayList<Arranged>();
    for (Part part : one.parts) {
      String table = part.selection.deriveRows(part.spec, span, depots, names);
      depots.sends.add(new Send.ByKey(table, stage, List.of(part.spec.keyIndex()), 0));
      selecting.received.add(table);
      selecting.steps.add(selecting(relation, part, table, span));
      arranged.add(new Arranged(relation, table, part.spec));
    }
    return arranged;
  }
}
