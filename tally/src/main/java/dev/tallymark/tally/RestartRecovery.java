package dev.tallymark.tally;

import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.answers.Answers;
import dev.tallymark.tally.question.DepotLogs;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Tells whether this node has again the progress that an earlier life of it may have delivered. The
 * disk cannot say, since it may be empty or an old copy. But closes only grow, so what the depots
 * have closed at any moment after the start is far enough.
 */
final class RestartRecovery {
  private final Consumer<Consumer<DepotLogs>> depots;
  private final Function<Deployment, Planned> plans;
  private final Answers answers;

  /** By stream, the least close that any depot has told of. */
  private final Map<Integer, Long> closed = new HashMap<>();

  /** The origins of the programs that have come that far. */
  private final Set<Long> regained = new HashSet<>();

  private boolean asking;

  RestartRecovery(
      Consumer<Consumer<DepotLogs>> depots, Function<Deployment, Planned> plans, Answers answers) {
    this.answers = answers;
    this.depots = depots;
    this.plans = plans;
  }

  /** A suspended program comes no further, and must still be replaceable. */
  boolean hasRegained(long origin, Fleet fleet) {
    if (regained.contains(origin)) {
      return true;
    }
    for (Deployment program : fleet.programs().values()) {
      if (program.origin() == origin && answers.suspended(program).isEmpty()) {
        long progress = Math.max(answers.progress(program), program.requestedStart().start());
        if (progress < target(program)) {
          askDepots();
          return false;
        }
        regained.add(origin);
      }
    }
    return true;
  }

  /** Asking again can only lower the targets, if a depot that is behind was silent before. */
  void askDepots() {
    if (!asking) {
      asking = true;
      depots.accept(this::note);
    }
  }

  /** Each version reads its own streams, and progress enters one only at the end of the last. */
  private long target(Deployment program) {
    for (Deployment run : program.versionRuns()) {
      long through = closedFor(plans.apply(run).streams());
      if (through < run.tenure().until()) {
        return through;
      }
    }
    return Time.FOR_EVER;
  }

  private long closedFor(List<Integer> streams) {
    return closed.entrySet().stream()
        .filter(stream -> streams.isEmpty() || streams.contains(stream.getKey()))
        .mapToLong(Map.Entry::getValue)
        .min()
        .orElse(Time.FOR_EVER);
  }

  private void note(DepotLogs logs) {
    asking = false;
    Cut closes = logs.closes();
    for (String depot : logs.lengths().keySet()) {
      for (int stream = 0; stream < closes.streams(); stream++) {
        closed.merge(stream, closes.through(stream, depot), Math::min);
      }
    }
  }
}
