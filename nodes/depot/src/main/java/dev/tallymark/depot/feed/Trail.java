package dev.tallymark.depot.feed;

import java.util.HashMap;
import java.util.Map;

/**
 * The last stretch of the log that the pack has walked in one flow. A twin offers a shared tuple to
 * every reader, in the pack or not, so a stray has had these and need not be sent them again.
 */
final class Trail {
  private final Extracts extracts;

  /** The last position at which each had tuples that were not shared. */
  private final Map<SharedExtract, Long> withheld = new HashMap<>();

  private long from;
  private long to;
  private long generation;

  Trail(Extracts extracts) {
    this.extracts = extracts;
  }

  /** The pack has been sent this entry. What was gathered before a program came is not for it. */
  void walked(long position) {
    if (position != to || generation != extracts.generation()) {
      from = position;
      generation = extracts.generation();
    }
    to = position + 1;
  }

  /** The twin has a new program, which has had none of that. */
  void forget() {
    from = to;
  }

  void withhold(SharedExtract extract, long position) {
    withheld.merge(extract, position, Math::max);
  }

  /** Whether the extract's tuples for the entries from this one to the end have been shared. */
  boolean has(SharedExtract extract, long position) {
    return covers(position)
        && extracts.packed().get(extract.slot())
        && withheld.getOrDefault(extract, -1L) < position;
  }

  /** The same for all of a program's extracts. */
  boolean hasAll(Program program, long position) {
    for (Program.Read read : program.reads()) {
      if (!has(read.extract, position)) {
        return false;
      }
    }
    return covers(position);
  }

  long end() {
    return to;
  }

  boolean covers(long position) {
    return from <= position && position < to && generation == extracts.generation();
  }
}
