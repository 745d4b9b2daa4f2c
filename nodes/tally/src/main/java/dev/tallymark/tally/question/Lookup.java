package dev.tallymark.tally.question;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.lookup.LookupPlan;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.share.Outline;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Tuple;
import dev.tallymark.language.core.Relation;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.Tenure;
import dev.tallymark.node.fleet.WrittenOffSites;
import dev.tallymark.node.lookup.BoundedEngine;
import dev.tallymark.node.lookup.LinkedValue;
import dev.tallymark.node.lookup.LookupOutcome;
import dev.tallymark.node.lookup.LookupOutcome.Derived;
import dev.tallymark.node.lookup.LookupOutcome.Sent;
import dev.tallymark.node.lookup.LookupRequest;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Time;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * A question that needs only a few facts, which the depots find by an index. Its plan runs as any
 * other does, but each stage just once: the first at the depots, and the second at this node.
 *
 * @param account the program that it explains, or that of all questions
 * @param through it sees only the facts and closes up to this time. Without one, it sees all that
 *     the depots within reach hold.
 * @param sites whose closes it waits for
 * @param linked what its links have given so far
 */
public record Lookup(
    LookupPlan plan,
    String account,
    OptionalLong through,
    AwaitedSites sites,
    List<LinkedValue> linked) {
  private static final int MAX_REQUEST_BYTES = 64 << 10;
  private static final long SOON_MILLIS = 10_000;
  private static final long MAX_WORK = 1_000_000;
  private static final long MAX_STATE_BYTES = 16 << 20;
  private static final long MAX_OUTPUT_BYTES = 128 << 10;

  record Row(Relation relation, Tuple tuple) {}

  /** The rows may hold tokens. */
  record Result(List<Row> rows, long undefinedResults, Question.Complete state) {}

  public Lookup(LookupPlan plan, String account, OptionalLong through) {
    this(plan, account, through, AwaitedSites.EVERY, List.of());
  }

  Lookup awaiting(AwaitedSites others) {
    return new Lookup(plan, account, through, others, linked);
  }

  /** The same, with the symbols that these depots have found by its links. */
  Lookup following(List<LookupOutcome> outcomes) {
    var all = new LinkedHashSet<>(linked);
    for (LookupOutcome outcome : outcomes) {
      if (outcome instanceof LookupOutcome.Linked(List<LinkedValue> further)) {
        all.addAll(further);
      }
    }
    return new Lookup(plan, account, through, sites, List.copyOf(all));
  }

  /** Empty if it is too long to send to every depot. */
  Optional<LookupRequest> request(String author) {
    var request =
        new LookupRequest(
            account,
            author,
            plan.selectors(),
            linked,
            Outline.ofWholeStage(plan.plan()),
            plan.lookBack().earliest(),
            end());

    return Optional.of(request).filter(_ -> request.bytes() <= MAX_REQUEST_BYTES);
  }

  /** Whether it has no close to wait for. A silent depot has closed nothing. */
  boolean isClosedIn(DepotLogs logs) {
    List<Integer> streams = wholeNeed().parts().stream().map(Need.Part::stream).toList();
    return through.isEmpty() || sites.haveClosed(logs, streams, plan.plan().schema(), end());
  }

  /** Whether the closes that it lacks are only moments away, or at a depot that should be on. */
  boolean maySoonBeClosed(DepotReplies replies) {
    DepotLogs logs = replies.logs();
    List<Need.Part> parts = wholeNeed().parts();
    return logs.silent().stream()
            .filter(_ -> !sites.skipsSilent())
            .map(depot -> requireNonNull(replies.fleet().sites().get(depot)))
            .allMatch(site -> site.status().closedAhead().isEmpty())
        && logs.ends().values().stream()
            .allMatch(
                log ->
                    parts.stream().allMatch(it -> log.closeOf(it.stream()) >= end() - SOON_MILLIS));
  }

  /** For replies that all have tuples. Empty if the last stage is too much for a lookup. */
  Optional<Result> evaluate(Genesis genesis, DepotReplies replies) {
    List<Derived> fromDepots = replies.outcomes().stream().map(Derived.class::cast).toList();
    Stage first = plan.plan().stages().getFirst();
    var engine = new BoundedEngine(setup(genesis), limits(genesis));
    fromDepots.stream()
        .flatMap(derived -> derived.tuples().stream())
        .filter(sent -> sent.tuple().stamp() <= end())
        .sorted(Comparator.comparingLong(sent -> sent.tuple().stamp()))
        .forEachOrdered(
            sent ->
                engine.give(
                    it -> it.receive(first.sends().get(sent.send()).relation(), sent.tuple())));
    Cut cut = cutOf(replies.logs().closes());
    long undefined = fromDepots.stream().mapToLong(Derived::undefinedResults).sum();
    Question.Complete state =
        new Question.Complete(
            Optional.of(replies.logs()),
            through.isEmpty() ? List.of() : labeled(wholeNeed(), replies.fleet()).writtenOff());
    return engine
        .finish(cut)
        .map(
            last ->
                new Result(
                    rowsOf(last, cut, replies.fleet()),
                    undefined + last.undefinedResults(),
                    state));
  }

  private Engine.Setup setup(Genesis genesis) {
    Plan whole = plan.plan();
    return new Engine.Setup(
        whole.schema(), whole.stages().getLast(), genesis.statics(), plan.lookBack().earliest());
  }

  private static BoundedEngine.Limits limits(Genesis genesis) {
    return new BoundedEngine.Limits(
        Math.min(MAX_WORK, genesis.quotas().work()),
        MAX_STATE_BYTES,
        Math.min(MAX_OUTPUT_BYTES, genesis.quotas().outputBytes()));
  }

  private Cut cutOf(Cut closes) {
    return end() == Time.FOR_EVER
        ? closes
        : closes.meet(Cut.level(closes.roster(), closes.streams(), end()));
  }

  /**
   * As a twin's notary does, it checks each need again: a depot decides by its own closes alone.
   */
  private List<Row> rowsOf(Derived last, Cut cut, Fleet fleet) {
    var rows = new ArrayList<Row>();
    // The rules may derive rows from before the start, on their way to later ones.
    var owed = new Tenure(1, plan.covered().start(), end());
    var identities = new HashSet<List<Object>>();
    for (Sent sent : last.tuples()) {
      Tuple tuple = sent.tuple();
      int output = ((Send.Answer) plan.plan().stages().getLast().sends().get(sent.send())).output();
      if (owed.includes(tuple.stamp())
          && cut.covers(tuple.need())
          && identities.add(List.of(output, ByteBuffer.wrap(tuple.values())))) {
        rows.add(
            new Row(
                plan.plan().outputs().get(output),
                new Tuple(tuple.values(), tuple.stamp(), labeled(tuple.need(), fleet))));
      }
    }
    return rows;
  }

  /** Like a program that is added now, it has had nothing from a site that is written off. */
  private static Need labeled(Need need, Fleet fleet) {
    return need.parts().isEmpty()
        ? need
        : new Need(
            need.parts(),
            WrittenOffSites.of(fleet)
                .namedBy(need, fleet.generation().lane(Priority.BACKGROUND), fleet.version() + 1));
  }

  private Need wholeNeed() {
    Plan whole = plan.plan();
    return Need.of(
        whole.streams().stream()
            .map(name -> new Need.Part(whole.schema().streamNumber(name), end(), sites.depots()))
            .toList());
  }

  private long end() {
    return through.orElse(Time.FOR_EVER);
  }
}
