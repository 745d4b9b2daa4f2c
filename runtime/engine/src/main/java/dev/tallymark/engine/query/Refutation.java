package dev.tallymark.engine.query;

import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Term.Variable;
import java.util.List;

/**
 * A negation that the bindings of a body must pass, and of which one witness refutes many.
 *
 * @param upwards what refutes a binding also refutes those with a greater value for one of these,
 *     and the same values for the negation's other outer variables
 * @param downwards the same for lesser values
 * @param isApplied whether a binding that a published row refutes is gone already, or is a mere
 *     repeat. Those rows then only say where there is nothing to look for.
 */
public record Refutation(
    Literal.Negation negation,
    List<Variable> upwards,
    List<Variable> downwards,
    boolean isApplied) {}
