package dev.tallymark.depot.feed;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Entry;
import dev.tallymark.depot.log.FactBatch;
import dev.tallymark.node.Host;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Has the history workers of a large depot read the log just ahead of the {@link LaggingParts}, and
 * pick out the facts that pass each part's guard. Only the engines are left for the lane's thread.
 */
final class GuardPrefetch {
  /** A job stops early beyond this, and the lane reads the rest of its block itself. */
  private static final long MAX_JOB_BYTES = Runtime.getRuntime().maxMemory() / 256;

  private static final int BYTES_A_FACT = 16;
  private static final int BYTES_A_MATCH = 6;

  /** There are two passes, and each may leave its place for another. */
  private static final int LOOKAHEADS_KEPT = 3;

  /** By part, the facts of one entry that pass its guard. Parts that get none are left out. */
  record Selection(Map<StatefulPart, List<byte[]>> byPart) {}

  private final Works works;
  private final Collection<StatefulPart> lagging;
  private final LinkedHashMap<Long, Job> byBlock = new LinkedHashMap<>(16, 0.75f, true);

  /** {@code lagging} is a live view. */
  GuardPrefetch(Works works, Collection<StatefulPart> lagging) {
    this.works = works;
    this.lagging = lagging;
  }

  /**
   * Whether these parts should wait before they read an entry. The lane gets a turn when a job has
   * finished.
   */
  boolean awaits(long position, long end, Set<StatefulPart> parts) {
    long block = position / HistoryWorkers.BLOCK_ENTRIES;
    Job job = byBlock.get(block);
    if (job == null || !job.serves(position, parts)) {
      if (!isOld(block, end) || !works.workers().readAhead()) {
        return false;
      }
      job = request(block, position);
    }
    if (!job.isEntered) {
      job.isEntered = true;
      int lookahead = works.workers().lookahead();
      for (long next = block + 1; next < block + lookahead && isOld(next, end); next++) {
        long from = next * HistoryWorkers.BLOCK_ENTRIES;
        if (!(byBlock.get(next) instanceof Job known && known.serves(from, parts))) {
          request(next, from);
        }
      }
    }
    job.await();
    return !job.isFinished();
  }

  /** Null if the caller has to read the entry itself. */
  @Nullable Selection take(long position, Set<StatefulPart> parts) {
    long block = position / HistoryWorkers.BLOCK_ENTRIES;
    if (!(byBlock.get(block) instanceof Job job)
        || !job.isFinished()
        || !job.serves(position, parts)) {
      return null;
    }
    if (position + 1 == job.to) {
      byBlock.remove(block);
    }
    int index = (int) (position - job.from);
    return index < job.selections.size() ? job.selections.get(index) : null;
  }

  void clear() {
    byBlock.values().forEach(Job::cancel);
    byBlock.clear();
  }

  /** The newest entries are in memory, and answers wait for them. */
  private static boolean isOld(long block, long end) {
    return (block + 2) * HistoryWorkers.BLOCK_ENTRIES <= end;
  }

  private Job request(long block, long from) {
    long to = (block + 1) * HistoryWorkers.BLOCK_ENTRIES;
    var guards = new LinkedHashMap<StatefulPart, Guard>();
    lagging.stream()
        .filter(one -> one.position() < to)
        .forEach(one -> guards.put(one, one.guard()));
    var job = new Job(from, to, guards);
    if (byBlock.put(block, job) instanceof Job replaced) {
      replaced.cancel();
    }
    while (byBlock.size() > LOOKAHEADS_KEPT * works.workers().lookahead()) {
      byBlock.pollFirstEntry().getValue().cancel();
    }
    works.workers().submit(job);
    return job;
  }

  private final class Job extends HistoryWorkers.Job {
    final long from;
    final long to;

    /** For the entries from its first on. */
    final List<Selection> selections = new ArrayList<>();

    /** Whether a pass has come to it. For the lane's thread. */
    boolean isEntered;

    /** To the worker, the parts are only names. */
    private final Map<StatefulPart, Guard> guards;

    private final LocatedFact fact = new LocatedFact();
    private final List<StatefulPart> matched = new ArrayList<>();
    private @Nullable GuardIndex<StatefulPart> index;
    private Selection current = new Selection(new LinkedHashMap<>());
    private int nextFact;
    private long bytes;

    Job(long from, long to, Map<StatefulPart, Guard> guards) {
      this.from = from;
      this.to = to;
      this.guards = guards;
    }

    boolean serves(long position, Set<StatefulPart> parts) {
      return from <= position && guards.keySet().containsAll(parts);
    }

    @Override
    boolean proceed(int worker, Host host, CommittedLog log, Fuel fuel) {
      GuardIndex<StatefulPart> own = index == null ? new GuardIndex<>(works.streams()) : index;
      if (index == null) {
        index = own;
        guards.forEach((part, guard) -> own.add(guard, part));
      }
      do {
        fuel.spend(Fuel.A_READ);
        if (!(log.read(from + selections.size()) instanceof Entry.Facts facts)
            || select(facts, own, fuel)) {
          selections.add(current);
          current = new Selection(new LinkedHashMap<>());
          nextFact = 0;
        }
      } while (!isComplete() && fuel.isLeft());
      return isComplete();
    }

    private boolean isComplete() {
      return from + selections.size() == to || bytes > MAX_JOB_BYTES;
    }

    /** Goes on with an entry, and says whether it is complete. */
    private boolean select(Entry.Facts entry, GuardIndex<StatefulPart> own, Fuel fuel) {
      FactBatch batch = FactBatch.of(entry.rows());
      Consumer<StatefulPart> match = matched::add;
      Consumer<StatefulPart> charge = _ -> fuel.spend(1);
      nextFact = own.hasAny(entry.stream()) ? nextFact : batch.size();
      for (boolean first = true;
          nextFact < batch.size() && (first || fuel.isLeft());
          first = false) {
        fact.open(batch, nextFact++, works.added().get(entry.stream()));
        own.find(entry.stream(), fact, match, charge);
        fuel.spend(1 + matched.size() / 4);
        if (!matched.isEmpty()) {
          byte[] row = fact.toBytes();
          bytes += BYTES_A_FACT + row.length + (long) BYTES_A_MATCH * matched.size();
          for (StatefulPart part : matched) {
            current.byPart.computeIfAbsent(part, _ -> new ArrayList<>()).add(row);
          }
          matched.clear();
        }
      }
      return nextFact == batch.size();
    }
  }
}
