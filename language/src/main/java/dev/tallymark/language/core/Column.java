package dev.tallymark.language.core;

/** One column of a relation. Only a stream's columns have a role. */
public record Column(String name, Type type, Role role) {

  @Override
  public String name() {
    return CompileBudget.read(name);
  }

  public enum Role {
    PLAIN,
    OWNER,
    CLOCK,
    PRIVATE
  }
}
