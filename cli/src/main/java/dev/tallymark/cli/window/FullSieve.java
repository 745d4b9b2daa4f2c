package dev.tallymark.cli.window;

import dev.tallymark.analyzer.share.Extract;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.Kennel;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.fleet.Quotas;
import dev.tallymark.node.link.Item;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Roster;
import dev.tallymark.server.host.MappedScratch;
import dev.tallymark.tally.share.Share;
import dev.tallymark.tally.share.Sharing;
import dev.tallymark.tally.share.Tuning;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * {@code missing} in its sieve with a real window, at the peak: {@code FullSieve NORTHGATE-DIR
 * PARCELS [SCRATCH-DIR]}. With a directory, every page lies there.
 *
 * <p>The scans are {@link FullWindow}'s. For each phase it prints the cost of a scan from the wire
 * on, and how long a close holds the thread before its answers are all out.
 */
public final class FullSieve implements Sharing.Owner {
  private static final int DEPOTS = 600;
  private static final int SCANS_A_SECOND = 55_560;
  private static final int SCANS_A_MESSAGE = 500;
  private static final int PHASE_SECONDS = 60;
  private static final long SLICE = 8_000;
  private static final long LARGE_PRIME = 2_654_435_761L;
  private static final String HOT = "NG99999999999999";
  private static final long DAY = 86_400_000;

  private final Roster roster =
      new Roster(IntStream.range(0, DEPOTS).mapToObj(d -> "d" + d).toList());
  private final SplittableRandom random = new SplittableRandom(1);
  private final Planned planned;
  private final Supplier<Kennel> kennels;
  private final byte[] generations;
  private final List<Tuple> candidates = new ArrayList<>();
  private final List<Tuple> witnesses = new ArrayList<>();
  private Sharing sharing;
  private Engine engine;
  private Slices all = new Slices();
  private Slices closes = new Slices();
  private Share share = Share.NONE;
  private @Nullable Cut cut;
  private long now;
  private long scans;
  private long alerts;

  private FullSieve(Path northgate, int parcels, Supplier<Kennel> kennels) throws IOException {
    var schema = new Source("schema", Files.readString(northgate.resolve("schema.dl")));
    var genesis =
        new Genesis(
            Language.schema(schema).orElseThrow(),
            Map.of(),
            OptionalLong.empty(),
            SmallFleet.fleet(roster.names(), 0, 2, 1));
    String text = Files.readString(northgate.resolve("programs/missing.dl"));
    planned = Planned.of(new Deployment(1, "missing", text, 0), genesis);
    this.kennels = kennels;
    generations = new byte[parcels];
    sharing = new Sharing(kennels.get(), Tuning.USUAL);
    Sharing.Maker maker = setup -> Optional.of(Engines.create(setup, (_, _) -> alerts++));
    engine = sharing.engine(planned, 1, this, maker, false).orElseThrow();
  }

  public static void main(String[] arguments) throws IOException {
    Supplier<Kennel> kennels =
        arguments.length > 2
            ? () -> new Kennel(Quotas.DEFAULT, 0, new MappedScratch(Path.of(arguments[2])))
            : () -> new Kennel(Quotas.DEFAULT);
    new FullSieve(Path.of(arguments[0]), Integer.parseInt(arguments[1]), kennels).run();
  }

  private void run() throws IOException {
    int parcels = generations.length;
    for (int parcel = 0; parcel < parcels; close(now += 1_000)) {
      for (int i = 0; i < SCANS_A_SECOND && parcel < parcels; i++) {
        scan(parcel++, true);
      }
    }
    report("fill");
    play("steady", parcels / SCANS_A_SECOND / 2, 0, 0);
    play("hot", PHASE_SECONDS, SCANS_A_SECOND / 10, 0);
    now += 1_000;
    scan(HOT, 0, false);
    close(now += 1_000);
    // One depot falls silent, and the others go on.
    for (int second = 0; second < PHASE_SECONDS; second++, now += 1_000) {
      aSecond(0);
    }
    close(now);
    report("outage");
    play("after", PHASE_SECONDS, 0, 0);
    // As in a backfill, millions of scans lie between the fastest depot and the slowest.
    play("uneven", 2 * PHASE_SECONDS, 0, PHASE_SECONDS * 1_000);
    restart();
    scans = parcels;
    close(now + 2 * DAY);
    report("alert");
    if (alerts != parcels) {
      throw new IllegalStateException(alerts + " alerts for " + parcels + " parcels");
    }
  }

