package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Writes the program that counts a question's waiting rows: those that it has not given by its end,
 * but would give if no further fact came. Each output has one column, and their rows add up.
 *
 * <p>A relation whose rows can wait gets two copies. One has all rows on the facts so far. The
 * other has only those of a derivation with a later bound, so the count reads few old facts.
 */
public final class WaitingRows {
  private static final String ALL = "/with no more facts";
  private static final String OPEN = "/open";

  private final AsOf asOf;
  private final Program decided;
  private final Needs ended;
  private final Map<String, Relation> relations;
  private final List<Rule> rules;

  /** For each relation whose rows can wait, the name of its first copy. */
  private final Map<String, String> copies = new HashMap<>();

  private WaitingRows(AsOf asOf) {
    this.asOf = asOf;
    decided = asOf.decided();
    ended = Needs.of(decided);
    relations = new LinkedHashMap<>(decided.relations());
    rules = new ArrayList<>(decided.rules());
  }

  /** For a question that ends at a time. Empty if no row can wait. */
  public static Optional<Program> through(Analysis question, long time) {
    return question.points().stream().anyMatch(Analysis.Waits.class::isInstance)
        ? new WaitingRows(new AsOf(question.program(), time, false)).program()
        : Optional.empty();
  }

  /** The same for one that {@link AsOf} rewrites. */
  public static Optional<Program> asOf(Program written, long time) {
    return new WaitingRows(new AsOf(written, time, true)).program();
  }

  private Optional<Program> program() {
    List<Rule> written = asOf.program().rules();
    Map<Rule, List<List<Literal>>> lateBounds = new HashMap<>();
    written.forEach(rule -> lateBounds.put(rule, lateBounds(rule)));
    for (int known = -1; known < copies.size(); ) {
      known = copies.size();
      written.stream()
          .filter(
              rule ->
                  !lateBounds.getOrDefault(rule, List.of()).isEmpty()
                      || rule.body().stream().anyMatch(one -> joinsWaitingRows(rule, one)))
          .forEach(rule -> copies.put(rule.head().relation(), rule.head().relation() + ALL));
    }
    written.stream()
        .filter(rule -> copies.containsKey(rule.head().relation()))
        .forEach(rule -> copy(rule, lateBounds.getOrDefault(rule, List.of())));
    List<String> counts =
        decided.outputs().stream().filter(copies::containsKey).map(this::count).toList();
    return counts.isEmpty()
        ? Optional.empty()
        : Optional.of(
            ScopedProgram.withUsedRules(
                new Program(decided.schema(), relations, List.of(), counts), relations, rules));
  }

  /** For each bound of the rule that can lie after the end, the tests that it does. */
  private List<List<Literal>> lateBounds(Rule rule) {
    List<Literal> holding = asOf.ended(rule.body());
    var found = new ArrayList<List<Literal>>();
    for (Literal literal : rule.body()) {
      if (literal instanceof Literal.Point point) {
        asOf.ownBounds(rule, point).stream()
            .map(Wait::through)
            .filter(times -> times.stream().noneMatch(it -> ended.proves(holding, it, asOf.time())))
            .map(times -> times.stream().map(this::isLater).toList())
            .forEach(found::add);
        if (asOf.streams(rule, point) && !Literals.points(point.body()).isEmpty()) {
          found.add(List.of());
        }
      }
    }
    return found.stream().distinct().toList();
  }

  private Literal isLater(Term time) {
    return Literals.compare(Literal.Operator.GREATER, time, asOf.time());
  }

  private boolean joinsWaitingRows(Rule rule, Literal literal) {
    return (!(literal instanceof Literal.Point point) || asOf.streams(rule, point))
        && Literals.atoms(List.of(literal)).stream()
            .anyMatch(atom -> copies.containsKey(atom.relation()));
  }

  private void copy(Rule rule, List<List<Literal>> lateBounds) {
    List<Literal> body = rule.body().stream().map(one -> withNoMoreFacts(rule, one)).toList();
    add(rule, ALL, body);
    lateBounds.forEach(tests -> add(rule, OPEN, Literals.concat(body, tests)));
    for (int i = 0; i < body.size(); i++) {
      if (joinsWaitingRows(rule, rule.body().get(i))) {
        var open = new ArrayList<>(body);
        if (rule.body().get(i) instanceof Literal.Atom atom) {
          open.set(i, new Literal.Atom(atom.relation() + OPEN, atom.arguments(), atom.span()));
        }
        add(rule, OPEN, open);
      }
    }
  }

  /** A point with no bound is over what is decided, whatever comes. */
  private Literal withNoMoreFacts(Rule rule, Literal literal) {
    if (literal instanceof Literal.Point point) {
      return asOf.isUnbounded(point) && !asOf.streams(rule, point)
          ? asOf.withGuardsInside(rule, point)
          : Points.with(point, ScopedProgram.renamed(point.body(), copies));
    }
    return ScopedProgram.renamed(List.of(literal), copies).getFirst();
  }

  private void add(Rule model, String suffix, List<Literal> body) {
    Literal.Atom head = model.head();
    String name = head.relation() + suffix;
    relations.putIfAbsent(name, ProgramDraft.derived(name, decided.relation(head.relation())));
    rules.add(
        new Rule(
            new Literal.Atom(name, head.arguments(), head.span()), asOf.ended(body), model.span()));
  }

  private String count(String output) {
    Relation relation = decided.relation(output);
    List<Variable> row =
        IntStream.range(0, relation.columns().size())
            .mapToObj(i -> new Variable("column " + i, relation.columns().get(i).type()))
            .toList();
    String waiting = output + "/waiting";
    relations.put(waiting, ProgramDraft.derived(waiting, relation));
    var given = new Literal.Negation(row, List.of(atom(output, row)), Span.NOWHERE);
    rules.add(new Rule(atom(waiting, row), List.of(atom(output + OPEN, row), given), Span.NOWHERE));

    String name = output + "/number waiting";
    var total = new Variable("number", Type.NUMBER);
    relations.put(name, ProgramDraft.derived(name, List.of(total)));
    var count =
        new Literal.Aggregate(
            total,
            Literal.Fold.COUNT,
            Optional.empty(),
            row,
            List.of(),
            List.of(atom(waiting, row)),
            Span.NOWHERE);
    rules.add(new Rule(atom(name, List.of(total)), List.of(count), Span.NOWHERE));
    return name;
  }

  private static Literal.Atom atom(String relation, List<Variable> row) {
    return new Literal.Atom(relation, List.copyOf(row), Span.NOWHERE);
  }
}
