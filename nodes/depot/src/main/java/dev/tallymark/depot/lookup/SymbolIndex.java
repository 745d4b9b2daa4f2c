package dev.tallymark.depot.lookup;

import dev.tallymark.analyzer.lookup.FactSelector;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Schema;
import dev.tallymark.storage.FileStore;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Finds the entries of the log that have a symbol in a column. It may name an entry too many, and
 * never one too few.
 *
 * <p>It follows the log, and the log knows nothing of it. Its files are never merged: each covers
 * one stretch, and goes when that has expired.
 */
final class SymbolIndex {
  enum State {
    CURRENT,
    BEHIND,
    /** The disk has no room for its next file. */
    STUCK
  }

  private static final int WORK_AN_ENTRY = 20;

  /** A backfill that wants more symbols would keep lookups waiting. */
  private static final int MOST_SYMBOLS_A_PASS = 1_024;

  private final FileStore folder;
  private final Supplier<Schema> schema;
  private final LookupLimits limits;
  private final long seed;

  /** Consecutive stretches, which the newest postings continue. */
  private final ArrayDeque<PostingFile> files = new ArrayDeque<>();

  private Postings newest;
  private long end;

  /** By stream. */
  private int[][] columns = {};

  private int[] starts = {};

  /** Goes on from those files in the folder that are of this log, and deletes the others. */
  SymbolIndex(FileStore folder, Supplier<Schema> schema, LookupLimits limits, LogView log) {
    this.folder = folder;
    this.schema = schema;
    this.limits = limits;
    seed = log.digest(0);
    end = log.start();
    List<PostingFile> found =
        folder.list().stream()
            .map(file -> new PostingFile(folder, file))
            .sorted(Comparator.comparingLong(file -> file.first))
            .toList();
    for (PostingFile file : found) {
      boolean continues = file.first <= end && end < file.end && file.end <= log.length();
      if (continues && file.digest == log.digest(file.end)) {
        files.add(file);
        end = file.end;
      } else {
        folder.delete(file.file);
      }
    }
    newest = new Postings(end);
  }

  /** Indexes some more of the log. */
  State follow(LogView log) {
    while (!files.isEmpty() && files.getFirst().end <= log.start()) {
      folder.delete(files.removeFirst().file);
    }
    if (end < log.start()) {
      end = log.start();
      newest = new Postings(end);
    }
    if (end == log.length()) {
      return State.CURRENT;
    }
    long full = Math.clamp(log.facts() / 16, limits.leastPostings(), limits.mostPostings());
    for (long work = 0; end < log.length() && work < limits.workAnIndexStep(); end++) {
      if (newest.size() >= full || end - newest.first() >= limits.entriesAFile()) {
        if (folder.room() < limits.freeDiskBytes()) {
          return State.STUCK;
        }
        writeFile(log);
      }
      work += WORK_AN_ENTRY + log.read(end, this::add);
    }
    return end < log.length() ? State.BEHIND : State.CURRENT;
  }

  /**
   * The positions of the entries that may have a value with one of these hashes. Some may have
   * expired. Empty if there are too many for a lookup.
   */
  Optional<LongSet> find(int stream, int column, LongSet hashes) {
    var positions = new LongOpenHashSet(2);
    for (long hash : hashes.toLongArray()) {
      int fingerprint = fingerprint(stream, column, hash);
      newest.find(fingerprint, positions, limits.entries());
      for (PostingFile file : files) {
        if (positions.size() <= limits.entries()) {
          file.find(fingerprint, positions);
        }
      }
    }
    return positions.size() > limits.entries() ? Optional.empty() : Optional.of(positions);
  }

  /** Empty if some of the facts have only common symbols, or if there are too many symbols. */
  Optional<EntryFinder.Found> findEntries(List<EntryFinder.Facts> wanted, LogView log) {
    var _ = follow(log);
    if (wanted.stream()
            .flatMap(facts -> facts.conditions().stream())
            .mapToLong(one -> one.hashes().size())
            .sum()
        > MOST_SYMBOLS_A_PASS) {
      return Optional.empty();
    }
    var positions = new LongAVLTreeSet();
    for (EntryFinder.Facts facts : wanted) {
      Optional<LongSet> fewest =
          facts.conditions().stream()
              .flatMap(one -> findEach(facts.stream(), one).stream())
              .min(Comparator.comparingInt(LongSet::size));
      if (fewest.isEmpty()) {
        return Optional.empty();
      }
      positions.addAll(fewest.get());
    }
    return Optional.of(new EntryFinder.Found(log.start(), end, positions));
  }

  /** Only each symbol by itself has to be rare. */
  private Optional<LongSet> findEach(int stream, EntryFinder.Condition condition) {
    var positions = new LongOpenHashSet();
    for (long hash : condition.hashes().toLongArray()) {
      Optional<LongSet> found = find(stream, condition.column(), LongSet.of(hash));
      if (found.isEmpty()) {
        return found;
      }
      positions.addAll(found.get());
    }
    return Optional.of(positions);
  }

  /** The stream must be one of the schema. */
  int[] columnsOf(int stream) {
    if (stream >= columns.length) {
      Schema known = schema.get();
      columns =
          known.streams().stream()
              .map(one -> FactSelector.indexedColumns(known, one))
              .toArray(int[][]::new);
      starts =
          new int
              [1 + known.streams().stream().mapToInt(one -> one.columns().size()).max().orElse(0)];
    }
    return columns[stream];
  }

  private void add(int stream, byte[] buffer, int from, int to) {
    int[] indexed = columnsOf(stream);
    Values.locate(buffer, from, to, starts);
    for (int column : indexed) {
      long hash = Values.hash(buffer, starts[column], starts[column + 1]);
      newest.add(fingerprint(stream, column, hash), end);
    }
  }

  /** Of a common value it keeps one posting more than a lookup may use, which refuses the value. */
  private void writeFile(LogView log) {
    long[] sorted = newest.sorted(limits.entries() + 1);
    files.add(PostingFile.write(folder, newest.first(), end, log.digest(end), sorted));
    folder.sync(List.of(files.getLast().file), _ -> {});
    newest = new Postings(end);
  }

  private int fingerprint(int stream, int column, long valueHash) {
    long place = (long) stream << Integer.SIZE | column;
    return (int) (HashCommon.murmurHash3((valueHash ^ seed) + place) >>> (Integer.SIZE + 1));
  }
}
