package dev.tallymark.engine.arrange;

/**
 * A shorter form of ASCII text, in which one byte stands for two decimal digits. Most keys are
 * serial numbers, and take little more than half their length in it.
 */
final class DigitPairs {
  private static final int FIRST_PAIR = 128;

  private DigitPairs() {}

  /** Returns the length of the short form, or -1 if the text is not ASCII. */
  static int pack(byte[] text, int from, int length, byte[] packed) {
    int size = 0;
    for (int at = from; at < from + length; at++) {
      if (text[at] < 0) {
        return -1;
      }
      if (isDigit(text[at]) && at + 1 < from + length && isDigit(text[at + 1])) {
        packed[size++] = (byte) (FIRST_PAIR + 10 * (text[at] - '0') + text[at + 1] - '0');
        at++;
      } else {
        packed[size++] = text[at];
      }
    }
    return size;
  }

  /** Returns the length of the text. */
  static int unpack(byte[] packed, int from, int length, byte[] text) {
    int size = 0;
    for (int at = from; at < from + length; at++) {
      if (packed[at] >= 0) {
        text[size++] = packed[at];
      } else {
        int pair = Byte.toUnsignedInt(packed[at]) - FIRST_PAIR;
        text[size++] = (byte) ('0' + pair / 10);
        text[size++] = (byte) ('0' + pair % 10);
      }
    }
    return size;
  }

  private static boolean isDigit(byte character) {
    return character >= '0' && character <= '9';
  }
}
