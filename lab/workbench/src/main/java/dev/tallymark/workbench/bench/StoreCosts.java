package dev.tallymark.workbench.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.arrange.ArrangedReads;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.bench.traffic.Fact;
import dev.tallymark.bench.traffic.Profile;
import dev.tallymark.bench.traffic.Selection;
import dev.tallymark.bench.traffic.Traffic;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Values;
import dev.tallymark.engine.arrange.ArrangedEngine;
import dev.tallymark.engine.arrange.Arrangement;
import dev.tallymark.engine.arrange.ArrangementContext;
import dev.tallymark.engine.arrange.ArrangementLimits;
import dev.tallymark.engine.arrange.HintRoom;
import dev.tallymark.engine.arrange.RowBatch;
import dev.tallymark.engine.token.Token;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import dev.tallymark.server.host.MappedFiles;
import dev.tallymark.storage.FileStore;
import dev.tallymark.storage.Manifest;
import dev.tallymark.storage.PooledWorkers;
import dev.tallymark.storage.StoredFile;
import dev.tallymark.storage.Workers;
import dev.tallymark.storage.block.Hashes;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * What the store alone costs, in real files: {@code StoreCosts NORTHGATE-DIR SCRATCH-DIR SHARE
 * HOURS WORKERS}. It keeps one in {@code SHARE} of the benchmark's journeys, with every column that
 * may leave a depot, and packings by both of their keys. One node of eight has a share of 4.
 */
public final class StoreCosts {
  private static final long HOUR = 3_600_000;
  private static final int GENERATORS = 8;
  private static final int PIECE_BYTES = 64 << 10;

  private final Schema schema;
  private final FileStore files;
  private final ArrangementContext context;
  private final List<Arrangement> arrangements = new ArrayList<>();
  private final AtomicLong facts = new AtomicLong();
  private long wallNanos;
  private long cpuNanos;

  private StoreCosts(Schema schema, FileStore files, Workers workers) {
    this.schema = schema;
    this.files = files;
    context =
        new ArrangementContext(files, workers, 7, ArrangementLimits.DEFAULT, HintRoom.UNLIMITED);
    for (String name : List.of("scan", "dispatch", "packed", "customs")) {
      int stream = schema.streamNumber(name);
      List<Column> all = schema.streams().get(stream).columns();
      List<Integer> columns =
          IntStream.range(0, all.size())
              .filter(column -> all.get(column).role() != Column.Role.PRIVATE)
              .boxed()
              .toList();
      for (int key : schema.streams().get(stream).columnsWith(Column.Role.BLINDED)) {
        var spec = new ArrangementSpec(stream, key, columns, List.of());
        arrangements.add(new Arrangement(schema, spec, context));
      }
    }
  }

  public static void main(String[] arguments) throws IOException {
    Path northgate = Path.of(arguments[0]);
    Schema schema = Language.schema(source(northgate.resolve("schema.dl"))).orElseThrow();
    Profile profile = Profile.of(1, 600, 11_112L * 3600).flat().withLateShare(0);
    long end = Long.parseLong(arguments[3]) * HOUR;
    try (var pool = Executors.newFixedThreadPool(GENERATORS);
        var cores = Executors.newFixedThreadPool(Integer.parseInt(arguments[4]));
        var folder = new MappedFiles(Path.of(arguments[1]))) {
      var workers = new PooledWorkers(cores, Integer.parseInt(arguments[4]));
      var costs = new StoreCosts(schema, folder.on(Runnable::run), workers);
      costs.fill(profile, Integer.parseInt(arguments[2]), end, new PooledWorkers(pool, GENERATORS));
      costs.calmDown();
      costs.restart();
      var roster = new Roster(new Traffic(profile).geography().depots());
      Cut cut = Cut.level(roster, schema.streams().size(), profile.closableAt(end));
      costs.backfill(source(northgate.resolve("programs/missing.dl")), cut);
      costs.backfill(source(northgate.resolve("programs/not_received.dl")), cut);
      costs.expire();
    }
  }

  private void fill(Profile profile, int share, long end, Workers generators) {
    List<Traffic> traffic =
        IntStream.range(0, GENERATORS)
            .mapToObj(
                i -> Selection.ofJourneys(journey -> journey % ((long) share * GENERATORS) == i))
            .map(selection -> new Traffic(profile, selection))
            .toList();
    long mostHeap = 0;
    for (long time = HOUR / 4; time <= end; time += HOUR / 4) {
      List<List<byte[]>> pieces = generate(traffic, time, generators);
      timed(
          () -> {
            for (int i = 0; i < pieces.size(); i++) {
              arrangements.get(i).append(pieces.get(i));
              while (arrangements.get(i).compactSome()) {}
            }
            deleteUnusedFiles();
          });
      mostHeap = Math.max(mostHeap, sum(Arrangement::heapBytes));
    }
    report(
        "append and merge",
        "%d facts, at most %d MiB of heap".formatted(facts.get(), mostHeap >> 20));
  }

