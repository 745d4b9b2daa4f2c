package dev.tallymark.tally.answers;

import dev.tallymark.engine.Tuple;
import dev.tallymark.language.core.Relation;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Space;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.answers.AnswerLog.Entry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;

/**
 * The end of one answer log, where answers are told from repeats and wait for the disk.
 *
 * <p>They reach it in two steps. To <i>write</i> them takes a key for dozens, and is all that a
 * subscriber or a saved place waits for. To <i>index</i> them takes a key for each one's identity.
 * That is done later, or else from the written answers when the log is next opened.
 */
final class Tail {
  /**
   * Whoever has the first {@code length} answers has all that are stamped up to {@code through}.
   *
   * @param coveredAt a progress that covers every answer from position {@code from} to the
   *     milestone
   */
  record Milestone(long length, long through, long from, long coveredAt) {}

  private static final int ANSWERS_A_MILESTONE = 2_048;

  /** A long answer counts as several, so that the bytes that wait to be written are bounded too. */
  private static final int BYTES_AN_ANSWER = 128;

  private static final int REPLAYED_A_BATCH = 4_096;

  /** They are indexed in about a millisecond. */
  private static final int COPIES_A_PART = 512;

  /** An answer that is not indexed, and the generation of {@link Recent} in which it came. */
  private record Fresh(byte[] identity, Entry entry, int weight, long generation) {}

  private final AnswerWriter writer;
  private final IntFunction<Out> keyOf;
  private final byte[] identities;
  private final StoredAnswers stored;
  private final Sightings sightings;
  private final UnindexedCopies copies;
  private final RepeatReadAhead readAhead;
  private final List<Milestone> milestones = new ArrayList<>();
  private List<Fresh> fresh = new ArrayList<>();

  private long length;

  /** The position of the first answer that is not on the disk. */
  private long written;

  private long rewrites;
  private long lastMilestone;

  /** A progress that covers every answer since the last milestone. */
  private long coveredAt = Time.NEVER;

  /** No answer that it has ever held is stamped later. */
  private long latestStamp = Time.NEVER;

  /** It is written with the answers that it covers, so that a restart knows what the log has. */
  private long progress = Time.NEVER;

  private long writtenProgress = Time.NEVER;

  /** Of the hashes of all the rows that it has ever held. */
  private long sum;

  // An earlier build wrote the answers between these positions, so their identities may have none.
  private long unindexedFrom;
  private long unindexedTo;

  /**
   * @param keyOf starts the log's keys of one kind
   * @param unknownSum a random number, to stand for the rows that an earlier build did not add up
   */
  Tail(AnswerWriter writer, IntFunction<Out> keyOf, long unknownSum) {
    this.writer = writer;
    this.keyOf = keyOf;
    identities = keyOf.apply(AnswerLog.BY_IDENTITY).toBytes();
    stored = new StoredAnswers(writer.disk, keyOf.apply(AnswerLog.BY_POSITION).toBytes());
    copies = new UnindexedCopies(writer.disk, keyOf.apply(AnswerLog.COPIES).toBytes());
    readAhead = new RepeatReadAhead(stored, this::identityOf, writer.readAhead);
    long latest = Time.NEVER;
    long indexed = 0;
    if (writer.disk.get(keyOf.apply(AnswerLog.LENGTH).toBytes()) instanceof byte[] saved) {
      var in = new In(saved);
      length = in.natural();
      latest = in.signed();
      progress = in.hasMore() ? in.signed() : Time.NEVER;
      latestStamp = in.hasMore() ? in.signed() : Time.NEVER;
      sum = in.hasMore() ? in.fixed() : length == 0 ? 0 : unknownSum;
      unindexedFrom = in.hasMore() ? in.natural() : 0;
      unindexedTo = in.hasMore() ? in.natural() : length;
      indexed = in.hasMore() ? in.natural() : length;
    }
    written = length;
    lastMilestone = length;
    sightings = new Sightings(writer.allowance, latest);
    replay(indexed);
  }

