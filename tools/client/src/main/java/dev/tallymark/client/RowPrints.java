package dev.tallymark.client;

import dev.tallymark.client.ReferenceClient.BadRow;
import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** What a snapshot has for each key, in 16 bytes: a hash of the key, and one of its values. */
final class RowPrints {
  // The two lowest bits of a row's hash say how it compares with the office's row.
  private static final long NEW = 0;
  private static final long CHANGED = 1;
  private static final long SAME = 2;
  private static final long SEEN_AGAIN = 3;
  private static final long STATE = 3;

  private final RowHasher hasher;
  private final long[] byState = new long[3];

  /** Open addressing: a key's hash, which is never 0, and then its row's. */
  private long[] slots = new long[1 << 10];

  private int size;

  /** {@code columns} are as the schema lists them. */
  RowPrints(JsonNode columns) {
    hasher = new RowHasher(columns);
  }

  /** Takes a row of the snapshot. It may come twice, but its key may not have another. */
  void add(String line) {
    RowHasher.Hashes row = hasher.ofSnapshot(line);
    if (4L * size >= 3L * slots.length / 2) {
      grow();
    }
    int slot = slotOf(keyOf(row));
    if (slots[slot] == 0) {
      size++;
      slots[slot] = keyOf(row);
      slots[slot + 1] = valuesOf(row) | NEW;
    } else if (slots[slot + 1] != valuesOf(row)) {
      throw new BadRow("has the key of an earlier row, and other values");
    }
  }

  /** Takes a row of the office. If the snapshot lacks its key, gives the line that deletes it. */
  Optional<String> compare(String line) {
    RowHasher.Hashes row = hasher.ofOffice(line);
    int slot = slotOf(keyOf(row));
    if (slots[slot] == 0) {
      return Optional.of(hasher.deletionOf(line));
    }
    slots[slot + 1] |= slots[slot + 1] == valuesOf(row) ? SAME : CHANGED;
    return Optional.empty();
  }

  /** Takes a row of the snapshot again, and says whether it has to be sent. */
  boolean takeIfDifferent(String line) throws IOException {
    RowHasher.Hashes row = hasher.ofSnapshot(line);
    int slot = slotOf(keyOf(row));
    long state = slots[slot + 1] & STATE;
    if (slots[slot] == 0 || slots[slot + 1] - state != valuesOf(row)) {
      throw changedMeanwhile();
    }
    slots[slot + 1] |= SEEN_AGAIN;
    if (state != SEEN_AGAIN) {
      byState[(int) state]++;
    }
    return state == NEW || state == CHANGED;
  }

  private static long keyOf(RowHasher.Hashes row) {
    return row.key() | 1;
  }

  private static long valuesOf(RowHasher.Hashes row) {
    return row.values() & ~STATE;
  }

  ReferenceClient.Difference finish(long deleted) throws IOException {
    if (Arrays.stream(byState).sum() != size) {
      throw changedMeanwhile();
    }
    return new ReferenceClient.Difference(
        byState[(int) NEW], byState[(int) CHANGED], deleted, byState[(int) SAME]);
  }

  private static IOException changedMeanwhile() {
    return new IOException("the snapshot changed while it was being sent. Send it again");
  }

  private int slotOf(long key) {
    int slot = (int) (key >>> 8) & (slots.length - 2);
    while (slots[slot] != 0 && slots[slot] != key) {
      slot = (slot + 2) & (slots.length - 1);
    }
    return slot;
  }

  private void grow() {
    long[] old = slots;
    slots = new long[2 * old.length];
    for (int at = 0; at < old.length; at += 2) {
      if (old[at] != 0) {
        System.arraycopy(old, at, slots, slotOf(old[at]), 2);
      }
    }
  }
}
