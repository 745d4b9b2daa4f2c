package dev.tallymark.engine.arrange;

import dev.tallymark.storage.block.Hashes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The keys that one engine's tables have lately found in their arrangements. An engine searches for
 * the key of a row that it is handed several times, one key at a time, and each such search would
 * wait for its cache misses alone. What was found holds until the arrangement gains or loses a row.
 */
final class FoundKeys {
  private static final int FIRST_SLOTS = 8;
  private static final int MOST_SLOTS = 2_048;
  private static final int LONGEST_KEY_BYTES = 64;
  private static final int SLOT_BYTES = 100;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Entry(byte[] text, long serial, long tail, long head, Arrangement.Key key) {}

  private static final @Nullable Entry[] NO_SLOTS = {};

  /** A key takes the slot of any other with its hash. */
  private @Nullable Entry[] slots = NO_SLOTS;

  private int added;
  private boolean isWanted;

  /** Whether its engine has ever asked. */
  boolean isWanted() {
    return isWanted;
  }

  Arrangement.@Nullable Key get(Arrangement rows, byte[] text) {
    isWanted = true;
    return slots.length > 0
            && slots[slotOf(rows.serial(), text)] instanceof Entry entry
            && entry.serial == rows.serial()
            && entry.head == rows.head()
            && entry.tail == rows.tail()
            && Arrays.equals(entry.text, text)
        ? entry.key
        : null;
  }

  /** The text must not be changed afterwards. */
  void put(Arrangement rows, byte[] text, Arrangement.Key key) {
    if (text.length > LONGEST_KEY_BYTES) {
      return;
    }
    if (slots.length < MOST_SLOTS && 2 * ++added > slots.length) {
      @Nullable Entry[] old = slots;
      slots = new Entry[Math.max(FIRST_SLOTS, 4 * old.length)];
      for (Entry entry : old) {
        if (entry != null) {
          slots[slotOf(entry.serial, entry.text)] = entry;
        }
      }
    }
    slots[slotOf(rows.serial(), text)] =
        new Entry(text, rows.serial(), rows.tail(), rows.head(), key);
  }

  long bytes() {
    return (long) SLOT_BYTES * slots.length;
  }

  void clear() {
    slots = NO_SLOTS;
    added = 0;
  }

  private int slotOf(long serial, byte[] text) {
    return (int) Hashes.of(serial, text, 0, text.length) & (slots.length - 1);
  }
}
