package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.StateOutput;
import dev.tallymark.seal.Time;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.LongFunction;

/**
 * Rewrites a program so that it needs no fact that has expired. It then gives no row that rests on
 * one, or whose wait reads one. Each row that it still gives is true of all facts.
 *
 * <p>A run that {@linkplain TakenWaits takes waits over} leaves rows out only by the clocks of
 * their facts, since an old run can tell which of those it has open.
 */
public final class KeptGuards {
  /**
   * @param first no row rests on an earlier fact
   * @param ofWindows says which points of a body have windows that get a guard of their own
   */
  private record Guard(
      String suffix, long first, BiPredicate<Literal.Point, List<Literal>> ofWindows) {}

  private record Copy(String relation, Guard guard) {}

  /** A window over a derived relation may begin before its fact, by a distance that varies. */
  private static final int TRIES = 4;

  private static final int MOST_RULES_DEEP = 32;
  private static final String TAKEN = "/taken";

  private final Derivations version;
  private final long kept;
  private final StartPoint start;
  private final ProgramDraft draft;
  private final ArrayDeque<Copy> pending = new ArrayDeque<>();
  private final Map<String, Boolean> ofOneFact = new HashMap<>();

  private KeptGuards(Analysis analysis, long kept, StartPoint start) {
    this.kept = kept;
    this.start = start;
    version = new Derivations(analysis);
    draft = new ProgramDraft(analysis.program());
  }

  /** The same analysis if it needs no guards, or if a wait reads all the past whatever they are. */
  public static Analysis within(Analysis whole, StartPoint start) {
    RunScope scope = start.scope();
    long kept = scope.keptFrom();
    if (kept == Time.NEVER || neededFor(whole, start) >= kept) {
      return whole;
    }
    // A catch-up's tests may reach further back than any open wait does.
    boolean isCatchUp = scope.catchUp().isPresent();
    // No wait of an aggregate or of a listed row is handed over, so their guards can drop none.
    BiPredicate<Literal.Point, List<Literal>> ofUntaken =
        (point, body) -> isCatchUp && (point instanceof Literal.Aggregate || isListed(body, whole));
    Optional<Guard> single = scope.taken().map(waits -> new Guard(TAKEN, waits.first(), ofUntaken));
    boolean isForAll = scope.taken().filter(TakenWaits::ofAllRules).isPresent();
    boolean guardsOthers = single.isEmpty() || isCatchUp;
    return raised(
            kept,
            start,
            first -> {
              Optional<Guard> other =
                  Optional.of(new Guard("/kept", first, (_, _) -> true)).filter(_ -> guardsOthers);
              return new KeptGuards(whole, kept, start)
                  .rewritten(single.or(() -> other), isForAll ? single : other);
            })
        .map(Fitted::analysis)
        .orElse(whole);
  }

  /** The narrowest guards of clocks that let the rules do without the facts before {@code kept}. */
  public static Optional<TakenWaits> forTakingOver(Analysis whole, StartPoint start, long kept) {
    return forTakingOver(whole, start, kept, false)
        .or(() -> forTakingOver(whole, start, kept, true));
  }

  private static Optional<TakenWaits> forTakingOver(
      Analysis whole, StartPoint start, long kept, boolean ofAllRules) {
    return raised(
            kept,
            start,
            first -> {
              Optional<Guard> guard = Optional.of(new Guard(TAKEN, first, (_, _) -> false));
              return new KeptGuards(whole, kept, start)
                  .rewritten(guard, guard.filter(_ -> ofAllRules));
            })
        .map(fitted -> new TakenWaits(fitted.first, ofAllRules, 0));
  }

  /** Whether a catch-up may leave out a row that rests on no fact, which nothing hands over. */
  public static boolean waitsForListedRows(Analysis analysis) {
    return analysis.points().stream()
        .anyMatch(
            point ->
                point instanceof Analysis.Waits waits
                    && !waits.need().isEmpty()
                    && isListed(waits.rule().body(), analysis));
  }

  /** Whether tables alone give the rows for which it waits. */
  private static boolean isListed(List<Literal> body, Analysis analysis) {
    return body.stream()
        .filter(Literal.Atom.class::isInstance)
        .allMatch(analysis.needs()::timeless);
  }

  private record Fitted(Analysis analysis, long first) {}

  private static Optional<Fitted> raised(long kept, StartPoint start, LongFunction<Program> rules) {
    long first = kept;
    for (int tries = 0; tries < TRIES; tries++) {
      Optional<Analysis> guarded = Analyzer.analyzeGuarded(rules.apply(first)).value();
      long needed = guarded.map(one -> neededFor(one, start)).orElse(Time.NEVER);
      if (needed >= kept) {
        return Optional.of(new Fitted(guarded.orElseThrow(), first));
      }
      if (needed < -LookBack.LAST_CLOCK) {
        break;
      }
      first += (kept - needed) << tries;
    }
    return Optional.empty();
  }

