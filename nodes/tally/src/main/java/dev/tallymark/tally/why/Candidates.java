package dev.tallymark.tally.why;

import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The candidates of one way to derive a row, and what has become of each.
 *
 * <p>A candidate counts as refuted only if the probe has derived a row that says so. Such a row is
 * final like any answer, so the verdict does not depend on what is still on its way.
 */
final class Candidates {
  /**
   * One binding of a phase that got no further.
   *
   * @param output the probe's, which has the key as a row
   * @param witnessed the negations that have a witness
   * @param failed whether what the next phase adds has turned out not to hold
   * @param awaits empty if it is refuted
   * @param waitsThrough the latest time in the waits that it has met, whether they are over or not
   * @param mayWaitLonger whether it is undecided, and may still be so after that time
   */
  record Fate(
      Rule rule,
      Phase phase,
      String output,
      Map<Variable, Term> key,
      List<Literal.Negation> witnessed,
      boolean failed,
      Set<AwaitedCloses.Close> awaits,
      long waitsThrough,
      boolean mayWaitLonger) {
    Fate withValues(UnaryOperator<Term> valueOf) {
      var values = new LinkedHashMap<>(key);
      values.replaceAll((_, value) -> valueOf.apply(value));
      return new Fate(
          rule, phase, output, values, witnessed, failed, awaits, waitsThrough, mayWaitLonger);
    }

    /** The latest of the clocks that its key shows. */
    long shownClock(Subject subject) {
      return rule.body().stream()
          .flatMap(literal -> subject.clockOf(literal).stream())
          .map(term -> key.getOrDefault(term, term))
          .mapToLong(term -> term instanceof Term.Numeric time ? time.bits() : Time.NEVER)
          .reduce(Time.NEVER, Math::max);
    }

    long shownStamp(Subject subject) {
      return Math.max(shownClock(subject), waitsThrough);
    }
  }

  private final Rule rule;
  private final List<PhaseRows> phases = new ArrayList<>();

  /** Adds what it has to know to the probe. */
  Candidates(
      Subject subject,
      TickArithmetic ticks,
      ProbeProgram probe,
      Rule rule,
      List<Phase> own,
      boolean inWindows) {
    this.rule = rule;
    for (Phase phase : own) {
      Phase searched =
          inWindows ? phase.withinWindowsOf(subject, ticks.pastAndFuture(rule.body())) : phase;
      phases.add(new PhaseRows(subject, ticks, probe, searched));
    }
  }

  static List<Phase> phasesOf(
      Subject subject, TickArithmetic ticks, Rule rule, Set<Variable> withheld, boolean inLayers) {
    List<Phase> all =
        Phase.of(
            subject,
            ticks.pastAndFuture(rule.body()),
            Variables.of(rule.head()),
            withheld,
            inLayers);
    // With nothing to wait for, a candidate is an answer, and the probe has those already.
    return all.size() > 1 || !all.getFirst().negations().isEmpty() ? all : List.of();
  }

  /** The fates of its candidates, by a probe that is complete under these closes. */
  List<Fate> judge(ProbeRows rows, Cut closes) {
    if (phases.isEmpty()) {
      return List.of();
    }
    int parentKey = 0;
    for (PhaseRows phase : phases) {
      phase.load(rows, parentKey);
      parentKey = phase.phase.key().size();
    }

    return fates(0, List.of(), Set.of(), closes);
  }

  /** The probe's outputs that have the bindings of each phase. */
  Stream<String> bindings() {
    return phases.stream().map(phase -> phase.bindings);
  }

  /** The times that a binding has had to wait for, up to this phase. */
  private LongStream waitsOf(int number, Map<Variable, Term> key) {
    return phases.stream()
        .limit(number + 1L)
        .flatMap(PhaseRows::waits)
        .flatMapToLong(wait -> wait.through(key).stream());
  }

  /**
   * Whether each candidate is refuted by rows that the probe has given. No candidate rests on a
   * tick that the fleet makes, so that holds even if some later rows are missing. Call it after
   * {@link #judge}.
   */
  boolean areAllRefuted() {
    return phases.isEmpty()
        || phases.getFirst().byParent.getOrDefault(List.of(), List.of()).stream()
            .allMatch(row -> isRefuted(0, row));
  }

  private boolean isRefuted(int number, List<Term> row) {
    PhaseRows rows = phases.get(number);
    return rows.phase.exact()
        && (rows.failed.contains(row)
            || !rows.witnessed(row).isEmpty()
            || (number + 1 < phases.size()
                && rows.phase.hasOneSuccessor()
                && phases.get(number + 1).byParent.get(row) instanceof List<List<Term>> next
                && next.stream().allMatch(one -> isRefuted(number + 1, one))));
  }

  private List<Fate> fates(
      int number, List<Term> parent, Set<AwaitedCloses.Close> inherited, Cut closes) {
    var fates = new ArrayList<Fate>();
    if (number < phases.size()) {
      for (List<Term> row : phases.get(number).byParent.getOrDefault(parent, List.of())) {
        fates.addAll(fatesOf(number, row, inherited, closes));
      }
    }
    return fates;
  }

