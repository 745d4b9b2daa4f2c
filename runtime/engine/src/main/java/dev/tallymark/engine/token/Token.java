package dev.tallymark.engine.token;

import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What stands for a blinded value away from its depot. In a tuple it is a symbol whose first byte
 * is one that UTF-8 never has, followed by ciphertext. So no text equals a token, and a token can
 * be told from text without knowing its relation.
 */
public final class Token {
  /** The first byte of every token. */
  public static final byte MARK = (byte) 0xF8;

  /** The length of a short value's token, which is the mark and one cipher block. */
  public static final int SHORT_BYTES = 17;

  private final byte[] bytes;

  /** Takes the bytes of the symbol, with the mark. */
  public Token(byte[] bytes) {
    this.bytes = bytes.clone();
  }

  /** Whether the symbol that lies here is a token. */
  public static boolean isAt(byte[] buffer, int from, int length) {
    return length >= SHORT_BYTES && buffer[from] == MARK;
  }

  /** The {@link #hashCode} of the token that lies here. Ciphertext needs no further mixing. */
  public static int hashAt(byte[] buffer, int from, int length) {
    int hash = 0;
    for (int at = Math.max(from, from + length - Integer.BYTES); at < from + length; at++) {
      hash = hash << Byte.SIZE | Byte.toUnsignedInt(buffer[at]);
    }
    return hash;
  }

  /** The token that a term of a plan names, if any. */
  static Optional<Token> namedBy(Term term) {
    return term instanceof Term.Call(var functor, var arguments, _)
            && functor == Functor.REVEAL
            && arguments.getFirst() instanceof Term.Symbol(String text)
        ? Optional.of(new Token(Base64.getDecoder().decode(text)))
        : Optional.empty();
  }

  /** How a plan for the depots names its value. */
  public Term asConstant() {
    var text = new Term.Symbol(Base64.getEncoder().encodeToString(bytes));
    return new Term.Call(Functor.REVEAL, List.of(text), Type.SYMBOL);
  }

  public byte[] bytes() {
    return bytes.clone();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Token token && Arrays.equals(bytes, token.bytes);
  }

  @Override
  public int hashCode() {
    return hashAt(bytes, 0, bytes.length);
  }

  @Override
  public String toString() {
    return "token:" + HexFormat.of().formatHex(bytes, Math.min(1, bytes.length), bytes.length);
  }
}
