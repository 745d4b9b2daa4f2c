package dev.tallymark.bench.eval;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.bench.traffic.Fact;
import dev.tallymark.bench.traffic.Profile;
import dev.tallymark.bench.traffic.Traffic;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Values;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Roster;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;

/**
 * Feeds {@code missing} in time order with closes, and weighs the heap each day: {@code
 * MissingMemory NORTHGATE-DIR ID-LENGTH [FACTS-PER-HOUR [DAYS]]}.
 *
 * <p>Length 0 keeps the barcodes, two letters and 14 digits. Any other gives letters and digits
 * mixed, which beyond ten need the dictionary.
 *
 * <p>A parcel is under way if its last scan is no delivery and is less than a day before the close.
 * They are counted in a pass of their own, so that the heap holds only the engine and the traffic.
 */
public final class MissingMemory {
  private static final long DAY = Duration.ofDays(1).toMillis();
  private static final long CLOSE_EVERY = Duration.ofSeconds(10).toMillis();
  private static final int SERIAL_FROM = 2;
  private static final int PACKED_ID = 10;

  private final Profile profile;
  private final int idLength;
  private final int days;

  private MissingMemory(Profile profile, int idLength, int days) {
    this.profile = profile;
    this.idLength = idLength;
    this.days = days;
  }

  public static void main(String[] arguments) throws IOException {
    long rate = arguments.length > 2 ? Long.parseLong(arguments[2]) : 200_000;
    int days = arguments.length > 3 ? Integer.parseInt(arguments[3]) : 8;
    Profile profile = Profile.of(1, 600, rate).flat().withDisorder(1000).withLateShare(0);
    new MissingMemory(profile, Integer.parseInt(arguments[1]), days).run(Path.of(arguments[0]));
  }

  private void run(Path northgate) throws IOException {
    Schema schema = Language.schema(source(northgate.resolve("schema.dl"))).orElseThrow();
    Source program = source(northgate.resolve("programs/missing.dl"));
    Plan plan = Compiler.compile(schema, program, new Layout.OneProcess()).orElseThrow();
    long[] underWay = new long[days];
    long[] without = new long[days];
    countUnderWay(underWay);
    play(_ -> {}, _ -> {}, day -> without[day] = heap());

    Engine engine =
        Engines.create(
            new Engine.Setup(schema, plan.stages().getFirst(), Map.of(), 0), (_, _) -> {});
    var roster = new Roster(new Traffic(profile).geography().depots());
    int stream = schema.streamNumber("scan");
    play(
        scan -> {
          var values = new ArrayList<Object>(scan.values());
          values.set(0, relabel(scan.parcel()));
          engine.fact(stream, Values.encode(values));
        },
        through -> {
          engine.advance(Cut.level(roster, schema.streams().size(), through));
          engine.run(Long.MAX_VALUE);
        },
        day ->
            System.out.printf(
                "day %d: %,d parcels under way, %.1f bytes each on the heap, %.1f by stateBytes%n",
                day + 1,
                underWay[day],
                (double) (heap() - without[day]) / underWay[day],
                (double) engine.stateBytes() / underWay[day]));
  }

  private void countUnderWay(long[] counts) {
    var last = new HashMap<String, Fact.Scan>();
    play(
        scan -> last.merge(scan.parcel(), scan, (a, b) -> a.at() < b.at() ? b : a),
        _ -> {},
        day -> {
          last.values().removeIf(scan -> scan.at() + DAY <= profile.closableAt((day + 1) * DAY));
          counts[day] = last.values().stream().filter(s -> !s.status().equals("delivered")).count();
        });
  }

  private void play(Consumer<Fact.Scan> scans, LongConsumer closes, IntConsumer endOfDay) {
    var traffic = new Traffic(profile);
    for (long time = CLOSE_EVERY; time <= days * DAY; time += CLOSE_EVERY) {
      while (traffic.peek().time() <= time) {
        for (Fact fact : traffic.next().facts()) {
          if (fact instanceof Fact.Scan scan) {
            scans.accept(scan);
          }
        }
      }
      closes.accept(profile.closableAt(time));
      if (time % DAY == 0) {
        endOfDay.accept((int) (time / DAY) - 1);
      }
    }
    Reference.reachabilityFence(traffic);
  }

  // Different barcodes stay different: a letter for the kind, then the serial number in base 36.
  private String relabel(String barcode) {
    if (idLength == 0) {
      return barcode;
    }
    String id =
        barcode.charAt(0) + Long.toString(Long.parseLong(barcode.substring(SERIAL_FROM)), 36);
    return id + "-".repeat(Math.max(idLength, PACKED_ID) - id.length());
  }

  private static long heap() {
    // The serial collector leaves dead wood in place at three full collections out of four.
    for (int i = 0; i < 4; i++) {
      System.gc();
    }
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private static Source source(Path file) throws IOException {
    return new Source(file.toString(), Files.readString(file));
  }
}
