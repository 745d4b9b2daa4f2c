package dev.tallymark.server.http;

import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.share.Outline;
import dev.tallymark.language.core.Source;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Decides whether a program may run on the fleet. It may take long, so it has its own threads. */
@FunctionalInterface
public interface Examiner {
  sealed interface Verdict {}

  /** {@code outline} goes into the catalog, for the depots. */
  record Accepted(ObjectNode analysis, Outline outline, LookBack lookBack) implements Verdict {}

  /** {@code text} is for people, and {@code diagnostics} the same for programs. */
  record Refused(String text, JsonNode diagnostics) implements Verdict {}

  record Busy() implements Verdict {}

  /** Calls back once, on any thread. It gives up as {@link Busy} once the work is abandoned. */
  void examine(
      String caller,
      Source source,
      StartPoint startPoint,
      BooleanSupplier abandoned,
      Consumer<Verdict> done);
}
