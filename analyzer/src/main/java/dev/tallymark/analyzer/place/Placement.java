package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.ProjectInputs;
import dev.tallymark.analyzer.rewrite.Steps;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.stream.IntStream;

/** Decides where each step runs, and what travels between those places. */
public final class Placement {
  private final Namespace names;
  private final List<String> outputs;

  private Placement(List<String> outputs, Namespace names) {
    this.names = names;
    this.outputs = outputs;
  }

  /** {@code outputs} are the derived relations that hold the answers, in the plan's order. */
  public static List<Stage> stages(
      List<Step> steps, List<String> outputs, Layout layout, Namespace names) {
    var placement = new Placement(outputs, names);
    return switch (layout) {
      case Layout.OneProcess _ -> placement.inOneProcess(steps);
      case Layout.Fleet(int shards) -> placement.inFleet(steps, shards);
    };
  }

  private List<Stage> inOneProcess(List<Step> steps) {
    Division division = divide(ProjectInputs.apply(steps, (_, _) -> false, names));
    var only = new Outline();
    only.steps.addAll(division.atDepots());
    only.steps.addAll(division.onShards());
    answerFrom(only);
    return build(List.of(only), division, false);
  }

  private List<Stage> inFleet(List<Step> steps, int shards) {
    Division rough = divide(steps);
    var onShards = new HashSet<>(rough.onShards());
    Division division =
        divide(
            ProjectInputs.apply(
                steps,
                (step, relation) -> onShards.contains(step) && rough.homes().local(relation),
                names));
    if (shards == 1) {
      return build(forOneShard(division), division, true);
    }
    Division lifted = divide(LiftBaseCases.apply(division, names));
    return build(Exchanges.lay(lifted, outputs, names), lifted, true);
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
        depots.sends.add(new Send.ByKey(relation, 1, List.of()));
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
    return Division.of(steps, names);
  }

  private List<Stage> build(List<Outline> outlines, Division division, boolean fleet) {
    SendOnce.apply(outlines, division.ambient(), names);
    var builder = new StageBuilder(outlines, division.ambient(), names);
    return IntStream.range(0, outlines.size())
        .mapToObj(stage -> builder.build(outlines.get(stage), fleet && stage == 0))
        .toList();
  }
}
