package dev.tallymark.depot.log;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Depot;
import dev.tallymark.depot.Entry;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Erasure;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.SchemaChanges;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One member's copy of the depot's log. Every change is one batch with the head, so whatever a
 * power cut leaves is a whole log, and opening one reads only a few keys.
 *
 * <p>A prefix of it may have expired. Positions stay as they were, and a {@link Base} sums it up.
 */
public final class Log {
  /** The name of a log that has not been created. */
  public static final long UNNAMED = 0;

  private static final int CHUNK_ENTRIES = 4096;
  private static final long CHUNK_WEIGHT = 1 << 20;

  /** More than a late fact grows by when it gets the time at which it was recorded. */
  private static final long MAX_STAMP_BYTES = 16;

  static final byte[] HEAD = Space.LOG.key().octet(0).toBytes();
  private static final byte[] ROSTER_NEWS = Space.LOG.key().octet(1).toBytes();
  private static final int ENTRY = 2;
  static final byte[] BASE = Space.LOG.key().octet(4).toBytes();

  private final Disk disk;
  private final FactIndex index;
  private final Streams streams;
  private final States states;
  private final Receipts receipts;
  private final SourcesEnd sourcesEnd;
  private final ClockSettings clockSettings;
  private final SchemaRecord schema;
  private final LastSchemaNews lastSchemaNews;
  private final LastCommit lastCommit;
  private final SetAsideFacts setAside;
  private final Hasher hasher = new Hasher();
  private final Recent recent = new Recent();
  private final TreeMap<Long, Entry.RosterNews> rosterNews = new TreeMap<>();

  /** The positions of the expiries that this process does not know to be committed. */
  private final TreeSet<Long> expiries = new TreeSet<>();

  /** Followers read it on their threads. It changes before any entry is deleted. */
  private volatile Base base;

  private long name = UNNAMED;
  private long length;
  private long committed;
  private long lastCloseEnd;
  private long committedAtLastTick;

  public Log(Disk disk, Streams streams) {
    this(disk, streams, IndexLimits.USUAL);
  }

  public Log(Disk disk, Streams streams, IndexLimits limits) {
    this.disk = disk;
    schema = new SchemaRecord(disk, streams.known());
    index = new FactIndex(disk, streams, this, limits);
    this.streams = streams;
    states = new States(disk);
    receipts = new Receipts(disk, this);
    sourcesEnd = new SourcesEnd(disk);
    clockSettings = new ClockSettings(disk);
    lastSchemaNews = new LastSchemaNews(disk);
    lastCommit = new LastCommit(disk);
    setAside = new SetAsideFacts(disk, streams);
    byte[] head = disk.get(HEAD);
    if (head != null) {
      var in = new In(head);
      name = in.fixed();
      length = in.natural();
      index.read(in);
      expiries.addAll(in.list(In::natural));
      index.readAdded(in);
    }
    byte[] expired = disk.get(BASE);
    base = expired == null ? Base.none(name, streams.founding()) : Base.read(new In(expired));
    committed = start();
    byte[] positions = disk.get(ROSTER_NEWS);
    if (positions != null) {
      for (long position : new In(positions).list(In::natural)) {
        rosterNews.put(position, (Entry.RosterNews) read(position));
      }
    }
  }

  public long name() {
    return name;
  }

  /** The entries before this one have expired. */
  public long start() {
    return base.prefix().position();
  }

  /** The empty prefix, whether or not it has expired. */
  public CommittedLog.Prefix origin() {
    return Base.none(name, streams.founding()).prefix();
  }

  public Base base() {
    return base;
  }

  public long length() {
    return length;
  }

  /** How much of it this process knows to be committed. That part is never cut off. */
  public long committed() {
    return committed;
  }

  /** The furthest of its points that this node has known to be committed, in any of its runs. */
  public Optional<Point> lastCommit() {
    return lastCommit.point().filter(point -> point.position() > start());
  }

  /** The latest clock of a fact, or finite close, before that point. */
  private long newestCommitted() {
    return newest(lastCommit().map(Point::position).orElse(start()));
  }

  /** To be called now and then. It saves the last commit of a log that has no more to write. */
  public void tick() {
    if (committed == committedAtLastTick && lastCommit.isUnsaved()) {
      disk.write(lastCommit.savedWith(new Batch()));
    }
    committedAtLastTick = committed;
    index.references().sweepSome(base);
  }

  /** Whether it has an expiry that is not known to be committed. */
  public boolean hasPendingExpiry() {
    return !expiries.isEmpty();
  }

  public SetAsideFacts setAside() {
    return setAside;
  }

