package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.arrange.WindowedCount;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.bound.Order;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.place.ArrangeInputs.Arranged;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.Feeds;
import dev.tallymark.analyzer.rewrite.Namespace;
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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;

/**
 * Changes keys last in a count of distinct parcels, such as those of each route and hour. Each
 * shard counts its own parcels from the arrangement that they are in anyway, and only the counts
 * travel to the shard of their group, where they are summed. That is exact, since no parcel is on
 * two shards.
 *
 * <p>It applies where the count waits for every depot, or for the one depot whose facts it counts.
 * A shard's share waits for the same, so no answer waits any longer.
 */
final class CountOnSubjectShards {
  /** A received table of (subject, window, other columns), and where it has the first two. */
  private record Counted(
      Send.ByKey send, StreamSelection selection, int subject, int window, long width) {}

  private final List<Outline> outlines;
  private final Outline depots;
  private final Namespace names;
  private final int shards;

  private final LocalWork localWork;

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
    if (layout.shards() > 1 && !pass.find(feeds).isEmpty()) {
      Outline.insertFirstStage(outlines);
    }
    return pass.find(feeds).stream().map(pass::rewrite).toList();
  }

  private List<Counted> find(Feeds feeds) {
    var found = new ArrayList<Counted>();
    for (Send send : depots.sends) {
      if (send instanceof Send.ByKey byKey && ArrangeInputs.comesOnlyFromDepots(byKey, outlines)) {
        StreamSelection.of(send.relation(), depots.steps, feeds, names)
            .filter(StreamSelection::worksOnTokens)
            .flatMap(selection -> counted(byKey, selection))
            .filter(this::isOnlyCounted)
            .ifPresent(found::add);
      }
    }
    return found;
  }

  private Optional<Counted> counted(Send.ByKey send, StreamSelection selection) {
    int subject = selection.subjectInHead();
    if (subject < 0
        || selection.hasClock()
        || selection.isPinned(subject, localWork)
        || send.key().contains(subject)) {
      return Optional.empty();
    }
    ArrangementSpec spec = selection.spec(subject);
    Atom whole = names.whole(send.relation());
    var rule = new Step.Join(whole, selection.unfold(whole, "", spec, names));
    return WindowedCount.membersOf(rule, spec, names.schema(), List.of())
        // Other conditions may spare the depots most rows, unless the shards were asked to do their
        // work.
        .filter(members -> !members.hasConditions() || localWork.offloads())
        .map(
            members ->
                new Counted(send, selection, subject, members.windowColumn(), members.width()));
  }

  /** Whether the stage only counts the table's tuples, and finds the groups that have any. */
  private boolean isOnlyCounted(Counted table) {
    Outline stage = outlines.get(table.send.stage());
    List<Step> readers = readersOf(table.send.relation(), stage);
    return !readers.isEmpty()
        && !isSentOn(table.send.relation(), stage)
        && readers.stream()
            .allMatch(step -> counts(step, table) || findsGroups(step, table, stage));
  }

  private boolean counts(Step step, Counted table) {
    if (!(step instanceof Step.Decide decide)
        || !(decide.point() instanceof Aggregate count)
        || count.fold() != Literal.Fold.COUNT
        || count.body().size() != 1
        || !(count.body().getFirst() instanceof Atom atom)
        || !atom.relation().equals(table.send.relation())
        || decide.candidate().relation().equals(atom.relation())) {
      return false;
    }
    Term subject = atom.arguments().get(table.subject);
    Term window = atom.arguments().get(table.window);
    var told = new ArrayList<Term>(count.over());
    told.addAll(count.outer());
    return count.over().contains(subject)
        && Collections.frequency(atom.arguments(), subject) == 1
        && told.containsAll(Variables.of(atom))
        && count.outer().contains(window)
        && decide.need().stream().anyMatch(wait -> coversWindow(wait, atom, table));
  }

  private static Atom countedBy(Step.Decide count) {
    return Literals.atoms(count.point().body()).getFirst();
  }

  /** Whether some count of the table is decided before every depot has closed its window. */
  private boolean isCountedByDepot(Counted table) {
    return readersOf(table.send.relation(), outlines.get(table.send.stage())).stream()
        .anyMatch(step -> step instanceof Step.Decide count && !waitsForEveryDepot(count, table));
  }

  private boolean waitsForEveryDepot(Step.Decide count, Counted table) {
    return count.need().stream()
        .anyMatch(
            wait ->
                wait instanceof Wait.Close(_, Wait.Every _, _)
                    && coversWindow(wait, countedBy(count), table));
  }

  private boolean coversWindow(Wait wait, Atom counted, Counted table) {
    Term window = counted.arguments().get(table.window);
    Linear end = Linear.of(window).floor(table.width).plus(table.width - 1);
    return wait instanceof Wait.Close(String stream, Wait.Owners owners, List<Term> through)
        && (owners instanceof Wait.Every
            || table
                .selection
                .ownerIn(counted.arguments())
                .map(Wait.One::new)
                .equals(Optional.of(owners)))
        && stream.equals(table.selection.stream().name())
        && through.stream().allMatch(time -> Order.atMost(end, Linear.of(time)));
  }

  /**
   * The groups come only with the counts, so nothing but a count of the same window may use them,
   * and one that waits for a single depot only if they are that depot's.
   */
  private boolean findsGroups(Step step, Counted table, Outline stage) {
    if (!(step instanceof Step.Join(Atom head, List<Literal> body))
        || Literals.atoms(body).size() != 1
        || !(body.getFirst() instanceof Atom atom)
        || isSentOn(head.relation(), stage)) {
      return false;
    }
    Term subject = atom.arguments().get(table.subject);
    int window = head.arguments().indexOf(atom.arguments().get(table.window));
    var elsewhere = Variables.of(body.subList(1, body.size()));
    elsewhere.addAll(Variables.of(head));
    return subject instanceof Variable
        && !elsewhere.contains(subject)
        && Collections.frequency(atom.arguments(), subject) == 1
        && window >= 0
        && readersOf(head.relation(), stage).stream()
            .allMatch(
                reader ->
                    counts(reader, table)
                        && reader instanceof Step.Decide decide
                        && countedBy(decide)
                            .arguments()
                            .get(table.window)
                            .equals(decide.candidate().arguments().get(window))
                        && (waitsForEveryDepot(decide, table)
                            || keepsDepot(atom, head, decide, table)));
  }

  /** Whether a count is of the depot from whose tuple {@code found} its group was derived. */
  private static boolean keepsDepot(Atom found, Atom group, Step.Decide count, Counted table) {
    Term from = table.selection.ownerIn(found.arguments()).orElseThrow();
    Term counted = table.selection.ownerIn(countedBy(count).arguments()).orElseThrow();
    int column = group.arguments().indexOf(from);
    return column >= 0
        ? count.candidate().arguments().get(column).equals(counted)
        : from instanceof Term.Symbol && from.equals(counted);
  }

  private Arranged rewrite(Counted table) {
    String relation = table.send.relation();
    ArrangementSpec spec = table.selection.spec(table.subject);
    Span span = ArrangeInputs.spanOf(relation, depots);
    Step.Join rows =
        table.selection.rows(spec, table.selection.stream().name() + "/arranged", span, names);
    int first = shards > 1 ? 1 : table.send.stage();
    depots.steps.add(rows);
    depots.sends.remove(table.send);
    depots.sends.add(new Send.ByKey(rows.head().relation(), first, List.of(spec.keyIndex()), 0));
    outlines.get(first).received.add(rows.head().relation());

    String shares = addShares(table, rows.head().relation(), spec, outlines.get(first), span);
    Outline summing = outlines.get(table.send.stage());
    summing.received.remove(relation);
    summing.steps.replaceAll(step -> reading(shares, step, table));
    if (shards > 1) {
      List<Integer> key =
          table.send.key().stream().map(c -> c > table.subject ? c - 1 : c).toList();
      outlines
          .get(first)
          .sends
          .add(new Send.ByKey(shares, table.send.stage(), key, table.send.home()));
      summing.received.add(shares);
    }
    return new Arranged(relation, rows.head().relation(), spec);
  }

  /** Adds the steps that count one shard's subjects, and returns the table of their results. */
  private String addShares(
      Counted table, String rows, ArrangementSpec spec, Outline stage, Span span) {
    String relation = table.send.relation();
    Atom whole = names.whole(relation);
    var subject = (Variable) whole.arguments().get(table.subject);
    Variable shard = names.fresh("shard", Type.NUMBER);
    var body = new ArrayList<>(table.selection.unfold(whole, rows, spec, names));
    body.add(
        Literals.equal(
            shard,
            new Term.Call(
                Functor.SHARD_OF,
                List.of(subject, new Term.Numeric(shards, Type.NUMBER)),
                Type.NUMBER)));
    var columns = new ArrayList<>(Variables.of(whole));
    columns.add(shard);
    Atom members = names.declare(relation + "/members", columns, List.of(whole), span);
    stage.steps.add(new Step.Join(members, List.copyOf(body)));

    columns.remove(subject);
    Atom groups = names.declare(relation + "/groups", columns, List.of(whole), span);
    stage.steps.add(new Step.Join(groups, List.of(members)));

    Variable count = names.fresh("count", Type.NUMBER);
    var point =
        new Aggregate(
            count,
            Literal.Fold.COUNT,
            Optional.empty(),
            List.of(subject),
            List.copyOf(columns),
            List.of(members),
            span);
    Term end =
        Linear.of(whole.arguments().get(table.window))
            .floor(table.width)
            .plus(table.width - 1)
            .toTerm();
    columns.add(count);
    Atom shares = names.declare(relation + "/shares", columns, List.of(whole), span);
    Wait.Owners owners =
        isCountedByDepot(table)
            ? new Wait.One(table.selection.ownerIn(whole.arguments()).orElseThrow())
            : new Wait.Every();
    var need = new Wait.Close(table.selection.stream().name(), owners, List.of(end));
    stage.steps.add(
        new Step.Decide(shares, groups, point, List.of(), List.of(need), Optional.empty()));
    return shares.relation();
  }

  /** The step with the shards' shares in place of the table, and a sum in place of a count. */
  private Step reading(String shares, Step step, Counted table) {
    if (!Steps.inputs(step).contains(table.send.relation())) {
      return step;
    }
    Variable shard = names.fresh("shard", Type.NUMBER);
    Variable share = names.fresh("share", Type.NUMBER);
    Step changed =
        Steps.mapAtoms(
            step,
            atom -> {
              if (!atom.relation().equals(table.send.relation())) {
                return atom;
              }
              var arguments = new ArrayList<>(atom.arguments());
              arguments.remove(table.subject);
              arguments.addAll(List.of(shard, share));
              return new Atom(shares, List.copyOf(arguments), atom.span());
            });
    if (!(changed instanceof Step.Decide decide)) {
      return changed;
    }
    var count = (Aggregate) decide.point();
    var over = new LinkedHashSet<>(count.over());
    over.addAll(List.of(shard, share));
    var sum =
        new Aggregate(
            count.result(),
            Literal.Fold.SUM,
            Optional.of(share),
            List.copyOf(over),
            count.outer(),
            count.body(),
            count.span());
    return new Step.Decide(
        decide.head(), decide.candidate(), sum, decide.then(), decide.need(), decide.order());
  }

  private static List<Step> readersOf(String relation, Outline stage) {
    return stage.steps.stream().filter(step -> Steps.inputs(step).contains(relation)).toList();
  }

  private static boolean isSentOn(String relation, Outline stage) {
    return stage.sends.stream().anyMatch(send -> send.relation().equals(relation));
  }
}
