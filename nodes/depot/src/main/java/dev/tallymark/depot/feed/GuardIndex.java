package dev.tallymark.depot.feed;

import dev.tallymark.depot.Entry;
import dev.tallymark.depot.log.FactBatch;
import dev.tallymark.engine.AddedColumns;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Takes a fact to those whose guards it passes. Each alternative is filed under one of its columns,
 * so a fact costs a look-up for each column in use, and nothing for most of the guards.
 */
final class GuardIndex<T> {
  /** So many tests of an alternative cost about as much as one step of an engine. */
  private static final int TESTS_PER_STEP = 4;

  /** Each costs every fact a look-up, which no program is charged for. */
  private static final int MOST_PARTS = 8;

  /** Whoever is behind a guard. It is told of a fact once, however many alternatives pass. */
  private static final class Guarded<T> {
    final T value;
    long lastSearch;
    long failedTests;

    Guarded(T value) {
      this.value = value;
    }
  }

  private record Filed<T>(Guard.Alternative alternative, Guarded<T> behind) {}

  private record Drawer<T>(int column, Long2ObjectOpenHashMap<List<Filed<T>>> byHash) {}

  private record PartDrawer<T>(PartTest.Part part, Long2ObjectOpenHashMap<List<Filed<T>>> byHash) {}

  private record OfStream<T>(
      List<Filed<T>> unconditional, List<Drawer<T>> drawers, List<PartDrawer<T>> byPart) {}

  private final List<OfStream<T>> streams = new ArrayList<>();
  private final LocatedFact located = new LocatedFact();
  private long searches;

  GuardIndex(int streamCount) {
    for (int stream = 0; stream < streamCount; stream++) {
      streams.add(new OfStream<>(new ArrayList<>(), new ArrayList<>(), new ArrayList<>()));
    }
  }

  void add(Guard guard, T value) {
    var behind = new Guarded<>(value);
    for (Guard.Alternative alternative : guard.alternatives()) {
      OfStream<T> stream = streams.get(alternative.stream());
      var filed = new Filed<>(alternative, behind);
      if (alternative.conditions().isEmpty()) {
        alternative
            .part()
            .flatMap(test -> listFor(test, stream))
            .orElse(stream.unconditional)
            .add(filed);
        continue;
      }
      // A column of few values, such as a status, soon has the fullest lists and is avoided.
      Guard.Among emptiest =
          Collections.min(
              alternative.conditions(), Comparator.comparingLong(among -> load(stream, among)));
      var byHash = drawer(stream, emptiest.column()).byHash;
      for (long hash : emptiest.hashes()) {
        byHash.computeIfAbsent(hash, _ -> new ArrayList<Filed<T>>(1)).add(filed);
      }
    }
  }

  void remove(Guard guard, T value) {
    Predicate<Filed<T>> its = filed -> filed.behind.value.equals(value);
    for (Guard.Alternative alternative : guard.alternatives()) {
      OfStream<T> stream = streams.get(alternative.stream());
      stream.unconditional.removeIf(its);
      if (alternative.part().orElse(null) instanceof PartTest(_, long hash)) {
        stream.byPart.forEach(drawer -> remove(its, hash, drawer.byHash));
        stream.byPart.removeIf(drawer -> drawer.byHash.isEmpty());
      }
      for (Guard.Among among : alternative.conditions()) {
        var byHash = drawer(stream, among.column()).byHash;
        for (long hash : among.hashes()) {
          remove(its, hash, byHash);
        }
      }
    }
  }

  private void remove(
      Predicate<Filed<T>> its, long hash, Long2ObjectOpenHashMap<List<Filed<T>>> byHash) {
    List<Filed<T>> list = byHash.get(hash);
    if (list != null && list.removeIf(its) && list.isEmpty()) {
      byHash.remove(hash);
    }
  }

