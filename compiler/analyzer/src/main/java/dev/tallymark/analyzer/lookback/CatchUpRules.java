package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.StateOutput;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Rewrites a new version so that its outputs have just the rows that catch up. {@link OldOutput}
 * writes the tests for each output.
 */
public final class CatchUpRules {
  /**
   * An earlier version.
   *
   * @param ranToTheChange false if an earlier change stopped it. Only the tests on times and facts
   *     count then, or each new table would give again all that an old edit gave.
   * @param outputs those for which it could have been waiting on other rows than the new version
   * @param edited those whose rules differ from the new version's
   * @param shared the relations that have the same rules and tables in the new version
   */
  public record Earlier(
      Analysis analysis,
      boolean ranToTheChange,
      Set<String> outputs,
      Set<String> edited,
      Set<String> shared) {}

  /**
   * @param stoppedAt the old versions have given all that is final by then
   * @param until the new version's own run gives all that is final later
   * @param requestedStart nobody asked for the answers that are final by then
   * @param keptFrom as in {@link RunScope}
   */
  public record Times(long stoppedAt, long until, long requestedStart, long keptFrom) {}

  /** Rules that have given all that became final after one time, and by another. */
  public record Past(Analysis analysis, long from, long until) {}

  /**
   * @param tooOld the names that a table lists anew, and whose rows may need facts that are gone
   */
  public record Written(Program rules, List<String> tooOld) {}

  private CatchUpRules() {}

  /** It may also give rows that are final after the change. Empty if the rules are too tangled. */
  public static Optional<Written> of(
      Analysis next,
      List<Earlier> earlier,
      Supplier<List<Past>> past,
      Times times,
      TableReader tables) {
    try {
      var catchUp = new CatchUpDraft(next, past, times, tables);
      return Optional.of(new Written(write(catchUp, earlier), List.copyOf(catchUp.tooOld())));
    } catch (CatchUpDraft.TooManyWays _) {
      return Optional.empty();
    }
  }

  /** The new version with no rows for the outputs of which no earlier one can have had any open. */
  public static Analysis withoutFinishedOutputs(Analysis next, List<Earlier> earlier, Times times) {
    List<String> open =
        next.program().outputs().stream()
            .filter(output -> earlier.stream().anyMatch(old -> old.outputs.contains(output)))
            .toList();
    if (times.stoppedAt < times.until || open.equals(next.program().outputs())) {
      return next;
    }
    var draft = new ProgramDraft(next.program());
    var rules = new Derivations(next);
    open.forEach(output -> rules.rulesOf(output).forEach(rule -> draft.addToOutput(output, rule)));
    return Analyzer.analyzeGuarded(draft.finish()).value().orElse(next);
  }

  /** See {@link NewListings}. */
  public static boolean hasListedDeadlines(Analysis analysis) {
    var version = new Derivations(analysis);
    return analysis.program().outputs().stream()
        .flatMap(output -> version.waysOf(output).orElse(List.of()).stream())
        .anyMatch(
            way -> way.body().stream().anyMatch(one -> NewListings.givesATime(one, way, version)));
  }

  private static Program write(CatchUpDraft catchUp, List<Earlier> earlier) {
    Derivations next = catchUp.next();
    Times times = catchUp.times();
    ProgramDraft draft = catchUp.draft();
    List<Derivations> olds = earlier.stream().map(one -> new Derivations(one.analysis)).toList();
    // One tangled output spoils all, so that is found out before the others' tests are written.
    for (int i = 0; i < earlier.size(); i++) {
      for (String output : earlier.get(i).outputs) {
        if (!next.needs().timeless(output)
            && !StateOutput.is(next.program().relation(output))
            && olds.get(i).hasTooManyWays(output)
            && SharedWaits.beneath(output, earlier.get(i), olds.get(i), catchUp).isEmpty()) {
          throw new CatchUpDraft.TooManyWays();
        }
      }
    }
    for (String output : next.program().outputs()) {
      if (next.needs().timeless(output)) {
        continue;
      }
      if (StateOutput.is(next.program().relation(output))) {
        StateCatchUp.rulesOf(output, next, earlier, times)
            .forEach(rule -> draft.addToOutput(output, rule));
        continue;
      }
      var tests = new ArrayList<OldOutput>();
      for (int i = 0; i < earlier.size(); i++) {
        if (earlier.get(i).outputs.contains(output)) {
          String prefix = "earlier %d/".formatted(i);
          tests.add(new OldOutput(catchUp, earlier.get(i), olds.get(i), output, prefix));
        }
      }
      long givesAllAfter = times.stoppedAt < times.until ? times.stoppedAt : Time.FOR_EVER;
      for (OldOutput old : tests) {
        givesAllAfter = Math.min(givesAllAfter, old.givesAllAfter());
      }
      var rules = new ArrayList<>(catchUp.finalAfter(output, givesAllAfter, "/later for "));
      if (givesAllAfter != Time.NEVER) {
        tests.forEach(old -> rules.addAll(old.openRows()));
      }
      rules.forEach(rule -> draft.addToOutput(output, rule));
    }
    return draft.finish();
  }
}
