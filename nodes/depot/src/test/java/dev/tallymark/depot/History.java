package dev.tallymark.depot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.engine.Values;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The one committed log of a depot, put together from what each of its leaders has shown. */
final class History {
  private final List<Entry> entries = new ArrayList<>();
  private final List<Long> digests = new ArrayList<>();
  private final List<Map<List<Object>, Long>> clocks = List.of(new HashMap<>(), new HashMap<>());
  private long confirmedClose = Time.NEVER;
  private List<Mark> marks = List.of(Mark.NONE, Mark.NONE);

  /** Fails if a leader's log is another than this one, or an entry breaks a promise. */
  void follow(CommittedLog log) {
    if (!log.leads()) {
      return;
    }
    int known = entries.size();
    int common = (int) Math.min(log.length(), entries.size());
    if (common > 0) {
      assertThat(log.prefix(common).digest()).as("one history").isEqualTo(digests.get(common - 1));
    }
    for (long position = entries.size(); position < log.length(); position++) {
      add(log.read(position));
      digests.add(log.prefix(position + 1).digest());
      assertThat(log.prefix(position + 1).marks()).isEqualTo(marks);
    }
    if (entries.size() > known) {
      checkCloses();
    }
  }

  /** An owner tells its clients before its readers, and may die between. The next must show it. */
  void expectClose(long through) {
    confirmedClose = Math.max(confirmedClose, through);
  }

  void checkCloses() {
    assertThat(closedThrough()).as("a confirmed close").isGreaterThanOrEqualTo(confirmedClose);
  }

  List<Entry> entries() {
    return entries;
  }

  List<Mark> marks() {
    return marks;
  }

  long closedThrough() {
    return marks.get(Scans.SCAN).through();
  }

  Set<List<Object>> facts(int stream) {
    return clocks.get(stream).keySet();
  }

  boolean holds(byte[] row) {
    return facts(Scans.SCAN).contains(Values.decode(row));
  }

  private void add(Entry entry) {
    switch (entry) {
      case Entry.Facts(int stream, List<byte[]> rows) -> rows.forEach(row -> add(stream, row));
      case Entry.Close close -> {
        for (int stream : Scans.ALL) {
          Mark mark = close.marks().get(stream);
          assertThat(mark.through()).isGreaterThanOrEqualTo(marks.get(stream).through());
          assertThat(mark.count())
              .as("the count of a close")
              .isEqualTo(
                  clocks.get(stream).values().stream().filter(t -> t <= mark.through()).count());
        }
        marks = close.marks();
      }
      case Entry.SchemaNews _,
          Entry.ClockSetting _,
          Entry.Receipt _,
          Entry.Sources _,
          Entry.State _,
          Entry.Carried _,
          Entry.Kept _,
          Entry.PurgeBegun _,
          Entry.StandIn _,
          Entry.OpenChanges _,
          Entry.Freeze _,
          Entry.Quorum _,
          Entry.Expire _ -> {}
      case Entry.Join join ->
          // No time is above a close for ever, so the newcomer must end such a stream too.
          marks.stream()
              .filter(mark -> mark.through() != Time.FOR_EVER)
              .forEach(mark -> assertThat(join.at()).isGreaterThanOrEqualTo(mark.through()));
    }
    entries.add(entry);
  }

  private void add(int stream, byte[] row) {
    List<Object> values = Values.decode(row);
    long clock = (Long) values.getLast();
    assertThat(clock).as("a fact is above its close").isGreaterThan(marks.get(stream).through());
    if (stream == Scans.SCAN_LATE) {
      assertThat(clock).as("recorded").isGreaterThan(closedThrough());
      assertThat(facts(Scans.SCAN)).doesNotContain(values.subList(0, 3));
      assertThat(facts(stream)).noneMatch(kept -> kept.subList(0, 3).equals(values.subList(0, 3)));
    }
    assertThat(clocks.get(stream).put(values, clock)).as("a fact is held once").isNull();
  }
}
