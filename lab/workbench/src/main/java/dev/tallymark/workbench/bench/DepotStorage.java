package dev.tallymark.workbench.bench;

import dev.tallymark.bench.traffic.Fact;
import dev.tallymark.bench.traffic.Profile;
import dev.tallymark.bench.traffic.Traffic;
import dev.tallymark.depot.Entry;
import dev.tallymark.depot.log.FactBatch;
import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.Streams;
import dev.tallymark.engine.Values;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Mark;
import dev.tallymark.server.config.Inputs;
import dev.tallymark.server.host.RocksPlace;
import dev.tallymark.server.host.RocksSettings;
import dev.tallymark.server.host.Store;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * What a fact takes on one copy. It writes one depot's share of the benchmark's traffic to a real
 * store as fast as it can: an upload of each stream and a close for each second of event time.
 *
 * <p>Arguments: an empty directory, the schema, the depot, how many depots and facts a second the
 * fleet has, hours of event time, and how many times to report.
 */
public final class DepotStorage {
  private final Store store;
  private final Log log;
  private final Streams streams;
  private final SplittableRandom salts = new SplittableRandom(1);
  private long facts;
  private long uploads;
  private long nanos;

  private DepotStorage(Store store, Streams streams) {
    this.store = store;
    this.streams = streams;
    log = new Log(new UnsyncedDisk(store), streams);
    log.rename(1);
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path data = Path.of(arguments[0]);
    var place = new RocksPlace(data, RocksSettings.DEPOT);
    var streams = new Streams(Inputs.schema(Path.of(arguments[1])));
    Profile profile =
        Profile.of(1, Integer.parseInt(arguments[3]), 3600 * Long.parseLong(arguments[4]))
            .flat()
            .withLateShare(0)
            .startingAt(1_800_000_000_000L);
    long seconds = (long) (3600 * Double.parseDouble(arguments[5]));
    long period = seconds / Integer.parseInt(arguments[6]);
    var traffic = new Traffic(profile);
    String depot = arguments[2].equals("hub") ? traffic.geography().hub() : arguments[2];
    long facts;
    try (Store store = place.open()) {
      var storage = new DepotStorage(store, streams);
      for (long from = 0; from + period <= seconds; from += period) {
        storage.play(traffic, depot, from, from + period);
      }
      // As a node does when it has been quiet for a while.
      store.tidy();
      Thread.sleep(5_000);
      store.tidy();
      facts = storage.facts;
    }
    place.open().close(); // turns the write-ahead log into a table
    long start = System.nanoTime();
    try (Store store = place.open()) {
      long entries = new Log(new UnsyncedDisk(store), streams).length();
      long opened = System.nanoTime();
      store.verify();
      System.out.printf(
          "at rest: %.1f bytes a fact; %,d entries open in %d ms, and are checked in %d ms%n",
          (double) store.bytes() / facts,
          entries,
          (opened - start) / 1_000_000,
          (System.nanoTime() - opened) / 1_000_000);
    }
  }

  private void play(Traffic traffic, String depot, long from, long to) {
    long before = facts;
    nanos = 0;
    for (long second = from + 1; second <= to; second++) {
      long now = traffic.profile().start() + 1000 * second;
      var byStream = new TreeMap<Integer, List<byte[]>>();
      traffic.until(
          now,
          upload -> {
            for (Fact fact : upload.depot().equals(depot) ? upload.facts() : List.<Fact>of()) {
              byStream
                  .computeIfAbsent(2 * Fact.STREAMS.indexOf(fact.stream()), _ -> new ArrayList<>())
                  .add(Values.encode(fact.values()));
            }
          });
      long start = System.nanoTime();
      byStream.forEach(this::upload);
      close(traffic.profile().closableAt(now));
      nanos += System.nanoTime() - start;
    }
    System.out.printf(
        "%,d facts, %.1f an upload: %,.0f facts/s, %.1f bytes a fact in tables%n",
        facts,
        (double) facts / uploads,
        1e9 * (facts - before) / nanos,
        (double) store.bytes() / facts);
  }

  private void upload(int stream, List<byte[]> rows) {
    FactBatch batch = FactBatch.of(rows).salted(salts.nextLong());
    Invariant.check(
        log.index().held(log.index().keys(stream, batch)).isEmpty(), "no fact is in two uploads");
    log.append(List.of(new Entry.Facts(stream, batch)));
    facts += rows.size();
    uploads++;
  }

  private void close(long through) {
    List<Mark> last = log.marks();
    List<Mark> marks =
        streams.all().stream().map(s -> log.index().advance(s, last.get(s), through)).toList();
    log.append(List.of(new Entry.Close(marks)));
    log.commit(log.length());
  }
}
