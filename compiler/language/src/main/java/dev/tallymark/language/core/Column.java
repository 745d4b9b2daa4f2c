package dev.tallymark.language.core;

/**
 * One column of a relation. In a program only a stream's columns have a role, and a state output's
 * last. In a plan, any column that holds tokens once it has left a depot is {@link Role#BLINDED}.
 */
public record Column(String name, Type type, Role role) {

  @Override
  public String name() {
    return CompileBudget.read(name);
  }

  /** Whether it has no role, or none but to be blinded. */
  public boolean isOrdinary() {
    return role == Role.PLAIN || role == Role.BLINDED;
  }

  public enum Role {
    PLAIN,
    OWNER,
    CLOCK,
    /** The value never leaves its depot. */
    PRIVATE,
    /** The value leaves its depot only as a token. */
    BLINDED,
    /** The last column of a {@link StateOutput}. */
    CHANGE
  }
}
