package dev.tallymark.analyzer.arrange;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Term.Variable;
import java.util.Collections;
import java.util.List;

/**
 * Recognizes the arranged tables whose keys no step looks at. A key's text is the dearest part of a
 * row to fetch, and their engines may be handed any.
 */
public final class UnusedKeys {
  private UnusedKeys() {}

  public static boolean isUnused(ArrangedRead read, Stage stage) {
    return stage.sends().stream().noneMatch(send -> send.relation().equals(read.relation()))
        && stage.strata().stream()
            .flatMap(List::stream)
            .filter(step -> Steps.inputs(step).contains(read.relation()))
            .allMatch(step -> step instanceof Step.Join join && ignoresKey(join, read));
  }

  private static boolean ignoresKey(Step.Join join, ArrangedRead read) {
    List<Atom> uses =
        Literals.atoms(join.body()).stream()
            .filter(atom -> atom.relation().equals(read.relation()))
            .toList();
    Atom row = uses.getFirst();
    List<Literal> others = join.body().stream().filter(other -> !other.equals(row)).toList();
    return uses.size() == 1
        && row.arguments().get(read.spec().keyIndex()) instanceof Variable key
        && Collections.frequency(row.arguments(), key) == 1
        && !Variables.of(others).contains(key)
        && !Variables.of(join.head()).contains(key);
  }
}
