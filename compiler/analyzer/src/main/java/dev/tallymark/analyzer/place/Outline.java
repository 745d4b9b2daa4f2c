package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.plan.Compaction;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Step;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The work that placement has given to one stage so far. */
final class Outline {
  final List<Step> steps = new ArrayList<>();
  final Set<String> received = new LinkedHashSet<>();
  final Set<Send> sends = new LinkedHashSet<>();
  final List<Compaction> compactions = new ArrayList<>();

  /** Puts an empty stage between the depots' and the shards' others. */
  static void insertFirstStage(List<Outline> outlines) {
    for (Outline outline : outlines) {
      List<Send> moved = outline.sends.stream().map(Send::oneStageLater).toList();
      outline.sends.clear();
      outline.sends.addAll(moved);
    }
    outlines.add(1, new Outline());
  }

  Outline copy() {
    var copy = new Outline();
    copy.steps.addAll(steps);
    copy.received.addAll(received);
    copy.sends.addAll(sends);
    copy.compactions.addAll(compactions);
    return copy;
  }
}
