package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.BareWait;
import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.lookback.RequestedRows.Request;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.seal.Time;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;

/**
 * Works out, from the outputs downwards, which rows the answers after a start depend on.
 *
 * <p>A row is <i>new</i> if it is not final on the facts and closes up to the start. Every
 * derivation of a new row has a new subgoal: a new row again, or a point whose need is after the
 * start. So a request for a relation's new rows is split into one case for each subgoal of each
 * rule. The case puts that subgoal's need after the start, and the rule's comparisons then bound
 * the other subgoals from below. Those are needed whole above their bounds, old rows included.
 *
 * <p>Every limit here drops bounds and never invents one, which can only make a program read more.
 */
final class LookBackAnalysis {
  /** How many literals the cases may have in all. Beyond that the program reads everything. */
  private static final int MAX_WORK = 100_000;

  private final Program program;
  private final Needs needs;
  private final Dependencies dependencies;
  private final long start;

  /** For bounds alone, since a point waits as it does whatever the tables hold. */
  private final ImpliedBounds ofTables;

  private final Map<String, RequestedRows> requested = new HashMap<>();
  private final Map<Rule, LowerBounds> candidates = new IdentityHashMap<>();
  private final Map<Literal.Atom, Long> inputAtoms = new LinkedHashMap<>();
  private final Map<String, Long> inputs = new HashMap<>();

  /** A relation comes after all that read it, so only a recursion is visited twice. */
  private final TreeSet<String> pending;

  private int work;

  private LookBackAnalysis(Program program, Needs needs, long start, List<ColumnRange> ranges) {
    ofTables =
        ranges.isEmpty()
            ? new ImpliedBounds(needs, List.of())
            : ImpliedBounds.given(ranges, program);
    this.program = program;
    this.needs = needs;
    this.start = start;
    dependencies = needs.dependencies();
    pending =
        new TreeSet<>(
            Comparator.<String>comparingInt(relation -> -dependencies.componentOf(relation))
                .thenComparing(Comparator.naturalOrder()));
  }

  /** Empty if the program is too large to be analyzed. */
  static Optional<LookBackAnalysis> of(Program program, Needs needs, long start) {
    return of(program, needs, StartPoint.at(start));
  }

  static Optional<LookBackAnalysis> of(Program program, Needs needs, StartPoint from) {
    var analysis = new LookBackAnalysis(program, needs, from.start(), from.scope().ranges());
    analysis.run();
    return analysis.work <= MAX_WORK ? Optional.of(analysis) : Optional.empty();
  }

  /**
   * The least clock of a stream, or the least tick, that is needed. It is never after the start.
   */
  long readsFrom(String input) {
    return Math.min(start + 1, inputs.getOrDefault(input, Time.FOR_EVER));
  }

  /** The same for each atom of a stream or tick that is needed. */
  Map<Literal.Atom, Long> inputAtoms() {
    return Collections.unmodifiableMap(inputAtoms);
  }

  /**
   * Bounds on the rule's {@linkplain RuleWindows#variables window variables} in every derivation
   * that is needed. Empty if none is.
   */
  Optional<LowerBounds> candidates(Rule rule) {
    return Optional.ofNullable(candidates.get(rule));
  }

  /** Whether all rows of a derived relation within the bounds are needed, and so are derived. */
  boolean hasAll(String relation, LowerBounds bounds) {
    return requested.get(relation) instanceof RequestedRows rows
        && rows.includes(new Request(bounds, false));
  }

  /** The position of a stream's or tick's clock, or -1 for any other relation. */
  static int clockOf(Relation relation) {
    return relation.kind() instanceof Relation.Tick ? 0 : relation.indexOf(Column.Role.CLOCK);
  }

  private void run() {
    for (String output : program.outputs()) {
      if (!needs.timeless(output) && clockOf(program.relation(output)) < 0) {
        int columns = program.relation(output).columns().size();
        request(output, new Request(LowerBounds.none(columns), true), false);
      }
    }
    while (!pending.isEmpty() && work <= MAX_WORK) {
      String relation = pending.removeFirst();
      for (Request request : rowsOf(relation).takePending()) {
        dependencies.rules(relation).forEach(rule -> derive(rule, request));
      }
    }
  }

  private void derive(Rule rule, Request request) {
    List<Literal> changing = rule.body().stream().filter(l -> !needs.timeless(l)).toList();
    ImpliedBounds body = ofTables.and(rule.body());
    ImpliedBounds premises = body.and(rule.head().arguments(), request.bounds());
    var windows = new RuleWindows(needs, rule, body);
    LowerBounds before = candidates.get(rule);
    if (request.onlyNew()) {
      for (Literal subgoal : changing) {
        for (List<Term> need : needsOf(subgoal)) {
          if (work <= MAX_WORK && need.stream().noneMatch(t -> premises.provesAtMost(t, start))) {
            ImpliedBounds late = premises.and(need.stream().map(this::afterStart).toList());
            requestSubgoals(rule, windows, late, Optional.of(subgoal));
          }
        }
      }
    } else if (!changing.isEmpty()) {
      requestSubgoals(rule, windows, premises, Optional.empty());
    }
    // The windows go by the bounds alone, which can be checked for each candidate as the rule runs.
    if (candidates.get(rule) instanceof LowerBounds after && !after.equals(before)) {
      for (RuleWindows.Read read : windows.reads(after)) {
        work += premises.size();
        request(rule, read.atom(), new Request(read.bounds(), false));
      }
    }
  }

  /** If the subgoal is new, then in one of these lists every time is after the start. */
  private List<List<Term>> needsOf(Literal subgoal) {
    List<Wait> waits =
        subgoal instanceof Literal.Point point
            ? needs.need(point)
            : needs.settle(List.of(subgoal), Variables.of(subgoal));
    return waits.stream().map(Wait::through).distinct().toList();
  }

  private Literal afterStart(Term time) {
    return ImpliedBounds.atLeast(time, start + 1);
  }

  private void requestSubgoals(
      Rule rule, RuleWindows windows, ImpliedBounds premises, Optional<Literal> newSubgoal) {
    work += premises.size();
    for (Literal literal : rule.body()) {
      if (literal instanceof Literal.Atom atom && !needs.timeless(atom)) {
        boolean onlyNew = newSubgoal.equals(Optional.of(atom));
        request(rule, atom, new Request(premises.lowerBounds(atom.arguments()), onlyNew));
      }
    }
    candidates.merge(rule, premises.lowerBounds(windows.variables()), LowerBounds::hull);
  }

  private void request(Rule reader, Literal.Atom atom, Request request) {
    String relation = atom.relation();
    int clock = clockOf(program.relation(relation));
    if (clock < 0) {
      int component = dependencies.componentOf(reader.head().relation());
      request(relation, request, dependencies.componentOf(relation) == component);
      return;
    }
    long from = Math.max(request.bounds().get(clock), request.onlyNew() ? start + 1 : Time.NEVER);
    inputAtoms.merge(atom, from, Math::min);
    if (!BareWait.has(atom)) {
      inputs.merge(relation, from, Math::min);
    }
  }

  private void request(String relation, Request request, boolean recursive) {
    if (rowsOf(relation).add(request, recursive)) {
      pending.add(relation);
    }
  }

  private RequestedRows rowsOf(String relation) {
    return requested.computeIfAbsent(relation, _ -> new RequestedRows());
  }
}
