package dev.tallymark.depot;

import dev.tallymark.depot.log.FactBatch;
import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.OpenRows;
import dev.tallymark.depot.pair.Lead;
import dev.tallymark.engine.ReferenceRow;
import dev.tallymark.language.core.Reference;
import dev.tallymark.seal.Mark;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * Finishes the office's closes. It writes the open changes that a {@link Entry.Freeze} covers as
 * facts, and then the close that counts them. A new owner goes on from the log alone.
 */
final class ReferenceReleases {
  private final Log log;
  private final Lead lead;
  private final OpenRows open;
  private final RandomGenerator random;

  /** By stream. */
  private final Map<Integer, ReferenceRow> lastReleased = new HashMap<>();

  private boolean isWaiting;

  ReferenceReleases(Log log, Lead lead, RandomGenerator random) {
    this.log = log;
    this.lead = lead;
    this.random = random;
    open = log.index().references().open();
  }

  /** A page of each reference at a time, so that changes are never far behind a large snapshot. */
  void proceed() {
    var marks = new ArrayList<>(Mark.ofStreams(log.marks(), log.streams().count()));
    boolean hasMoved = false;
    boolean hasMore = false;
    for (int stream : KeptRows.referencesOf(log.streams())) {
      long frozen = open.frozenThrough(stream);
      Mark mark = marks.get(stream);
      if (frozen > mark.through()) {
        long through = releasePage(stream, mark.through(), frozen);
        hasMore |= through < frozen;
        if (through > mark.through() && through >= Reference.BEGINNING) {
          marks.set(stream, log.index().advance(stream, mark, through));
          hasMoved = true;
        }
      }
    }
    if (hasMoved) {
      lead.append(List.of(new Entry.Close(List.copyOf(marks))));
    }
    if (hasMore && !isWaiting) {
      isWaiting = true;
      lead.whenCommitted(() -> lead.later(0, this::resume));
    }
  }

  private void resume() {
    isWaiting = false;
    proceed();
  }

  /** Returns the time through which the stream then has no open change. */
  private long releasePage(int stream, long closed, long frozen) {
    List<byte[]> rows =
        open.page(stream, closed, Optional.ofNullable(lastReleased.get(stream)), frozen);
    if (rows.isEmpty()) {
      return frozen;
    }
    lead.append(
        List.of(
            new Entry.Freeze(stream, frozen, frozen),
            new Entry.Facts(stream, FactBatch.of(rows).salted(random.nextLong()))));
    ReferenceRow last = log.streams().referenceRows(stream).apply(rows.getLast());
    lastReleased.put(stream, last);
    return open.hasAnyAfter(stream, last, frozen) ? last.clock() - 1 : frozen;
  }
}
