package dev.tallymark.tally.answers;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.replace.ReportKey.Given;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * For each key of a report, the first version that gave it a total. A log indexes its answers here
 * only when a later version has a total to give, so a report that is never changed pays nothing.
 */
final class FirstTotals {
  /** An output, and the columns that a version takes for its key. */
  record Report(int output, List<Integer> columns) {
    Out write(Out out) {
      return out.natural(output).list(columns, (column, o) -> o.natural(column));
    }
  }

  /** The log is indexed up to a position, and that takes in all versions before this one. */
  private record Mark(long position, int version) {
    static final Mark NONE = new Mark(0, 0);
  }

  private static final int MARKS = 18;
  private static final int KEYS = 19;

  /** A few milliseconds. */
  private static final int ANSWERS_A_STEP = 1_024;

  private final Disk disk;
  private final IntFunction<Out> keyOf;
  private final Map<Report, Mark> marks = new LinkedHashMap<>();

  FirstTotals(Disk disk, IntFunction<Out> keyOf) {
    this.disk = disk;
    this.keyOf = keyOf;
    if (disk.get(keyOf.apply(MARKS).toBytes()) instanceof byte[] stored) {
      for (var in = new In(stored); in.hasMore(); ) {
        marks.put(
            new Report(in.index(), List.copyOf(in.list(In::index))),
            new Mark(in.natural(), in.index()));
      }
    }
  }

  /** Whether it knows all the keys of the versions before this one. */
  boolean isReady(Report report, int version) {
    return marks.getOrDefault(report, Mark.NONE).version >= version;
  }

  /** Takes a step towards that. The log must have all the answers of those versions. */
  void prepare(Report report, int version, AnswerLog log) {
    log.save();
    Mark before = marks.getOrDefault(report, Mark.NONE);
    List<AnswerLog.Entry> entries = log.entries(before.position, log.length(), ANSWERS_A_STEP);
    var firsts = new LinkedHashMap<ByteBuffer, Given>();
    entries.stream()
        .filter(entry -> entry.output() == report.output)
        .forEach(
            entry ->
                firsts.merge(
                    ByteBuffer.wrap(keyOf(report, entry.tuple().values())),
                    new Given(entry.version(), entry.tuple().stamp()),
                    Given::and));
    var batch = new Batch();
    firsts.forEach(
        (key, found) -> {
          Given all = givenFor(key.array()).and(found);
          batch.put(
              key.array(),
              new Out().natural(all.first()).natural(all.last()).signed(all.stamp()).toBytes());
        });
    long position = entries.isEmpty() ? log.length() : entries.getLast().position() + 1;
    marks.put(report, new Mark(position, position == log.length() ? version : before.version));
    var out = new Out();
    marks.forEach((one, mark) -> one.write(out).natural(mark.position).natural(mark.version));
    disk.write(batch.put(keyOf.apply(MARKS).toBytes(), out.toBytes()));
  }

  /** Takes a step, and says whether it knows all the earlier keys that the log has so far. */
  boolean follow(Report report, int version, AnswerLog log) {
    Mark mark = marks.getOrDefault(report, Mark.NONE);
    if (mark.version >= version || mark.position == log.length()) {
      return true;
    }
    prepare(report, mark.version, log);
    return marks.getOrDefault(report, Mark.NONE).position == log.length();
  }

  /** With the row's key, among the answers that it has indexed. */
  Given givenFor(Report report, byte[] row) {
    return givenFor(keyOf(report, row));
  }

  /** For an answer that has expired, and that no version can derive again. */
  void forget(AnswerLog.Entry entry, Batch batch) {
    marks.keySet().stream()
        .filter(report -> report.output == entry.output())
        .forEach(report -> batch.delete(keyOf(report, entry.tuple().values())));
  }

  private Given givenFor(byte[] key) {
    if (!(disk.get(key) instanceof byte[] stored)) {
      return Given.NONE;
    }
    var in = new In(stored);
    int first = in.index();
    return in.hasMore() ? new Given(first, in.index(), in.signed()) : new Given(first, Time.NEVER);
  }

  private byte[] keyOf(Report report, byte[] row) {
    return report.write(keyOf.apply(KEYS)).raw(GivenRows.keyOf(row, report.columns)).toBytes();
  }
}
