package dev.tallymark.workbench.feed;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.share.Outline;
import dev.tallymark.bench.programs.Program;
import dev.tallymark.bench.programs.Programs;
import dev.tallymark.bench.traffic.Profile;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Bearer;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.ProgramOptions;
import dev.tallymark.node.link.RowOrder;
import dev.tallymark.seal.Time;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** Programs, and about the arrangements that a twin would order for them. */
record FeedWorkload(SortedMap<String, Deployment> programs, List<RowOrder.Wanted> arrangements) {
  static final int SHARDS = 4;
  private static final int ANALYSTS = 3_000;

  /** Of one program. */
  static FeedWorkload of(Schema schema, Path file) throws IOException {
    return of(schema, List.of(compile(schema, Files.readString(file), Time.NEVER)), true);
  }

  /** Of the analysts' programs, with or without the parts that keep state at depots. */
  static FeedWorkload ofAnalysts(Schema schema, Profile profile, long start, boolean stateful) {
    List<Program> programs = new Programs(profile).take(ANALYSTS);
    return of(
        schema,
        programs.stream().map(one -> compile(schema, one.source(), start)).toList(),
        stateful);
  }

  private static CompiledProgram compile(Schema schema, String text, long start) {
    return CompiledProgram.compile(schema, SHARDS, new Source("p", text), StartPoint.at(start))
        .orElseThrow();
  }

  private static FeedWorkload of(Schema schema, List<CompiledProgram> all, boolean stateful) {
    var workload = new FeedWorkload(new TreeMap<>(), new ArrayList<>());
    for (CompiledProgram compiled : all) {
      long id = workload.programs.size() + 1;
      long since = compiled.lookBack().earliest();
      Outline whole = compiled.outline();
      ProgramOptions options =
          ProgramOptions.DEFAULT.withOutline(
              stateful ? whole : new Outline(whole.extracts(), Optional.empty()));
      workload.programs.put(
          "p" + id, new Deployment(id, "p" + id, "", since, id, 1, Bearer.ADMIN, 0, options));
      compiled.plan().decode(schema).orElseThrow().stages().stream()
          .flatMap(stage -> stage.tables().stream())
          .flatMap(table -> table.arranged().stream())
          .forEach(spec -> workload.arrange(spec, since));
    }
    return workload;
  }

  private void arrange(ArrangementSpec spec, long since) {
    for (int id = 0; id < arrangements.size(); id++) {
      RowOrder.Wanted held = arrangements.get(id);
      if (held.spec().hasSameRows(spec) || held.spec().covers(spec)) {
        ArrangementSpec both = held.spec().withColumnsOf(spec);
        arrangements.set(id, new RowOrder.Wanted(id, both, Math.min(since, held.since())));
        return;
      }
    }
    arrangements.add(new RowOrder.Wanted(arrangements.size(), spec, since));
  }
}
