package dev.tallymark.analyzer.explain;

import dev.tallymark.analyzer.arrange.ArrangedRead;
import dev.tallymark.analyzer.arrange.ArrangedReads;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.bound.Order;
import dev.tallymark.analyzer.explain.Explanation.Export;
import dev.tallymark.analyzer.explain.Explanation.Kept;
import dev.tallymark.analyzer.explain.Explanation.Offsite;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Printer;
import dev.tallymark.analyzer.offsite.OffsiteStay;
import dev.tallymark.analyzer.place.PurgeWaits;
import dev.tallymark.analyzer.place.Whereabouts;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.Compaction;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.NumberFacts;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads from a plan where rules run, what leaves the depots and what is kept. */
final class PlanReports {
  private static final String EVERY_SHARD = "on every shard";
  private static final String IN_ONE_PROCESS = "in one process";

  private final Plan plan;
  private final boolean fleet;
  private final Whereabouts whereabouts;
  private final Buckets buckets;
  private final List<Map<String, String>> homes = new ArrayList<>();

  /** Once this is spent, bounds are printed as they are. No wording is worth a refusal. */
  private final CompileBudget wording = new CompileBudget(CompileBudget.STEPS / 10, () -> {});

  PlanReports(Plan plan) {
    this.plan = NumberFacts.asItRuns(plan);
    this.fleet = plan.stages().size() > 1;
    this.whereabouts = new Whereabouts(plan);
    this.buckets = Buckets.of(plan);
    for (int stage = 0; stage < plan.stages().size(); stage++) {
      homes.add(homes(stage));
    }
  }

  /** Where the rules that one written rule became run. */
  List<String> runs(List<Rule> rules) {
    return fleet
        ? rules.stream().flatMap(rule -> whereabouts.of(rule).stream()).distinct().toList()
        : List.of(IN_ONE_PROCESS);
  }

  List<Export> leaves() {
    var leaves = new ArrayList<Export>();
    for (Send send : fleet ? plan.stages().getFirst().sends() : List.<Send>of()) {
      Table table = table(0, send.relation());
      if (isCoveredByAnother(send.relation())) {
        continue;
      }
      leaves.add(
          new Export(send.relation(), columns(table), tokens(table), destination(send, table)));
    }
    return leaves.stream().distinct().toList();
  }

  private static List<String> tokens(Table table) {
    return Arrays.stream(table.relation().columnsWith(Column.Role.BLINDED))
        .mapToObj(columns(table)::get)
        .toList();
  }

  List<Offsite> offsite() {
    return plan.schema().streams().stream()
        .filter(stream -> fleet && plan.streams().contains(stream.name()))
        .filter(
            stream ->
                stream.indexOf(Column.Role.BLINDED) >= 0 || OffsiteStay.limitOf(stream).isPresent())
        .map(this::offsite)
        .toList();
  }

  private Offsite offsite(Relation stream) {
    Optional<Long> millis = OffsiteStay.of(plan, stream).map(OffsiteStay::millis);
    boolean unbounded = millis.equals(Optional.of(Order.UNBOUNDED));
    String kept =
        millis
            .map(
                most ->
                    unbounded
                        ? "without a bound"
                        : "at most " + Printer.duration(most) + " after the fact's time")
            .orElse("not at all, except as answers");
    OptionalLong limit = OffsiteStay.limitOf(stream);
    String allowed =
        limit.isPresent() ? "; the schema allows " + Printer.duration(limit.getAsLong()) : "";
    return new Offsite(stream.name(), kept + allowed, unbounded);
  }

