package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.arrange.RetentionLag;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.place.Lifetimes.Use;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.Compaction;
import dev.tallymark.analyzer.plan.Compaction.LateRead;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.Feeds;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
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
 *
 * <p>A wait that the read's time does not bound would keep a deleted customer for ever. It is cut
 * off at that time, and the engine checks each tuple that reads instead.
 */
public final class PurgeWaits {
  private static final Variable TIME = new Variable("purged!", Type.TIME);

  private final Namespace names;
  private final Map<String, ArrangementSpec> specs;
  private final Lifetimes lifetimes;
  private final Feeds feeds;
  private final Map<Integer, Set<Wait>> waitsByStream = new LinkedHashMap<>();
  private final Map<String, Set<LateRead>> lateReadsByTable = new LinkedHashMap<>();

  private PurgeWaits(List<Step> steps, Map<String, ArrangementSpec> specs, Namespace names) {
    this.names = names;
    this.specs = specs;
    lifetimes = new Lifetimes(steps, specs, names);
    feeds = Feeds.of(Steps.program(steps, names));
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
      if (waits.stream().anyMatch(PurgeWaits::isUnbounded)
          && !time.equals(use.atom().arguments().get(clock))
          && lateRead(use, time).orElse(null) instanceof LateRead read) {
        lateReadsByTable.computeIfAbsent(table, _ -> new LinkedHashSet<>()).add(read);
        waits = waits.stream().map(wait -> isUnbounded(wait) ? cutOff(wait) : wait).toList();
      }
      all.addAll(waits);
    }
  }

  private static long lag(Wait wait) {
    return RetentionLag.of(List.of(wait), TIME).getFirst().millis();
  }

  private static boolean isUnbounded(Wait wait) {
    return lag(wait) == RetentionLag.UNBOUNDED;
  }

  private static Wait cutOff(Wait wait) {
    return wait instanceof Wait.Close close
        ? new Wait.Close(close.stream(), new Wait.Every(), List.of(TIME))
        : new Wait.Ticks(List.of(TIME));
  }

  /** Empty unless each read of the step begins with one tuple, which bounds its time from below. */
  private Optional<LateRead> lateRead(Use use, Term time) {
    List<Atom> askers =
        use.step() instanceof Step.Decide decide
            ? List.of(decide.candidate())
            : Steps.atoms(use.step()).stream()
                .filter(atom -> !feeds.fixed(atom) && !atom.equals(use.atom()))
                .toList();
    if (askers.size() != 1 || specs.containsKey(askers.getFirst().relation())) {
      return Optional.empty();
    }
    Atom asker = askers.getFirst();
    if (Variables.of(time).isEmpty()) {
      return Optional.of(new LateRead(asker.relation(), List.of(time)));
    }
    var known = new ArrayList<Literal>(use.comparisons());
    known.add(new Comparison(Operator.LESS_OR_EQUAL, time, TIME, Span.NOWHERE));
    var notBefore = new ArrayList<Term>();
    List<Variable> row = names.row(asker.relation());
    for (int column = 0; column < row.size(); column++) {
      if (asker.arguments().get(column) instanceof Variable value
          && (value.type() == Type.TIME || value.type() == Type.NUMBER)
          && lifetimes.excess(value, TIME, known) instanceof Long excess) {
        notBefore.add(Linear.of(row.get(column)).plus(-excess).toTerm());
      }
    }
    return Optional.of(new LateRead(asker.relation(), List.copyOf(notBefore)))
        .filter(_ -> !notBefore.isEmpty());
  }

  private Stage withPurges(Stage stage) {
    var compactions = new ArrayList<>(stage.compactions());
    for (Table table : stage.tables()) {
      String name = table.relation().name();
      List<LateRead> lateReads = List.copyOf(lateReadsByTable.getOrDefault(name, Set.of()));
      table
          .arranged()
          .map(spec -> waitsByStream.get(spec.stream()))
          .ifPresent(
              after ->
                  compactions.add(
                      new Compaction.Purged(name, TIME, List.copyOf(after), lateReads)));
    }
    return new Stage(
        stage.tables(), stage.strata(), stage.sends(), stage.stateless(), List.copyOf(compactions));
  }
}
