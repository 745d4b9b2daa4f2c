package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import dev.tallymark.seal.Time;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Rewrites a program so that it needs no fact that has expired. It then gives no row that rests on
 * one, or whose wait reads one. Each row that it still gives is true of all facts.
 */
public final class KeptGuards {
  private static final String KEPT = "/kept";

  /** A window over a derived relation may begin before its fact, by a distance that varies. */
  private static final int TRIES = 4;

  private final Derivations version;
  private final long kept;

  /** No row rests on an earlier fact. */
  private final long first;

  private final ProgramDraft draft;
  private final ArrayDeque<String> pending = new ArrayDeque<>();

  private KeptGuards(Analysis analysis, long kept, long first) {
    this.kept = kept;
    this.first = first;
    version = new Derivations(analysis);
    draft = new ProgramDraft(analysis.program());
  }

  /** The same analysis if it needs no guards, or if a wait reads all the past whatever they are. */
  public static Analysis within(Analysis whole, StartPoint start) {
    long kept = start.scope().keptFrom();
    if (kept == Time.NEVER || FirstFact.neededFor(whole, start) >= kept) {
      return whole;
    }
    long first = kept;
    for (int tries = 0; tries < TRIES; tries++) {
      Optional<Analysis> guarded =
          Analyzer.analyzeGuarded(new KeptGuards(whole, kept, first).rewritten()).value();
      long needed = guarded.map(one -> FirstFact.neededFor(one, start)).orElse(Time.NEVER);
      if (needed >= kept) {
        return guarded.orElseThrow();
      }
      if (needed < -LookBack.LAST_CLOCK) {
        break;
      }
      first += (kept - needed) << tries;
    }
    return whole;
  }

  private Program rewritten() {
    for (String output : version.program().outputs()) {
      version.rulesOf(output).forEach(rule -> draft.addToOutput(output, guarded(rule)));
    }
    while (!pending.isEmpty()) {
      String relation = pending.remove();
      version.rulesOf(relation).forEach(rule -> draft.add(relation + KEPT, guarded(rule)));
    }
    return draft.finish();
  }

  private Rule guarded(Rule rule) {
    return new Rule(rule.head(), guarded(rule.body()), rule.span());
  }

  private List<Literal> guarded(List<Literal> body) {
    var guarded = new ArrayList<Literal>();
    for (Literal literal : body) {
      if (literal instanceof Literal.Point threshold && version.isThreshold(threshold)) {
        guarded.add(Points.with(threshold, guarded(threshold.body())));
      } else if (literal instanceof Literal.Atom atom && version.isDerived(atom)) {
        if (!draft.has(atom.relation() + KEPT)) {
          draft.declareLike(atom.relation() + KEPT, atom.relation());
          pending.add(atom.relation());
        }
        guarded.add(new Literal.Atom(atom.relation() + KEPT, atom.arguments(), atom.span()));
      } else {
        guarded.add(literal);
        version.clockOf(literal).ifPresent(at -> guarded.add(ImpliedBounds.atLeast(at, first)));
        if (literal instanceof Literal.Point point) {
          guarded.addAll(windowsAreKept(point));
        }
      }
    }
    return List.copyOf(guarded);
  }

  /** Only for the facts that the point reads itself. Other windows need a later {@link #first}. */
  private List<Literal> windowsAreKept(Literal.Point point) {
    Function<Linear, List<Linear>> above =
        version.needs().upperBounds(point.body(), new LinkedHashSet<>(point.outer()));
    return point.body().stream()
        .flatMap(literal -> version.clockOf(literal).stream())
        .flatMap(
            clock ->
                above.apply(Linear.of(clock).times(-1)).stream()
                    .filter(bound -> !bound.isConstant())
                    .limit(1))
        .map(bound -> ImpliedBounds.atLeast(bound.times(-1).toTerm(), kept))
        .toList();
  }
}