  List<Kept> state() {
    var state = new ArrayList<Kept>();
    for (int stage = 0; stage < plan.stages().size(); stage++) {
      if (plan.stages().get(stage).stateless()) {
        continue;
      }
      List<ArrangedRead> reads = ArrangedReads.of(plan.schema(), plan.stages().get(stage));
      for (Table table : plan.stages().get(stage).tables()) {
        String name = table.relation().name();
        String where = homes.get(stage).get(name);
        if (reads.stream()
                .flatMap(read -> read.delay().stream())
                .anyMatch(delay -> delay.candidates().equals(name))
            || plan.stages().get(stage).compactions().contains(new Compaction.Recent(name, 0))) {
          continue;
        }
        // What follows from ticks alone is made as it is needed.
        if (where != null && table.complete().stream().anyMatch(Wait.Close.class::isInstance)) {
          var waits = Stream.concat(table.complete().stream(), spent(table, reads));
          if (table.arranged().isPresent()) {
            waits = Stream.concat(waits, delayOf(table, reads));
            where += ", in an arrangement that programs share";
          }
          if (table
              .arranged()
              .filter(spec -> plan.schema().isReference(spec.stream()))
              .isPresent()) {
            state.add(keptOfReference(table, where, plan.stages().get(stage)));
            continue;
          }
          state.add(
              compacted(table, where, plan.stages().get(stage))
                  .orElse(kept(table, where, waits.toList())));
        }
      }
      for (Step step : steps(stage)) {
        if (step instanceof Step.Decide decide && !decide.need().isEmpty()) {
          state.add(pending(decide, stage));
        }
      }
    }
    return state;
  }

  /** Whether another arranged table has all its rows and columns, so that they leave only once. */
  private boolean isCoveredByAnother(String relation) {
    var specs = new HashMap<String, ArrangementSpec>();
    plan.stages().stream()
        .flatMap(stage -> stage.tables().stream())
        .forEach(
            table -> table.arranged().ifPresent(spec -> specs.put(table.relation().name(), spec)));
    return specs.get(relation) instanceof ArrangementSpec own
        && specs.entrySet().stream()
            .anyMatch(
                other ->
                    other.getValue().covers(own)
                        && (!own.covers(other.getValue())
                            || other.getKey().compareTo(relation) < 0));
  }

  /** Witnesses that cancel candidates when they come are forgotten sooner than the plan says. */
  private Stream<Wait> spent(Table table, List<ArrangedRead> reads) {
    for (ArrangedRead read : reads) {
      if (read.cancels() && read.relation().equals(table.relation().name())) {
        Term clock = table.row().get(read.spec().clockIndex(plan.schema()));
        return read.retention().stream()
            .map(
                lag ->
                    new Wait.Close(
                        lag.stream().orElseThrow(),
                        new Wait.Every(),
                        List.of(Linear.of(clock).plus(lag.millis()).toTerm())));
      }
    }
    return table.spent().stream();
  }

  /** Candidates stay in their arrangement until they are nearly due. */
  private Stream<Wait> delayOf(Table table, List<ArrangedRead> reads) {
    Term clock = table.row().get(table.arranged().orElseThrow().clockIndex(plan.schema()));
    return reads.stream()
        .filter(read -> read.relation().equals(table.relation().name()))
        .flatMap(read -> read.delay().stream())
        .map(
            delay ->
                new Wait.Close(
                    delay.stream(),
                    new Wait.Every(),
                    List.of(Linear.of(clock).plus(delay.millis()).toTerm())));
  }

  private static Kept keptOfReference(Table table, String where, Stage stage) {
    String name = table.relation().name();
    for (Compaction one : stage.compactions()) {
      if (one instanceof Compaction.Purged purged
          && purged.relation().equals(name)
          && PurgeWaits.isUnbounded(purged)) {
        String ever =
            "replaced and deleted rows too, since a later fact may read them: for ever, or as long"
                + " as a fleet's retention";
        return new Kept(name, columns(table), where, ever, true);
      }
    }
    return new Kept(name, columns(table), where, "as long as the reference has the row", false);
  }

  /** A table in which each key's latest row stays for ever still counts as growing without end. */
  private static Optional<Kept> compacted(Table table, String where, Stage stage) {
    String name = table.relation().name();
    Optional<Kept> kept = Optional.empty();
    for (Compaction compaction : stage.compactions()) {
      if (compaction instanceof Compaction.Recent(var relation, int rows)
          && relation.equals(name)) {
        kept =
            Optional.of(
                new Kept(
                    name,
                    columns(table),
                    where,
                    "at most the latest %d rows, to tell repeats".formatted(rows),
                    false));
      } else if (compaction instanceof Compaction.Recomputed(var source, var tables)
          && tables.contains(name)) {
        boolean forEver =
            stage.tables().stream()
                .filter(one -> one.relation().name().equals(source))
                .flatMap(one -> one.spent().stream())
                .anyMatch(wait -> wait.through().isEmpty());
        String until = "as the rows of %s, from which it is recomputed".formatted(source);
        return Optional.of(new Kept(name, columns(table), where, until, forEver));
      } else if (compaction instanceof Compaction.Superseded(var relation, _, var by, _, _)) {
        boolean deleted = !by.equals(relation);
        if (relation.equals(name)) {
          kept =
              Optional.of(
                  new Kept(
                      name,
                      columns(table),
                      where,
                      deleted
                          ? "until it is deleted or replaced, and no read can still see it"
                          : "for ever, but only the latest row of each key",
                      !deleted));
        } else if (by.equals(name)) {
          kept =
              Optional.of(
                  new Kept(
                      name,
                      columns(table),
                      where,
                      "until no read can still see what it deletes",
                      false));
        }
      }
    }
    return kept;
  }