  private void play(String phase, int seconds, int hotScans, long lag) {
    long from = now;
    for (int second = 0; second < seconds; second++) {
      aSecond(hotScans);
      now += 1_000;
      close(Math.max(from, now - lag));
    }
    report(phase);
  }

  /** It saves while scans go on, and comes back without those, with as many parcels. */
  private void restart() throws IOException {
    var sections = new ArrayList<byte[]>();
    var own = new ByteArrayOutputStream();
    var writes = new Slices();
    writes.start();
    sharing.beginCheckpoint();
    writes.stop();
    for (int step = 1; ; step++) {
      writes.start();
      boolean done = sharing.saveSome(sections::add);
      writes.stop();
      if (done) {
        break;
      } else if (step % 32 == 0) {
        aSecond(0);
        close(now += 1_000);
      }
    }
    engine.save(own);
    sharing.endCheckpoint();
    all = writes;
    scans = generations.length;
    report("save of " + sections.stream().mapToLong(one -> one.length).sum() / scans + " B");
    sharing.remove(planned.id());
    sharing.stop();
    sharing = new Sharing(kennels.get(), Tuning.USUAL);
    all.start();
    sharing.restore(sections.stream().<InputStream>map(ByteArrayInputStream::new).iterator());
    Sharing.Maker maker =
        setup ->
            Optional.of(
                Engines.restore(
                    setup, (_, _) -> alerts++, new ByteArrayInputStream(own.toByteArray())));
    engine = sharing.engine(planned, 1, this, maker, true).orElseThrow();
    all.stop();
    sections.clear();
    close(now);
    scans = generations.length;
    report("restore");
  }

  private void aSecond(int hotScans) {
    long first = random.nextInt(generations.length);
    long until = scans + SCANS_A_SECOND;
    for (long i = 0; scans < until; i++) {
      // None twice in a second, since the order of two such scans would be left to chance.
      int parcel = (int) ((first + i * LARGE_PRIME) % generations.length);
      if (random.nextInt(SCANS_A_SECOND) < hotScans * 5 / 4) {
        scan(HOT, random.nextInt(DEPOTS), true);
        continue;
      }
      if (random.nextInt(4) == 0) {
        scan(parcel, false);
        generations[parcel]++;
      }
      scan(parcel, true);
    }
    send();
  }

  private void scan(int parcel, boolean underWay) {
    String digits = Long.toString((long) generations[parcel] * generations.length + parcel);
    scan("NG" + "0".repeat(14 - digits.length()) + digits, parcel % DEPOTS, underWay);
  }

  private void scan(String id, int depot, boolean underWay) {
    long at = now + 1 + random.nextInt(1_000);
    List<Object> values = underWay ? List.of(id, roster.names().get(depot), at) : List.of(id, at);
    (underWay ? candidates : witnesses).add(new Tuple(Values.encode(values), at, Need.NOTHING));
    if (++scans % SCANS_A_MESSAGE == 0) {
      send();
    }
  }

  private void send() {
    var out = new Out();
    for (Extract extract : planned.extracts()) {
      boolean underWay = planned.send(0, extract.send()).relation().endsWith("candidates");
      new Item.Shared(extract.id(), underWay ? candidates : witnesses).write(out);
    }
    candidates.clear();
    witnesses.clear();
    byte[] body = out.toBytes();
    all.start();
    Item.readAll(body).forEach(item -> sharing.take((Item.Shared) item));
    all.stop();
  }

  private void close(long through) {
    send();
    cut = Cut.level(roster, planned.plan().schema().streams().size(), through);
    closes.start();
    engine.advance(cut);
    slices(() -> !engine.run(SLICE));
    closes.stop();
    slices(sharing::tidy);
  }

  private void slices(BooleanSupplier more) {
    for (boolean again = true; again; all.stop()) {
      all.start();
      again = more.getAsBoolean();
    }
  }

  private void report(String phase) {
    System.gc();
    System.out.printf(
        "%-12s %s; longest close %.1f ms; state %,d MiB, heap %,d MiB%n",
        phase,
        all.describe(scans),
        closes.longestMillis(),
        (share.onHeap() + share.onDisk()) >> 20,
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20);
    all = new Slices();
    closes = new Slices();
    scans = 0;
  }

  @Override
  public void handed(byte[] values) {}

  @Override
  public void sifted(int tuples) {}

  @Override
  public void wake() {}

  @Override
  public void charge(Share newer) {
    share = newer;
  }

  @Override
  public @Nullable Cut cut(int stage) {
    return cut;
  }
}
