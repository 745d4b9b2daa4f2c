package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.bound.ValueRanges;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Spells out the bounds on times that a whole body implies, for a step that has only part of it.
 */
final class ImpliedLimits {
  private final List<Step> steps;
  private final Namespace names;
  private @Nullable Needs needs;

  ImpliedLimits(List<Step> steps, Namespace names) {
    this.steps = steps;
    this.names = names;
  }

  /** How late the times of one atom can be for a tuple of another. */
  List<Literal> of(List<Literal> body, Atom limited, Atom known) {
    ValueRanges ranges = needs().ranges().within(body);
    var limits = new ArrayList<Literal>();
    for (Variable time : Variables.of(limited)) {
      if (time.type() == Type.TIME) {
        needs().upperBounds(body, Variables.of(known), time).stream()
            .filter(limit -> neverOverflows(limit, ranges))
            .forEach(
                limit ->
                    limits.add(new Comparison(Operator.LESS_OR_EQUAL, time, limit, Span.NOWHERE)));
      }
    }
    return limits;
  }

  Needs needs() {
    if (needs == null) {
      var needLiterals = new NeedLiterals(names);
      needs = Needs.of(names.program(steps.stream().map(needLiterals::timing).toList()));
    }
    return needs;
  }

  private static boolean neverOverflows(Term term, ValueRanges ranges) {
    return !(term instanceof Term.Call call)
        || (List.of(Functor.ADD, Functor.SUBTRACT, Functor.BUCKET).contains(call.functor())
            && ranges.unwrapped(call, true).fits()
            && call.arguments().stream().allMatch(argument -> neverOverflows(argument, ranges)));
  }
}
