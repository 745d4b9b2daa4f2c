package dev.tallymark.depot;

import dev.tallymark.depot.log.Base;
import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.Streams;
import dev.tallymark.language.core.Reference;
import dev.tallymark.node.fleet.ClosingClock;
import dev.tallymark.node.link.LostLog;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The log with which a lost office goes on. It is what a purge would leave that has kept no row,
 * far beyond all that the fleet has seen, so every old copy is behind it. A twin that has just the
 * lost log's closed changes goes on in it, and any other is refused, as one that a purge has
 * overtaken. Two members would write the very same log.
 *
 * @param name that of the lost log
 * @param seen the furthest position that anybody is known to have had
 * @param closed the latest close that an answer can have relied on
 * @param last the lost log's last closes by stream, or none if no twin has them any more
 */
public record OfficeRestart(long name, long seen, long closed, List<Mark> last) {
  /** The snapshots come just after the closes, so a read as of this time would find no row. */
  public long lostThrough() {
    return Math.max(closed, Reference.BEGINNING - 1) + 1;
  }

  private Mark markOf(int stream) {
    Mark mark = last.isEmpty() ? new Mark(closed, 0) : Mark.of(last, stream);
    return new Mark(Math.min(mark.through(), closed), mark.count());
  }

  public void writeInto(Log log, Optional<ClosingClock> clock) {
    Streams streams = log.streams();
    List<Integer> references = KeptRows.referencesOf(streams);
    List<Mark> marks =
        streams.all().stream()
            .map(one -> references.contains(one) ? markOf(one) : Mark.NONE)
            .toList();
    var claims = new TreeMap<String, SourceClaim>();
    for (int stream : references) {
      String reference = streams.known().newest().streams().get(stream).name();
      claims.put(SnapshotClaims.ofLoss(reference), new SourceClaim(reference, Time.NEVER));
    }
    List<Entry> entries =
        List.of(
            new Entry.Sources(0, true, new SourceState(Map.of(), Map.of(), claims, 1)),
            new Entry.Close(marks));
    long start = LostLog.startAfter(seen, !last.isEmpty());
    log.restart(
        new Base(
            name,
            new CommittedLog.Prefix(start, name ^ start, marks, closed, List.of()),
            lostThrough(),
            lostThrough(),
            marks.stream().map(Mark::through).toList(),
            marks.stream().map(Mark::count).toList(),
            start + entries.size(),
            clock.map(it -> new Entry.ClockSetting(it.revision(), it.allowanceMillis())),
            streams.known().changes()));
    log.append(entries);
  }
}
