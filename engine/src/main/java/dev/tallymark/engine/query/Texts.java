package dev.tallymark.engine.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.engine.Runaway;
import dev.tallymark.engine.Values;
import dev.tallymark.engine.store.Symbols;
import dev.tallymark.seal.Out;
import java.util.List;

/** The functors that make symbols. They burn fuel by the length of what they make. */
final class Texts {
  static final int BYTES_PER_FUEL = 16;
  private static final int LONGEST = 16 << 20;

  private final Machine machine;
  private final Symbols symbols;

  Texts(Machine machine) {
    this.machine = machine;
    symbols = machine.symbols();
  }

  Check cat(int[] parts, int result) {
    return r -> {
      long length = 0;
      for (int part : parts) {
        length += symbols.length(r[part]);
      }
      if (length > LONGEST) {
        throw new Runaway("cat made a symbol of more than 16 MiB");
      }
      machine.charge(parts.length / 2 + length / BYTES_PER_FUEL);
      byte[] joined = new byte[(int) length];
      int at = 0;
      for (int part : parts) {
        at += symbols.copy(r[part], joined, at);
      }
      r[result] = symbols.intern(joined);
      return true;
    };
  }

  /**
   * As in Soufflé, positions count bytes, a bad start gives "", and a negative length the rest.
   * Unlike there, no character is cut in two: the result has those that start within the range.
   */
  long substr(long symbol, long start, long length) {
    byte[] text = symbols.utf8(symbol);
    machine.charge(text.length / BYTES_PER_FUEL);
    if (start < 0 || start > text.length) {
      return of("");
    }
    long rest = text.length - start;
    int from = characterStart(text, (int) start);
    int to = characterStart(text, (int) (start + (length < 0 ? rest : Math.min(length, rest))));
    return symbols.intern(text, from, to - from);
  }

  /** The first position from this one on that is not inside a character. */
  private static int characterStart(byte[] utf8, int position) {
    int at = position;
    while (at < utf8.length && (utf8[at] & 0xC0) == 0x80) {
      at++;
    }
    return at;
  }

  long of(String text) {
    machine.spend(text.length() / 2);
    return symbols.intern(text.getBytes(UTF_8));
  }

  long shardOf(long symbol, int shards) {
    var encoded = new Out();
    machine.symbols().write(symbol, encoded);
    machine.spend(encoded.size() / BYTES_PER_FUEL);
    return Values.shardOf(encoded.toBytes(), List.of(0), shards);
  }
}
