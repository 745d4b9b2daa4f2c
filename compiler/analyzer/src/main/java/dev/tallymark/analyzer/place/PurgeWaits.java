package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.arrange.RetentionLag;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.place.Lifetimes.Use;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.Compaction;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Gives each arranged table of a reference its {@link Compaction.Purged}. All the tables of one
 * reference get the same waits, since one of them may be read before the step that has the time.
 */
public final class PurgeWaits {
  private static final Variable TIME = new Variable("purged!", Type.TIME);

  private final Namespace names;
  private final Map<String, ArrangementSpec> specs;
  private final Lifetimes lifetimes;
  private final Map<Integer, Set<Wait>> waitsByStream = new LinkedHashMap<>();

  private PurgeWaits(List<Step> steps, Map<String, ArrangementSpec> specs, Namespace names) {
    this.names = names;
    this.specs = specs;
    lifetimes = new Lifetimes(steps, specs, names);
  }

  public static List<Stage> addTo(List<Stage> stages, Namespace names) {
    var specs = new LinkedHashMap<String, ArrangementSpec>();
    stages.stream()
        .flatMap(stage -> stage.tables().stream())
        .forEach(table -> table.arranged().ifPresent(it -> specs.put(table.relation().name(), it)));
    if (specs.values().stream().noneMatch(spec -> names.schema().isReference(spec.stream()))) {
      return stages;
    }
    List<Step> steps =
        stages.stream()
            .flatMap(it -> it.strata().stream())
            .flatMap(List::stream)
            .distinct()
            .toList();
    var pass = new PurgeWaits(steps, specs, names);
    steps.forEach(step -> pass.lifetimes.uses(step).forEach(pass::add));
    return stages.stream().map(pass::withPurges).toList();
  }

  private void add(Use use) {
    String table = use.atom().relation();
    if (!(specs.get(table) instanceof ArrangementSpec spec)
        || !names.schema().isReference(spec.stream())) {
      return;
    }
    int clock = spec.clockIndex(names.schema());
    var row = new ArrayList<>(names.row(table));
    row.set(clock, TIME);
    Set<Wait> all = waitsByStream.computeIfAbsent(spec.stream(), _ -> new LinkedHashSet<>());
    for (Term time : use.readTimes(clock)) {
      List<Wait> waits = lifetimes.settledUpTo(use, time, clock, row);
      waits.forEach(wait -> all.add(afterRead(use, time, wait)));
    }
  }

  /**
   * A wait that ends at a constant, as one from the read's time, if a constant bounds that from
   * below. Such a read concerns no purge through an earlier time.
   */
  private Wait afterRead(Use use, Term read, Wait wait) {
    var limit = new Variable("read at!", Type.TIME);
    List<Literal> body = Literals.concat(use.others(), List.of(Literals.equal(limit, read)));
    List<Term> through =
        wait.through().stream()
            .map(
                end ->
                    end instanceof Term.Numeric
                            && lifetimes.lead(end, limit, body) instanceof Long lead
                        ? Linear.of(TIME).plus(lead).toTerm()
                        : end)
            .toList();
    return wait instanceof Wait.Close close
        ? new Wait.Close(close.stream(), close.owners(), through)
        : new Wait.Ticks(through);
  }

  /** Where the plan reads a reference so late that no close lets its ended rows go. */
  public static Optional<Span> unboundedRead(Plan plan) {
    return plan.stages().stream()
        .flatMap(
            stage ->
                stage.compactions().stream()
                    .filter(one -> one instanceof Compaction.Purged purged && isUnbounded(purged))
                    .flatMap(
                        one ->
                            stage.tables().stream()
                                .map(Table::relation)
                                .filter(table -> table.name().equals(one.relation()))))
        .map(Relation::span)
        .findFirst();
  }

  public static boolean isUnbounded(Compaction.Purged purged) {
    return RetentionLag.of(purged.after(), purged.time()).stream()
        .anyMatch(lag -> lag.millis() == RetentionLag.UNBOUNDED);
  }

  private Stage withPurges(Stage stage) {
    var compactions = new ArrayList<>(stage.compactions());
    for (Table table : stage.tables()) {
      String name = table.relation().name();
      table
          .arranged()
          .map(spec -> waitsByStream.get(spec.stream()))
          .ifPresent(
              after -> compactions.add(new Compaction.Purged(name, TIME, List.copyOf(after))));
    }
    return new Stage(
        stage.tables(), stage.strata(), stage.sends(), stage.stateless(), List.copyOf(compactions));
  }
}
