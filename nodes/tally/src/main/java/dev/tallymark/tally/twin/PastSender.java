package dev.tallymark.tally.twin;

import dev.tallymark.node.link.Reach;
import dev.tallymark.seal.Cut;
import java.util.Optional;

/**
 * A depot that may have much of its past to send, for some program or arrangement.
 *
 * @param live where the programs are that have caught up with it, if any has
 */
record PastSender(String depot, Optional<Reach> live) {
  /** If not, the program waits for this depot's next close, which may never come (I5). */
  boolean hasClosesFor(Cut given, int stream) {
    return live.isEmpty() || given.through(stream, depot) < live.get().mark(stream).through();
  }
}
