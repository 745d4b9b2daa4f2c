package dev.tallymark.tally.answers;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The identities of the last few hundred thousand answers at a node, exactly. The other twin's copy
 * of an answer mostly comes within moments, and then costs no read. They lie in a few large arrays,
 * since as objects they would lengthen every pause of the collector.
 */
final class Recent {
  static final int GENERATION_BYTES = 8 << 20;

  /** The stamp with which an answer first came, and the position that it would have got. */
  record Arrival(long stamp, long position) {}

  private static final int ARRIVAL_BYTES = 2 * Long.BYTES;

  private static final class Generation {
    // Each text lies between its length and its arrival. A slot has a text's hash above its offset,
    // or is zero.
    private ByteBuffer texts = ByteBuffer.allocate(256);
    private long[] slots = new long[16];
    private int size;

    @Nullable Arrival find(byte[] text, int hash) {
      for (int at = home(hash); slots[at] != 0; at = (at + 1) & (slots.length - 1)) {
        int from = (int) slots[at];
        if ((int) (slots[at] >>> 32) == hash
            && Arrays.equals(
                texts.array(),
                from,
                from + texts.getInt(from - Integer.BYTES),
                text,
                0,
                text.length)) {
          int end = from + text.length;
          return new Arrival(texts.getLong(end), texts.getLong(end + Long.BYTES));
        }
      }
      return null;
    }

    void add(byte[] text, int hash, Arrival arrival) {
      if (texts.remaining() < Integer.BYTES + text.length + ARRIVAL_BYTES) {
        texts = ByteBuffer.allocate(2 * texts.capacity() + text.length).put(texts.flip());
      }
      place((long) hash << 32 | texts.putInt(text.length).position());
      texts.put(text).putLong(arrival.stamp).putLong(arrival.position);
      if (++size > slots.length / 2) {
        long[] old = slots;
        slots = new long[2 * old.length];
        Arrays.stream(old).filter(slot -> slot != 0).forEach(this::place);
      }
    }

    void clear() {
      texts.clear();
      Arrays.fill(slots, 0);
      size = 0;
    }

    private void place(long slot) {
      int at = home((int) (slot >>> 32));
      while (slots[at] != 0) {
        at = (at + 1) & (slots.length - 1);
      }
      slots[at] = slot;
    }

    private int home(int hash) {
      return hash & (slots.length - 1);
    }
  }

  private final int generationBytes;
  private Generation young = new Generation();
  private Generation old = new Generation();
  private long generation;

  Recent(int generationBytes) {
    this.generationBytes = generationBytes;
  }

  long generation() {
    return generation;
  }

  /** Whether it still has all that it was given in that generation. */
  boolean remembers(long earlier) {
    return generation - earlier <= 1;
  }

  /** How it first came, if it is among them. */
  @Nullable Arrival find(byte[] identity, long hash) {
    return young.find(identity, (int) hash) instanceof Arrival arrival
        ? arrival
        : old.find(identity, (int) hash);
  }

  /** It must not be among them yet. */
  void add(byte[] identity, long hash, Arrival arrival) {
    if (young.texts.position() + identity.length + ARRIVAL_BYTES > generationBytes) {
      Generation spare = old;
      old = young;
      young = spare;
      young.clear();
      generation++;
    }
    young.add(identity, (int) hash, arrival);
  }
}
