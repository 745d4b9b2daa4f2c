package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.Feeds;
import dev.tallymark.analyzer.rewrite.Homes;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Literal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;

/**
 * A program's steps, by who runs them.
 *
 * @param ambient those that no stream feeds: every stage that reads them runs them for itself
 * @param atDepots those that one depot can decide, needs included
 */
record Division(List<Step> ambient, List<Step> atDepots, List<Step> onShards, Homes homes) {

  static Division of(List<Step> steps, Namespace names) {
    var needs = new HashMap<Literal.Point, List<Wait>>();
    for (Step step : steps) {
      if (step instanceof Step.Decide decide) {
        needs.computeIfAbsent(decide.point(), _ -> new ArrayList<>()).addAll(decide.need());
      }
    }
    Homes homes =
        Homes.of(Steps.program(steps, names), point -> needs.getOrDefault(point, List.of()));
    var division = new Division(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), homes);
    for (Step step : steps) {
      if (homes.feeds().feed(step.head().relation()) != Feeds.Feed.STREAMS) {
        division.ambient.add(step);
      } else if (homes.local(Steps.asRule(step).body())) {
        division.atDepots.add(step);
      } else {
        division.onShards.add(step);
      }
    }
    return division;
  }

  Feeds feeds() {
    return homes.feeds();
  }

  /** Whether depots derive some or all of a relation. */
  boolean begunAtDepots(String relation) {
    return atDepots.stream().anyMatch(step -> step.head().relation().equals(relation));
  }
}