  /** Indexes what the last run had only written. {@link AnswerWriter} keeps that short. */
  private void replay(long indexed) {
    for (long next = indexed; next < length; ) {
      List<Entry> entries = stored.read(next, length, REPLAYED_A_BATCH, 1 << 20);
      var batch = new Batch();
      entries.forEach(entry -> putIdentity(identityOf(entry), entry, batch));
      next = entries.isEmpty() ? length : entries.getLast().position() + 1;
      if (next == length) {
        writeTo(batch);
      }
      writer.disk.write(batch);
    }
  }

  byte[] identityOf(Entry entry) {
    return identityOf(entry.output(), entry.tuple().values());
  }

  private byte[] identityOf(int output, byte[] row) {
    return new Out(identities.length + Integer.BYTES)
        .raw(identities)
        .natural(output)
        .followedBy(row, 0);
  }

  long length() {
    return length;
  }

  StoredAnswers stored() {
    return stored;
  }

  long writtenProgress() {
    return writtenProgress;
  }

  void checkInvariants() {
    Invariant.check(
        fresh.isEmpty()
            || (fresh.getFirst().entry.position() == indexed()
                && fresh.getLast().entry.position() == length - 1
                && fresh.getLast().entry.sum() == sum),
        "the answers in memory are the end of the log, with no gap");
    Invariant.check(indexed() <= written && written <= length, "only written answers are indexed");
    Invariant.check(writtenProgress <= progress, "the disk claims no more than the log has (I4)");
    Invariant.check(lastMilestone <= length, "a milestone lies within its log");
    Invariant.check(
        unindexedFrom <= unindexedTo && unindexedTo <= written,
        "what an earlier build wrote lies before all else");
  }

  long sum() {
    return sum;
  }

  /** Says whether the answer was new. It is taken for a repeat only if its identity is found. */
  boolean offer(Entry answer, Relation relation, long time) {
    byte[] identity = identityOf(answer);
    Tuple tuple = answer.tuple();
    long hash = Sightings.hash(identity);
    if (writer.recent.find(identity, hash) instanceof Recent.Arrival first) {
      if (tuple.stamp() != Time.NEVER && tuple.stamp() < first.stamp()) {
        preferEarlierStamp(first.position(), answer);
      }
      return false;
    }
    long date = Sightings.dateOf(relation, tuple.values());
    if (isStored(identity, hash, date)) {
      writer.oldRepeats++;
      return false;
    }
    writer.recent.add(identity, hash, new Recent.Arrival(tuple.stamp(), length));
    sightings.add(hash, date);
    sum += hash;
    noteStamp(tuple, time);
    int weight = 1 + (identity.length + (int) tuple.need().nameBytes()) / BYTES_AN_ANSWER;
    fresh.add(
        new Fresh(identity, answer.placed(length++, sum), weight, writer.recent.generation()));
    writer.note(this, weight);
    return true;
  }

  boolean has(int output, byte[] row, Relation relation) {
    byte[] identity = identityOf(output, row);
    long hash = Sightings.hash(identity);
    return writer.recent.find(identity, hash) != null
        || isStored(identity, hash, Sightings.dateOf(relation, row));
  }

  private boolean isStored(byte[] identity, long hash, long date) {
    while (copies.mayHave(date)) {
      indexNewestCopies();
    }
    return sightings.mayHave(hash, date) && isOnDisk(identity, hash);
  }

  /**
   * Appends the answers that follow in a log which begins with the same rows as this. So they are
   * all new, and keep their positions and sums.
   */
  void adopt(List<Entry> entries, ToLongFunction<Entry> dateOf, ToLongFunction<Entry> timeOf) {
    index();
    var batch = new Batch();
    for (int from = 0; from < entries.size(); from += COPIES_A_PART) {
      List<Entry> part = entries.subList(from, Math.min(entries.size(), from + COPIES_A_PART));
      long latest = Time.NEVER;
      for (Entry entry : part) {
        latest = Math.max(latest, dateOf.applyAsLong(entry));
        noteStamp(entry.tuple(), timeOf.applyAsLong(entry));
      }
      length = part.getLast().position() + 1;
      sum = part.getLast().sum();
      sightings.passOver(latest);
      copies.add(part.getFirst().position(), length, latest, batch);
    }
    stored.append(entries, batch);
    written = length;
    writeLength(batch);
    writer.disk.write(batch);
  }

