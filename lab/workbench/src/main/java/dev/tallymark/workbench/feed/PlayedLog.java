package dev.tallymark.workbench.feed;

import dev.tallymark.bench.traffic.Fact;
import dev.tallymark.bench.traffic.Profile;
import dev.tallymark.bench.traffic.Selection;
import dev.tallymark.bench.traffic.Traffic;
import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Entry;
import dev.tallymark.depot.log.FactBatch;
import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.Streams;
import dev.tallymark.engine.Values;
import dev.tallymark.node.Disk;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Mark;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** A depot's log, which is given its share of the benchmark's traffic as the loader gives it. */
final class PlayedLog implements CommittedLog {
  private static final int BATCH = 2_000;

  private final Log log;
  private final Streams streams;
  private final Traffic traffic;
  private Runnable watcher = () -> {};

  /** The traffic begins just after the given time. */
  PlayedLog(Disk disk, Streams streams, Profile profile, String depot, long after) {
    this.streams = streams;
    traffic = new Traffic(profile, Selection.ofDepots(depot::equals, after));
    log = new Log(disk, streams);
    if (log.length() == 0) {
      log.rename(1);
    }
    log.commit(log.length());
  }

  Log log() {
    return log;
  }

  long closedFacts() {
    return log.marks().stream().mapToLong(Mark::count).sum();
  }

  /** Commits the uploads up to a time, and then a close. The watcher has yet to be told. */
  void playUntil(long time) {
    var byStream = new TreeMap<Integer, List<byte[]>>();
    traffic.until(
        time,
        upload -> {
          for (Fact fact : upload.facts()) {
            byStream
                .computeIfAbsent(2 * Fact.STREAMS.indexOf(fact.stream()), _ -> new ArrayList<>())
                .add(Values.encode(fact.values()));
          }
        });
    byStream.forEach(this::append);
    List<Mark> last = log.marks();
    long through = traffic.profile().closableAt(time);
    List<Mark> marks =
        streams.all().stream().map(s -> log.index().advance(s, last.get(s), through)).toList();
    log.append(List.of(new Entry.Close(marks)));
    log.commit(log.length());
  }

  void tellWatcher() {
    watcher.run();
  }

  private void append(int stream, List<byte[]> rows) {
    for (int from = 0; from < rows.size(); from += BATCH) {
      FactBatch batch =
          FactBatch.of(rows.subList(from, Math.min(rows.size(), from + BATCH))).salted(1);
      Invariant.check(
          log.index().held(log.index().keys(stream, batch)).isEmpty(), "no fact is in two uploads");
      log.append(List.of(new Entry.Facts(stream, batch)));
    }
  }

  @Override
  public boolean leads() {
    return true;
  }

  @Override
  public long length() {
    return log.committed();
  }

  @Override
  public Entry read(long position) {
    return log.read(position);
  }

  @Override
  public Prefix prefix(long position) {
    return log.prefix(position);
  }

  @Override
  public void watch(Runnable newWatcher) {
    watcher = newWatcher;
  }
}
