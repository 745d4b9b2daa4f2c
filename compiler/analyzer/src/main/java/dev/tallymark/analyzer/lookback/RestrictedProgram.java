package dev.tallymark.analyzer.lookback;

import static java.util.function.Predicate.not;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.seal.Time;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * A program rewritten for a start point. Run on the facts from {@link LookBack#earliest} on, it
 * gives every answer after the start, and none that is not in the model of all facts.
 */
public record RestrictedProgram(Program program, LookBack lookBack) {
  /**
   * Depots read all streams from one time. A stream that is needed for this much less gets a filter
   * in the rules. A smaller saving is not worth rules that no other program shares.
   */
  private static final long WORTH_A_FILTER_MILLIS = 3_600_000;

  /** Reads no further back than the answers after the start can be shown to need. */
  public static RestrictedProgram of(Analysis analysis, StartPoint startPoint) {
    Optional<LookBackAnalysis> needed =
        startPoint.start() == Time.NEVER
            ? Optional.empty()
            : LookBackAnalysis.of(analysis.program(), analysis.needs(), startPoint);
    return needed
        .map(found -> restrict(analysis, startPoint, found))
        .orElseGet(() -> readingEverything(analysis, startPoint));
  }

  /** Always right, since it gives all answers on all the facts of the model. */
  public static RestrictedProgram readingEverything(Analysis analysis, StartPoint startPoint) {
    var readsFrom = new TreeMap<String, Long>();
    streams(analysis).forEach(stream -> readsFrom.put(stream, startPoint.firstFact()));
    return reading(
        readsFrom,
        withFirstTicks(analysis.program(), _ -> startPoint.firstTick()),
        analysis,
        startPoint);
  }

  private static RestrictedProgram reading(
      SortedMap<String, Long> readsFrom, Program program, Analysis analysis, StartPoint start) {
    long firstRead = FirstRead.of(program, analysis.needs(), beneathOutputs(analysis), readsFrom);
    return new RestrictedProgram(
        program, new LookBack(start, Collections.unmodifiableSortedMap(readsFrom), firstRead));
  }

  private static RestrictedProgram restrict(
      Analysis analysis, StartPoint startPoint, LookBackAnalysis needed) {
    Program program = analysis.program();
    var readsFrom = new TreeMap<String, Long>();
    for (String stream : streams(analysis)) {
      readsFrom.put(stream, Math.max(needed.readsFrom(stream), startPoint.firstFact()));
    }
    long earliest = new LookBack(startPoint, readsFrom).earliest();
    var filtered = new TreeMap<>(readsFrom);
    filtered.values().removeIf(from -> from <= earliest + WORTH_A_FILTER_MILLIS);
    // A stream that is an output itself has no rule to hold a filter.
    program.outputs().forEach(filtered::remove);
    readsFrom.replaceAll((stream, _) -> filtered.getOrDefault(stream, earliest));

    var cutOff = new TreeMap<>(readsFrom);
    cutOff.values().removeIf(from -> from <= startPoint.firstFact());
    for (Relation relation : program.relations().values()) {
      long from = needed.readsFrom(relation.name());
      if (relation.kind() instanceof Relation.Tick && from > startPoint.firstTick()) {
        cutOff.put(relation.name(), from);
      }
    }
    Program guarded = withGuards(analysis, needed, cutOff);
    return reading(
        readsFrom,
        withFirstTicks(
            ClockFilters.apply(guarded, filtered),
            tick -> cutOff.getOrDefault(tick, startPoint.firstTick())),
        analysis,
        startPoint);
  }

  private static Program withGuards(
      Analysis analysis, LookBackAnalysis needed, Map<String, Long> cutOff) {
    Program program = analysis.program();
    var guards = new WindowGuards(program, analysis.needs(), needed, cutOff);
    Set<String> used = beneathOutputs(analysis);
    List<Rule> rules =
        program.rules().stream()
            .map(rule -> used.contains(rule.head().relation()) ? with(rule, guards.of(rule)) : rule)
            .toList();
    return new Program(
        program.schema(), program.relations(), rules, program.outputs(), program.directives());
  }

  private static Rule with(Rule rule, List<Literal> more) {
    return new Rule(
        rule.head(), Stream.concat(rule.body().stream(), more.stream()).toList(), rule.span());
  }

  private static Program withFirstTicks(Program program, ToLongFunction<String> first) {
    var relations = new LinkedHashMap<>(program.relations());
    relations.replaceAll(
        (name, relation) ->
            relation.kind() instanceof Relation.Tick tick
                ? new Relation(
                    name,
                    relation.columns(),
                    new Relation.Tick(tick.period(), OptionalLong.of(first.applyAsLong(name))),
                    relation.span())
                : relation);
    return new Program(
        program.schema(),
        Collections.unmodifiableMap(relations),
        program.rules(),
        program.outputs(),
        program.directives());
  }

  /** A reference is read whole, since a row of any age may still hold. */
  private static List<String> streams(Analysis analysis) {
    Set<String> used = beneathOutputs(analysis);
    return analysis.program().schema().streams().stream()
        .filter(not(Relation::isReference))
        .map(Relation::name)
        .filter(used::contains)
        .toList();
  }

  private static Set<String> beneathOutputs(Analysis analysis) {
    Needs needs = analysis.needs();
    return needs.dependencies().beneath(analysis.program().outputs(), needs::timeless);
  }
}
