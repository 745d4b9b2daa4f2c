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
import java.util.function.Function;
import java.util.function.IntFunction;

/** The end of one answer log, where answers are told from repeats and wait to be written. */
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

  private record Unwritten(byte[] identity, Entry entry) {}

  private final AnswerWriter writer;
  private final IntFunction<Out> keyOf;
  private final StoredAnswers stored;
  private final Sightings sightings;
  private final List<Milestone> milestones = new ArrayList<>();
  private List<Unwritten> unwritten = new ArrayList<>();
  private int unwrittenWeight;

  private long length;
  private long lastMilestone;

  /** A progress that covers every answer since the last milestone. */
  private long coveredAt = Time.NEVER;

  /** No answer that it has ever held is stamped later. */
  private long latestStamp = Time.NEVER;

  /** It is written with the answers that it covers, so that a restart knows what the log has. */
  private long progress = Time.NEVER;

  private long writtenProgress = Time.NEVER;

  /** The generation of {@link Recent} in which the first unwritten answer came. */
  private long generation;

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
    stored = new StoredAnswers(writer.disk, keyOf.apply(AnswerLog.BY_POSITION).toBytes());
    long latest = Time.NEVER;
    if (writer.disk.get(keyOf.apply(AnswerLog.LENGTH).toBytes()) instanceof byte[] saved) {
      var in = new In(saved);
      length = in.natural();
      latest = in.signed();
      progress = in.hasMore() ? in.signed() : Time.NEVER;
      latestStamp = in.hasMore() ? in.signed() : Time.NEVER;
      sum = in.hasMore() ? in.fixed() : length == 0 ? 0 : unknownSum;
      unindexedFrom = in.hasMore() ? in.natural() : 0;
      unindexedTo = in.hasMore() ? in.natural() : length;
    }
    lastMilestone = length;
    sightings = new Sightings(writer.allowance, latest);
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
        unwritten.isEmpty()
            || (unwritten.getFirst().entry.position() == written()
                && unwritten.getLast().entry.position() == length - 1
                && unwritten.getLast().entry.sum() == sum),
        "the unwritten answers are the end of the log, with no gap");
    Invariant.check(writtenProgress <= progress, "the disk claims no more than the log has (I4)");
    Invariant.check(lastMilestone <= length, "a milestone lies within its log");
    Invariant.check(
        unindexedFrom <= unindexedTo && unindexedTo <= written(),
        "what an earlier build wrote lies before all else");
  }

  long sum() {
    return sum;
  }

  /** Says whether the answer was new. It is taken for a repeat only if its identity is found. */
  boolean offer(byte[] identity, Entry answer, Relation relation, long time) {
    Tuple tuple = answer.tuple();
    long hash = Sightings.hash(identity);
    if (writer.recent.find(identity, hash) instanceof Recent.Arrival first) {
      if (tuple.stamp() != Time.NEVER && tuple.stamp() < first.stamp()) {
        preferEarlierStamp(first.position(), answer);
      }
      return false;
    }
    long date = Sightings.dateOf(relation, tuple.values());
    writer.recent.add(identity, hash, new Recent.Arrival(tuple.stamp(), length));
    if (sightings.mayHave(hash, date) && isOnDisk(identity)) {
      return false;
    }
    sightings.add(hash, date);
    generation = unwritten.isEmpty() ? writer.recent.generation() : generation;
    sum += hash;
    unwritten.add(new Unwritten(identity, answer.placed(length++, sum)));

    latestStamp = Math.max(latestStamp, time);
    coveredAt = Math.max(coveredAt, tuple.stamp() == Time.NEVER ? Time.FOR_EVER : tuple.stamp());
    int weight = 1 + (identity.length + (int) tuple.need().nameBytes()) / BYTES_AN_ANSWER;
    unwrittenWeight += weight;
    writer.note(this, weight);
    return true;
  }

  /** The disk is about to get identities that have not passed through here. */
  void distrust() {
    sightings.giveUp();
    write();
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

  /** The position of the first answer that is not on the disk. */
  long written() {
    return length - unwritten.size();
  }

  /** The first few from one position up to another. Empty only if there are none. */
  List<Entry> entries(long from, long to, int max, int maxBytes) {
    List<Entry> onDisk =
        from < Math.min(to, written())
            ? stored.read(from, Math.min(to, written()), max, maxBytes)
            : List.of();
    return onDisk.isEmpty() ? inMemory(Math.max(from, written()), to, max, maxBytes) : onDisk;
  }

  private List<Entry> inMemory(long from, long to, int max, int maxBytes) {
    var entries = new ArrayList<Entry>();
    long bytes = 0;
    for (long at = from; at < to && entries.size() < max && bytes < maxBytes; at++) {
      entries.add(unwritten.get((int) (at - written())).entry);
      bytes += entries.getLast().tuple().values().length;
    }
    return entries;
  }

  void write() {
    var batch = new Batch();
    writeTo(batch);
    writer.disk.write(batch);
  }

  void writeIfChanged(Batch batch) {
    if (!unwritten.isEmpty() || progress != writtenProgress) {
      writeTo(batch);
    }
  }

  void writeTo(Batch batch) {
    // Keys that lie together are put together.
    stored.append(unwritten.stream().map(Unwritten::entry).toList(), batch);
    unwritten.forEach(one -> putIdentity(one.identity, one.entry, batch));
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
            .toBytes());
    empty();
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
  void index(List<Entry> first, Function<Entry, byte[]> identityOf) {
    var batch = new Batch();
    first.forEach(entry -> putIdentity(identityOf.apply(entry), entry, batch));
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
    if (position >= written()) {
      write();
    }
    if (stored.at(position).orElse(null) instanceof Entry later
        && later.output() == answer.output()
        && later.version() == answer.version()
        && Arrays.equals(later.tuple().values(), tuple.values())
        && later.tuple().stamp() > tuple.stamp()
        && later.tuple().need().equals(tuple.need())) {
      var batch = new Batch();
      stored.replace(
          new Entry(position, later.output(), tuple, later.version(), later.catchUp(), later.sum()),
          batch);
      writer.disk.write(batch);
    }
  }

  /** The log has been removed. */
  void discard() {
    sightings.giveUp();
    empty();
  }

  private void empty() {
    writtenProgress = progress;
    writer.clear(this, unwrittenWeight);
    unwrittenWeight = 0;

    unwritten = new ArrayList<>();
    milestones.clear();
  }

  private boolean isOnDisk(byte[] identity) {
    if (!unwritten.isEmpty() && !writer.recent.remembers(generation)) {
      write();
    }
    return writer.disk.get(identity) != null;
  }

  private byte[] milestoneKey(long position) {
    return keyOf.apply(AnswerLog.MILESTONES).fixed(position).toBytes();
  }
}
