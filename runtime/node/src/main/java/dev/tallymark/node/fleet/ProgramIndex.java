package dev.tallymark.node.fleet;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Finds programs by lane, id and origin, without visiting those that have not changed. */
final class ProgramIndex {
  /** Of every run, sorted. */
  static final PagedMap.Summary<Deployment, long[]> IDS =
      page -> page.stream().flatMap(Deployment::runs).mapToLong(Deployment::id).sorted().toArray();

  static final PagedMap.Summary<Deployment, long[]> ORIGINS =
      page -> page.stream().mapToLong(Deployment::origin).sorted().toArray();

  private static final Map<Lane, PagedMap.Summary<Deployment, PagedMap<Deployment>>> BY_LANE =
      new ConcurrentHashMap<>();

  private ProgramIndex() {}

  static PagedMap<Deployment> inLane(PagedMap<Deployment> programs, Lane lane) {
    return PagedMap.union(
        programs.summaries(BY_LANE.computeIfAbsent(lane, _ -> page -> runsIn(lane, page))));
  }

  /** A few programs, which include all that have this number. */
  static Stream<Deployment> near(
      PagedMap<Deployment> programs, PagedMap.Summary<Deployment, long[]> numbers, long number) {
    return programs.valuesOfPagesWhere(numbers, page -> Arrays.binarySearch(page, number) >= 0);
  }

  static LongSet all(PagedMap<Deployment> programs, PagedMap.Summary<Deployment, long[]> numbers) {
    var all = new LongOpenHashSet(programs.size());
    for (long[] page : programs.summaries(numbers)) {
      for (long number : page) {
        all.add(number);
      }
    }
    return all;
  }

  private static PagedMap<Deployment> runsIn(Lane lane, List<Deployment> programs) {
    var own = new TreeMap<String, Deployment>();
    for (Deployment program : programs) {
      own.put(
          program.name(),
          program
              .previousRun()
              .filter(run -> run.lane().equals(lane))
              .orElseGet(program::currentRun));
      program.earlierWithMoves().stream()
          .flatMap(Deployment::runs)
          .forEach(run -> own.put(run.name() + "#" + run.id(), run));
    }
    own.values().removeIf(program -> !program.lane().equals(lane));
    return PagedMap.of(own);
  }
}
