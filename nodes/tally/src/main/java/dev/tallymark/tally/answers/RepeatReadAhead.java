package dev.tallymark.tally.answers;

import dev.tallymark.tally.answers.AnswerLog.Entry;
import java.util.function.Function;

/**
 * Spares one log most look-ups for the answers of a twin that lags, or has returned. Those are all
 * repeats, and come in about the order in which the log got them from the other twin. So once two
 * were found close together, it reads their neighbours by position, which costs far less for each.
 */
final class RepeatReadAhead {
  private static final int ANSWERS_A_RANGE = 128;
  private static final int BYTES_A_RANGE = 64 << 10;

  private final StoredAnswers stored;
  private final Function<Entry, byte[]> identityOf;
  private final Recent identities;
  private long lastRange = -2;
  private long rangeRead = -1;

  /** All logs of a node share the {@code identities}. */
  RepeatReadAhead(StoredAnswers stored, Function<Entry, byte[]> identityOf, Recent identities) {
    this.stored = stored;
    this.identityOf = identityOf;
    this.identities = identities;
  }

  /** False says nothing. */
  boolean has(byte[] identity, long hash) {
    return identities.find(identity, hash) != null;
  }

  /** A repeat had to be looked up, and the log has it there. */
  void foundAt(long position) {
    long range = position / ANSWERS_A_RANGE;
    if (Math.abs(range - lastRange) <= 1 && range != rangeRead) {
      rangeRead = range;
      long from = range * ANSWERS_A_RANGE;
      stored.read(from, from + ANSWERS_A_RANGE, ANSWERS_A_RANGE, BYTES_A_RANGE).forEach(this::keep);
    }
    lastRange = range;
  }

  private void keep(Entry entry) {
    byte[] identity = identityOf.apply(entry);
    long hash = Sightings.hash(identity);
    if (!has(identity, hash)) {
      identities.add(identity, hash, new Recent.Arrival(entry.tuple().stamp(), entry.position()));
    }
  }
}
