package dev.tallymark.analyzer.explain;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.explain.Explanation.Need;
import dev.tallymark.analyzer.explain.Explanation.Subgoal;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.Diagnostics;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.rules.LateUnions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;

/** Describes what each point waits for, and why. */
final class PointReports {
  private final Analysis analysis;
  private final Needs needs;

  PointReports(Analysis analysis) {
    this.analysis = analysis;
    this.needs = analysis.needs();
  }

  /** One report for each written subgoal: a state read, for one, has become two points. */
  List<Subgoal> of(List<Analysis.Verdict> verdicts) {
    var written = new LinkedHashMap<List<Object>, List<Analysis.Verdict>>();
    for (Analysis.Verdict verdict : verdicts) {
      written
          .computeIfAbsent(
              List.of(verdict.point().span(), verdict.getClass()), _ -> new ArrayList<>())
          .add(verdict);
    }
    return written.values().stream().map(this::describe).toList();
  }

  /** What these points wait for together, each wait once. */
  List<Need> needs(List<Analysis.Verdict> verdicts) {
    var distinct = new LinkedHashMap<List<String>, Need>();
    for (Analysis.Verdict verdict : verdicts) {
      if (verdict instanceof Analysis.Waits(var rule, var point, _)) {
        for (Needs.Reason reason : needs.reasons(point)) {
          Need need = need(rule, point, reason);
          distinct.putIfAbsent(List.of(need.stream(), need.depots(), need.through()), need);
        }
      }
    }
    return List.copyOf(distinct.values());
  }

  private Subgoal describe(List<Analysis.Verdict> verdicts) {
    Analysis.Verdict verdict = verdicts.getFirst();
    String text = Words.quote(verdict.point().span());
    int line = Diagnostics.line(verdict.point().span());
    return switch (verdict) {
      case Analysis.Timeless _ ->
          new Subgoal(text, line, "static", "it reads only relations that never change", List.of());
      case Analysis.Streams _ ->
          new Subgoal(text, line, "streams", "more facts cannot undo this threshold", List.of());
      case Analysis.Waits waits -> new Subgoal(text, line, "waits", why(waits), needs(verdicts));
    };
  }

  private String why(Analysis.Waits waits) {
    String reason =
        waits.point() instanceof Literal.Negation
            ? "a fact that has not arrived yet could make it false"
            : "a fact that has not arrived yet could change its value";
    int own = needs.dependencies().componentOf(waits.rule().head().relation());
    boolean recursive =
        Literals.atoms(waits.point().body()).stream()
            .anyMatch(atom -> needs.dependencies().componentOf(atom.relation()) == own);
    return recursive
        ? reason + ", and so could an earlier answer: they are decided in order of time"
        : reason;
  }

  private Need need(Rule rule, Literal.Point point, Needs.Reason reason) {
    Substitution written = written(rule);
    Wait wait = reason.waitFor();
    if (wait instanceof Wait.Close(var stream, Wait.One(var depot), var through)) {
      wait = new Wait.Close(stream, new Wait.One(written.apply(depot)), through);
    }
    Span source = placeOf(reason.source(), point);
    return new Need(
        Words.stream(wait),
        Coordination.of(wait).word(),
        Words.depots(wait),
        Words.through(
            wait.through().stream()
                .map(time -> new Buckets(needs).plain(written.apply(time), rule.body()))
                .toList()),
        Words.quote(source) + " on " + Diagnostics.lineInWords(source));
  }

  /** For an atom of a late union, that of the atom beneath the point which names its stream. */
  private Span placeOf(Literal.Atom source, Literal.Point point) {
    if (!source.span().equals(Span.NOWHERE)) {
      return source.span();
    }
    String stream =
        analysis
            .program()
            .schema()
            .sourceOf(source.relation())
            .map(Relation::name)
            .orElse(source.relation());
    var atoms = new ArrayList<>(Literals.atoms(point.body()));
    for (String relation :
        needs
            .dependencies()
            .beneath(atoms.stream().map(Literal.Atom::relation).toList(), needs::timeless)) {
      needs
          .dependencies()
          .rules(relation)
          .forEach(rule -> atoms.addAll(Literals.atoms(rule.body())));
    }
    return atoms.stream()
        .filter(atom -> LateUnions.writtenName(atom.relation()).equals(stream))
        .findFirst()
        .orElse(source)
        .span();
  }

  /** An argument such as {@code t + 1h} has become a variable; this gives the argument back. */
  private static Substitution written(Rule rule) {
    var arguments = new HashMap<Term.Variable, Term>();
    for (Literal literal : rule.body()) {
      if (literal instanceof Literal.Comparison(var operator, Term.Variable made, var value, _)
          && operator == Literal.Operator.EQUAL
          && !Words.name(made.name()).equals(made.name())) {
        arguments.put(made, value);
      }
    }
    return Substitution.of(arguments);
  }
}