  private Optional<List<Filed<T>>> listFor(PartTest test, OfStream<T> stream) {
    Predicate<PartDrawer<T>> fits = drawer -> drawer.part.equals(test.part());
    if (stream.byPart.size() < MOST_PARTS && stream.byPart.stream().noneMatch(fits)) {
      stream.byPart.add(new PartDrawer<>(test.part(), new Long2ObjectOpenHashMap<>()));
    }
    return stream.byPart.stream()
        .filter(fits)
        .findFirst()
        .map(drawer -> drawer.byHash.computeIfAbsent(test.hash(), _ -> new ArrayList<Filed<T>>(1)));
  }

  /** False if no fact of the stream can pass any guard. */
  boolean hasAny(int streamNumber) {
    OfStream<T> stream = streams.get(streamNumber);
    return !stream.unconditional.isEmpty() || !stream.drawers.isEmpty() || !stream.byPart.isEmpty();
  }

  /**
   * Takes each fact of an entry to those whose guards it passes, with every column that its stream
   * has gained. They share one copy of it.
   */
  void findAll(Entry.Facts entry, AddedColumns added, BiConsumer<T, byte[]> each, Fuel fuel) {
    FactBatch facts = FactBatch.of(entry.rows());
    var matched = new ArrayList<T>();
    Consumer<T> match = matched::add;
    Consumer<T> charge = _ -> fuel.spend(1);
    for (int row = 0; row < facts.size(); row++) {
      located.open(facts, row, added);
      find(entry.stream(), located, match, charge);
      if (!matched.isEmpty()) {
        byte[] fact = located.toBytes();
        matched.forEach(one -> each.accept(one, fact));
        matched.clear();
      }
    }
    fuel.spend(facts.size());
  }

  /**
   * Neither consumer may change the index.
   *
   * @param charge is told whose guard has cost one more step in tests that failed
   */
  void find(int streamNumber, LocatedFact fact, Consumer<T> each, Consumer<T> charge) {
    searches++;
    OfStream<T> stream = streams.get(streamNumber);
    visit(stream.unconditional, fact, each, charge);
    for (int i = 0; i < stream.byPart.size(); i++) {
      PartDrawer<T> drawer = stream.byPart.get(i);
      if (drawer.byHash.get(fact.hash(drawer.part)) instanceof List<Filed<T>> filed) {
        visit(filed, fact, each, charge);
      }
    }
    for (int i = 0; i < stream.drawers.size(); i++) {
      Drawer<T> drawer = stream.drawers.get(i);
      if (!drawer.byHash.isEmpty()
          && drawer.byHash.get(fact.hash(drawer.column)) instanceof List<Filed<T>> filed) {
        visit(filed, fact, each, charge);
      }
    }
  }

  private void visit(List<Filed<T>> list, LocatedFact fact, Consumer<T> each, Consumer<T> charge) {
    for (int i = 0; i < list.size(); i++) {
      Filed<T> filed = list.get(i);
      if (filed.behind.lastSearch == searches) {
        continue;
      }
      if (filed.alternative.conditions().size() <= 1
          ? filed.alternative.passesOtherTests(fact)
          : filed.alternative.passes(fact)) {
        filed.behind.lastSearch = searches;
        each.accept(filed.behind.value);
      } else if (++filed.behind.failedTests % TESTS_PER_STEP == 0) {
        charge.accept(filed.behind.value);
      }
    }
  }

  private long load(OfStream<T> stream, Guard.Among among) {
    var byHash = drawer(stream, among.column()).byHash;
    return Arrays.stream(among.hashes())
        .map(hash -> 1 + byHash.getOrDefault(hash, List.of()).size())
        .sum();
  }

  private Drawer<T> drawer(OfStream<T> stream, int column) {
    for (Drawer<T> drawer : stream.drawers) {
      if (drawer.column == column) {
        return drawer;
      }
    }
    stream.drawers.add(new Drawer<>(column, new Long2ObjectOpenHashMap<>()));
    return stream.drawers.getLast();
  }
}
