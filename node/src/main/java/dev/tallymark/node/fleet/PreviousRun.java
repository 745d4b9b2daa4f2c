package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;

/**
 * A program as it ran before its priority was changed. It goes on answering in its old lane until
 * the new lane has caught up.
 */
public record PreviousRun(long id, long reign, int quotas, Lane lane) {
  static PreviousRun of(Deployment program) {
    return new PreviousRun(program.id(), program.reign(), program.quotas(), program.priority());
  }

  void write(Out out) {
    lane.write(out.natural(id).fixed(reign).natural(quotas));
  }

  static PreviousRun read(In in) {
    return new PreviousRun(in.natural(), in.fixed(), in.index(), Lane.read(in));
  }
}
