package dev.tallymark.workbench.window;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Page;
import dev.tallymark.engine.Pages;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.Values;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Roster;
import dev.tallymark.server.host.MappedScratch;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * A twin's stage of {@code missing} with a real window, and how long it holds its thread: {@code
 * FullWindow NORTHGATE-DIR PARCELS ID-LENGTH [SCRATCH-DIR]}. With a directory, every page lies
 * there.
 *
 * <p>It fills the window with new parcels, and then takes as many scans again, each of a random
 * parcel; one in four is a delivery, and a new parcel takes its place. Then it saves, while scans
 * go on, and last it closes a day ahead and counts the alerts. Length 0 gives barcodes.
 */
public final class FullWindow {
  private static final int DEPOTS = 600;
  private static final int SCANS_A_SECOND = 11_112;
  private static final long SLICE = 8_000;
  private static final int ROWS_A_WRITE = 16_384;
  private static final long LARGE_PRIME = 2_654_435_761L;
  private static final long DAY = 86_400_000;

  private final Plan plan;
  private final Roster roster =
      new Roster(IntStream.range(0, DEPOTS).mapToObj(d -> "d" + d).toList());
  private final SplittableRandom random = new SplittableRandom(1);
  private final int idLength;
  private final byte[] generations;
  private final Engine engine;
  private final String candidates;
  private final String witnesses;
  private Slices slices = new Slices();
  private long now;
  private long alerts;

  private FullWindow(Plan plan, int parcels, int idLength, Pages pages) {
    this.plan = plan;
    this.idLength = idLength;
    generations = new byte[parcels];
    List<String> sent = plan.stages().getFirst().sends().stream().map(Send::relation).toList();
    candidates = sent.stream().filter(name -> name.endsWith("candidates")).findAny().orElseThrow();
    witnesses = sent.stream().filter(name -> name.startsWith("scan")).findAny().orElseThrow();
    var setup = new Engine.Setup(plan.schema(), plan.stages().get(1), Map.of(), 0);
    engine = Engines.create(setup, (_, _) -> alerts++, pages);
  }

  public static void main(String[] arguments) throws IOException {
    Path northgate = Path.of(arguments[0]);
    var schema = new Source("schema", Files.readString(northgate.resolve("schema.dl")));
    var program = new Source("missing", Files.readString(northgate.resolve("programs/missing.dl")));
    Plan plan =
        Language.schema(schema)
            .then(known -> Compiler.compile(known, program, new Layout.Fleet(1)))
            .orElseThrow();
    Pages pages = arguments.length > 3 ? mapped(Path.of(arguments[3])) : Pages.HEAP;
    new FullWindow(plan, Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]), pages)
        .run();
  }

  private void run() throws IOException {
    int parcels = generations.length;
    for (int parcel = 0; parcel < parcels; ) {
      for (int i = 0; i < SCANS_A_SECOND && parcel < parcels; i++) {
        scan(parcel++, true);
      }
      close(1_000);
    }
    report("fill", parcels);
    for (int second = 0; second < parcels / SCANS_A_SECOND; second++) {
      aSecond();
    }
    report("steady", parcels);
    save();
    close(2 * DAY);
    report("alert", parcels);
    if (alerts != parcels) {
      throw new IllegalStateException(alerts + " alerts for " + parcels + " parcels");
    }
  }

  private void save() throws IOException {
    var writes = new Slices();
    writes.start();
    Engine.Saving saving = engine.beginSave();
    writes.stop();
    for (boolean done = false; !done; ) {
      aSecond();
      for (int i = 0; i < 32 && !done; i++) {
        writes.start();
        done = saving.write(OutputStream.nullOutputStream(), ROWS_A_WRITE);
        writes.stop();
      }
    }
    slices = writes;
    report("save", generations.length);
  }

  private void aSecond() {
    long first = random.nextInt(generations.length);
    for (int i = 0; i < SCANS_A_SECOND; i++) {
      // None twice in a second, since the order of two such scans would be left to chance.
      int parcel = (int) ((first + i * LARGE_PRIME) % generations.length);
      if (random.nextInt(4) == 0) {
        scan(parcel, false);
        generations[parcel]++;
      }
      scan(parcel, true);
    }
    close(1_000);
  }

  private void scan(int parcel, boolean underWay) {
    long at = now + 1 + random.nextInt(1_000);
    String id = id((long) generations[parcel] * generations.length + parcel);
    engine.receive(witnesses, new Tuple(Values.encode(List.of(id, at)), at, Need.NOTHING));
    if (underWay) {
      byte[] values = Values.encode(List.of(id, "d" + parcel % DEPOTS, at));
      engine.receive(candidates, new Tuple(values, at, Need.NOTHING));
    }
  }

  private String id(long serial) {
    String digits = Long.toString(serial, idLength == 0 ? 10 : 36);
    return idLength == 0
        ? "NG" + "0".repeat(14 - digits.length()) + digits
        : digits + "-".repeat(idLength - digits.length());
  }

  private void close(long step) {
    now += step;
    engine.advance(Cut.level(roster, plan.schema().streams().size(), now));
    for (boolean done = false; !done; ) {
      slices.start();
      done = engine.run(SLICE);
      slices.stop();
    }
  }

  private void report(String phase, long items) {
    System.gc();
    System.out.printf(
        "%-6s %s; state %,d MiB, heap %,d MiB%n",
        phase,
        slices.describe(items),
        engine.stateBytes() >> 20,
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20);
    slices = new Slices();
  }

  private static Pages mapped(Path directory) {
    var scratch = new MappedScratch(directory);
    var taken = new HashMap<Page, MemorySegment>();
    return new Pages() {
      @Override
      public Page take() {
        MemorySegment zeros = scratch.take().orElseThrow();
        Page page = Page.inFile(zeros);
        taken.put(page, zeros);
        return page;
      }

      @Override
      public void give(Page page) {
        scratch.give(requireNonNull(taken.remove(page)));
      }
    };
  }
}