  UnindexedCopies copies() {
    return copies;
  }

  void indexNewestCopies() {
    UnindexedCopies.Part part = copies.newest().orElseThrow();
    var batch = new Batch();
    for (Entry entry : stored.read(part.from(), part.to(), COPIES_A_PART, Integer.MAX_VALUE)) {
      putIdentity(identityOf(entry), entry, batch);
    }
    copies.removeNewest(batch);
    writer.disk.write(batch);
  }

  private void noteStamp(Tuple tuple, long time) {
    latestStamp = Math.max(latestStamp, time);
    coveredAt = Math.max(coveredAt, tuple.stamp() == Time.NEVER ? Time.FOR_EVER : tuple.stamp());
  }

  /** The disk is about to get an identity of this date that has not passed through here. */
  void passOver(long date) {
    sightings.passOver(date);
  }

  void expireThrough(long time) {
    sightings.expireThrough(time);
  }

  long progress() {
    return progress;
  }

  long latestStamp() {
    return latestStamp;
  }

  void progressed(long through) {
    Invariant.check(through > progress, "a log's progress only rises");
    progress = through;
    if (length - lastMilestone >= ANSWERS_A_MILESTONE) {
      milestones.add(new Milestone(length, through, lastMilestone, coveredAt));
      lastMilestone = length;
      coveredAt = Time.NEVER;
      writer.note(this, 0);
    }
  }

  /** For a subscriber that is far behind. */
  Optional<Milestone> milestoneAfter(long position) {
    if (length - position <= ANSWERS_A_MILESTONE) {
      return Optional.empty();
    }
    byte[] end = Space.after(keyOf.apply(AnswerLog.MILESTONES).toBytes());
    return writer.disk.scan(milestoneKey(position + 1), end, 1, 1).stream()
        .findFirst()
        .map(item -> new In(item.value()))
        .map(
            in ->
                new Milestone(
                    in.natural(),
                    in.signed(),
                    in.hasMore() ? in.natural() : 0,
                    in.hasMore() ? in.signed() : Time.FOR_EVER));
  }

  long written() {
    return written;
  }

  /** The position of the first answer whose identity is not on the disk. */
  private long indexed() {
    return length - fresh.size();
  }

  /** The first few from one position up to another. Empty only if there are none. */
  List<Entry> entries(long from, long to, int max, int maxBytes) {
    List<Entry> onDisk = stored.read(from, Math.min(to, indexed()), max, maxBytes);
    return onDisk.isEmpty() ? inMemory(Math.max(from, indexed()), to, max, maxBytes) : onDisk;
  }

  private List<Entry> inMemory(long from, long to, int max, int maxBytes) {
    var entries = new ArrayList<Entry>();
    long bytes = 0;
    for (long at = from; at < to && entries.size() < max && bytes < maxBytes; at++) {
      entries.add(fresh.get((int) (at - indexed())).entry);
      bytes += entries.getLast().tuple().values().length;
    }
    return entries;
  }

  void write() {
    var batch = new Batch();
    writeTo(batch);
    writer.disk.write(batch);
  }

  /** Writes and indexes all. */
  void index() {
    if (!fresh.isEmpty()) {
      var batch = new Batch();
      indexTo(batch, Integer.MAX_VALUE);
      writer.disk.write(batch);
    }
  }

  void writeIfChanged(Batch batch) {
    if (written < length || progress != writtenProgress) {
      writeTo(batch);
    }
  }

  /** Writes all, and indexes the first so many. */
  void indexTo(Batch batch, int max) {
    writeAnswers(batch);
    List<Fresh> first = fresh.subList(0, Math.min(max, fresh.size()));
    first.forEach(one -> putIdentity(one.identity, one.entry, batch));
    forget(first);
    writeLength(batch);
  }

