package dev.tallymark.engine.query;

import dev.tallymark.engine.Pages;
import dev.tallymark.engine.Runaway;
import dev.tallymark.engine.store.Store;
import dev.tallymark.engine.store.Symbols;
import dev.tallymark.language.core.PinnedZones;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What all the queries of one engine share: symbols, fuel and counters. */
public final class Machine {
  /**
   * A step is what a query does between two chances to pause. It may cost this much more than the
   * fuel that was left, which is some tenths of a second and 32 MiB of new symbols at most.
   */
  public static final long MAX_OVERDRAFT = 2_000_000;

  /** Reading or testing so many words takes about as long as one probe. */
  public static final int WORDS_PER_FUEL = 8;

  private static final long MEMO_BYTES = 128;

  /** Compiled queries up to this size are part of what any program costs, and not of its state. */
  private static final long FREE_CODE_BYTES = 128 << 10;

  private record Memo(Map<WordsKey, ?> results, int width) {}

  private final Map<Term, PinnedZones> zones = new HashMap<>();
  private final List<Store> scratchSets = new ArrayList<>();
  private final Pages pages;
  private final Symbols symbols;
  private final List<Memo> memos = new ArrayList<>();
  private final long overdraft;
  private @Nullable PatternCache patterns;
  private long fuel;
  private long granted;
  private long undefined;
  private long codeBytes;
  private long cacheBytes;

  public Machine(Pages pages) {
    this(pages, MAX_OVERDRAFT);
  }

  public Machine(Pages pages, long overdraft) {
    this.overdraft = overdraft;
    this.pages = pages;
    symbols = new Symbols(pages);
  }

  public Pages pages() {
    return pages;
  }

  public Symbols symbols() {
    return symbols;
  }

  public void refuel(long amount) {
    granted += amount - fuel;
    fuel = amount;
  }

  /** All that has been spent. */
  public long spent() {
    return granted - fuel;
  }

  /** The order of two symbols, which costs by their length. */
  int compare(long left, long right) {
    charge((symbols.length(left) + symbols.length(right)) / Texts.BYTES_PER_FUEL);
    return symbols.compare(left, right);
  }

  public long fuel() {
    return fuel;
  }

  /** Ask before a step and spend after it, so that any fuel at all makes progress. */
  public boolean exhausted() {
    return fuel <= 0;
  }

  public void spend(long amount) {
    fuel -= amount;
  }

  /**
   * Pays in advance for work whose cost depends on its operands.
   *
   * @throws Runaway instead, if that would make the step too long
   */
  void charge(long amount) {
    fuel -= amount;
    if (fuel < -overdraft) {
      throw new Runaway(
          "one step would take too long; look for `cat`, `contains` or `match` on long symbols");
    }
  }

  /** Notes the memory of a compiled query or an empty table. A short rule can need very much. */
  public void countCode(long bytes) {
    codeBytes += bytes;
  }

  /** Notes that a cache on the heap has grown or shrunk. */
  public void countCache(long bytes) {
    cacheBytes += bytes;
  }

  PatternCache patterns() {
    if (patterns == null) {
      patterns = new PatternCache(this);
    }
    return patterns;
  }

  public long undefined() {
    return undefined;
  }

  public void setUndefined(long count) {
    undefined = count;
  }

  /** Counts a functor without a value, and fails its check. */
  boolean noValue() {
    undefined++;
    return false;
  }

  /** A map of results that hold only until {@link #forgetMemos}. */
  <V> Map<WordsKey, V> memo(int width) {
    var memo = new HashMap<WordsKey, V>();
    memos.add(new Memo(memo, width));
    return memo;
  }

  /** A set for an aggregate to tell its bindings apart. */
  Store scratchSet(int arity) {
    var set = new Store(Collections.nCopies(arity, Type.NUMBER), false, pages);
    set.makeSet();
    scratchSets.add(set);
    return set;
  }

  /** About how much the code, the symbols, the caches and the aggregates under way take. */
  public long bytes() {
    long bytes = symbols.bytes();
    for (Store set : scratchSets) {
      bytes += set.bytes();
    }
    return bytes + cachedBytes();
  }

  /** The code that {@link #bytes} leaves out. */
  public long basicCodeBytes() {
    return Math.min(codeBytes, FREE_CODE_BYTES);
  }

  public long unpagedBytes() {
    return symbols.unpagedBytes() + cachedBytes();
  }

  private long cachedBytes() {
    long bytes =
        Math.max(0, codeBytes - FREE_CODE_BYTES) + (patterns == null ? 0 : patterns.bytes());
    bytes += cacheBytes;
    for (Memo memo : memos) {
      bytes += (MEMO_BYTES + (long) Long.BYTES * memo.width) * memo.results.size();
    }
    return bytes;
  }

  public void forgetMemos() {
    for (Memo memo : memos) {
      if (!memo.results.isEmpty()) {
        memo.results.clear();
      }
    }
  }

  /** All calls share one copy of the zones' rules, which takes so many bytes. */
  PinnedZones zonesOf(Term.Call call, long bytes) {
    return zones
        .computeIfAbsent(
            call.arguments().getLast(),
            _ -> {
              countCode(bytes);
              return new PinnedZones(call);
            })
        .forCall(call);
  }
}
