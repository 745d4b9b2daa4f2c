package dev.tallymark.language.core;

/** The primitive types. Aliases, subtypes and unions are gone after checking. */
public enum Type {
  SYMBOL,
  NUMBER,
  UNSIGNED,
  FLOAT,
  /** Milliseconds since 1970 UTC. Computes as a {@link #NUMBER}. */
  TIME
}
