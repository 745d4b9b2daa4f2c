package dev.tallymark.analyzer.plan;

import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.List;
import java.util.function.Predicate;

/**
 * One part of a need, as a formula over variables. A list of waits is met when each one is.
 *
 * <p>The time waited for is the least of {@link #through}; if there is none, it is for ever. A term
 * is evaluated without wrapping around, and one that has no value asks for no wait at all.
 */
public sealed interface Wait {
  List<Term> through();

  /** These depots have closed the stream through that time. */
  record Close(String stream, Owners owners, List<Term> through) implements Wait {
    /** A group may be empty, and a name that is computed may have no value. */
    public boolean mayNameNoDepot() {
      return owners instanceof Group || owners instanceof One(Term.Call _);
    }
  }

  /** Every tick up to that time is known: some finite close has reached it, or none can follow. */
  record Ticks(List<Term> through) implements Wait {}

  /** Which depots. A name that the roster lacks is that of a depot which may yet join. */
  sealed interface Owners {}

  record Every() implements Owners {}

  /** Every depot but these, which are sorted. It includes all that are still to join. */
  record AllBut(List<String> excluded) implements Owners {}

  /** The depot that a variable or a constant names. */
  record One(Term depot) implements Owners {}

  /** Each {@code depot} that satisfies a body, which reads only relations that never change. */
  record Group(Variable depot, List<Literal> body) implements Owners {
    /**
     * Whether the body only lists whole tables, as {@code hub(d, _)} does. If that gives no depot,
     * every depot is awaited. Earlier builds always did so, and a run that is planned again must
     * give its rows the same stamps, or it would take some for given that are not.
     */
    public static boolean isWholeTable(List<Literal> body, Predicate<Variable> isGiven) {
      return !body.isEmpty()
          && body.stream()
              .allMatch(
                  literal ->
                      literal instanceof Literal.Atom atom
                          && atom.arguments().size() > 1
                          && Variables.of(atom).size() == atom.arguments().size()
                          && Variables.of(atom).stream().noneMatch(isGiven));
    }
  }
}
