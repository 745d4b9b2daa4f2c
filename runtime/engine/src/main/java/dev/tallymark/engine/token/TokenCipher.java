package dev.tallymark.engine.token;

import static dev.tallymark.engine.token.ShortBlocks.BLOCK_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.Optional;
import javax.crypto.BadPaddingException;
import javax.crypto.Cipher;
import javax.crypto.IllegalBlockSizeException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Turns values into {@link Token}s and back, with the fleet's key. Equal values have equal tokens,
 * and different values never do.
 *
 * <p>A value that fits {@linkplain ShortBlocks one block} is encrypted as that one AES block. Any
 * other is wrapped by AES-KWP (RFC 5649), which is deterministic too, and always gives a longer
 * result. Each of the two, and the fingerprint, has its own key, derived with HMAC-SHA-256.
 *
 * <p>One thread at a time may use an instance. Any thread may call {@link #copy}.
 */
public final class TokenCipher {
  public static final int KEY_BYTES = 32;

  private static final String ONE_BLOCK = "AES/ECB/NoPadding";
  private static final String KEY_WRAP = "AES/KWP/NoPadding";
  private static final String KEY_DERIVATION = "HmacSHA256";

  /** The key wrap pads to a multiple of this, and adds as much again. */
  private static final int HALF_BLOCK = BLOCK_BYTES / 2;

  private final byte[] key;
  private final long fingerprint;
  private final Cipher encryptShort;
  private final Cipher decryptShort;
  private final Cipher encryptLong;
  private final Cipher decryptLong;
  private final byte[] block = new byte[BLOCK_BYTES];

  /** The key is {@link #KEY_BYTES} random bytes. */
  public TokenCipher(byte[] key) {
    if (key.length != KEY_BYTES) {
      throw new IllegalArgumentException("a blinding key has " + KEY_BYTES + " bytes");
    }
    this.key = key.clone();
    try {
      fingerprint = ByteBuffer.wrap(derive("fingerprint")).getLong();
      encryptShort = cipher(ONE_BLOCK, Cipher.ENCRYPT_MODE);
      decryptShort = cipher(ONE_BLOCK, Cipher.DECRYPT_MODE);
      encryptLong = cipher(KEY_WRAP, Cipher.ENCRYPT_MODE);
      decryptLong = cipher(KEY_WRAP, Cipher.DECRYPT_MODE);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK lacks AES or HMAC-SHA-256", e);
    }
  }

  /** One with the same key, for another thread. */
  public TokenCipher copy() {
    return new TokenCipher(key);
  }

  /** Tells keys apart, and reveals nothing of them. */
  public long fingerprint() {
    return fingerprint;
  }

  /** The most bytes that the token of a value of this length takes. */
  public static int maxTokenBytes(int length) {
    return Math.max(Token.SHORT_BYTES, 1 + length + BLOCK_BYTES);
  }

  public Token blind(String value) {
    byte[] utf8 = value.getBytes(UTF_8);
    byte[] token = new byte[maxTokenBytes(utf8.length)];
    return new Token(Arrays.copyOf(token, blind(utf8, 0, utf8.length, token, 0)));
  }

  /**
   * Writes the token into an array with room for {@link #maxTokenBytes}, and returns its length.
   */
  public int blind(byte[] value, int from, int length, byte[] target, int at) {
    target[at] = Token.MARK;
    try {
      if (ShortBlocks.pack(value, from, length, block)) {
        return 1 + encryptShort.update(block, 0, BLOCK_BYTES, target, at + 1);
      }
      // The JDK's key wrap is given whole arrays, because it fails on some offsets.
      byte[] wrapped = encryptLong.doFinal(Arrays.copyOfRange(value, from, from + length));
      System.arraycopy(wrapped, 0, target, at + 1, wrapped.length);
      return 1 + wrapped.length;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("no room for a token", e);
    }
  }

  /**
   * The bytes of the value that a token stands for. It is empty for most tokens of another key, but
   * not for all: only {@link #fingerprint} tells keys apart for certain.
   */
  public Optional<byte[]> revealBytes(Token token) {
    byte[] bytes = token.bytes();
    int length = bytes.length - 1;
    if (!Token.isAt(bytes, 0, bytes.length) || length % HALF_BLOCK != 0) {
      return Optional.empty();
    }
    try {
      return length == BLOCK_BYTES
          ? ShortBlocks.unpack(decryptShort.doFinal(bytes, 1, length))
          : Optional.of(decryptLong.doFinal(Arrays.copyOfRange(bytes, 1, bytes.length)));
    } catch (IllegalBlockSizeException | BadPaddingException notOfThisKey) {
      return Optional.empty();
    }
  }

  /** The same as {@link #revealBytes}, as text. */
  public Optional<String> reveal(Token token) {
    return revealBytes(token).map(utf8 -> new String(utf8, UTF_8));
  }

  private Cipher cipher(String transformation, int direction) throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance(transformation);
    cipher.init(direction, new SecretKeySpec(derive(transformation), 0, BLOCK_BYTES, "AES"));
    return cipher;
  }

  private byte[] derive(String purpose) throws GeneralSecurityException {
    Mac mac = Mac.getInstance(KEY_DERIVATION);
    mac.init(new SecretKeySpec(key, KEY_DERIVATION));
    return mac.doFinal(("tallymark token " + purpose).getBytes(UTF_8));
  }
}
