package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.arrange.ArrangedReads;
import dev.tallymark.analyzer.arrange.RetentionLag;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.place.ArrangeInputs.Arranged;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.privacy.PrivateColumns;
import dev.tallymark.analyzer.rewrite.DropUnused;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.ProjectInputs;
import dev.tallymark.analyzer.rewrite.Steps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Decides where each step runs, and what travels between those places. */
public final class Placement {
  private final Namespace names;
  private final List<String> outputs;

  private final LocalWork localWork;

  private Placement(List<String> outputs, LocalWork localWork, Namespace names) {
    this.localWork = localWork;
    this.names = names;
    this.outputs = outputs;
  }

  /** {@code outputs} are the derived relations that hold the answers, in the plan's order. */
  public static List<Stage> stages(
      List<Step> steps, List<String> outputs, Layout layout, Namespace names) {
    return switch (layout) {
      case Layout.OneProcess _ ->
          PurgeWaits.addTo(
              new Placement(outputs, LocalWork.AT_DEPOTS, names).inOneProcess(steps), names);
      case Layout.Fleet(int shards, LocalWork asked, _, _, _) -> {
        boolean forbidden = asked.offloads() && OffloadedSteps.keepPrivateValues(steps, names);
        yield new Placement(outputs, forbidden ? LocalWork.AT_DEPOTS : asked, names)
            .bestInFleet(steps, shards);
      }
    };
  }

  private List<Stage> inOneProcess(List<Step> steps) {
    Division division = divide(ProjectInputs.apply(steps, (_, _) -> false, names));
    var only = new Outline();
    only.steps.addAll(division.atDepots());
    only.steps.addAll(division.onShards());
    answerFrom(only);
    return build(List.of(only), division, Map.of(), false);
  }

  /**
   * What is gathered is reduced first, unless some table would then be kept for ever. That pays on
   * one shard too, since a recursion is then derived only on demand.
   */
  private List<Stage> bestInFleet(List<Step> written, int shards) {
    // A list is no guard, so more rows would leave the depots for it, unless they leave anyway.
    List<Step> merged =
        localWork == LocalWork.ALL_ON_SHARDS ? MergeAlternatives.apply(written, names) : written;
    List<Step> steps =
        localWork.offloads()
            ? DropUnused.apply(
                UnfoldUnions.apply(PushSelections.apply(merged, outputs, names), names), outputs)
            : written;
    Namespace trial = names.copy();
    List<Step> reduced = ReduceBeforeGathering.apply(steps, localWork, trial);
    List<Stage> plain = inFleet(steps, shards);
    if (reduced.equals(steps)) {
      return PurgeWaits.addTo(plain, names);
    }
    List<Stage> spread =
        new Placement(outputs, localWork, trial)
            .inFleet(DropUnused.apply(reduced, outputs), shards);
    return lasting(spread) <= lasting(plain)
        ? PurgeWaits.addTo(spread, trial)
        : PurgeWaits.addTo(plain, names);
  }

  private static long lasting(List<Stage> stages) {
    return stages.stream()
        .flatMap(
            stage ->
                stage.tables().stream()
                    .filter(table -> !stage.compacted().contains(table.relation().name())))
        .filter(table -> table.spent().stream().anyMatch(wait -> wait.through().isEmpty()))
        .count();
  }

  private List<Stage> inFleet(List<Step> steps, int shards) {
    Division rough = divide(steps);
    var onShards = new HashSet<>(rough.onShards());
    Set<String> whole = changesOfStates(steps);
    Division division =
        divide(
            ProjectInputs.apply(
                steps,
                (step, relation) ->
                    onShards.contains(step)
                        && (rough.homes().local(relation)
                            || JoinSelections.selects(step, relation, rough.feeds()))
                        && !whole.contains(relation),
                names));
    List<Step> chained =
        localWork.offloads() ? SplitJoinsByKey.apply(division, names) : division.steps();
    if (chained.size() == division.steps().size()) {
      return lay(division, shards);
    }
    List<Stage> byKeys = lay(divide(chained), shards);
    if (lasting(byKeys) == 0) {
      return byKeys;
    }
    // A bound on time may have been lost with the atom that it went through.
    List<Stage> plain = lay(division, shards);
    return lasting(plain) == 0 ? plain : byKeys;
  }

