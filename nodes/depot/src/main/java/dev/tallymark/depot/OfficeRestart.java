package dev.tallymark.depot;

import dev.tallymark.depot.log.Base;
import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.Streams;
import dev.tallymark.language.core.Reference;
import dev.tallymark.node.fleet.ClosingClock;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Time;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The log with which a lost office goes on. It is what a purge would leave that has kept no row,
 * far beyond all that the fleet has seen. So every old copy is behind it, and a twin that has old
 * rows is refused, as one that a purge has overtaken. Two members would write the very same log.
 *
 * @param name that of the lost log
 * @param seen the furthest position that anybody is known to have had
 * @param closed the latest close that an answer can have relied on
 */
public record OfficeRestart(long name, long seen, long closed) {
  /** More entries than a lost log can have had beyond what was seen. */
  private static final long LEAP = 1L << 32;

  /**
   * A reader whose progress is the last close goes on with a read as of the next millisecond, which
   * sees the changes up to that close. So that is the time of the next snapshot.
   */
  public long lostThrough() {
    return Math.max(closed, Reference.BEGINNING);
  }

  public void writeInto(Log log, Optional<ClosingClock> clock) {
    Streams streams = log.streams();
    List<Integer> references = KeptRows.referencesOf(streams);
    long reopened = closed <= Reference.BEGINNING ? Time.NEVER : closed - 1;
    List<Long> closes =
        streams.all().stream()
            .map(one -> references.contains(one) ? reopened : Time.NEVER)
            .toList();
    List<Mark> marks = closes.stream().map(through -> new Mark(through, 0)).toList();
    var claims = new TreeMap<String, SourceClaim>();
    for (int stream : references) {
      String reference = streams.known().newest().streams().get(stream).name();
      claims.put(SnapshotClaims.ofLoss(reference), new SourceClaim(reference, Time.NEVER));
    }
    List<Entry> entries =
        List.of(
            new Entry.Sources(0, true, new SourceState(Map.of(), Map.of(), claims, 1)),
            new Entry.Close(marks));
    long start = (seen / LEAP + 1) * LEAP;
    log.restart(
        new Base(
            name,
            new CommittedLog.Prefix(start, name ^ start, marks, reopened, List.of()),
            lostThrough(),
            lostThrough(),
            closes,
            Collections.nCopies(marks.size(), 0L),
            start + entries.size(),
            clock.map(it -> new Entry.ClockSetting(it.revision(), it.allowanceMillis())),
            streams.known().changes()));
    log.append(entries);
  }
}