  private Kept kept(Table table, String where, List<Wait> waits) {
    var row =
        new Literal.Atom(
            table.relation().name(), List.copyOf(table.row()), table.relation().span());
    boolean forEver = waits.stream().anyMatch(wait -> wait.through().isEmpty());
    return new Kept(
        table.relation().name(),
        columns(table),
        where,
        forEver ? "for ever" : until(waits, row),
        forEver);
  }

  private Kept pending(Step.Decide decide, int stage) {
    return new Kept(
        "pending " + decide.candidate().relation(),
        decide.candidate().arguments().stream().map(Words::term).toList(),
        homes.get(stage).getOrDefault(decide.head().relation(), EVERY_SHARD),
        until(decide.need(), decide.candidate())
            + (decide.cancelsAtOnce() ? ", or a fact refutes it" : ""),
        false);
  }

  private String until(List<Wait> waits, Literal.Atom row) {
    return Waits.essential(
            waits.stream()
                .map(wait -> wording.attempt(() -> buckets.plain(wait, List.of(row))).orElse(wait))
                .toList())
        .stream()
        .map(Words::sentence)
        .distinct()
        .collect(Collectors.joining(", and ", "until ", ""));
  }

  /** Where each changing table of a stage is: a derived one is where its inputs were sent. */
  private Map<String, String> homes(int stage) {
    var homes = new HashMap<String, String>();
    List<Table> changing =
        plan.stages().get(stage).tables().stream().filter(t -> !t.complete().isEmpty()).toList();
    if (stage > 0) {
      for (Stage sender : plan.stages()) {
        for (Send send : sender.sends()) {
          if (send instanceof Send.ByKey keyed && keyed.stage() == stage) {
            homes.put(send.relation(), destination(send, table(stage, send.relation())));
          }
        }
      }
      for (int before = -1; before != homes.size(); ) {
        before = homes.size();
        for (Step step : steps(stage)) {
          reads(step).stream()
              .filter(atom -> homes.containsKey(atom.relation()))
              .findFirst()
              .ifPresent(
                  atom -> homes.putIfAbsent(step.head().relation(), homes.get(atom.relation())));
        }
      }
    }
    var kept = new HashMap<String, String>();
    for (Table table : changing) {
      String name = table.relation().name();
      String first = fleet ? "at each depot" : IN_ONE_PROCESS;
      kept.put(name, stage == 0 ? first : homes.getOrDefault(name, EVERY_SHARD));
    }
    return kept;
  }

  private static String destination(Send send, Table table) {
    return switch (send) {
      case Send.ByKey(_, _, var key, _, _) when key.isEmpty() -> "gathered on one shard";
      case Send.ByKey(_, _, var key, _, _) ->
          key.stream()
              .map(columns(table)::get)
              .collect(Collectors.joining(", ", "on a shard, by ", ""));
      case Send.Broadcast _ -> EVERY_SHARD;
      case Send.Answer _ -> "at the subscribers";
    };
  }

  private static List<Literal.Atom> reads(Step step) {
    return switch (step) {
      case Step.Join join -> Literals.atoms(join.body());
      case Step.Decide decide -> Literals.atoms(List.of(decide.candidate(), decide.point()));
      case Step.Rank rank -> List.of(rank.members());
    };
  }

  private static List<String> columns(Table table) {
    return table.relation().columns().stream().map(column -> Words.name(column.name())).toList();
  }

  private List<Step> steps(int stage) {
    return plan.stages().get(stage).strata().stream().flatMap(List::stream).toList();
  }

  private Table table(int stage, String relation) {
    return plan.stages().get(stage).tables().stream()
        .filter(table -> table.relation().name().equals(relation))
        .findFirst()
        .orElseThrow();
  }
}
