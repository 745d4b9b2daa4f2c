package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * What the catalog keeps of a program's versions. The program's own run is that of the newest.
 *
 * @param tenure of that run
 * @param stored the versions, oldest first, or none if it has had only a plain first one. A source
 *     is empty where the next version has the same, and in the last.
 * @param earlier the runs of earlier versions that still owe answers, in the order of their tenures
 * @param tablesKnown how many tables of static relations the catalog had when they were planned
 */
public record Versions(
    Tenure tenure, List<ProgramVersion> stored, List<PreviousRun> earlier, int tablesKnown) {
  public static final Versions NONE = ofRun(Tenure.FIRST);

  /** Stands for a source that really is empty. No program can be written like this. */
  private static final String EMPTY_SOURCE = "\0";

  /** For a single run. */
  public static Versions ofRun(Tenure tenure) {
    return new Versions(tenure, List.of(), List.of(), 0);
  }

  /** {@code runs} are in the order of their tenures, so the newest version's is last. */
  static Versions of(List<ProgramVersion> history, List<Deployment> runs, int tablesKnown) {

    var stored = new ArrayList<ProgramVersion>();
    for (int i = 0; i < history.size(); i++) {
      ProgramVersion version = history.get(i);
      boolean same =
          i + 1 == history.size() || history.get(i + 1).source().equals(version.source());
      String source = version.source().isEmpty() ? EMPTY_SOURCE : version.source();
      stored.add(version.withSource(same ? "" : source));
    }
    List<PreviousRun> earlier =
        runs.subList(0, runs.size() - 1).stream().map(PreviousRun::of).toList();
    return new Versions(runs.getLast().tenure(), List.copyOf(stored), earlier, tablesKnown);
  }

  /** The stored versions, each with its source. */
  List<ProgramVersion> withSources(String newestSource) {
    var versions = new ArrayList<ProgramVersion>();
    String source = newestSource;
    for (ProgramVersion version : stored.reversed()) {
      source = version.source().isEmpty() ? source : textOf(version);
      versions.add(version.withSource(source));
    }
    return versions.reversed();
  }

  String sourceOf(int version, String newestSource) {
    for (ProgramVersion one : stored) {
      if (one.number() >= version && !one.source().isEmpty()) {
        return textOf(one);
      }
    }
    return newestSource;
  }

  private static String textOf(ProgramVersion stored) {
    return stored.source().equals(EMPTY_SOURCE) ? "" : stored.source();
  }

  /** The stored versions that are older than any which still runs. */
  List<ProgramVersion> ended() {
    int oldestRunning = tenure.version();
    for (PreviousRun run : earlier) {
      oldestRunning = Math.min(oldestRunning, run.options().versions().tenure().version());
    }
    int count = 0;
    while (count < stored.size() && stored.get(count).number() < oldestRunning) {
      count++;
    }
    return stored.subList(0, count);
  }

  /** Forgets that many of the versions that have ended. */
  Versions withoutOldest(int count) {
    return new Versions(
        tenure, List.copyOf(stored.subList(count, stored.size())), earlier, tablesKnown);
  }

  Versions withEarlier(List<PreviousRun> runs) {
    return new Versions(tenure, stored, runs, tablesKnown);
  }

  Versions mapPlans(UnaryOperator<StoredPlan> change) {
    return earlier.isEmpty()
        ? this
        : withEarlier(earlier.stream().map(run -> run.mapPlans(change)).toList());
  }

  /** About how many characters of the catalog the list of versions takes. */
  long size() {
    return stored.stream().mapToLong(Versions::sizeOf).sum();
  }

  /** The part of that which versions take that have ended. */
  long endedSize() {
    return ended().stream().mapToLong(Versions::sizeOf).sum();
  }

  static long sizeOf(ProgramVersion stored) {
    return stored.source().length()
        + stored.author().length()
        + 10L * (1 + stored.tables().size())
        + stored.handover().dividedAt().keySet().stream()
            .mapToLong(output -> 10L + output.length())
            .sum();
  }

  void write(Out out) {
    tenure.write(out);
    out.list(stored, ProgramVersion::write).list(earlier, PreviousRun::write).natural(tablesKnown);
  }

  static Versions read(In in) {
    return new Versions(
        Tenure.read(in),
        List.copyOf(in.list(ProgramVersion::read)),
        List.copyOf(in.list(one -> PreviousRun.read(one, true))),
        in.index());
  }

  /** A run has no runs of its own, so no input can nest them deeply. */
  static Versions readOfRun(In in) {
    return ofRun(Tenure.read(in));
  }
}
