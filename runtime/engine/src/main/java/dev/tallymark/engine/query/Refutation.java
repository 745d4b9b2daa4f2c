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
 * @param isApplied whether it is known that no published row refutes a binding. Those rows then
 *     only say where there is none to look for.
 */
public record Refutation(
    Literal.Negation negation,
    List<Variable> upwards,
    List<Variable> downwards,
    boolean isApplied) {}