  private List<Stage> lay(Division division, int shards) {
    if (shards == 1) {
      return arrangeAndBuild(forOneShard(division), division, shards);
    }
    Division lifted = divide(LiftBaseCases.apply(division, names));
    List<Outline> outlines = Exchanges.lay(lifted, outputs, names);
    ChooseHome.apply(outlines, shards);
    return arrangeAndBuild(outlines, lifted, shards);
  }

  /**
   * The inserts and deletes that travel as they are, since they can be compacted only while they
   * match. A read needs all their columns, unless it picks a private one by a constant.
   */
  private Set<String> changesOfStates(List<Step> steps) {
    Set<String> derived =
        steps.stream().map(step -> step.head().relation()).collect(Collectors.toSet());
    var changes = new HashSet<String>();
    for (String deletes : derived) {
      if (deletes.startsWith("-")
          && derived.contains("+" + deletes.substring(1))
          && !deletes.contains("/")) {
        changes.addAll(List.of(deletes, "+" + deletes.substring(1)));
      }
    }
    if (!changes.isEmpty()) {
      changes.removeIf(new PrivateColumns(Steps.program(steps, names))::anyIn);
    }
    return changes;
  }

  private List<Outline> forOneShard(Division division) {
    var depots = new Outline();
    var shard = new Outline();
    depots.steps.addAll(division.atDepots());
    shard.steps.addAll(division.onShards());
    answerFrom(shard);
    var read = new LinkedHashSet<>(outputs);
    shard.steps.forEach(step -> read.addAll(Steps.inputs(step)));
    for (String relation : read) {
      if (division.begunAtDepots(relation)) {
        depots.sends.add(new Send.ByKey(relation, 1, List.of(), 0));
        shard.received.add(relation);
      }
    }
    return List.of(depots, shard);
  }

  private void answerFrom(Outline outline) {
    for (int i = 0; i < outputs.size(); i++) {
      outline.sends.add(new Send.Answer(outputs.get(i), i));
    }
  }

  private Division divide(List<Step> steps) {
    return Division.of(steps, localWork, names);
  }

  /**
   * An arrangement forgets only by its rows' clocks. A selection that it would keep for ever is
   * left to the engine if that could forget it. This is known only once the stages are built.
   */
  private List<Stage> arrangeAndBuild(List<Outline> outlines, Division division, int shards) {
    SendOnce.moveJoins(outlines, division.ambient(), localWork, names);
    var excluded = new HashSet<String>();
    List<Stage> plain = null;
    while (true) {
      List<Outline> copies = copy(outlines);
      List<Arranged> arranged =
          ArrangeInputs.apply(
              copies, division.ambient(), new Layout.Fleet(shards, localWork), excluded, names);
      Map<String, ArrangementSpec> specs =
          arranged.stream().collect(Collectors.toMap(Arranged::table, Arranged::spec));
      AggregateBeforeExchange.apply(copies, specs, shards, names);
      copies.stream().skip(1).forEach(stage -> UnkeptSends.mark(stage, specs, names.schema()));
      List<Stage> stages = build(copy(copies), division, specs, true);
      int before = excluded.size();
      for (Arranged one : arranged) {
        // All readers share one copy of a reference, however well each could compact its own.
        if (!names.schema().isReference(one.spec().stream())
            && stages.stream()
                .skip(1)
                .anyMatch(
                    stage ->
                        keepsForEver(one.table(), stage) && !sparesARecursionItsPast(one, stage))) {
          plain = plain == null ? build(copy(outlines), division, Map.of(), true) : plain;
          if (plain.stream()
                  .anyMatch(
                      stage ->
                          stage.compacted().contains(one.selection()) && !searchesItsStates(stage))
              || plain.stream()
                  .skip(1)
                  .flatMap(stage -> tablesNamed(one.selection(), stage))
                  .allMatch(Placement::forgets)) {
            excluded.add(one.selection());
          }
        }
      }
      if (excluded.size() == before) {
        return withFetchedLinks(copies, division, specs, shards)
            .filter(fetching -> keepsNoMoreForEver(fetching, stages))
            .orElse(stages);
      }
    }
  }

