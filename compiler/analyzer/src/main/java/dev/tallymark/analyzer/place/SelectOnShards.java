package dev.tallymark.analyzer.place;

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
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Has the shards derive, from a stream's arrangement by its subject, the selections that the depots
 * would otherwise send. If one is wanted by another key, a stage in front sends it there. That is
 * done only for a narrow one, since an exchange between shards costs more than an extract.
 */
final class SelectOnShards {
  private record Selected(Send.ByKey send, StreamSelection selection, ArrangementSpec spec) {}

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
    List<Selected> found = pass.find(excluded).limit(Math.max(0, maxTables)).toList();
    if (found.stream().anyMatch(one -> one.send.stage() == 1 && !pass.liesRight(one))) {
      Outline.insertFirstStage(outlines);
      found =
          found.stream()
              .map(
                  one ->
                      new Selected((Send.ByKey) one.send.oneStageLater(), one.selection, one.spec))
              .toList();
    }
    return found.stream().map(pass::move).toList();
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
                    || (narrowness.isNarrow(one.send.relation())
                        && ArrangeInputs.comesOnlyFromDepots(one.send, outlines)
                        && Collections.frequency(sent, one.send.relation()) == 1));
  }

  private Optional<Selected> selected(Send.ByKey send) {
    return StreamSelection.of(send.relation(), depots.steps, feeds, names)
        .filter(StreamSelection::worksOnTokens)
        .flatMap(
            selection ->
                selection.specBySubject().map(spec -> new Selected(send, selection, spec)));
  }

  /** Whether its stage can use a tuple on the shard of the tuple's subject. */
  private boolean liesRight(Selected one) {
    return shards == 1
        || one.send.key().equals(List.of(one.selection.subjectInHead()))
        || outlines.get(one.send.stage()).steps.stream()
            .noneMatch(step -> Steps.inputs(step).contains(one.send.relation()));
  }

  private Arranged move(Selected one) {
    String relation = one.send.relation();
    Span span = ArrangeInputs.spanOf(relation, depots);
    Step.Join rows =
        one.selection.rows(one.spec, one.selection.stream().name() + "/arranged", span, names);
    String table = rows.head().relation();
    int stage = liesRight(one) ? one.send.stage() : 1;
    depots.steps.add(rows);
    depots.sends.remove(one.send);
    depots.sends.add(new Send.ByKey(table, stage, List.of(one.spec.keyIndex()), 0));
    Outline selecting = outlines.get(stage);
    selecting.received.add(table);
    var head = new Atom(relation, names.whole(relation).arguments(), span);
    selecting.steps.add(new Step.Join(head, one.selection.unfold(head, table, one.spec, names)));
    if (stage == one.send.stage()) {
      selecting.received.remove(relation);
    } else {
      selecting.sends.add(one.send);
    }
    return new Arranged(relation, table, one.spec);
  }
}
