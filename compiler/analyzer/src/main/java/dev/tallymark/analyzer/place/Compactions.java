package dev.tallymark.analyzer.place;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.place.Lifetimes.Use;
import dev.tallymark.analyzer.plan.Compaction;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the {@link Compaction}s of one stage, for the tables that it would keep for ever. */
final class Compactions {
  /** About 3 MB. A relation with fewer rows than this never sends a repeat. */
  private static final int RECENT_ROWS = 1 << 16;

  private final Stage stage;
  private final Lifetimes lifetimes;
  private final List<Step> steps;
  private final Map<String, Table> tables = new HashMap<>();
  private final Map<String, List<Use>> uses = new HashMap<>();

  private Compactions(Stage stage, Lifetimes lifetimes) {
    this.stage = stage;
    this.lifetimes = lifetimes;
    steps = stage.strata().stream().flatMap(List::stream).toList();
    stage.tables().forEach(table -> tables.put(table.relation().name(), table));
    for (Step step : steps) {
      lifetimes
          .uses(step)
          .forEach(
              use -> uses.computeIfAbsent(use.atom().relation(), _ -> new ArrayList<>()).add(use));
    }
  }

  /** {@code inFleet} says whether what leaves the stage goes to one who can tell a repeat. */
  static Stage addTo(Stage stage, Lifetimes lifetimes, boolean inFleet) {
    List<Table> lasting =
        stage.tables().stream()
            .filter(t -> isForEver(t.complete()) || isForEver(t.spent()))
            .toList();
    if (stage.stateless() || lasting.isEmpty()) {
      return stage;
    }
    var finder = new Compactions(stage, lifetimes);
    var found = new ArrayList<>(stage.compactions());
    for (Table table : lasting) {
      if (isCompactable(table)) {
        found.addAll(finder.superseded(table));
      } else if (inFleet
          && finder.onlyPassesOn(table)
          && !found.contains(new Compaction.Recent(table.relation().name(), 0))) {
        found.add(new Compaction.Recent(table.relation().name(), RECENT_ROWS));
      }
    }
    return new Stage(stage.tables(), stage.strata(), stage.sends(), false, List.copyOf(found));
  }

  private static boolean isForEver(List<Wait> waits) {
    return waits.stream().anyMatch(wait -> wait.through().isEmpty());
  }

  /** A row that has been dropped must be known for a repeat if it comes again. */
  private static boolean isCompactable(Table table) {
    return table.relation().kind() instanceof Relation.Derived
        && table.arranged().isEmpty()
        && !table.complete().isEmpty()
        && !isForEver(table.complete())
        && isForEver(table.spent());
  }

  /** Whether a tuple that comes twice is neither counted, decided nor recursed on twice. */
  private boolean onlyPassesOn(Table table) {
    String name = table.relation().name();
    List<Step> own =
        stage.strata().stream()
            .filter(all -> all.stream().anyMatch(s -> s.head().relation().equals(name)))
            .flatMap(List::stream)
            .toList();
    return table.spent().isEmpty()
        && table.arranged().isEmpty()
        && own.stream().noneMatch(step -> Steps.inputs(step).contains(name))
        && steps.stream()
            .allMatch(step -> step instanceof Step.Join || !Steps.inputs(step).contains(name));
  }

  private List<Compaction> superseded(Table table) {
    List<Use> all = usesOf(table);
    for (int column = table.row().size() - 1; column >= 0; column--) {
      if (table.row().get(column).type() != Type.TIME) {
        continue;
      }
      var reads = new LinkedHashMap<Use, LatestRead>();
      for (Use use : all) {
        if (!(use.step() instanceof Step.Rank)) {
          LatestRead.of(withItsNegation(use.step()), use.atom(), column)
              .ifPresent(read -> reads.put(use, read));
        }
      }
      Optional<Compaction> bySuccessors =
          reads.isEmpty() ? Optional.empty() : superseded(table, column, table, reads);
      if (bySuccessors.isPresent()) {
        var found = new ArrayList<>(List.of(bySuccessors.get()));
        for (Table deletes : deletesOf(table, reads.values())) {
          superseded(table, column, deletes, reads).ifPresent(found::add);
        }
        return found;
      }
    }
    return List.of();
  }