  /** A reference's rows of any age are there, but it cannot be read as of an expired time. */
  private static long neededFor(Analysis analysis, StartPoint start) {
    long facts =
        FirstFact.neededFor(
            analysis, start, input -> !input.isReference() && isCutOff(input, start));
    return analysis.program().schema().references().isEmpty()
        ? facts
        : Math.min(
            facts,
            RestrictedProgram.of(analysis, FirstFact.narrow(analysis, start))
                .lookBack()
                .firstRead());
  }

  /** Ticks never expire, and a later fact may need an old one. A catch-up begins both at once. */
  private static boolean isCutOff(Relation input, StartPoint start) {
    return start.scope().catchUp().isPresent() || !(input.kind() instanceof Relation.Tick);
  }

  private Program rewritten(Optional<Guard> single, Optional<Guard> other) {
    for (String output : version.program().outputs()) {
      for (Rule rule : version.rulesOf(output)) {
        if (StateOutput.is(version.program().relation(output))
            && start.scope().catchUp().isEmpty()) {
          // Only a change up to the difference may be left out, since that puts the tuple right.
          if (StateBeginnings.givesTuples(rule)) {
            draft.addToOutput(output, rule);
            continue;
          }
          long begins = start.scope().statesAfter().orElse(start.start());
          draft.addToOutput(output, StateBeginnings.afterDifference(rule, begins));
        }
        Optional<Guard> guard = restsOnOneFact(rule, 0) ? single : other;
        draft.addToOutput(output, guard.map(one -> guarded(rule, one)).orElse(rule));
      }
    }
    while (pending.poll() instanceof Copy(String relation, Guard guard)) {
      version
          .rulesOf(relation)
          .forEach(rule -> draft.add(relation + guard.suffix, guarded(rule, guard)));
    }
    return draft.finish();
  }

  /** Or on none. What its points read does not count. */
  private boolean restsOnOneFact(Rule rule, int depth) {
    List<Literal> inputs =
        rule.body().stream()
            .filter(one -> version.isDerived(one) || version.clockOf(one).isPresent())
            .toList();
    return inputs.size() <= 1
        && rule.body().stream()
            .noneMatch(one -> version.isThreshold(one) || version.tickOf(one).isPresent())
        && inputs.stream()
            .filter(version::isDerived)
            .allMatch(atom -> restsOnOneFact(((Literal.Atom) atom).relation(), depth + 1));
  }

  /** A recursion meets its own relation while that still counts as resting on several. */
  private boolean restsOnOneFact(String relation, int depth) {
    if (ofOneFact.putIfAbsent(relation, false) == null && depth <= MOST_RULES_DEEP) {
      ofOneFact.put(
          relation,
          version.rulesOf(relation).stream().allMatch(rule -> restsOnOneFact(rule, depth)));
    }
    return ofOneFact.getOrDefault(relation, false);
  }

  private Rule guarded(Rule rule, Guard guard) {
    return new Rule(rule.head(), guarded(rule.body(), guard), rule.span());
  }

  private List<Literal> guarded(List<Literal> body, Guard guard) {
    var guarded = new ArrayList<Literal>();
    for (Literal literal : body) {
      if (literal instanceof Literal.Point threshold && version.isThreshold(threshold)) {
        guarded.add(Points.with(threshold, guarded(threshold.body(), guard)));
      } else if (literal instanceof Literal.Atom atom && version.isDerived(atom)) {
        String copy = atom.relation() + guard.suffix;
        if (!draft.has(copy)) {
          draft.declareLike(copy, atom.relation());
          pending.add(new Copy(atom.relation(), guard));
        }
        guarded.add(new Literal.Atom(copy, atom.arguments(), atom.span()));
      } else {
        guarded.add(literal);
        version
            .expiringClockOf(literal)
            .filter(
                _ ->
                    isCutOff(
                        version.program().relation(((Literal.Atom) literal).relation()), start))
            .ifPresent(at -> guarded.add(ImpliedBounds.atLeast(at, guard.first)));
        if (literal instanceof Literal.Point point && guard.ofWindows.test(point, body)) {
          guarded.addAll(windowsAreKept(point));
        }
      }
    }
    return List.copyOf(guarded);
  }

  /**
   * Only for the facts that the point reads itself. Other windows need a later {@link Guard#first}.
   */
  private List<Literal> windowsAreKept(Literal.Point point) {
    Function<Linear, List<Linear>> above =
        version.needs().upperBounds(point.body(), new LinkedHashSet<>(point.outer()));
    return point.body().stream()
        .flatMap(literal -> version.expiringClockOf(literal).stream())
        .flatMap(
            clock ->
                above.apply(Linear.of(clock).times(-1)).stream()
                    .filter(bound -> !bound.isConstant())
                    .limit(1))
        .map(bound -> ImpliedBounds.atLeast(bound.times(-1).toTerm(), kept))
        .toList();
  }
}