  /** Keeps entries from beyond a hole, with the schema that a salvage needs to read them. */
  void strand(List<Stored> entries, List<SchemaChanges> theirSchemas) {
    theirSchemas.forEach(streams.known()::learn);
    var batch = new Batch();
    schema.keep(streams.known().changes(), batch);
    disk.write(batch);
    setAside.strand(entries);
  }

  /** What a {@link LogFollower} goes by. */
  public LogFollower.Head head() {
    return new LogFollower.Head(
        committed, base, new TreeMap<>(rosterNews.headMap(committed)), index().newestClocks());
  }

  /** From any thread. */
  @Nullable Stored cached(long position) {
    return recent.get(position);
  }

  public Streams streams() {
    return streams;
  }

  public FactIndex index() {
    return index;
  }

  public Receipts receipts() {
    return receipts;
  }

  public Entry read(long position) {
    return stored(position).entry();
  }

  public Point point(long position) {
    return new Point(
        position, position == start() ? base.prefix().digest() : stored(position - 1).digest());
  }

  public Point end() {
    return point(length);
  }

  /** Only what was committed expires, and of that there is one history. */
  public boolean passesThrough(Point point) {
    return point.position() < start()
        || (point.position() <= length && point(point.position()).equals(point));
  }

  /** The first position whose entry has a fact or a close at or after a time, or the length. */
  public long firstFor(long since) {
    long low = newest(length) < since ? length : start();
    for (long high = length; low < high; ) {
      long middle = (low + high) >>> 1;
      if (stored(middle).newest() >= since) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** The last piece of a program's earliest committed state that is of a position from this on. */
  public Optional<Entry.State> state(long program, long position) {
    return LongStream.of(program, Entry.State.EVERY_PROGRAM)
        .flatMap(whose -> states.earliest(whose, position).stream())
        .filter(at -> at < committed)
        .mapToObj(at -> (Entry.State) read(at))
        .findFirst();
  }

  /** The last piece of a program's latest state, whether committed or not. */
  public Optional<Entry.State> lastState(long program) {
    return states.latest(program).stream().mapToObj(at -> (Entry.State) read(at)).findFirst();
  }

  /** The position after the last {@link Entry.Sources}, whether committed or not, or 0. */
  public long sourcesEnd() {
    return sourcesEnd.get();
  }

  /** The position after the close that this run appended last, or 0. It never reads the disk. */
  public long lastCloseEnd() {
    return lastCloseEnd;
  }

  /** The closes at its end, whether committed or not. */
  public List<Mark> marks() {
    return marks(length);
  }

  /** The last clock setting before a position, even if its entry has expired. */
  public Optional<Entry.ClockSetting> clockSetting(long position) {
    return clockSettings.lastBefore(position).or(base::clock);
  }

  /** A revision of the schema that every member which can ever lead has heard of. */
  public int committedSchemaRevision() {
    return schema.revisionBefore(committed);
  }

  /** A revision of the schema that one of its entries has brought, whether committed or not. */
  public int recordedSchemaRevision() {
    return lastSchemaNews.revision();
  }

  public CommittedLog.Prefix prefix(long position) {
    return new CommittedLog.Prefix(
        position,
        point(position).digest(),
        marks(position),
        horizon(position),
        base.rosterNewsAnd(rosterNews.headMap(position).values()));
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
    base = Base.none(name, streams.founding());
    write(new Batch());
  }

  public void commit(long position) {
    Invariant.check(position <= length, "a member holds what is committed");
    if (position > committed && !wasCommittedBeyond(position)) {
      lastCommit.set(point(position));
    }
    committed = Math.max(committed, position);
    while (!expiries.isEmpty() && expiries.first() < committed) {
      expire(expiries.removeFirst());
    }
  }

  /** For a replica, which has no readers. It spares the collector copying them again and again. */
  public void uncacheCommittedFacts() {
    // The last entry is asked for its digest, and a close for its marks.
    recent.removeFactsBefore(Math.min(committed, length - 1));
  }

  /** Gives up all that it has, to go on from a base. Facts that have not expired are set aside. */
  public void restart(Base from) {
    Invariant.check(
        from.log() == name && !passesThrough(from.point()), "only a log that is behind");
    for (long at = firstFor(from.through()); at < length; at++) {
      setAside.keep(stored(at));
    }
    setAside.report(
        wasCommittedBeyond(from.point().position() - 1) || newestCommitted() > from.newest());
    lastSchemaNews.dropFrom(0);
    var batch = new Batch().deleteRange(key(start()), key(length));
    states.dropBefore(Long.MAX_VALUE, batch);
    sourcesEnd.set(0, batch);
    clockSettings.drop(0, length, batch);
    schema.add(from.schema(), from.prefix().position() - 1, batch);
    index.restart(from.prefix().position(), from.facts(), batch);
    rosterNews.clear();
    expiries.clear();
    length = from.prefix().position();
    committed = length;
    lastCommit.set(from.point());
    rebase(from, batch);
  }

  /**
   * Sets all its facts aside, and deletes the log, in one write with the batch. This object must
   * not be used again.
   */
  public void abandon(Batch batch) {
    for (long at = start(); at < length; at++) {
      setAside.keep(stored(at));
    }
    setAside.report(true);
    Space.FEED.deleteInEveryLane(batch).deletePrefix(Space.FACTS.key().toBytes());
    SetAsideFacts.deleteRestOfLog(batch);
    disk.write(batch);
  }

  private void expire(long position) {
    var expiry = (Entry.Expire) read(position);
    if (expiry.start() <= start()) {
      write(new Batch()); // this copy began after it
      return;
    }
    Base next =
        base.after(
            expiry,
            prefix(expiry.start()),
            newest(expiry.start()),
            clockSetting(expiry.start()),
            streams.known().changes());
    var batch = new Batch().deleteRange(key(start()), key(expiry.start()));
    states.dropBefore(expiry.start(), batch);
    clockSettings.drop(0, expiry.start(), batch);
    for (long at = position - 1;
        at >= expiry.start() && read(at) instanceof Entry.Carried(var facts);
        at--) {
      index.move(facts, at, expiry.start());
    }
    index.forget(expiry.forgotten(), batch);
    receipts.forget(expiry.forgotten(), batch);
    IndexKeys.deleteFilters(batch);
    rosterNews.headMap(expiry.start()).clear();
    rebase(next, batch);
  }

  private void rebase(Base next, Batch batch) {
    if (next.wholeFrom() > next.prefix().position()) {
      disk.eraseDeleted(Erasure.ALL);
    }
    base = next;
    recent.clear();
    putRosterNews(batch);
    setAside.expireThrough(next.through(), batch);
    var out = new Out();
    next.write(out);
    write(batch.put(BASE, out.toBytes()));
  }

  /** Adds all of the entries or, after a power cut, perhaps none. */
  public void append(List<Entry> entries) {
    Invariant.check(name != UNNAMED, "a log is created before it is written");
    var batch = new Batch();
    long digest = end().digest();
    long closed = closed(length);
    long newest = newest(length);
    long horizon = horizon(length);
    for (Entry entry : entries) {
      if (entry instanceof Entry.Close(List<Mark> marks)) {
        lastCloseEnd = length + 1;
        closed = length + 1;
        for (Mark mark : marks) {
          horizon = mark.through() == Time.FOR_EVER ? horizon : Math.max(horizon, mark.through());
        }
      } else if (entry instanceof Entry.RosterNews told) {
        rosterNews.put(length, told);
        putRosterNews(batch);
      } else if (entry instanceof Entry.Facts facts) {
        newest = Math.max(newest, index.count(facts, batch));
      } else if (entry instanceof Entry.OpenChanges changes) {
        newest = Math.max(newest, index.references().add(changes, batch));
      } else if (entry instanceof Entry.Freeze freeze) {
        OpenRows.freeze(freeze.stream(), freeze.through(), batch);
      } else if (entry instanceof Entry.Receipt receipt) {
        receipts.add(receipt, length, batch);
      } else if (entry instanceof Entry.Carried(Entry.Facts facts)) {
        index.noteCarried(facts, batch);
      } else if (entry instanceof Entry.Kept(Entry.Facts facts) && length < base.wholeFrom()) {
        index.noteKept(facts, length, base, batch);
      } else if (entry instanceof Entry.State state
          && state.last()
          && state.position() >= start()) {
        states.add(state, length, batch);
      } else if (entry instanceof Entry.Sources) {
        sourcesEnd.set(length + 1, batch);
      } else if (entry instanceof Entry.ClockSetting setting) {
        clockSettings.add(length, setting, batch);
      } else if (entry instanceof Entry.SchemaNews news) {
        schema.add(news.changes(), length, batch);
        lastSchemaNews.add(news.changes().revision(), length, batch);
      } else if (entry instanceof Entry.Expire) {
        expiries.add(length);
      }
      newest = Math.max(newest, horizon);
      recent.makeRoomFor(entry);
      byte[] encoded = encode(entry);
      digest = Entries.digestWith(digest, encoded, hasher);
      var stored = new Stored(digest, closed, horizon, newest, entry);
      batch.put(key(length), stored.encode(length, encoded));
      recent.put(length++, stored);
    }
    write(batch);
    index.catchUp();
  }

  /**
   * Takes the entries that follow a position in another copy. It gives up its own only from the
   * first that differs, so that a committed entry is not missing from this disk even for a moment.
   */
  public void merge(long position, List<Entry> entries) {
    int same = (int) (agreesUntil(position, entries) - position);
    if (same < entries.size()) {
      truncate(position + same);
      append(entries.subList(same, entries.size()));
    }
  }

  /** The position of the first of another copy's entries that it lacks, or else of their end. */
  public long agreesUntil(long position, List<Entry> entries) {
    int same = 0;
    while (same < entries.size() && holdsAt(position + same, entries.get(same))) {
      same++;
    }
    return position + same;
  }

  /** The facts that it cuts off are set aside. */
  public void truncate(long newLength) {
    Invariant.check(newLength >= committed, "what is committed stays");
    for (long at = newLength; at < length; at++) {
      setAside.keep(stored(at));
    }
    setAside.report(wasCommittedBeyond(newLength));
    if (wasCommittedBeyond(newLength)) {
      lastCommit.set(point(newLength));
      // What the programs have derived here may follow from entries that are about to go.
      disk.write(Space.FEED.deleteInEveryLane(new Batch()));
    }
    schema.truncate(newLength);
    if (newLength < length) {
      lastSchemaNews.dropFrom(newLength);
    }
    while (length > newLength) {
      var batch = new Batch().delete(key(length - 1));
      index.removeLast(batch);
      if (read(length - 1) instanceof Entry.State state) {
        states.remove(state, length - 1, batch);
      } else if (read(length - 1) instanceof Entry.Sources sources) {
        sourcesEnd.set(sources.previousEnd(), batch);
      } else if (read(length - 1) instanceof Entry.Receipt receipt) {
        receipts.remove(receipt, length - 1, batch);
      }
      clockSettings.drop(length - 1, length, batch);
      recent.remove(--length);
      expiries.remove(length);
      if (rosterNews.remove(length) != null) {
        putRosterNews(batch);
      }
      write(batch);
    }
  }

  private boolean wasCommittedBeyond(long position) {
    return lastCommit().filter(point -> point.position() > position).isPresent();
  }

  /**
   * Facts, the late ones among them and their receipt are all or nothing, so they travel together.
   * So do carried facts and their expiry.
   */
  private static boolean sameCall(Entry first, Entry second) {
    return first instanceof Entry.Carried
        || (first instanceof Entry.Facts && second instanceof Entry.Receipt)
        || (first instanceof Entry.Facts onTime
            && second instanceof Entry.Facts late
            && Streams.isCompanion(late.stream())
            && late.stream() == Streams.companionOf(onTime.stream())
            && fitOneCall(FactBatch.of(onTime.rows()), FactBatch.of(late.rows())));
  }

  /** Two calls in a row can look like one, and together be more than a message can carry. */
  private static boolean fitOneCall(FactBatch onTime, FactBatch late) {
    return onTime.buffer().length + late.buffer().length
        <= Depot.MAX_APPEND_BYTES + MAX_STAMP_BYTES * late.size();
  }

  private boolean holdsAt(long position, Entry entry) {
    return position < length
        && stored(position).digest()
            == Entries.digestWith(point(position).digest(), encode(entry), hasher);
  }

  private List<Mark> marks(long position) {
    long closed = closed(position);
    return closed <= start() ? base.prefix().marks() : ((Entry.Close) read(closed - 1)).marks();
  }

  private long closed(long position) {
    return position == start() ? 0 : stored(position - 1).closed();
  }

  /** The latest clock of a fact, or finite close, before a position. */
  public long newest(long position) {
    return position == start() ? base.newest() : stored(position - 1).newest();
  }

  /** The greatest finite close before a position. */
  public long horizon(long position) {
    return position == start() ? base.prefix().horizon() : stored(position - 1).horizon();
  }

  private Stored stored(long position) {
    Invariant.check(position >= start() && position < length, "the position is in the log");
    Stored stored = recent.get(position);
    if (stored == null) {
      byte[] bytes = disk.get(key(position));
      if (bytes == null) {
        throw new Disk.Failure(Disk.Failure.Kind.CORRUPT, "the log lacks entry " + position);
      }
      stored = Stored.decode(position, bytes);
      recent.put(position, stored);
    }
    return stored;
  }

  private void putRosterNews(Batch batch) {
    batch.put(
        ROSTER_NEWS, new Out().list(rosterNews.keySet(), (at, out) -> out.natural(at)).toBytes());
  }

  private void write(Batch batch) {
    var head = new Out().fixed(name).natural(length);
    index.write(head);
    head.list(expiries, (at, out) -> out.natural(at));
    index.writeAdded(head);
    disk.write(lastCommit.savedWith(batch).put(HEAD, head.toBytes()));
  }

  private static byte[] encode(Entry entry) {
    var out = new Out();
    Entries.write(entry, out);
    return out.toBytes();
  }

  static byte[] key(long position) {
    return Space.LOG.key().octet(ENTRY).fixed(position).toBytes();
  }
}
