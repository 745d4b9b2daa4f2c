package dev.tallymark.depot.log;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Entry;
import dev.tallymark.node.Disk;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Mark;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Reads the committed part of a {@link Log} on another thread than the one that writes it. It goes
 * by the last {@link Head} that it was handed.
 *
 * <p>A committed entry never changes, but the writer may delete it before the next head arrives. A
 * read then throws {@link Overtaken}, and never gives anything wrong.
 */
public final class LogFollower {
  /**
   * The log as of one commit. It is made on the writer's thread, and never changes.
   *
   * @param newestClocks by stream. No fact in it has a later clock
   */
  public record Head(
      long length,
      Base base,
      NavigableMap<Long, Entry.RosterNews> rosterNews,
      List<Long> newestClocks) {}

  /** The log's start has moved since the follower's head was made. */
  public static final class Overtaken extends RuntimeException {
    Overtaken() {
      super("the log's start has moved");
    }
  }

  private final Disk disk;
  private final Log writer;

  private final Recent recent;

  private final EntrySummaries summaries;

  private States states;
  private Head head;

  /** A turn asks about the log's end for each twin, and then about the next. */
  private final CommittedLog.@Nullable Prefix[] lastPrefixes = new CommittedLog.Prefix[2];

  /** For one term of leadership, since between terms a log's uncommitted end may be replaced. */
  public LogFollower(Disk disk, Log writer, Head head) {
    this(disk, writer, head, new EntrySummaries(), new Recent());
  }

  private LogFollower(Disk disk, Log writer, Head head, EntrySummaries summaries, Recent recent) {
    this.recent = recent;
    this.summaries = summaries;
    this.disk = disk;
    this.writer = writer;
    this.head = head;
    states = new States(disk);
  }

  /** For a further thread. It keeps this head, and what it reads spares this one a reading. */
  public LogFollower fork() {
    summaries.suit(prefix(length()).marks().stream().mapToLong(Mark::count).sum());
    return new LogFollower(disk, writer, head, summaries, Recent.ofLastEntries());
  }

  public void follow(Head newer) {
    if (!newer.base.equals(head.base)) {
      states = new States(disk);
      Arrays.fill(lastPrefixes, null);
    }
    head = newer;
    // So a depot gives the memory back, some minutes after its last backfill.
    summaries.forgetOldest();
  }

  public Base base() {
    return head.base;
  }

  public long start() {
    return head.base.prefix().position();
  }

  public long length() {
    return head.length;
  }

  public List<Long> newestClocks() {
    return head.newestClocks;
  }

  public Entry read(long position) {
    return stored(position).entry();
  }

  /** An entry of facts may come without its rows. */
  public Entry peek(long position) {
    return summary(position).entry();
  }

  /** Present if it knows, without reading the entry, that that has facts of this stream. */
  public OptionalInt knownStream(long position) {
    return summaries.streamOf(position);
  }

  /** The first position whose entry has a fact or a close at or after a time, or the length. */
  public long firstFor(long since) {
    long low = length() == start() || summary(length() - 1).newest() < since ? length() : start();
    for (long high = length(); low < high; ) {
      long middle = (low + high) >>> 1;
      if (summary(middle).newest() >= since) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** The last piece of a program's earliest state that the log goes on from. */
  public Optional<Entry.State> state(long program) {
    OptionalLong found = states.earliest(program, start());
    checkStart();
    return found.stream()
        .filter(at -> at < length())
        .mapToObj(at -> (Entry.State) read(at))
        .findFirst();
  }

  /** Position 0 is summed up even if it has expired. */
  public CommittedLog.Prefix prefix(long position) {
    int slot = (int) (position & 1);
    if (lastPrefixes[slot] instanceof CommittedLog.Prefix known && known.position() == position) {
      return known;
    }
    CommittedLog.Prefix made = sumUp(position);
    lastPrefixes[slot] = made;
    return made;
  }

  private CommittedLog.Prefix sumUp(long position) {
    CommittedLog.Prefix expired = head.base.prefix();
    if (position == 0) {
      return Base.none(head.base.log(), expired.marks().size()).prefix();
    }
    if (position == start()) {
      return expired;
    }
    Stored last = summary(position - 1);
    return new CommittedLog.Prefix(
        position,
        last.digest(),
        last.closed() <= start()
            ? expired.marks()
            : ((Entry.Close) peek(last.closed() - 1)).marks(),
        last.horizon(),
        head.base.rosterNewsAnd(head.rosterNews.headMap(position).values()));
  }

  private Stored summary(long position) {
    return position >= start() && summaries.get(position) instanceof Stored known
        ? known
        : stored(position);
  }

  private Stored stored(long position) {
    Invariant.check(position >= start() && position < length(), "only committed entries are read");
    Stored stored = recent.get(position);
    if (stored == null) {
      // The newest entries are shared with the writer, which saves decoding and holding them twice.
      stored = writer.cached(position);
      stored = stored == null ? load(position) : stored;
      recent.put(position, stored);
    }
    return stored;
  }

  private Stored load(long position) {
    byte[] bytes = disk.get(Log.key(position));
    if (bytes == null) {
      checkStart();
      throw new Disk.Failure(Disk.Failure.Kind.CORRUPT, "the log lacks entry " + position);
    }
    Stored stored = Stored.decode(position, bytes);
    summaries.put(position, stored);
    return stored;
  }

  private void checkStart() {
    if (writer.start() != start()) {
      throw new Overtaken();
    }
  }
}
