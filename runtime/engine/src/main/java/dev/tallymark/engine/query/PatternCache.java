package dev.tallymark.engine.query;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.tallymark.engine.Runaway;
import dev.tallymark.language.core.Regexes;
import java.util.LinkedHashMap;
import java.util.Optional;

/** The compiled patterns of one machine. It charges for compiling, and keeps the latest few. */
final class PatternCache {
  private static final int FUEL_PER_CHARACTER = 8;
  private static final int FUEL_PER_SIZE = 4;
  private static final int BYTES_PER_SIZE = 160;
  private static final int BYTES_PER_PATTERN = 512;
  private static final long MAX_BYTES = 4 << 20;

  private record Entry(Optional<Pattern> compiled, long bytes) {}

  private final Machine machine;
  private final LinkedHashMap<String, Entry> entries = new LinkedHashMap<>(4, 0.75f, true);
  private long bytes;

  PatternCache(Machine machine) {
    this.machine = machine;
  }

  /**
   * Empty if the pattern is malformed.
   *
   * @throws Runaway if it is too large. Taking it for malformed would silently change answers.
   */
  Optional<Pattern> get(long symbol) {
    machine.charge(machine.symbols().length(symbol) / Texts.BYTES_PER_FUEL);
    String pattern = machine.symbols().text(symbol);
    Entry entry = entries.get(pattern);
    if (entry == null) {
      entry = compile(pattern);
      entries.put(pattern, entry);
      bytes += entry.bytes;
      while (bytes > MAX_BYTES) {
        bytes -= entries.pollFirstEntry().getValue().bytes;
      }
    }
    return entry.compiled;
  }

  long bytes() {
    return bytes;
  }

  private Entry compile(String pattern) {
    long size = Regexes.size(pattern);
    if (size > Regexes.MAX_SIZE) {
      throw new Runaway("a pattern of `match` is too large; " + Regexes.ADVICE);
    }
    machine.charge((long) FUEL_PER_CHARACTER * pattern.length() + FUEL_PER_SIZE * size);
    long weight = BYTES_PER_PATTERN + 2L * pattern.length();
    try {
      return new Entry(Optional.of(Regexes.compile(pattern)), weight + BYTES_PER_SIZE * size);
    } catch (PatternSyntaxException malformed) {
      return new Entry(Optional.empty(), weight);
    }
  }
}