  private List<Fate> fatesOf(
      int number, List<Term> row, Set<AwaitedCloses.Close> inherited, Cut closes) {
    PhaseRows rows = phases.get(number);
    Phase phase = rows.phase;
    Map<Variable, Term> key = ProbeRows.binding(phase.key(), row);
    List<Literal.Negation> witnessed = rows.witnessed(row);
    boolean failed = rows.failed.contains(row);
    long through = waitsOf(number, key).filter(it -> it != Time.FOR_EVER).max().orElse(Time.NEVER);
    List<Fate> refuted =
        failed || !witnessed.isEmpty()
            ? List.of(
                new Fate(
                    rule, phase, rows.bindings, key, witnessed, failed, Set.of(), through, false))
            : List.of();
    if (phase.exact() && !refuted.isEmpty()) {
      return refuted;
    }
    var awaits = new LinkedHashSet<>(inherited);
    rows.negationWaits.forEach(wait -> awaits.addAll(wait.lacking(key, closes)));
    var fates = new ArrayList<>(fates(number + 1, row, Set.copyOf(awaits), closes));
    boolean passed = number + 1 < phases.size() && phases.get(number + 1).byParent.containsKey(row);
    var nextAwaits = new ArrayList<AwaitedCloses.Close>();
    rows.nextWaits.forEach(wait -> nextAwaits.addAll(wait.lacking(key, closes)));
    boolean moreMayPass = !nextAwaits.isEmpty() && (!phase.exact() || phase.isFollowedByAtoms());
    awaits.addAll(nextAwaits);
    // A probe can pass an aggregate as a threshold, where the program waits for its value.
    if (!awaits.isEmpty() && (!passed || moreMayPass || fates.isEmpty())) {
      boolean mayWaitLonger =
          waitsOf(number, key).anyMatch(it -> it == Time.FOR_EVER)
              || phases.stream().skip(number + 1L).flatMap(PhaseRows::waits).findAny().isPresent();
      fates.add(
          new Fate(
              rule, phase, rows.bindings, key, List.of(), false, awaits, through, mayWaitLonger));
    } else {
      // If it awaits nothing and is not refuted, its facts came while the probe was ending.
      fates.addAll(refuted);
    }
    return fates;
  }

  /** The outputs that the probe has for one phase, and then their rows. */
  private static final class PhaseRows {
    final Phase phase;
    final List<AwaitedCloses> negationWaits = new ArrayList<>();
    final List<AwaitedCloses> nextWaits = new ArrayList<>();
    final Map<List<Term>, List<List<Term>>> byParent = new HashMap<>();
    final Set<List<Term>> failed = new HashSet<>();
    private final String bindings;
    private final Optional<String> failures;
    private final List<String> witnesses = new ArrayList<>();
    private final List<Set<List<Term>>> witnessedKeys = new ArrayList<>();

    PhaseRows(Subject subject, TickArithmetic ticks, ProbeProgram probe, Phase phase) {
      this.phase = phase;
      bindings = probe.output(phase.key(), phase.body());
      for (Literal.Negation negation : phase.negations()) {
        witnesses.add(
            probe.output(
                phase.key(),
                ticks.past(Subject.join(phase.body(), subject.fresh(negation).body()))));
        add(subject.needs().need(negation), subject, probe, negationWaits);
      }
      Literal.Negation fails = phase.failure();
      List<Wait> need = subject.needs().need(fails);
      add(need, subject, probe, nextWaits);
      // What can come at any time, as a threshold can, never fails for good.
      failures =
          phase.cannotFailNext() || need.stream().anyMatch(wait -> wait.through().isEmpty())
              ? Optional.empty()
              : Optional.of(probe.output(phase.key(), Subject.join(phase.body(), List.of(fails))));
    }

    private void add(
        List<Wait> need, Subject subject, ProbeProgram probe, List<AwaitedCloses> waits) {
      for (Wait wait : need) {
        // A rule with a tick also waits for a close that is no earlier.
        if (wait instanceof Wait.Close close) {
          waits.add(new AwaitedCloses(subject, probe, phase, close));
        }
      }
    }

    Stream<AwaitedCloses> waits() {
      return Stream.concat(negationWaits.stream(), nextWaits.stream());
    }

    void load(ProbeRows rows, int parentKey) {
      for (List<Term> row : rows.of(bindings)) {
        byParent.computeIfAbsent(row.subList(0, parentKey), _ -> new ArrayList<>()).add(row);
      }
      failures.ifPresent(output -> failed.addAll(rows.of(output)));
      witnesses.forEach(output -> witnessedKeys.add(new HashSet<>(rows.of(output))));
      negationWaits.forEach(wait -> wait.load(rows));
      nextWaits.forEach(wait -> wait.load(rows));
    }

    List<Literal.Negation> witnessed(List<Term> key) {
      var witnessed = new ArrayList<Literal.Negation>();
      for (int i = 0; i < witnessedKeys.size(); i++) {
        if (witnessedKeys.get(i).contains(key)) {
          witnessed.add(phase.negations().get(i));
        }
      }
      return witnessed;
    }
  }
}
