package dev.tallymark.cli.fleet;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.cli.source.ModuleFiles;
import dev.tallymark.cli.source.Sources;
import dev.tallymark.cli.source.TimeUnitOption;
import dev.tallymark.language.Diagnostics;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.estimate.CostConstants;
import dev.tallymark.node.estimate.FleetSize;
import dev.tallymark.node.estimate.Traffic;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Generation;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.Retention;
import dev.tallymark.server.config.BadConfig;
import dev.tallymark.server.config.Blueprint;
import dev.tallymark.server.config.Inputs;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tallymark size}. It needs no fleet. */
@Command(
    name = "size",
    description =
        "Estimates how many tally nodes some programs take, and the memory and disk of each kind of node.")
public final class SizeCommand implements Callable<Integer> {
  /** The rest is for peaks, backfills and the system. */
  private static final double MEMORY_USED = 0.7;

  /** Plans for two shards or more keep the same rows. */
  private static final int SEVERAL_SHARDS = 4;

  private static final int VOTERS = 3;
  private static final int MOST_DEPOTS = 10_000;
  private static final int MOST_AT_ONCE = 64;
  private static final double GIB = 1 << 30;

  @Option(names = "--depots", required = true, paramLabel = "N", description = "How many depots.")
  private int depots;

  @Option(
      names = "--rate",
      required = true,
      split = ",",
      paramLabel = "[STREAM=]R",
      description =
          "Facts a second over all depots, on the average of a day. With no name, of the schema's first stream.")
  private List<String> rates = new ArrayList<>();

  @Option(
      names = "--retain",
      required = true,
      paramLabel = "TIME",
      description = "How long facts are kept, such as 7d.")
  private String retain = "";

  @Option(
      names = "--hub-share",
      paramLabel = "PART",
      description = "The part of the facts that the busiest depot has (default: 0.1).")
  private double hubShare = 0.1;

