package dev.tallymark.analyzer.explain;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.explain.Explanation.Kept;
import dev.tallymark.analyzer.explain.Explanation.Output;
import dev.tallymark.analyzer.explain.Explanation.RuleReport;
import dev.tallymark.analyzer.ir.Printer;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.privacy.Guesses;
import dev.tallymark.analyzer.privacy.PrivateGuesses;
import dev.tallymark.language.Diagnostics;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.rules.LateUnions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Joins a program's analysis and its plan for a fleet into an {@link Explanation}. */
public final class Explainer {
  private final Analysis analysis;
  private final PointReports points;
  private final PlanReports places;

  private Explainer(Analysis analysis, Plan plan) {
    this.analysis = analysis;
    this.points = new PointReports(analysis);
    this.places = new PlanReports(plan);
  }

  /**
   * @param warnings what the earlier passes found
   */
  public static Explanation explain(Analysis analysis, Plan plan, List<Diagnostic> warnings) {
    return new Explainer(analysis, plan).explain(warnings);
  }

  private Explanation explain(List<Diagnostic> found) {
    var outputs = new LinkedHashMap<String, Output>();
    analysis.program().outputs().forEach(name -> outputs.put(name, output(name)));
    List<Kept> state = places.state();
    List<String> ofRules = found.stream().map(Diagnostics::inOneLine).toList();
    var warnings = new ArrayList<>(ofRules);
    List<String> growing =
        state.stream().filter(Kept::forEver).map(Kept::relation).distinct().toList();
    if (!growing.isEmpty()) {
      warnings.add(
          "state grows without end: %s %s kept for ever, because no close shows that a row is of no further use. Give each relation a time column, and join rows only within a bounded time of each other."
              .formatted(String.join(", ", growing), growing.size() == 1 ? "is" : "are"));
    }
    Map<String, Integer> guesses = PrivateGuesses.of(analysis.program()).counts();
    String learns = Guesses.of(analysis.program()).blindedTests().canLearn();
    var lateness = new TreeMap<String, String>();
    LateUnions.latenessIn(analysis.program())
        .forEach(
            (stream, millis) ->
                lateness.put(stream, millis == 0 ? "0s" : Printer.duration(millis)));
    return new Explanation(
        outputs,
        rules(),
        lateness,
        places.leaves(),
        guesses,
        learns,
        state,
        places.offsite(),
        warnings,
        ofRules);
  }

  /** A point beneath another is part of that one's need, so all beneath the output may count. */
  private Output output(String name) {
    Set<String> beneath =
        analysis.needs().dependencies().beneath(List.of(name), analysis.needs()::timeless);
    List<Analysis.Verdict> passed =
        analysis.points().stream()
            .filter(v -> beneath.contains(v.rule().head().relation()))
            .toList();
    Stream<Wait> waits =
        passed.stream()
            .flatMap(v -> v instanceof Analysis.Waits w ? w.need().stream() : Stream.empty());
    return new Output(Coordination.widest(waits).word(), points.needs(passed));
  }

  /** One report for each written rule, however many it became. Facts need none. */
  private List<RuleReport> rules() {
    var written = new LinkedHashMap<Span, List<Rule>>();
    for (Rule rule : analysis.program().rules()) {
      if (!rule.body().isEmpty() && !rule.span().equals(Span.NOWHERE)) {
        written.computeIfAbsent(rule.span(), _ -> new ArrayList<>()).add(rule);
      }
    }
    Map<Span, List<Analysis.Verdict>> verdicts =
        analysis.points().stream().collect(Collectors.groupingBy(verdict -> verdict.rule().span()));
    var reports = new ArrayList<RuleReport>();
    written.forEach(
        (span, rules) -> {
          List<String> heads =
              rules.stream().map(rule -> rule.head().relation()).distinct().toList();
          List<String> runs = places.runs(rules);
          reports.add(
              new RuleReport(
                  String.join(", ", heads),
                  Diagnostics.line(span),
                  Words.verbatim(span),
                  points.of(verdicts.getOrDefault(span, List.of())),
                  runs));
        });
    return reports;
  }
}
