package dev.tallymark.node;

/** Whether a node can serve, and if not, why, in words for an operator. */
public sealed interface Health {
  record Serving() implements Health {}

  record NotServing(String reason) implements Health {}
}
