package dev.tallymark.engine.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.engine.Runaway;
import dev.tallymark.engine.Values;
import dev.tallymark.engine.store.Symbols;
import dev.tallymark.seal.Out;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** The functors that make symbols. They burn fuel by the length of what they make. */
final class Texts {
  static final int BYTES_PER_FUEL = 16;

  /** Every lane and worker may be making one, with several copies that no quota has seen yet. */
  private static final int LONGEST_MIB =
      Math.clamp(Runtime.getRuntime().maxMemory() / 48 >> 20, 1, 16);

  private static final int LONGEST = LONGEST_MIB << 20;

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
        throw new Runaway("cat made a symbol of more than " + LONGEST_MIB + " MiB");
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

  long substr(long symbol, long start, long length) {
    byte[] text = symbols.utf8(symbol);
    machine.charge(text.length / BYTES_PER_FUEL);
    Substring part = Substring.of(text, 0, text.length, start, length);
    return symbols.intern(text, part.from(), part.to() - part.from());
  }

  /** Changes each character by itself, so that no locale and no neighbour has a say. */
  long mapCharacters(long symbol, IntUnaryOperator change) {
    machine.charge(1L + symbols.length(symbol));
    String text = symbols.text(symbol);
    var changed = new StringBuilder(text.length());
    text.codePoints().map(change).forEach(changed::appendCodePoint);
    return of(changed.toString());
  }

  long trim(long symbol) {
    machine.charge(symbols.length(symbol) / 2);
    return of(symbols.text(symbol).strip());
  }

  long indexOf(long symbol, long part) {
    return search(symbol, part).find(symbols.utf8(symbol), 0);
  }

  /** The empty symbol is never found, so replacing it changes nothing. */
  long replace(long symbol, long old, long replacement) {
    if (symbols.length(old) == 0) {
      return symbol;
    }
    TextSearch search = search(symbol, old);
    byte[] text = symbols.utf8(symbol);
    machine.charge(symbols.length(replacement) / BYTES_PER_FUEL);
    byte[] inserted = symbols.utf8(replacement);
    var result = new ByteArrayOutputStream();
    int from = 0;
    for (int at = search.find(text, 0); at >= 0; at = search.find(text, from)) {
      machine.charge(1 + inserted.length / BYTES_PER_FUEL);
      if ((long) result.size() + inserted.length + text.length - from > LONGEST) {
        throw new Runaway("replace made a symbol of more than " + LONGEST_MIB + " MiB");
      }
      result.write(text, from, at - from);
      result.writeBytes(inserted);
      from = at + symbols.length(old);
    }
    result.write(text, from, text.length - from);
    return symbols.intern(result.toByteArray());
  }

  /** Fields count from 1, and one that is not there is empty. */
  long splitPart(long symbol, long separator, long field) {
    if (symbols.length(separator) == 0 || field < 1) {
      return field == 1 ? symbol : of("");
    }
    TextSearch search = search(symbol, separator);
    byte[] text = symbols.utf8(symbol);
    int from = 0;
    for (long skipped = 1; skipped < field; skipped++) {
      int at = search.find(text, from);
      if (at < 0) {
        return of("");
      }
      from = at + symbols.length(separator);
    }
    int end = search.find(text, from);
    return symbols.intern(text, from, (end < 0 ? text.length : end) - from);
  }

  private TextSearch search(long symbol, long part) {
    machine.charge(
        1 + ((long) symbols.length(symbol) + symbols.length(part)) / TextSearch.BYTES_PER_FUEL);
    return new TextSearch(symbols.utf8(part));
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
