package dev.tallymark.server.http;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.estimate.Estimate;
import dev.tallymark.node.estimate.FleetProfile;
import dev.tallymark.node.fleet.CompiledProgram;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Decides whether a program may run on the fleet. It may take long, so it has its own threads. */
@FunctionalInterface
public interface Examiner {
  sealed interface Verdict {}

  /** {@code compiled} goes into the catalog. */
  record Accepted(ObjectNode analysis, CompiledProgram compiled, Estimate estimate)
      implements Verdict {
    public Accepted(ObjectNode analysis, CompiledProgram compiled) {
      this(analysis, compiled, Estimate.NOTHING);
    }
  }

  /** {@code text} is for people, and {@code diagnostics} the same for programs. */
  record Refused(String text, JsonNode diagnostics) implements Verdict {}

  record Busy() implements Verdict {}

  /** Calls back once, on any thread. It gives up as {@link Busy} once the work is abandoned. */
  void examine(
      String caller,
      Source source,
      StartPoint startPoint,
      FleetProfile fleet,
      BooleanSupplier abandoned,
      Consumer<Verdict> done);
}
