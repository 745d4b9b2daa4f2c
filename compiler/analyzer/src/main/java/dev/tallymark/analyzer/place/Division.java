package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.Feeds;
import dev.tallymark.analyzer.rewrite.Homes;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Literal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A program's steps, by who runs them.
 *
 * @param ambient those that no stream feeds: every stage that reads them runs them for itself
 * @param atDepots those that one depot can decide, needs included, unless they are offloaded
 */
record Division(List<Step> ambient, List<Step> atDepots, List<Step> onShards, Homes homes) {

  static Division of(List<Step> steps, LocalWork localWork, Namespace names) {
    var needs = new HashMap<Literal.Point, List<Wait>>();
    for (Step step : steps) {
      if (step instanceof Step.Decide decide) {
        needs.computeIfAbsent(decide.point(), _ -> new ArrayList<>()).addAll(decide.need());
      }
    }
    Set<Step> offloaded =
        new HashSet<>(
            localWork.offloads() ? OffloadedSteps.among(steps, localWork, names) : List.of());
    Homes homes =
        Homes.of(
            Steps.program(steps, names),
            point -> needs.getOrDefault(point, List.of()),
            offloaded.stream().map(step -> step.head().relation()).collect(Collectors.toSet()));
    var division = new Division(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), homes);
    for (Step step : steps) {
      if (homes.feeds().feed(step.head().relation()) != Feeds.Feed.STREAMS) {
        division.ambient.add(step);
      } else if (!offloaded.contains(step) && homes.local(Steps.asRule(step).body())) {
        division.atDepots.add(step);
      } else {
        division.onShards.add(step);
      }
    }
    return division;
  }

  List<Step> steps() {
    return Stream.of(ambient, atDepots, onShards).flatMap(List::stream).toList();
  }

  Feeds feeds() {
    return homes.feeds();
  }

  /** Whether depots derive some or all of a relation. */
  boolean begunAtDepots(String relation) {
    return atDepots.stream().anyMatch(step -> step.head().relation().equals(relation));
  }
}
