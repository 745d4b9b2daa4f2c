package dev.tallymark.depot.log;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Entry;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;

/**
 * One member's copy of the depot's log. Every change is one batch with its index and the head, so
 * whatever a power cut leaves is a whole log, and opening one reads only a few keys.
 */
public final class Log {
  /** The name of a log that has not been created. */
  public static final long UNNAMED = 0;

  private static final int CHUNK_ENTRIES = 4096;
  private static final long CHUNK_WEIGHT = 1 << 20;

  private static final byte[] HEAD = Space.LOG.key().octet(0).toBytes();
  private static final byte[] JOINS = Space.LOG.key().octet(1).toBytes();
  private static final int ENTRY = 2;

  private final Disk disk;
  private final FactIndex index;
  private final List<Mark> open;
  private final Hasher hasher = new Hasher();
  private final Recent recent = new Recent();
  private final TreeMap<Long, Entry.Join> joins = new TreeMap<>();
  private long name = UNNAMED;
  private long length;
  private long committed;

  public Log(Disk disk, Streams streams) {
    this.disk = disk;
    index = new FactIndex(disk, streams, this::name);
    open = Collections.nCopies(streams.count(), Mark.NONE);
    byte[] head = disk.get(HEAD);
    if (head != null) {
      var in = new In(head);
      name = in.fixed();
      length = in.natural();
      index.read(in);
    }
    byte[] positions = disk.get(JOINS);
    if (positions != null) {
      for (long position : new In(positions).list(In::natural)) {
        joins.put(position, (Entry.Join) read(position));
      }
    }
  }

  public long name() {
    return name;
  }

  public long length() {
    return length;
  }

  /** How much of it this process knows to be committed. That part is never cut off. */
  public long committed() {
    return committed;
  }

  public FactIndex index() {
    return index;
  }

  public Entry read(long position) {
    return stored(position).entry();
  }

  public Point point(long position) {
    return new Point(position, position == 0 ? name : stored(position - 1).digest());
  }

  public Point end() {
    return point(length);
  }

  public boolean passesThrough(Point point) {
    return point.position() <= length && point(point.position()).equals(point);
  }

  /** The closes at its end, whether committed or not. */
  public List<Mark> marks() {
    return marks(length);
  }

  public CommittedLog.Prefix prefix(long position) {
    return new CommittedLog.Prefix(
        position,
        point(position).digest(),
        marks(position),
        horizon(position),
        List.copyOf(joins.headMap(position).values()));
  }

  /** As many of the entries in a range as suit one message: at least one, unless it is empty. */
  public List<Entry> chunk(long from, long to) {
    var entries = new ArrayList<Entry>();
    long weight = 0;
    for (long at = from; at < to; at++) {
      Entry entry = read(at);
      boolean full = weight >= CHUNK_WEIGHT || entries.size() >= CHUNK_ENTRIES;
      if (full && !sameCall(entries.getLast(), entry)) {
        break;
      }
      entries.add(entry);
      weight += Entries.weight(entry);
    }
    return entries;
  }

  public void rename(long newName) {
    Invariant.check(length == 0, "only an empty log takes another name");
    name = newName;
    write(new Batch());
  }

  public void commit(long position) {
    Invariant.check(position <= length, "a member holds what is committed");
    committed = Math.max(committed, position);
  }

  /** Adds all of the entries or, after a power cut, perhaps none. */
  public void append(List<Entry> entries) {
    Invariant.check(name != UNNAMED, "a log is created before it is written");
    var batch = new Batch();
    long digest = end().digest();
    long closed = length == 0 ? 0 : stored(length - 1).closed();
    long horizon = horizon(length);
    for (Entry entry : entries) {
      if (entry instanceof Entry.Close(List<Mark> marks)) {
        closed = length + 1;
        for (Mark mark : marks) {
          horizon = mark.through() == Time.FOR_EVER ? horizon : Math.max(horizon, mark.through());
        }
      } else if (entry instanceof Entry.Join join) {
        joins.put(length, join);
        putJoins(batch);
      }
      byte[] encoded = encode(entry);
      digest = hasher.chain(digest, encoded);
      var stored = new Stored(digest, closed, horizon, entry);
      batch.put(key(length), stored.encode(encoded));
      recent.put(length++, stored);
    }
    index.add(entries, batch);
    write(batch);
  }

  /**
   * Takes the entries that follow a position in another copy. It gives up its own only from the
   * first that differs, so that a committed entry is not missing from this disk even for a moment.
   */
  public void merge(long position, List<Entry> entries) {
    int same = 0;
    while (same < entries.size() && holdsAt(position + same, entries.get(same))) {
      same++;
    }
    if (same < entries.size()) {
      truncate(position + same);
      append(entries.subList(same, entries.size()));
    }
  }

  public void truncate(long newLength) {
    Invariant.check(newLength >= committed, "what is committed stays");
    while (length > newLength) {
      var batch = new Batch().delete(key(length - 1));
      index.remove(read(length - 1), batch);
      recent.remove(--length);
      if (joins.remove(length) != null) {
        putJoins(batch);
      }
      write(batch);
    }
  }

  /** Facts and the late ones among them are all or nothing, so they travel together. */
  private static boolean sameCall(Entry first, Entry second) {
    return first instanceof Entry.Facts onTime
        && second instanceof Entry.Facts late
        && Streams.isCompanion(late.stream())
        && late.stream() == Streams.companionOf(onTime.stream());
  }

  private boolean holdsAt(long position, Entry entry) {
    return position < length
        && stored(position).digest() == hasher.chain(point(position).digest(), encode(entry));
  }

  private List<Mark> marks(long position) {
    long closed = position == 0 ? 0 : stored(position - 1).closed();
    return closed == 0 ? open : ((Entry.Close) read(closed - 1)).marks();
  }

  private long horizon(long position) {
    return position == 0 ? Time.NEVER : stored(position - 1).horizon();
  }

  private Stored stored(long position) {
    Invariant.check(position >= 0 && position < length, "the position is in the log");
    Stored stored = recent.get(position);
    if (stored == null) {
      byte[] bytes = disk.get(key(position));
      if (bytes == null) {
        throw new Disk.Failure(Disk.Failure.Kind.CORRUPT, "the log lacks entry " + position);
      }
      stored = Stored.decode(bytes);
      recent.put(position, stored);
    }
    return stored;
  }

  private void putJoins(Batch batch) {
    batch.put(JOINS, new Out().list(joins.keySet(), (at, out) -> out.natural(at)).toBytes());
  }

  private void write(Batch batch) {
    var head = new Out().fixed(name).natural(length);
    index.write(head);
    disk.write(batch.put(HEAD, head.toBytes()));
  }

  private static byte[] encode(Entry entry) {
    var out = new Out();
    Entries.write(entry, out);
    return out.toBytes();
  }

  private static byte[] key(long position) {
    return Space.LOG.key().octet(ENTRY).fixed(position).toBytes();
  }
}