  @Option(
      names = "--tally-memory",
      paramLabel = "GIB",
      description = "The memory of a tally node's machine (default: 32).")
  private double tallyMemory = 32;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "Sizes the tally nodes for so many shards (default: the fewest that fit).")
  private @Nullable Integer shards;

  @Option(
      names = "--schema",
      paramLabel = "FILE",
      description = "Default: the schema.dl beside the first program, or above it.")
  private @Nullable Path schemaFile;

  @Option(
      names = "--static",
      paramLabel = "DIR",
      description = "The tables, as for `up`. They say how many facts a region or a route has.")
  private @Nullable Path statics;

  @Option(
      names = "--critical",
      paramLabel = "PROGRAM",
      description = "A program with the priority critical, which shares no rows with the others.")
  private List<Path> critical = new ArrayList<>();

  @Parameters(paramLabel = "PROGRAM", description = "Programs' files, or directories of them.")
  private List<Path> programs = new ArrayList<>();

  @Mixin private final TimeUnitOption timeUnit = new TimeUnitOption();

  @Mixin private final ModuleFiles modules = new ModuleFiles();

  @Spec private CommandSpec spec;

  private final Map<Path, Long> uncounted = new LinkedHashMap<>();

  @Override
  public Integer call() {
    try {
      size();
      out().flush();
      return ExitCode.OK;
    } catch (BadConfig e) {
      spec.commandLine().getErr().println(e.getMessage());
    } catch (IOException e) {
      spec.commandLine().getErr().println("A file could not be read: " + e);
    }
    return ExitCode.USAGE;
  }

  private void size() throws IOException {
    require(depots >= 1 && depots <= MOST_DEPOTS, "--depots is from 1 to " + MOST_DEPOTS + ".");
    require(hubShare >= 0 && hubShare < 1, "--hub-share is from 0 to less than 1.");
    require(tallyMemory > 0, "--tally-memory is a number of GiB above 0.");
    require(
        shards == null || (shards >= 1 && shards <= Generation.MOST_SHARDS),
        "--shards is from 1 to " + Generation.MOST_SHARDS + ".");
    List<Path> urgent = filesOf(critical);
    List<Path> others = filesOf(programs).stream().filter(file -> !urgent.contains(file)).toList();
    Path first =
        Stream.concat(urgent.stream(), others.stream())
            .findFirst()
            .orElseThrow(() -> new BadConfig("Name at least one program."));
    Schema schema =
        Inputs.schema(
            Optional.ofNullable(schemaFile)
                .or(() -> Sources.schemaNear(first))
                .orElseThrow(
                    () ->
                        new BadConfig(
                            "There is no schema.dl beside "
                                + first
                                + " or above it. Give --schema.")));
    require(statics == null || Files.isDirectory(statics), "--static must name a directory.");
    var blueprint =
        new Blueprint(depots, 0, 1, 1, OptionalLong.empty(), false, List.of(), List.of());
    var traffic =
        new Traffic(
            blueprint.depotNames(),
            ratesOf(schema),
            hubShare,
            FleetOptions.span("--retain", retain).orElseThrow());
    var size = new FleetSize(genesis(schema), traffic, CostConstants.DEFAULT);
    add(urgent, Priority.CRITICAL, schema, size);
    add(others, Priority.NORMAL, schema, size);
    print(size, traffic, urgent.size() + others.size());
  }

  private Genesis genesis(Schema schema) throws IOException {
    var empty =
        new Fleet(
            0,
            new TreeMap<>(),
            List.of(),
            List.of(List.of()),
            new TreeMap<>(),
            new TreeMap<>(),
            Retention.FOR_EVER);
    return new Genesis(
        schema,
        statics == null ? Map.of() : Inputs.statics(schema, statics, timeUnit.rule()),
        OptionalLong.empty(),
        empty);
  }

  private Map<String, Double> ratesOf(Schema schema) {
    List<String> streams = schema.streams().stream().map(Relation::name).toList();
    var byStream = new LinkedHashMap<String, Double>();
    for (String given : rates) {
      int split = given.indexOf('=');
      String stream = split < 0 ? streams.getFirst() : given.substring(0, split);
      String rate = given.substring(split + 1);
      require(
          streams.contains(stream),
          "--rate names `%s`, and the streams are %s."
              .formatted(stream, String.join(", ", streams)));
      require(
          rate.matches("[0-9]{1,9}(\\.[0-9]+)?"),
          "--rate takes facts a second, such as 5000 or scan=5000,dispatch=800.");
      require(
          byStream.put(stream, Double.parseDouble(rate)) == null,
          "--rate has two rates for `" + stream + "`.");
    }
    return byStream;
  }

  private static List<Path> filesOf(List<Path> named) throws IOException {
    var files = new ArrayList<Path>();
    for (Path path : named) {
      if (Files.isDirectory(path)) {
        try (Stream<Path> inside = Files.list(path)) {
          inside
              .filter(
                  file -> file.toString().endsWith(".dl") && !file.endsWith(Sources.SCHEMA_FILE))
              .sorted()
              .forEach(files::add);
        }
      } else {
        files.add(path);
      }
    }
    return files.stream().map(Path::normalize).distinct().toList();
  }

  /** A program's plan depends on the rows that earlier ones keep, and the first few decide most. */
  private void add(List<Path> files, Priority priority, Schema schema, FleetSize size) {
    for (int done = 0; done < files.size(); ) {
      List<Path> next =
          files.subList(done, Math.min(files.size(), done + Math.clamp(done / 2, 1, MOST_AT_ONCE)));
      List<FleetSize.Placed> placed =
          next.parallelStream().map(file -> place(file, priority, schema, size)).toList();
      for (int i = 0; i < next.size(); i++) {
        size.add(placed.get(i));
        uncounted.put(next.get(i), placed.get(i).uncountedBytes());
      }
      done += next.size();
    }
  }

  private FleetSize.Placed place(Path file, Priority priority, Schema schema, FleetSize size) {
    var refusals = new ArrayList<Diagnostic>();
    return size.place(
            priority,
            where -> {
              Result<CompiledProgram> result =
                  Sources.read(file)
                      .then(text -> modules.link(file, text))
                      .then(source -> compile(source, schema, where));
              refusals.clear();
              refusals.addAll(result.diagnostics());
              return result.value();
            })
        .orElseThrow(() -> new BadConfig(Diagnostics.render(refusals)));
  }

  private static Result<CompiledProgram> compile(Source source, Schema schema, LocalWork where) {
    var layout = new Layout.Fleet(SEVERAL_SHARDS, where);
    return new CompileBudget()
        .limit(source, () -> CompiledProgram.compile(schema, layout, source, StartPoint.BEGINNING));
  }

  private void print(FleetSize size, Traffic traffic, int count) {
    int chosen =
        shards != null
            ? shards
            : IntStream.rangeClosed(1, Generation.MOST_SHARDS)
                .filter(
                    tried -> size.tallyNode(tried).memoryBytes() <= MEMORY_USED * tallyMemory * GIB)
                .findFirst()
                .orElseThrow(
                    () ->
                        new BadConfig(
                            "These programs fit no number of tally nodes of that size. Give a larger --tally-memory."));
    out()
        .printf(
            Locale.ROOT,
            "%,d programs over %,.0f stored facts take %d tally nodes, with --shards %d.%n%n",
            count,
            traffic.storedFacts(),
            Math.max(VOTERS, 2 * chosen),
            chosen);
    out().printf("%-36s%12s%12s%n", "each machine uses about", "memory", "disk");
    printRow("a tally node", size.tallyNode(chosen));
    printRow("of the busiest depot", size.hub());
    if (depots > 1) {
      printRow("of any other depot", size.depot());
    }
    if (size.growthBytesPerDay() > 0) {
      out()
          .printf(
              "%nSome programs keep rows for longer than the facts, so each tally node then still grows by about %s a day.%n",
              text(size.growthBytesPerDay() / chosen));
    }
    uncounted.forEach(
        (file, bytes) -> {
          if (bytes / chosen > size.tallyNode(chosen).memoryBytes() / 2) {
            out()
                .printf(
                    "%nThe state of %s depends on how many facts match. It is not counted, and may take up to %s more on each tally node.%n",
                    file, text(bytes / chosen));
          }
        });
  }

  private PrintWriter out() {
    return spec.commandLine().getOut();
  }

  private void printRow(String name, FleetSize.Machine machine) {
    out().printf("%-36s%12s%12s%n", name, text(machine.memoryBytes()), text(machine.diskBytes()));
  }

  private static String text(long bytes) {
    return bytes < GIB
        ? String.format(Locale.ROOT, "%,d MiB", Math.ceilDiv(bytes, 1 << 20))
        : String.format(Locale.ROOT, "%,.1f GiB", bytes / GIB);
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new BadConfig(otherwise);
    }
  }
}
