package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.function.UnaryOperator;

/**
 * A run that goes on beside a program's current one, with its own plan and start. It is the program
 * in its old lane until the new lane has caught up, its successor, or an earlier version of it.
 */
public record PreviousRun(long id, long reign, int quotas, long since, ProgramOptions options) {
  static PreviousRun of(Deployment program) {
    return withItsMove(program.currentRun());
  }

  /** An earlier version may itself have a run in an old lane. */
  static PreviousRun withItsMove(Deployment run) {
    return new PreviousRun(run.id(), run.reign(), run.quotas(), run.since(), run.options());
  }

  PreviousRun mapPlans(UnaryOperator<StoredPlan> change) {
    return new PreviousRun(id, reign, quotas, since, options.mapPlans(change));
  }

  void write(Out out) {
    options.write(out.natural(id).fixed(reign).natural(quotas).signed(since));
  }

  static PreviousRun read(In in) {
    return read(in, false);
  }

  static PreviousRun read(In in, boolean mayBeMoving) {
    return new PreviousRun(
        in.natural(),
        in.fixed(),
        in.index(),
        in.signed(),
        ProgramOptions.readOfPreviousRun(in, mayBeMoving));
  }
}