  /** The rows of each arrangement up to a time, in pieces as large as a backfill's messages. */
  private List<List<byte[]>> generate(List<Traffic> traffic, long time, Workers generators) {
    List<List<byte[]>> pieces =
        arrangements.stream()
            .map(_ -> Collections.synchronizedList(new ArrayList<byte[]>()))
            .toList();
    generators.run(
        traffic.size(),
        (generator, _) -> {
          var uploaded = new ArrayList<Fact>();
          traffic.get(generator).until(time, upload -> uploaded.addAll(upload.facts()));
          facts.addAndGet(uploaded.size());
          for (int i = 0; i < pieces.size(); i++) {
            encode(uploaded, arrangements.get(i).spec(), pieces.get(i));
          }
        });
    return pieces;
  }

  private void encode(List<Fact> uploaded, ArrangementSpec spec, List<byte[]> pieces) {
    Relation stream = schema.streams().get(spec.stream());
    var out = new Out();
    for (Fact fact : uploaded) {
      if (fact.stream().equals(stream.name())) {
        var values = new ArrayList<>(fact.values());
        for (int column : stream.columnsWith(Column.Role.BLINDED)) {
          values.set(column, tokenOf((String) values.get(column)));
        }
        out.raw(Values.encode(spec.columns().stream().map(values::get).toList()));
      }
      if (out.size() >= PIECE_BYTES) {
        pieces.add(out.toBytes());
        out.clear();
      }
    }
    pieces.add(out.toBytes());
  }

  /** As random as a real token, and much quicker to make. */
  private static Token tokenOf(String value) {
    byte[] text = value.getBytes(UTF_8);
    return new Token(
        ByteBuffer.allocate(Token.SHORT_BYTES)
            .put(Token.MARK)
            .putLong(Hashes.of(1, text, 0, text.length))
            .putLong(Hashes.of(2, text, 0, text.length))
            .array());
  }

  /** Two saves with few rows between them are the sign that a backfill has ended. */
  private void calmDown() {
    double before = (double) sum(Arrangement::diskBytes) / facts.get();
    timed(
        () -> {
          arrangements.forEach(Arrangement::flush);
          arrangements.forEach(Arrangement::flush);
          while (arrangements.stream().anyMatch(Arrangement::compactSome)) {}
          deleteUnusedFiles();
        });
    report("merge when calm", "%.1f bytes a fact before".formatted(before));
  }

  private void restart() {
    List<Manifest> manifests = arrangements.stream().map(Arrangement::flush).toList();
    arrangements.forEach(Arrangement::close);
    Iterator<Manifest> inOrder = manifests.iterator();
    timed(
        () ->
            arrangements.replaceAll(
                one -> Arrangement.open(schema, one.spec(), context, inOrder.next())));
    report(
        "open",
        "%d files, %.1f bytes a fact"
            .formatted(
                sum(one -> one.files().size()),
                (double) sum(Arrangement::diskBytes) / facts.get()));
  }

  private void backfill(Source program, Cut cut) {
    Stage stage =
        Compiler.compile(schema, program, new Layout.Fleet(1)).orElseThrow().stages().get(1);
    var wiring =
        new ArrangedEngine.Wiring(
            new Engine.Setup(schema, stage, Map.of(), Time.NEVER),
            ArrangedReads.of(schema, stage),
            read ->
                arrangements.stream()
                    .filter(one -> one.spec().covers(read.spec()))
                    .findFirst()
                    .orElseThrow());
    var answers = new AtomicLong();
    Engine inner = Engines.create(wiring.setup(), (_, _) -> answers.incrementAndGet());
    var batch = new RowBatch(ArrangementLimits.DEFAULT);
    var engine = new ArrangedEngine(wiring, inner, batch, () -> Time.FOR_EVER, _ -> {});
    timed(
        () -> {
          engine.advance(cut);
          while (!engine.run(8_000)) {}
        });
    engine.close();
    report(program.name(), answers + " answers");
  }

  private void expire() {
    timed(
        () -> {
          for (Arrangement one : arrangements) {
            while (one.dropOldestBelow(Time.FOR_EVER)) {}
          }
          deleteUnusedFiles();
        });
    report("expire", files.list().size() + " files left");
  }

  private void deleteUnusedFiles() {
    Set<StoredFile> used =
        arrangements.stream().flatMap(one -> one.files().stream()).collect(Collectors.toSet());
    files.list().stream().filter(file -> !used.contains(file)).forEach(files::delete);
  }

  private void timed(Runnable work) {
    cpuNanos -= cpuOfAllThreads();
    wallNanos -= System.nanoTime();
    work.run();
    wallNanos += System.nanoTime();
    cpuNanos += cpuOfAllThreads();
  }

  private void report(String what, String result) {
    System.out.printf(
        "%-18s %7.2f s, %7.1f ns of CPU a fact; %s%n",
        what, wallNanos / 1e9, (double) cpuNanos / facts.get(), result);
    wallNanos = 0;
    cpuNanos = 0;
  }

  private long sum(ToLongFunction<Arrangement> figure) {
    return arrangements.stream().mapToLong(figure).sum();
  }

  static long cpuOfAllThreads() {
    var threads = ManagementFactory.getThreadMXBean();
    return LongStream.of(threads.getAllThreadIds()).map(threads::getThreadCpuTime).sum();
  }

  private static Source source(Path file) throws IOException {
    return new Source(String.valueOf(file.getFileName()), Files.readString(file));
  }
}
