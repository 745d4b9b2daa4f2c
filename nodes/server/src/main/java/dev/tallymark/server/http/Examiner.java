package dev.tallymark.server.http;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.privacy.Guesses;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.estimate.Estimate;
import dev.tallymark.node.estimate.FleetProfile;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Generation;
import dev.tallymark.node.fleet.Retention;
import dev.tallymark.server.Json;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Decides whether a program may run on the fleet. It may take long, so it has its own threads. */
@FunctionalInterface
public interface Examiner {
  sealed interface Verdict {}

  /** {@code compiled} goes into the catalog. */
  record Accepted(
      ObjectNode analysis,
      CompiledProgram compiled,
      LocalWork localWork,
      Estimate estimate,
      Guesses guesses,
      List<Relation> outputs,
      List<Diagnostic> refusalsIfNew)
      implements Verdict {
    public Accepted(
        ObjectNode analysis, CompiledProgram compiled, LocalWork localWork, Estimate estimate) {
      this(analysis, compiled, localWork, estimate, Guesses.NONE, List.of(), List.of());
    }

    public Accepted with(Estimate made) {
      return new Accepted(analysis, compiled, localWork, made, guesses, outputs, refusalsIfNew);
    }

    /** The verdict on rules that the fleet does not run yet. */
    public Result<Accepted> asNew() {
      return Result.of(this, refusalsIfNew);
    }
  }

  /** {@code text} is for people, and {@code diagnostics} the same for programs. */
  record Refused(String text, JsonNode diagnostics) implements Verdict {}

  record Busy() implements Verdict {}

  /** One that judges by an earlier revision of the schema, as for a program that is deployed. */
  default Examiner atRevision(int schemaRevision) {
    return this;
  }

  /** One that plans new programs for that generation of shards. */
  default Examiner in(Generation generation) {
    return this;
  }

  /** One that plans new programs and versions for that retention. */
  default Examiner under(Retention retention) {
    return this;
  }

  /** One that plans a later run of this one, so that its rows keep their stamps. */
  default Examiner following(Deployment run) {
    return atRevision(run.schemaRevision());
  }

  /**
   * The catalog of this version has the program that was examined last under this name, or has
   * refused it.
   */
  default void settled(String program, long version) {}

  /**
   * Calls back once, on any thread, with the members of an analysis that follow from the stored
   * plans of these runs, or with nothing if it is too busy.
   */
  default void describe(String caller, List<Deployment> runs, Consumer<Optional<ObjectNode>> done) {
    done.accept(Optional.of(Json.object()));
  }

  /**
   * Calls back once, on any thread. It gives up as {@link Busy} once the work is abandoned.
   *
   * @param localWork empty if the estimates are to choose
   */
  void examine(
      String caller,
      Source source,
      StartPoint startPoint,
      Optional<LocalWork> localWork,
      FleetProfile fleet,
      BooleanSupplier abandoned,
      Consumer<Verdict> done);
}
