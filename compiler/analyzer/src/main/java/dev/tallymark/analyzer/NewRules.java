package dev.tallymark.analyzer;

import dev.tallymark.analyzer.offsite.OffsiteStay;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.rewrite.LateReads;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.rules.Sums;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a fleet refuses in rules that it does not run yet. The compiler accepts those, so a program
 * that is deployed can still be resumed, given a table and explained.
 */
public final class NewRules {
  private NewRules() {}

  public static List<Diagnostic> refusals(Program written, Plan plan) {
    return Stream.concat(Sums.refusals(written).stream(), OffsiteStay.ofKeptValues(plan).stream())
        .toList();
  }

  /** The same for a program that is to go on, and so may outlast a purge. */
  public static List<Diagnostic> refusals(Program written, Compiler.Explained made, Layout layout) {
    var refusals = new ArrayList<>(refusals(written, made.plan()));
    refusals.addAll(LateReads.refusals(made.warnings()));
    if (refusals.isEmpty() && layout.keptMillis() != Time.FOR_EVER) {
      KeptKeys.in(made.plan()).ifPresent(refusals::add);
    }
    return refusals;
  }
}
