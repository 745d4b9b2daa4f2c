package dev.tallymark.analyzer.need;

import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Term.Variable;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Says which closes settle a body. */
public final class Needs {
  private final Dependencies dependencies;

  private Needs(Program program) {
    dependencies = Dependencies.of(program);
  }

  public static Needs of(Program program) {
    return new Needs(program);
  }

  /** Whether no stream and no tick is beneath the relation. */
  public boolean timeless(String relation) {
    return dependencies.timeless(relation);
  }

  /** Whether no stream and no tick is beneath the literal. */
  public boolean timeless(Literal literal) {
    return dependencies.timeless(literal);
  }

  /** The waits after which no new binding of the body can appear for given known values. */
  public List<Wait> settle(List<Literal> body, Set<Variable> known) {
    throw new UnsupportedOperationException("not written yet");
  }

  /** What a point waits for, over its outer variables. */
  public List<Wait> need(Literal.Point point) {
    return settle(point.body(), new LinkedHashSet<>(point.outer()));
  }
}
