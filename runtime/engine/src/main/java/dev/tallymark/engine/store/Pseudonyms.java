package dev.tallymark.engine.store;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/**
 * Makes the symbol that stands for a private value inside an engine: the value padded to a fixed
 * size, or a hash of a longer one, between two bytes that UTF-8 never has. So no program can
 * compute one, and all go into the dictionary, which numbers them by arrival and not by what they
 * stand for. A pseudonym hides only a value's order and length, and is as private as the value.
 */
public final class Pseudonyms {
  private static final int BYTES = 30;
  private static final byte FRAME = (byte) 0xFF;
  private static final byte HASHED = (byte) 0xFE;

  /** Half a surrogate pair, which no source and no message can hold. */
  private static final String CONSTANT_PREFIX = "\uD800";

  private final MessageDigest sha256;

  public Pseudonyms() {
    try {
      sha256 = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  /** For the one encoded value that lies between these positions of a tuple. */
  public byte[] of(byte[] values, int from, int to) {
    byte[] pseudonym = new byte[BYTES];
    if (to - from <= BYTES - 2) {
      // An encoded value says where it ends, so the padding cannot make two alike.
      pseudonym[0] = FRAME;
      System.arraycopy(values, from, pseudonym, 1, to - from);
    } else {
      pseudonym[0] = HASHED;
      sha256.update(values, from, to - from);
      System.arraycopy(sha256.digest(), 0, pseudonym, 1, BYTES - 2);
    }
    pseudonym[BYTES - 1] = FRAME;
    return pseudonym;
  }

  /** The text of a constant that {@link Symbols#constant} reads as this pseudonym. */
  public static String asConstant(byte[] pseudonym) {
    return CONSTANT_PREFIX + HexFormat.of().formatHex(pseudonym);
  }

  static boolean isConstant(String text) {
    return !text.isEmpty() && text.codePointAt(0) == CONSTANT_PREFIX.charAt(0);
  }

  static byte[] ofConstant(String text) {
    return HexFormat.of().parseHex(text, CONSTANT_PREFIX.length(), text.length());
  }
}
