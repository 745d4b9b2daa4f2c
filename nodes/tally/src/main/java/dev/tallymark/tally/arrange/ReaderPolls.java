package dev.tallymark.tally.arrange;

import dev.tallymark.engine.arrange.RowBatch;
import dev.tallymark.storage.Workers;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;

/**
 * Shows new rows to the programs that read them, and wakes those that then have work. A visit costs
 * a program's cache misses, however few rows it brings. So one whose answers all wait for closes is
 * put off, and sees the rows of many polls at once.
 */
final class ReaderPolls {
  /** A resting program may sift about a thousand new rows without being woken. */
  private static final long POLL_FUEL = 1_000;

  /** Most polls take a few microseconds. */
  private static final int POLLS_A_TASK = 32;

  private final Workers workers;
  private final IntFunction<RowBatch> batchOf;

  /** The readers that some row may concern, and that have not been shown it. */
  private final Set<ArrangementReader> putOff = new LinkedHashSet<>();

  ReaderPolls(Workers workers, IntFunction<RowBatch> batchOf) {
    this.workers = workers;
    this.batchOf = batchOf;
  }

  void pollAll(List<SharedArrangement> grown) {
    List<ArrangementReader> readers = streamingAmong(grown);
    readers.addAll(putOff);
    putOff.clear();
    poll(readers);
  }

  void pollStreaming(List<SharedArrangement> grown) {
    poll(streamingAmong(grown));
  }

  boolean hasPutOff() {
    return !putOff.isEmpty();
  }

  void forget(ArrangementReader reader) {
    putOff.remove(reader);
  }

  /** It puts the others off. */
  private List<ArrangementReader> streamingAmong(List<SharedArrangement> grown) {
    var streaming = new ArrayList<ArrangementReader>();
    for (SharedArrangement one : grown) {
      for (ArrangementReader reader : one.readerIndex.concernedAmong(one.readers)) {
        (reader.streams ? streaming : putOff).add(reader);
      }
    }
    return streaming;
  }

  private void poll(Collection<ArrangementReader> readers) {
    var resting = new Long2ObjectLinkedOpenHashMap<List<ArrangementReader>>();
    for (ArrangementReader reader : readers) {
      if (reader.owner.isAtRest()) {
        resting.computeIfAbsent(reader.name.program(), _ -> new ArrayList<>(2)).add(reader);
      } else if (reader.input.hasNewRows()) {
        // A program that is busy may be so in another stage, and this one must not sleep on.
        reader.owner.wake();
      }
    }
    var programs = new ArrayList<>(resting.values());
    List<Boolean> haveWork = workers.map(programs, POLLS_A_TASK, this::pollProgram);
    for (int i = 0; i < programs.size(); i++) {
      if (haveWork.get(i)) {
        programs.get(i).getFirst().owner.wake();
      }
    }
  }

  private boolean pollProgram(List<ArrangementReader> readers, int worker) {
    for (ArrangementReader reader : readers) {
      reader.engine.useBatch(batchOf.apply(worker));
      if (reader.input.hasNewRows() && reader.owner.poll(reader.engine, POLL_FUEL)) {
        return true;
      }
    }
    return false;
  }
}
