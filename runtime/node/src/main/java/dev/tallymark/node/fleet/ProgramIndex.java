package dev.tallymark.node.fleet;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

  private static final PagedMap.Summary<Deployment, Set<Lane>> LANES = ProgramIndex::lanesOf;

  private ProgramIndex() {}

  /** Far quicker than {@link #inLane}, and every node asks after each change of the catalog. */
  static boolean hasRunsIn(PagedMap<Deployment> programs, Lane lane) {
    return programs.hasPageWhere(LANES, lanes -> lanes.contains(lane));
  }

  private static Set<Lane> lanesOf(List<Deployment> page) {
    var lanes = new HashSet<Lane>();
    for (Deployment program : page) {
      lanes.add(program.lane());
      program.previousRun().ifPresent(run -> lanes.add(run.lane()));
      for (Deployment earlier : program.earlierWithMoves()) {
        earlier.runs().forEach(run -> lanes.add(run.lane()));
      }
    }
    return lanes;
  }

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
    // To depots and twins, a run that is never evaluated is like a stranded one: it reads no fact.
    own.replaceAll(
        (_, run) ->
            run.options().suspension().isPresent() ? run.withSince(Deployment.STRANDED) : run);
    return PagedMap.of(own);
  }
}
