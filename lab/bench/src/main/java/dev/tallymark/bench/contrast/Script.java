package dev.tallymark.bench.contrast;

import dev.tallymark.bench.traffic.Fact;
import dev.tallymark.bench.traffic.Geography;
import dev.tallymark.bench.traffic.Hot;
import dev.tallymark.bench.traffic.Profile;
import dev.tallymark.bench.traffic.Traffic;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.World;
import dev.tallymark.language.core.Schema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * What depots are given, and when, whichever design runs. Each second a depot gets its facts at a
 * phase of its own, and then a close at the full second. A second is an hour of event time.
 *
 * @param uploads in order of their moments, each of one depot and stream
 * @param seconds the number of the last close
 */
record Script(Geography geography, List<Upload> uploads, int seconds) {
  static final long HOUR = 3_600_000;
  static final long SECOND = 1_000;

  /** The moment of close 0. Before it, fleets come up and programs are added. */
  static final long START = 10_000;

  private static final long DISORDER = 300_000;

  record Upload(long moment, List<Fact> facts) {
    String depot() {
      return facts.getFirst().depot();
    }

    int stream(Schema schema) {
      return schema.streamNumber(facts.getFirst().stream());
    }

    List<byte[]> rows() {
      return facts.stream().map(fact -> Values.encode(fact.values())).toList();
    }
  }

  /** Whatever a script is played to. */
  interface Audience {
    void upload(Upload upload);

    void close(String depot, long through);
  }

  /** The benchmark's traffic, at so many facts a second. */
  static Script northgate(long seed, int depots, long rate, int seconds) {
    return northgate(seed, depots, rate, seconds, Hot.NONE);
  }

  static Script northgate(long seed, int depots, long rate, int seconds, Hot hot) {
    var traffic =
        new Traffic(
            Profile.of(seed, depots, rate)
                .flat()
                .withDisorder(DISORDER)
                .withLateShare(0)
                .with(hot));
    return of(
        traffic.geography(),
        seconds,
        second -> {
          var facts = new ArrayList<Fact>();
          traffic.until(second * HOUR, upload -> facts.addAll(upload.facts()));
          return facts;
        });
  }

  /**
   * In each of the first seconds, one row of containers goes each into the next, at random depots.
   * All were scanned just before, and in every other row the outermost is scanned afterwards.
   */
  static Script nests(long seed, int depots, int depth, int rows, int seconds) {
    Geography geography = new Traffic(Profile.of(seed, depots, 1)).geography();
    var random = new SplittableRandom(seed);
    Supplier<String> anywhere = () -> geography.depots().get(random.nextInt(depots));
    return of(
        geography,
        seconds,
        second -> {
          var facts = new ArrayList<Fact>();
          long start = (second - 1) * HOUR;
          IntFunction<String> box = i -> "BOX" + second + "-" + i;
          for (int i = 0; second <= rows && i < depth; i++) {
            facts.add(
                new Fact.Scan(box.apply(i), anywhere.get(), start, "r000", "pickup", 0, "nobody"));
            facts.add(new Fact.Packed(box.apply(i), box.apply(i + 1), anywhere.get(), start + i));
          }
          if (second <= rows && second % 2 == 0) {
            facts.add(
                new Fact.Scan(
                    box.apply(depth),
                    anywhere.get(),
                    start + depth,
                    "r000",
                    "delivered",
                    0,
                    "nobody"));
          }
          return facts;
        });
  }

  private static Script of(Geography geography, int seconds, IntFunction<List<Fact>> beforeClose) {
    var uploads = new ArrayList<Upload>();
    for (int second = 1; second <= seconds; second++) {
      var lanes = new TreeMap<String, List<Fact>>();
      for (Fact fact : beforeClose.apply(second)) {
        lanes.computeIfAbsent(fact.depot() + fact.stream(), _ -> new ArrayList<>()).add(fact);
      }
      long last = momentOf(second - 1);
      lanes.forEach(
          (lane, facts) ->
              uploads.add(new Upload(last + 1 + Math.floorMod(lane.hashCode(), 750), facts)));
    }
    uploads.sort(Comparator.comparingLong(Upload::moment));
    return new Script(geography, uploads, seconds);
  }

  static long momentOf(long close) {
    return START + close * SECOND;
  }

  static long through(long close) {
    return close * HOUR - DISORDER - 1;
  }

  /** When the first close that covers a time is due. */
  static long dueFor(long time) {
    return momentOf(Math.max(0, Math.ceilDiv(time - through(0), HOUR)));
  }

  Stream<Fact> facts() {
    return uploads.stream().flatMap(upload -> upload.facts.stream());
  }

  /** Open loop: nothing that the audience does can move a moment. */
  void schedule(World world, Audience audience) {
    uploads.forEach(
        upload -> world.after(upload.moment - world.now(), () -> audience.upload(upload)));
    for (int close = 0; close <= seconds; close++) {
      long through = through(close);
      world.after(
          momentOf(close) - world.now(),
          () -> geography.depots().forEach(depot -> audience.close(depot, through)));
    }
  }
}