  private Optional<List<Stage>> withFetchedLinks(
      List<Outline> outlines, Division division, Map<String, ArrangementSpec> specs, int shards) {
    return FetchLinks.apply(
            outlines, division.ambient(), specs, new Layout.Fleet(shards, localWork), names)
        .map(spread -> build(outlines, division, spread, true));
  }

  /** The requests for links that are kept for ever may be kept as long. */
  private boolean keepsNoMoreForEver(List<Stage> fetching, List<Stage> gathering) {
    return lasting(fetching) <= lasting(gathering)
        || gathering.stream()
            .anyMatch(
                stage ->
                    stage.tables().stream()
                        .filter(
                            table ->
                                table.arranged().filter(it -> it.home().isPresent()).isPresent())
                        .anyMatch(table -> keepsForEver(table.relation().name(), stage)));
  }

  /**
   * Whether each read of a state can search all its changes for the latest. A read that is a join
   * would meet every earlier insert, and needs them compacted.
   */
  private boolean searchesItsStates(Stage stage) {
    return localWork == LocalWork.ALL_ON_SHARDS
        && stage.strata().stream()
            .flatMap(List::stream)
            .allMatch(
                step ->
                    !stage.compacted().contains(step.head().relation())
                        && (step instanceof Step.Decide
                            || Collections.disjoint(Steps.inputs(step), stage.compacted())));
  }

  /** Such a recursion keeps nothing, and looks only at the keys that have rows after its start. */
  private boolean sparesARecursionItsPast(Arranged one, Stage stage) {
    return localWork == LocalWork.ALL_ON_SHARDS
        && stage.strata().stream()
            .flatMap(List::stream)
            .anyMatch(
                step ->
                    step.head().relation().equals(one.selection())
                        && Steps.inputs(step).contains(one.selection()))
        && ArrangedReads.of(names.schema(), stage).stream()
            .filter(read -> read.relation().equals(one.table()))
            .flatMap(read -> read.keyed().stream())
            .anyMatch(steps -> steps.onlyAnswers() && steps.seed().isPresent());
  }

  private boolean keepsForEver(String arranged, Stage stage) {
    return tablesNamed(arranged, stage)
        .flatMap(table -> ArrangedReads.retention(names.schema(), stage, table).stream())
        .anyMatch(lag -> lag.millis() == RetentionLag.UNBOUNDED);
  }

  /** Rows that all go at one time, as at the end of a stretch, pile up until then. */
  private static boolean forgets(Table table) {
    return Stream.concat(table.complete().stream(), table.spent().stream())
        .noneMatch(wait -> Variables.ofTerms(wait.through()).isEmpty());
  }

  private static Stream<Table> tablesNamed(String name, Stage stage) {
    return stage.tables().stream().filter(table -> table.relation().name().equals(name));
  }

  private static List<Outline> copy(List<Outline> outlines) {
    return outlines.stream().map(Outline::copy).collect(Collectors.toCollection(ArrayList::new));
  }

  private List<Stage> build(
      List<Outline> outlines,
      Division division,
      Map<String, ArrangementSpec> arranged,
      boolean fleet) {
    SendOnce.sendRemainders(outlines, division.ambient(), arranged.keySet(), names);
    if (fleet) {
      OwnReferenceRows.letExpire(outlines, division.ambient(), arranged.keySet(), names);
    }
    var builder = new StageBuilder(outlines, division.ambient(), arranged, names);
    return IntStream.range(0, outlines.size())
        .mapToObj(stage -> builder.build(outlines.get(stage), fleet, fleet && stage == 0))
        .toList();
  }
}