  private void writeTo(Batch batch) {
    writeAnswers(batch);
    writeLength(batch);
  }

  private void writeAnswers(Batch batch) {
    stored.append(inMemory(written, length, Integer.MAX_VALUE, Integer.MAX_VALUE), batch);
    written = length;
    for (Milestone one : milestones) {
      batch.put(
          milestoneKey(one.length),
          new Out()
              .natural(one.length)
              .signed(one.through)
              .natural(one.from)
              .signed(one.coveredAt)
              .toBytes());
    }
    milestones.clear();
  }

  private void writeLength(Batch batch) {
    batch.put(
        keyOf.apply(AnswerLog.LENGTH).toBytes(),
        new Out()
            .natural(length)
            .signed(sightings.latest())
            .signed(progress)
            .signed(latestStamp)
            .fixed(sum)
            .natural(unindexedFrom)
            .natural(unindexedTo)
            .natural(indexed())
            .toBytes());
    writtenProgress = progress;
  }

  private static void putIdentity(byte[] identity, Entry entry, Batch batch) {
    batch.put(identity, new Out(Long.BYTES).natural(entry.position()).toBytes());
  }

  long unindexedFrom() {
    return unindexedFrom;
  }

  long unindexedTo() {
    return unindexedTo;
  }

  /** Indexes the first of the answers that are not. With none, all the rest have expired. */
  void indexOlder(List<Entry> first) {
    var batch = new Batch();
    first.forEach(entry -> putIdentity(identityOf(entry), entry, batch));
    unindexedFrom = first.isEmpty() ? unindexedTo : first.getLast().position() + 1;
    writeTo(batch);
    writer.disk.write(batch);
  }

  /**
   * Keeps the derivation that an earlier progress covers, as if that had come first. A subscriber
   * that had such a progress at another node is then not sent the row again.
   */
  private void preferEarlierStamp(long position, Entry answer) {
    Tuple tuple = answer.tuple();
    int place = (int) Math.max(-1, position - indexed());
    Optional<Entry> first =
        place < 0
            ? stored.at(position)
            : Optional.of(place).filter(at -> at < fresh.size()).map(at -> fresh.get(at).entry);
    if (first.orElse(null) instanceof Entry later
        && later.output() == answer.output()
        && later.version() == answer.version()
        && Arrays.equals(later.tuple().values(), tuple.values())
        && later.tuple().stamp() > tuple.stamp()
        && later.tuple().need().equals(tuple.need())) {
      var earlier =
          new Entry(position, later.output(), tuple, later.version(), later.catchUp(), later.sum());
      if (place >= 0) {
        Fresh old = fresh.get(place);
        fresh.set(place, new Fresh(old.identity, earlier, old.weight, old.generation));
      }
      if (position < written) {
        var batch = new Batch();
        stored.replace(earlier, batch);
        writer.disk.write(batch);
      }
      rewrites++;
    }
  }

  /** Rises whenever an answer is changed. */
  long rewrites() {
    return rewrites;
  }

  /** The log has been removed. */
  void discard() {
    sightings.giveUp();
    written = length;
    writtenProgress = progress;
    milestones.clear();
    forget(fresh);
  }

  /** They are the first in memory. */
  private void forget(List<Fresh> first) {
    int weight = first.stream().mapToInt(Fresh::weight).sum();
    first.clear();
    if (fresh.isEmpty()) {
      fresh = new ArrayList<>(); // a burst may have left it large
    }
    writer.indexed(this, weight, fresh.isEmpty());
  }

  private boolean isOnDisk(byte[] identity, long hash) {
    if (readAhead.has(identity, hash)) {
      return true;
    }
    if (!fresh.isEmpty() && !writer.recent.remembers(fresh.getFirst().generation)) {
      index();
    }
    byte[] position = writer.disk.get(identity);
    if (position != null && position.length > 0) {
      readAhead.foundAt(new In(position).natural());
    }
    return position != null;
  }

  private byte[] milestoneKey(long position) {
    return keyOf.apply(AnswerLog.MILESTONES).fixed(position).toBytes();
  }
}
