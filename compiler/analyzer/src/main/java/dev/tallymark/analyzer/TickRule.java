package dev.tallymark.analyzer;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Printer;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Ticks run up to the fleet's greatest close, which depends on timing. A rule hides that only if it
 * waits for a close at or after its tick anyway.
 */
final class TickRule {
  /** How many rules deep a need that an answer has passed is looked for. */
  private static final int MAX_DEPTH = 8;

  private record Place(String relation, int column) {}

  private final Program program;
  private final Needs needs;
  private final Map<Rule, List<Analysis.Waits>> waits = new HashMap<>();
  private final Map<Place, Boolean> waitedFor = new HashMap<>();
  private final List<Diagnostic> diagnostics = new ArrayList<>();

  TickRule(Program program, Needs needs, List<Analysis.Verdict> verdicts) {
    this.program = program;
    this.needs = needs;
    for (Analysis.Verdict verdict : verdicts) {
      if (verdict instanceof Analysis.Waits waiting) {
        waits.computeIfAbsent(waiting.rule(), _ -> new ArrayList<>()).add(waiting);
      }
    }
  }

  List<Diagnostic> check() {
    program.rules().forEach(rule -> check(rule, rule.body(), rule.body()));
    return diagnostics;
  }

  /**
   * A read as of a tick waits only for the millisecond before it. Each rule with no other wait for
   * its tick gets one for that last millisecond.
   */
  Program withReadsHeldBack() {
    List<Rule> rules = program.rules().stream().map(this::heldBack).toList();
    return new Program(
        program.schema(), program.relations(), rules, program.outputs(), program.directives());
  }

  private Rule heldBack(Rule rule) {
    Rule held = rule;
    for (Literal literal : rule.body()) {
      if (literal instanceof Literal.Atom atom
          && program.relation(atom.relation()).kind() instanceof Relation.Tick
          && !waitsThrough(rule, rule.body(), atom.arguments().getFirst(), 0)) {
        Term time = atom.arguments().getFirst();
        Term justBefore = Linear.of(time).plus(-1).toTerm();
        List<Wait> reads =
            waits.getOrDefault(rule, List.of()).stream()
                .filter(one -> readsAStateOrReference(one.point()))
                .flatMap(one -> one.need().stream())
                .filter(wait -> !isForADepotInBraces(wait, rule))
                .filter(
                    wait ->
                        wait.through().stream()
                            .allMatch(end -> needs.proves(rule.body(), justBefore, end)))
                .toList();
        held = BareWait.added(held, time, reads, program);
      }
    }
    return held;
  }

  /** The rule itself has no name for such a depot, so it cannot wait for that one. */
  private static boolean isForADepotInBraces(Wait wait, Rule rule) {
    return wait instanceof Wait.Close(_, Wait.One(Term.Variable depot), _)
        && !Variables.of(rule.body()).contains(depot);
  }

  private boolean readsAStateOrReference(Literal.Point point) {
    return Literals.atoms(point.body()).stream()
        .map(Literal.Atom::relation)
        .anyMatch(name -> name.startsWith("+") || program.relation(name).isReference());
  }

  private void check(Rule rule, List<Literal> body, List<Literal> holding) {
    for (Literal literal : body) {
      if (literal instanceof Literal.Point point) {
        check(rule, point.body(), Stream.concat(holding.stream(), point.body().stream()).toList());
      } else if (literal instanceof Literal.Atom atom
          && program.relation(atom.relation()).kind() instanceof Relation.Tick(long period, _)
          && !waitsThrough(rule, holding, atom.arguments().getFirst(), 0)) {
        diagnostics.add(refusal(rule, atom, period));
      }
    }
  }

  private boolean waitsThrough(Rule rule, List<Literal> holding, Term time, int depth) {
    boolean itself =
        waits.getOrDefault(rule, List.of()).stream()
            .flatMap(point -> point.need().stream())
            .filter(Wait.Close.class::isInstance)
            .anyMatch(
                close -> close.through().stream().allMatch(t -> needs.proves(holding, time, t)));
    return itself
        || (depth < MAX_DEPTH
            && rule.body().stream()
                .anyMatch(
                    l -> l instanceof Literal.Atom atom && passed(atom, holding, time, depth)));
  }

  /** Whether each tuple that the atom matches has itself waited through the time. */
  private boolean passed(Literal.Atom atom, List<Literal> holding, Term time, int depth) {
    for (int i = 0; i < atom.arguments().size(); i++) {
      Term argument = atom.arguments().get(i);
      if (Linear.isInteger(argument.type())
          && waitedFor(new Place(atom.relation(), i), depth)
          && needs.proves(holding, time, argument)) {
        return true;
      }
    }
    return false;
  }

  private boolean waitedFor(Place place, int depth) {
    if (waitedFor.putIfAbsent(place, false) == null) {
      List<Rule> rules = needs.dependencies().rules(place.relation());
      waitedFor.put(
          place,
          !rules.isEmpty()
              && rules.stream()
                  .allMatch(
                      r ->
                          waitsThrough(
                              r, r.body(), r.head().arguments().get(place.column()), depth + 1)));
    }
    return waitedFor.getOrDefault(place, false);
  }

  private Diagnostic refusal(Rule rule, Literal.Atom tick, long period) {
    String time = Printer.print(tick.arguments().getFirst());
    Diagnostic diagnostic =
        Diagnostic.error(
                "tick-without-need",
                "this rule does not wait for its tick",
                tick.span(),
                "the rule has no need at or after `" + time + "`")
            .note(
                "ticks run up to the fleet's greatest close, so the answers would depend on which depot is ahead");
    for (Analysis.Waits waiting : waits.getOrDefault(rule, List.of())) {
      diagnostic =
          diagnostic.label(waiting.point().span(), "this may be settled before `" + time + "`");
    }
    if (rule.body().stream()
        .anyMatch(
            l ->
                l instanceof Literal.Aggregate a
                    && Threshold.of(a, rule, needs.ranges()).isPresent())) {
      diagnostic = diagnostic.note("a threshold such as `count >= k` streams, so it is no need");
    }
    return diagnostic.help(
        "use the tick for a negation or an aggregate over the period that it starts, with `bucket(t, %s) = %s` inside the braces; or drop it, and take `%s = bucket(t, %s)` from a fact"
            .formatted(Printer.duration(period), time, time, Printer.duration(period)));
  }
}
