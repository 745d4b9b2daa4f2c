package dev.tallymark.server.http;

import dev.tallymark.language.core.Source;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Decides whether a program may run on the fleet. It may take long, so it has its own threads. */
@FunctionalInterface
public interface Examiner {
  sealed interface Verdict {}

  record Accepted(ObjectNode analysis) implements Verdict {}

  /** {@code text} is for people, and {@code diagnostics} the same for programs. */
  record Refused(String text, JsonNode diagnostics) implements Verdict {}

  record Busy() implements Verdict {}

  /** Calls back once, on any thread. */
  void examine(Source source, Consumer<Verdict> done);
}
