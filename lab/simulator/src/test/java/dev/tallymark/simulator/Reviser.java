package dev.tallymark.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.replace.NewSource;
import dev.tallymark.tally.replace.NewTable;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Adds programs to a scripted fleet, replaces them and puts tables, all at one tally node. */
record Reviser(ScriptedFleet fleet, String node) {
  /** Its rows say which scan they came from. */
  static String hits(String status) {
    return """
    .decl hit(parcel: symbol, at: time)
    .output hit
    hit(p, t) :- scan{parcel: p, at: t, status: "%s"}.
    """
        .formatted(status);
  }

  Deployment deploy(String name, String source) {
    return deploy(name, source, StartPoint.BEGINNING);
  }

  Deployment deploy(String name, String source, StartPoint start) {
    tryToDeploy(name, source, start);
    return now(name);
  }

  void tryToDeploy(String name, String source, StartPoint start) {
    CompiledProgram compiled =
        CompiledProgram.compile(
                fleet.genesis().atRevision(0).schema(), 1, new Source(name, source), start)
            .orElseThrow();
    add(name, source, compiled);
  }

  Deployment deploy(String name, String source, CompiledProgram compiled) {
    add(name, source, compiled);
    return now(name);
  }

  /** As a resume does for a program that cannot go on from its progress. */
  ReplaceOutcome restart(Deployment program) {
    var outcome = new ArrayList<ReplaceOutcome>();
    fleet
        .tally(node)
        .call(tally -> tally.replacements().restart(fleet.catalogOf(node), program, outcome::add));
    return finish(outcome);
  }

  private void add(String name, String source, CompiledProgram compiled) {
    Change.AddProgram add = new Change.AddProgram(name, source, 0, true).with(compiled);
    fleet.tally(node).call(tally -> tally.add(fleet.catalogOf(node), add, _ -> {}));
    fleet.settle();
  }

  Deployment now(String name) {
    return requireNonNull(fleet.catalog.fleet().programs().get(name));
  }

  ReplaceOutcome replace(Deployment program, String source, long at) {
    return finish(begin(program, source, OptionalLong.of(at)));
  }

  /** The fleet chooses the time. */
  ReplaceOutcome replace(Deployment program, String source) {
    return finish(begin(program, source, OptionalLong.empty()));
  }

  /** Gives up the rows that the earlier versions are waiting on. */
  ReplaceOutcome replaceWithoutHandover(Deployment program, String source, OptionalLong at) {
    return finish(begin(program, source, at, false, LocalWork.AT_DEPOTS));
  }

  ReplaceOutcome replaceNamingNoPlace(Deployment program, String source, long at) {
    return finish(begin(program, source, OptionalLong.of(at), true, LocalWork.LEFT_AT_DEPOTS));
  }

  List<ReplaceOutcome> begin(Deployment program, String source, OptionalLong at) {
    return begin(program, source, at, true, LocalWork.AT_DEPOTS);
  }

  List<ReplaceOutcome> begin(
      Deployment program, String source, OptionalLong at, boolean handover, LocalWork where) {
    var outcome = new ArrayList<ReplaceOutcome>();
    var request =
        new NewSource(program.name(), program.origin(), source, 0, where, at, "ann", 0, handover);
    fleet
        .tally(node)
        .call(tally -> tally.replacements().replace(fleet.catalogOf(node), request, outcome::add));
    return outcome;
  }

  /** Puts d000 in this region. */
  ReplaceOutcome putRegion(String region, long from) {
    return putRegion(region, OptionalLong.of(from));
  }

  /** The fleet chooses the time. */
  ReplaceOutcome putRegion(String region) {
    return putRegion(region, OptionalLong.empty());
  }

  ReplaceOutcome finish(List<ReplaceOutcome> outcome) {
    fleet.world.runUntil(() -> !outcome.isEmpty(), 30_000);
    fleet.settle();
    assertThat(outcome).hasSize(1);
    return outcome.getFirst();
  }

  /** The first column of each answer that a node has now, and its version. */
  List<String> rowsAt(String tally, Deployment program) {
    return fleet.events(tally, program, Optional.empty()).stream()
        .flatMap(event -> event instanceof Tally.Answer answer ? Stream.of(answer) : Stream.empty())
        .map(answer -> Values.decode(answer.values()).getFirst() + " v" + answer.version())
        .toList();
  }

  long progressAt(String tally, Deployment program) {
    return fleet.events(tally, program, Optional.empty()).stream()
        .mapToLong(event -> event instanceof Tally.Progress one ? one.through() : Time.NEVER)
        .max()
        .orElse(Time.NEVER);
  }

  static ReplaceOutcome done(long at, String... programs) {
    return new ReplaceOutcome.Done(at, List.of(programs));
  }

  static ReplaceOutcome tooLate(String program, long reached) {
    return new ReplaceOutcome.TooLate(new TreeMap<>(Map.of(program, reached)));
  }

  private ReplaceOutcome putRegion(String region, OptionalLong from) {
    return putRow("region", List.of("d000", region), from, true);
  }

  /** A table of one row. */
  ReplaceOutcome putRow(String relation, List<Object> row, OptionalLong from, boolean handover) {
    return put(relation, List.of(row), from, handover);
  }

  ReplaceOutcome putTable(String relation, List<List<Object>> table) {
    return put(relation, table, OptionalLong.empty(), true);
  }

  private ReplaceOutcome put(
      String relation, List<List<Object>> table, OptionalLong from, boolean handover) {
    var outcome = new ArrayList<ReplaceOutcome>();
    var rows = StaticTable.Rows.of(relation, table.stream().map(Values::encode).toList());
    var request = new NewTable(rows, from, "admin", 0, false, handover);
    fleet
        .tally(node)
        .call(tally -> tally.replacements().replace(fleet.catalogOf(node), request, outcome::add));
    return finish(outcome);
  }
}
