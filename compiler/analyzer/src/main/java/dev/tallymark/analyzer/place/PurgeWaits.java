package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.place.Lifetimes.Use;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.Compaction;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Gives each arranged table of a reference its {@link Compaction.Purged}. All the tables of one
 * reference get the same waits, since one of them may be read before the step that has the time.
 */
public final class PurgeWaits {
  private static final Variable TIME = new Variable("purged!", Type.TIME);

  private PurgeWaits() {}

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
    var lifetimes = new Lifetimes(steps, specs, names);
    var byStream = new LinkedHashMap<Integer, Set<Wait>>();
    for (Step step : steps) {
      for (Use use : lifetimes.uses(step)) {
        if (specs.get(use.atom().relation()) instanceof ArrangementSpec spec
            && names.schema().isReference(spec.stream())) {
          byStream
              .computeIfAbsent(spec.stream(), _ -> new LinkedHashSet<>())
              .addAll(settled(use, spec.clockIndex(names.schema()), lifetimes, names));
        }
      }
    }
    return stages.stream().map(stage -> with(stage, byStream)).toList();
  }

  /** The read's time is one of those that bound the clock. If none does, it may be any. */
  private static List<Wait> settled(Use use, int clock, Lifetimes lifetimes, Namespace names) {
    var row = new ArrayList<>(names.row(use.atom().relation()));
    row.set(clock, TIME);
    List<Term> times =
        use.others().stream()
            .filter(Comparison.class::isInstance)
            .map(Comparison.class::cast)
            .filter(test -> test.operator() == Operator.LESS)
            .filter(test -> test.left().equals(use.atom().arguments().get(clock)))
            .map(Comparison::right)
            .toList();
    return times.isEmpty()
        ? List.of(new Wait.Ticks(List.of()))
        : times.stream()
            .flatMap(time -> lifetimes.settledUpTo(use, time, clock, row).stream())
            .toList();
  }

  private static Stage with(Stage stage, Map<Integer, Set<Wait>> byStream) {
    var compactions = new ArrayList<>(stage.compactions());
    for (Table table : stage.tables()) {
      table
          .arranged()
          .map(spec -> byStream.get(spec.stream()))
          .ifPresent(
              after ->
                  compactions.add(
                      new Compaction.Purged(table.relation().name(), TIME, List.copyOf(after))));
    }
    return new Stage(
        stage.tables(), stage.strata(), stage.sends(), stage.stateless(), List.copyOf(compactions));
  }
}
