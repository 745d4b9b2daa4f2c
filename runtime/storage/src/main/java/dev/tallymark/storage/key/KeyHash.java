package dev.tallymark.storage.key;

import dev.tallymark.seal.Out;
import dev.tallymark.storage.block.Hashes;
import dev.tallymark.storage.block.Spans;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * Splits the text of a key into 32 bits of hash and a <i>stem</i>. The hash can be undone once the
 * stem is known, so the stem lacks the last four bytes of the text. Two keys are equal if both
 * their hashes and their stems are.
 *
 * @param seed a secret one keeps anyone from choosing keys that collide. It affects no result.
 * @param isInvertible false for the tables of store format 6, and for those that are joined with
 *     them. Their rows hold another hash, and their stems are whole texts.
 */
public record KeyHash(long seed, boolean isInvertible) {
  /**
   * A stem is at most so much longer than its text. It begins with the number of bytes it lacks.
   */
  static final int MOST_EXTRA_BYTES = 1;

  public KeyHash(long seed) {
    this(seed, true);
  }

  /** The least {@link KeyIds id} that a key with this text can have. */
  public long firstIdOf(byte[] text, int from, int length) {
    if (!isInvertible) {
      return Hashes.of(seed, text, from, length) >>> Integer.SIZE << KeyIds.ORDINAL_BITS;
    }
    int kept = Math.max(0, length - Integer.BYTES);
    int end = (int) Hashes.lastBytes(text, from + kept, from + length);
    long secret = Hashes.of(seed, text, from, kept);
    int low = (int) secret;
    int high = (int) (secret >>> Integer.SIZE);
    int hash = HashCommon.mix(HashCommon.mix(HashCommon.mix(end ^ low) + high) ^ low);
    return Integer.toUnsignedLong(hash) << KeyIds.ORDINAL_BITS;
  }

  /** Copies the stem of the text at a span, and returns the span of the copy. */
  long copyStem(byte[] texts, long span, byte[] into, int at) {
    int length = Spans.length(span);
    if (!isInvertible) {
      Spans.copy(texts, Spans.start(span), into, at, length);
      return Spans.of(at, length);
    }
    int kept = Math.max(0, length - Integer.BYTES);
    into[at] = (byte) (length - kept);
    Spans.copy(texts, Spans.start(span), into, at + 1, kept);
    return Spans.of(at, 1 + kept);
  }

  /** Writes the text of the key that has this id, and the stem at a span. */
  void writeText(long id, byte[] stems, long span, Out out) {
    if (!isInvertible) {
      out.raw(stems, Spans.start(span), Spans.length(span));
      return;
    }
    long secret = Hashes.of(seed, stems, Spans.start(span) + 1, Spans.length(span) - 1);
    int low = (int) secret;
    int high = (int) (secret >>> Integer.SIZE);
    int hash = (int) (id >>> KeyIds.ORDINAL_BITS);
    int end = HashCommon.invMix(HashCommon.invMix(HashCommon.invMix(hash) ^ low) - high) ^ low;
    byte[] lacking = new byte[stems[Spans.start(span)]];
    for (int at = lacking.length - 1; at >= 0; at--, end >>>= Byte.SIZE) {
      lacking[at] = (byte) end;
    }
    out.raw(stems, Spans.start(span) + 1, Spans.length(span) - 1).raw(lacking);
  }
}
