package dev.tallymark.engine.token;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.Optional;

/**
 * Fits a short value into one cipher block, so that no two values share a block. The first byte is
 * the value's length. Up to 15 bytes follow as they are. Of 16 to 20 letters, digits, hyphens and
 * underscores, which is what most barcodes have, each takes six bits.
 */
final class ShortBlocks {
  static final int BLOCK_BYTES = 16;

  private static final int LONGEST_RAW = BLOCK_BYTES - 1;
  private static final int CODE_BITS = 6;
  private static final int LONGEST_PACKED = LONGEST_RAW * Byte.SIZE / CODE_BITS;
  private static final byte[] ALPHABET =
      "-0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz".getBytes(US_ASCII);
  private static final byte[] CODES = codes();

  private ShortBlocks() {}

  /** Overwrites the block, and says whether the value fitted. */
  static boolean pack(byte[] value, int from, int length, byte[] block) {
    if (length > LONGEST_PACKED) {
      return false;
    }
    Arrays.fill(block, (byte) 0);
    block[0] = (byte) length;
    if (length <= LONGEST_RAW) {
      System.arraycopy(value, from, block, 1, length);
      return true;
    }
    int allCodes = 0;
    byte[] codes = CODES;
    for (int next = from, end = from + length, at = 1; next < end; next += 4) {
      // A letter outside the alphabet has the code -1, which leaves the group negative.
      int group =
          codes[value[next] & 0xFF] << 3 * CODE_BITS
              | (next + 1 < end ? codes[value[next + 1] & 0xFF] << 2 * CODE_BITS : 0)
              | (next + 2 < end ? codes[value[next + 2] & 0xFF] << CODE_BITS : 0)
              | (next + 3 < end ? codes[value[next + 3] & 0xFF] : 0);
      allCodes |= group;
      block[at++] = (byte) (group >>> 16);
      block[at++] = (byte) (group >>> 8);
      block[at++] = (byte) group;
    }
    return allCodes >= 0;
  }

  /** The value, unless {@link #pack} could not have made this block. */
  static Optional<byte[]> unpack(byte[] block) {
    int length = block[0];
    if (length < 0 || length > LONGEST_PACKED) {
      return Optional.empty();
    }
    byte[] value = Arrays.copyOfRange(block, 1, 1 + length);
    for (int i = 0; length > LONGEST_RAW && i < length; i++) {
      int at = i / 4 * 3;
      int group = (block[at + 1] & 0xFF) << 16 | (block[at + 2] & 0xFF) << 8 | block[at + 3] & 0xFF;
      value[i] = ALPHABET[group >>> CODE_BITS * (3 - i % 4) & ALPHABET.length - 1];
    }
    byte[] again = new byte[BLOCK_BYTES];
    return pack(value, 0, length, again) && Arrays.equals(block, again)
        ? Optional.of(value)
        : Optional.empty();
  }

  private static byte[] codes() {
    byte[] codes = new byte[256];
    Arrays.fill(codes, (byte) -1);
    for (int code = 0; code < ALPHABET.length; code++) {
      codes[ALPHABET[code]] = (byte) code;
    }
    return codes;
  }
}
