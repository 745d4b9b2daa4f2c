package dev.tallymark.depot;

import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.pair.Lead;
import dev.tallymark.node.fleet.ClosedAhead;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * The close ahead about which the depot may have made a promise. An owner on an old disk gets its
 * log back from its partner, but not its copy of the catalog.
 *
 * <p>It is in the log as the state of a program that does not exist. It follows that close, and so
 * cannot expire before the promise is over.
 */
record LoggedPause(Log log, Lead lead, RandomGenerator random) {
  private static final long NO_PROGRAM = Long.MAX_VALUE - 1;

  static boolean wrote(Entry entry) {
    return entry instanceof Entry.State state && state.program() == NO_PROGRAM;
  }

  /** Whether committed or not. */
  Optional<ClosedAhead> read() {
    return log.lastState(NO_PROGRAM)
        .filter(state -> state.piece().length > 0)
        .map(state -> ClosedAhead.read(new In(state.piece())));
  }

  boolean isCommitted() {
    return log.lastState(NO_PROGRAM).filter(it -> it.position() < log.committed()).isPresent();
  }

  void write(Optional<ClosedAhead> ahead) {
    var out = new Out();
    ahead.ifPresent(it -> it.write(out));
    lead.append(
        List.of(
            new Entry.State(
                NO_PROGRAM, log.length(), true, List.of(), out.toBytes(), random.nextLong())));
  }

  /** Where the committed log ends without it, so that a repeated close ahead is the same one. */
  long endOfTheRest() {
    long end = log.committed();
    while (end > log.start()
        && log.read(end - 1) instanceof Entry.State state
        && state.program() == NO_PROGRAM) {
      end--;
    }
    return end;
  }
}
