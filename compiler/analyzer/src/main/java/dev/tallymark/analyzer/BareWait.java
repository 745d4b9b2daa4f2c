package dev.tallymark.analyzer;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * A negation whose body holds for no fact. So it only waits, and no depot sends anything for it.
 */
public final class BareWait {
  /** The start of its variables' names. Renaming a variable only adds to its end. */
  private static final String AWAITED = "bare wait ";

  private BareWait() {}

  /** Whether the atom is that of such a negation. */
  public static boolean has(Literal.Atom atom) {
    return Variables.of(atom).stream().anyMatch(one -> one.name().startsWith(AWAITED));
  }

  /**
   * The rule with a wait through a time, for the same depots' closes of a stream that it waits for
   * anyway. A rule that waits for no close is given back.
   */
  public static Rule added(Rule rule, Term time, List<Wait> anyway, Program program) {
    return anyway.stream()
        .filter(Wait.Close.class::isInstance)
        .map(Wait.Close.class::cast)
        .min(Comparator.comparing(close -> program.relation(close.stream()).isReference()))
        .map(close -> noFactAt(time, close, program, AWAITED + rule.body().size(), rule.span()))
        .map(
            wait -> new Rule(rule.head(), Literals.concat(rule.body(), List.of(wait)), rule.span()))
        .orElse(rule);
  }

  private static Literal noFactAt(
      Term time, Wait.Close like, Program program, String prefix, Span span) {
    Relation stream = program.relation(like.stream());
    var fact = new ArrayList<Term>();
    stream.columns().forEach(one -> fact.add(new Term.Variable(prefix + one.name(), one.type())));
    Term clock = fact.get(stream.indexOf(Column.Role.CLOCK));
    Set<Term.Variable> outer = Variables.of(time);
    if (like.owners() instanceof Wait.One(Term.Variable depot)) {
      fact.set(stream.indexOf(Column.Role.OWNER), depot);
      outer.add(depot);
    } else if (like.owners() instanceof Wait.One(Term.Symbol depot)) {
      fact.set(stream.indexOf(Column.Role.OWNER), depot);
    }
    return new Literal.Negation(
        List.copyOf(outer),
        List.of(
            new Literal.Atom(stream.name(), List.copyOf(fact), span),
            Literals.compare(Literal.Operator.NOT_EQUAL, clock, clock),
            Literals.compare(Literal.Operator.LESS_OR_EQUAL, time, clock),
            Literals.compare(Literal.Operator.LESS_OR_EQUAL, clock, time)),
        span);
  }
}