  /** The other tables whose rows end this one's in every read. */
  private List<Table> deletesOf(Table table, Collection<LatestRead> reads) {
    return stage.tables().stream()
        .filter(other -> !other.equals(table) && isCompactable(other))
        .filter(
            other ->
                reads.stream()
                    .allMatch(
                        read ->
                            read.enders().stream()
                                .anyMatch(
                                    ender -> ender.relation().equals(other.relation().name()))))
        .limit(1)
        .toList();
  }

  /** Empty if some step may want an earlier row for ever, or a row of {@code by} that deletes. */
  private Optional<Compaction> superseded(
      Table table, int column, Table by, Map<Use, LatestRead> reads) {
    var after = new LinkedHashSet<Wait>();
    var enders = new HashSet<List<Object>>();
    reads.forEach(
        (use, read) ->
            read.enders()
                .forEach(
                    ender ->
                        enders.add(
                            List.of(
                                negationOf(use.step())
                                    .filter(_ -> !Steps.atoms(use.step()).contains(ender))
                                    .map(Step.class::cast)
                                    .orElse(use.step()),
                                ender))));
    for (Table one : new LinkedHashSet<>(List.of(table, by))) {
      Atom whole = new Atom(one.relation().name(), List.copyOf(one.row()), Span.NOWHERE);
      // Every earlier row must have arrived, too.
      var arrival = new Use(new Step.Join(whole, List.of(whole)), whole, List.of(whole));
      for (Use use : Stream.concat(Stream.of(arrival), usesOf(one).stream()).toList()) {
        if (!enders.contains(List.of(use.step(), use.atom()))) {
          Term limited =
              reads.get(use) instanceof LatestRead read
                  ? read.time()
                  : use.atom().arguments().get(column);
          lifetimes
              .settledUpTo(use, limited, column, by.row())
              .forEach(wait -> after.add(ungrouped(wait)));
        }
      }
    }
    List<Wait> waits = List.copyOf(after);
    return isForEver(waits)
        ? Optional.empty()
        : Optional.of(
            new Compaction.Superseded(
                table.relation().name(), column, by.relation().name(), waits));
  }

  /** Waiting for every depot is safe, and needs no static relation that the stage may lack. */
  static Wait ungrouped(Wait wait) {
    return wait instanceof Wait.Close(var stream, Wait.Group _, var through)
        ? new Wait.Close(stream, new Wait.Every(), through)
        : wait;
  }

  private List<Use> usesOf(Table table) {
    return uses.getOrDefault(table.relation().name(), List.of());
  }

  /** The step as a rule, together with the negation that its results meet at once, if any. */
  private Rule withItsNegation(Step step) {
    Rule rule = Steps.asRule(step);
    return negationOf(step)
        .map(
            next ->
                new Rule(
                    next.head(),
                    Stream.of(rule.body(), List.<Literal>of(next.point()), next.then())
                        .flatMap(List::stream)
                        .toList(),
                    rule.span()))
        .orElse(rule);
  }

  /**
   * The one step that takes this one's results, if it cancels them as soon as a witness is there.
   * Such a candidate never needs a witness that was there when it came.
   */
  private Optional<Step.Decide> negationOf(Step step) {
    String head = step.head().relation();
    List<Step> readers =
        steps.stream().filter(other -> Steps.inputs(other).contains(head)).toList();
    return readers.size() == 1
            && readers.getFirst() instanceof Step.Decide next
            && next.cancelsAtOnce()
            && next.candidate().relation().equals(head)
            && next.candidate().arguments().equals(step.head().arguments())
            && Collections.frequency(Steps.inputs(next), head) == 1
            && steps.stream().filter(other -> other.head().relation().equals(head)).count() == 1
            && !requireNonNull(tables.get(head)).received()
            && stage.sends().stream().noneMatch(send -> send.relation().equals(head))
        ? Optional.of(next)
        : Optional.empty();
  }
}
