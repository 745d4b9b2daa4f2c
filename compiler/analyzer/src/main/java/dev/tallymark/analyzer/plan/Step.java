package dev.tallymark.analyzer.plan;

import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Term;
import java.util.List;
import java.util.Optional;

/** The three kinds of rule that the engine runs. */
public sealed interface Step {
  Atom head();

  /** Streams. Any point in the body reads only relations that never change. */
  record Join(Atom head, List<Literal> body) implements Step {}

  /**
   * Waits. Each candidate is pending until its need is met; then the point is evaluated for it,
   * nested points and all, and the head is derived if the point and {@code then} hold.
   *
   * @param candidate distinct variables, among them all that the point takes from outside
   * @param then comparisons that use an aggregate's result
   * @param need over the candidate's variables
   * @param order where the stratum recurses through this point, the time that falls around the
   *     cycle: candidates are decided in its order, each after all consequences of earlier ones
   */
  record Decide(
      Atom head,
      Atom candidate,
      Literal.Point point,
      List<Literal> then,
      List<Wait> need,
      Optional<Term> order)
      implements Step {

    /**
     * Whether one binding of the body refutes a candidate for good. If so the engine must drop the
     * candidate at once, because witnesses are not kept until its need is met.
     */
    public boolean cancelsAtOnce() {
      return point instanceof Literal.Negation
          && point.body().stream().noneMatch(Literal.Point.class::isInstance);
    }
  }

  /**
   * Counts without waiting. The head's last argument takes each value from 1 to the number of
   * members that agree on its other arguments. That set only grows, and is the same in any order of
   * arrival, so it serves for thresholds and for counting what may not leave a depot.
   *
   * @param members distinct variables
   */
  record Rank(Atom head, Atom members) implements Step {}
}
