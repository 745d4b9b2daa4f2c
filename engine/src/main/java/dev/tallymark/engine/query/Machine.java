package dev.tallymark.engine.query;

import dev.tallymark.engine.Pages;
import dev.tallymark.engine.store.Store;
import dev.tallymark.engine.store.Symbols;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What all the queries of one engine share: symbols, fuel and counters. */
public final class Machine {
  private static final long MEMO_BYTES = 128;

  private final List<Store> scratchSets = new ArrayList<>();
  private final Pages pages;
  private final Symbols symbols;
  private final List<Map<?, ?>> memos = new ArrayList<>();
  private long fuel;
  private long granted;
  private long undefined;

  public Machine(Pages pages) {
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
    spend((symbols.length(left) + symbols.length(right)) / Texts.BYTES_PER_FUEL);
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
  <K, V> Map<K, V> memo() {
    var memo = new HashMap<K, V>();
    memos.add(memo);
    return memo;
  }

  /** A set for an aggregate to tell its bindings apart. */
  Store scratchSet(int arity) {
    var set = new Store(Collections.nCopies(arity, Type.NUMBER), false, pages);
    set.makeSet();
    scratchSets.add(set);
    return set;
  }

  /** About how much the symbols, the memos and the aggregates under way take. */
  public long bytes() {
    long bytes = symbols.bytes();
    for (Store set : scratchSets) {
      bytes += set.bytes();
    }
    return bytes + memoBytes();
  }

  public long unpagedBytes() {
    return symbols.unpagedBytes() + memoBytes();
  }

  private long memoBytes() {
    long bytes = 0;
    for (Map<?, ?> memo : memos) {
      bytes += MEMO_BYTES * memo.size();
    }
    return bytes;
  }

  public void forgetMemos() {
    for (Map<?, ?> memo : memos) {
      if (!memo.isEmpty()) {
        memo.clear();
      }
    }
  }
}
