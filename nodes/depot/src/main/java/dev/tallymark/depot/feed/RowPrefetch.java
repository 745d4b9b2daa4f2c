package dev.tallymark.depot.feed;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Entry;
import dev.tallymark.node.Host;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Has the history workers of a large depot project and compress old rows just ahead of one twin's
 * backfills. They leave them {@link Unclaimed}, where every twin finds them. It saves only time:
 * what is not there when a flow comes for it twice is projected on the lane's thread.
 */
final class RowPrefetch {
  /** A job stops early beyond this. */
  private static final long MAX_JOB_BYTES = Runtime.getRuntime().maxMemory() / 256;

  private static final long WEIGHT_OF_A_RECORD = 1_024;

  /** What has been asked of the workers for one block of entries, by any twin. */
  private static final class Requests {
    final Set<RowProjection.Identity> projections = new HashSet<>();
    final List<Job> unfinished = new ArrayList<>();
  }

  private record Made(long position, int firstFact, RowChunks.Chunk chunk) {}

  private final Works works;

  /** The block for which a miss has last made it ask again. */
  private long retriedBlock = -1;

  /** The block from which it has last looked ahead. */
  private long currentBlock = -1;

  RowPrefetch(Works works) {
    this.works = works;
  }

  /** With one twin nothing is kept for a later flow, so the workers' rows would be lost. */
  boolean isInUse() {
    return works.unclaimed().twins() > 1 && works.workers().readAhead();
  }

  /** A backfill is about to send this entry, and the entries before {@code end} are old. */
  void approach(long position, long end, List<RowProjection> projections) {
    long block = position / HistoryWorkers.BLOCK_ENTRIES;
    if (block != currentBlock) {
      currentBlock = block;
      requestFrom(position, end, projections, false);
    }
  }

  /** Some rows of an entry are not there. Says whether they will be, once a job has finished. */
  boolean awaits(long position, long end, List<RowProjection> projections) {
    long block = position / HistoryWorkers.BLOCK_ENTRIES;
    if (block != retriedBlock && requestsFor(block).unfinished.isEmpty()) {
      // The other twins have been and gone, or the rows have been dropped.
      retriedBlock = block;
      requestFrom(position, end, projections, true);
    }
    List<Job> unfinished = requestsFor(block).unfinished;
    unfinished.forEach(Job::await);
    return !unfinished.isEmpty();
  }

  private void requestFrom(long position, long end, List<RowProjection> projections, boolean anew) {
    long from = position;
    for (int left = works.workers().lookahead(); left > 0 && from < end; left--) {
      long block = from / HistoryWorkers.BLOCK_ENTRIES;
      long to = Math.min(end, (block + 1) * HistoryWorkers.BLOCK_ENTRIES);
      Requests requests = requestsFor(block);
      if (anew && requests.unfinished.isEmpty()) {
        requests.projections.clear();
      }
      // Twins start an arrangement at different times, which matters only where that cuts it.
      long closed = works.log().prefix(position).horizon();
      List<RowProjection> lacking =
          projections.stream()
              .filter(one -> requests.projections.add(one.identity(closed)))
              .toList();
      if (!lacking.isEmpty()) {
        var job = new Job(from, to, lacking, requests);
        requests.unfinished.add(job);
        works.workers().submit(job);
      }
      from = to;
    }
  }

  private Requests requestsFor(long block) {
    if (works.unclaimed().find(Requests.class, block) instanceof Requests known) {
      return known;
    }
    var requests = new Requests();
    works.unclaimed().keep(Requests.class, block, requests, WEIGHT_OF_A_RECORD);
    return requests;
  }

  private final class Job extends HistoryWorkers.Job {
    private final long to;
    private final List<RowProjection> projections;
    private final Requests requests;
    private final List<Made> made = new ArrayList<>();
    private @Nullable RowChunks chunks;
    private List<RowChunks.Target> targets = List.of();
    private long position;
    private int nextFact;
    private long bytes;

    Job(long from, long to, List<RowProjection> projections, Requests requests) {
      position = from;
      this.to = to;
      this.projections = projections;
      this.requests = requests;
    }

    @Override
    boolean proceed(int worker, Host host, CommittedLog log, Fuel fuel) {
      RowChunks own = chunks == null ? new RowChunks(works, 0) : chunks;
      if (chunks == null) {
        chunks = own;
        targets = projections.stream().map(one -> own.add(0, one)).toList();
      }
      do {
        fuel.spend(Fuel.A_READ);
        nextFact =
            log.read(position) instanceof Entry.Facts facts
                ? project(own, facts, fuel)
                : RowChunks.END_OF_ENTRY;
        if (nextFact == RowChunks.END_OF_ENTRY) {
          nextFact = 0;
          position++;
        }
      } while (!isComplete() && fuel.isLeft());
      return isComplete();
    }

    private boolean isComplete() {
      return position == to || bytes > MAX_JOB_BYTES;
    }

    private int project(RowChunks own, Entry.Facts facts, Fuel fuel) {
      List<RowChunks.Target> some =
          targets.stream().filter(one -> one.projection.stream() == facts.stream()).toList();
      if (some.isEmpty()) {
        return RowChunks.END_OF_ENTRY;
      }
      RowChunks.Chunk chunk = own.projectAhead(facts, nextFact, some, fuel);
      made.add(new Made(position, nextFact, chunk));
      bytes += chunk.weight();
      return chunk.next;
    }

    @Override
    void finish() {
      requests.unfinished.remove(this);
      made.forEach(
          one -> RowChunks.keep(works.unclaimed(), one.position, one.firstFact, one.chunk));
    }
  }
}
