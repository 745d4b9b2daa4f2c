package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Span;
import dev.tallymark.seal.Time;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Says where an explicit {@code since} hides facts that the answers after it would depend on. */
public final class SinceWarnings {
  private static final String CODE = "since-cuts-window";
  private static final String ADVICE = "Use `start` in its place to get answers on all facts.";
  private static final int MAX_WARNINGS = 20;

  private SinceWarnings() {}

  public static List<Diagnostic> find(Analysis analysis, StartPoint startPoint) {
    long since = startPoint.since().orElse(0);
    if (since <= 0) {
      return List.of();
    }
    Program program = analysis.program();
    Optional<LookBackAnalysis> needed =
        LookBackAnalysis.of(program, analysis.needs(), Math.max(startPoint.start(), since - 1));
    if (needed.isEmpty()) {
      String message = "`since` may cut this program's windows. " + ADVICE;
      return List.of(Diagnostic.warning(CODE, message, Span.NOWHERE, ""));
    }
    var warnings = new ArrayList<Diagnostic>();
    needed
        .get()
        .inputAtoms()
        .forEach(
            (atom, from) -> {
              if (from < since
                  && program.relation(atom.relation()).kind() instanceof Relation.Stream) {
                warnings.add(warning(atom, from, since));
              }
            });
    return warnings.stream().distinct().limit(MAX_WARNINGS).toList();
  }

  private static Diagnostic warning(Literal.Atom atom, long from, long since) {
    String message =
        "`since` cuts a window: later answers depend on %s, but those before %s are hidden, so answers may be missing or differ. %s"
            .formatted(
                from == Time.NEVER
                    ? "all facts of `%s`".formatted(atom.relation())
                    : "the facts of `%s` from %s"
                        .formatted(atom.relation(), Instant.ofEpochMilli(from)),
                Instant.ofEpochMilli(since),
                ADVICE);
    return Diagnostic.warning(CODE, message, atom.span(), "this is read only in part");
  }
}
