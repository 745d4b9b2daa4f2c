package dev.tallymark.storage.key;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.seal.Out;
import dev.tallymark.storage.MemoryFiles;
import dev.tallymark.storage.TableLimits;
import dev.tallymark.storage.Workers;
import dev.tallymark.storage.block.Spans;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Large batches of keys from someone who knows the seed, against a map. */
class KeySweepTest {
  private static final KeyHash HASH = new KeyHash(1);
  private static final TableLimits LIMITS = new TableLimits(7, 200);
  private static final int BATCH_ROWS = 3_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, Long> lastRows = new HashMap<>();
  private KeyIndex index = newIndex();
  private long head;

  @Test
  void keysWithOneHashThatDifferInOneByteOrInLengthStayApart() {
    for (int length : new int[] {1, 5, 12, 20, 30, 70}) {
      index = newIndex();
      lastRows.clear();
      String usual = "p".repeat(length);
      List<String> stems =
          List.of(
              usual,
              "q" + usual.substring(1),
              usual.substring(1) + "q",
              usual + "p",
              usual.substring(1));
      // All stems of an early batch are equal, so they are the prefix of each block.
      stems.forEach(stem -> add(List.of(stem)));
      for (int round = 0; round < 6; round++) {
        add(stems.subList(round % 2, round % 4 + 2));
        while (index.runs().compactSome()) {}
      }
    }
  }

  @Test
  void aKeyWhoseLastRowHasLeftIsNewAgain() {
    for (int round = 0; round < 4; round++) {
      add(List.of("a-parcel", "b-parcel"));
      long tail = head - BATCH_ROWS / 2;
      index.keepOnly(tail, head);
      lastRows.values().removeIf(row -> row < tail);
    }
  }

  private static KeyIndex newIndex() {
    return new KeyIndex(new MemoryFiles(), Workers.ALONE, HASH, LIMITS);
  }

  /** The hashes come in threes, which share a bit of each directory. */
  private void add(List<String> stems) {
    var keys = new ArrayList<String>();
    var source = new Out();
    long[] spans = new long[BATCH_ROWS];
    for (int row = 0; row < BATCH_ROWS; row++) {
      long hash = random.nextLong(1_000) * 4_294_000 + random.nextInt(3);
      byte[] key = keyWith(hash, stems.get(random.nextInt(stems.size())));
      spans[row] = Spans.of(source.size(), key.length);
      source.raw(key);
      keys.add(new String(key, ISO_8859_1));
    }
    long bytes = LIMITS.ownRunBytes();
    var piece =
        new PieceKeys(HASH, source.toBytes(), spans, BATCH_ROWS, index.partitionBitsFor(bytes));
    piece.beginAt(head);
    index.add(List.of(piece), bytes, Workers.ALONE, () -> {});

    long[] found = new long[BATCH_ROWS];
    long[] wanted = new long[BATCH_ROWS];
    for (int i = 0; i < BATCH_ROWS; i++) {
      found[piece.row(i)] = KeyIds.lastRow(piece.earlierState(i));
      wanted[i] = lastRows.put(keys.get(i), head++) instanceof Long row ? row : KeyIds.NONE;
    }
    assertThat(found).isEqualTo(wanted);
  }

  private static byte[] keyWith(long hash, String beginning) {
    byte[] stem = ("\4" + beginning).getBytes(ISO_8859_1);
    var text = new Out();
    HASH.writeText(hash << KeyIds.ORDINAL_BITS, stem, Spans.of(0, stem.length), text);
    return text.toBytes();
  }
}
