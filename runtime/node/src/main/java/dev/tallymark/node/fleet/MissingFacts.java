package dev.tallymark.node.fleet;

import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.node.Permit;
import dev.tallymark.seal.Time;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Facts that a new run would read, and that no depot can send: they have expired, or their site is
 * written off. Every new run passes this check, since it would take them for absent (I8).
 *
 * @param through none of them has a later clock
 * @param writtenOff the sites that had them. Empty if they have expired.
 */
public record MissingFacts(long through, List<String> writtenOff) {
  public static final String ADVICE_ON_WRITE_OFF =
      "Give a later `start`, or give a `since` to go without those facts. Answers that need them are then labeled, and may be untrue.";

  /** For a run of the program with this origin that reads the facts from {@code since} on. */
  public static Optional<MissingFacts> ofRun(Fleet fleet, long origin, long since) {
    // A program that was added after a write-off has been accepted without those facts.
    return find(fleet, origin, since, writeOff -> origin <= writeOff.lastProgram());
  }

  /** For a run that a change begins. It may look further back than its program was accepted for. */
  public static Optional<MissingFacts> ofChange(Fleet fleet, Deployment program, long since) {
    return program.requestedStart().since().isPresent()
        ? ofRun(fleet, program.origin(), since)
        : find(fleet, program.origin(), since, _ -> true);
  }

  /** The clock from which such runs have all facts. */
  public static long firstKept(Fleet fleet, Deployment program) {
    return ofChange(fleet, program, Time.NEVER)
        .map(missing -> Math.clamp(missing.through, -LookBack.LAST_CLOCK, LookBack.LAST_CLOCK) + 1)
        .orElse(Time.NEVER);
  }

  /** For a run that is to be evaluated again as it is. */
  public static Optional<MissingFacts> ofRun(Fleet fleet, Deployment run) {
    return ofRun(fleet, run.origin(), run.since(), run.firstRead());
  }

  /** For one that reads references too. A {@link PurgedRead} counts as one of expired facts. */
  public static Optional<MissingFacts> ofRun(Fleet fleet, long origin, long since, long firstRead) {
    return ofRun(fleet, origin, since)
        .or(
            () ->
                PurgedRead.of(fleet, firstRead)
                    .map(it -> new MissingFacts(it.through(), List.of())));
  }

  /** For a new program or a question. By giving a {@code since}, its caller accepts a write-off. */
  public static Optional<MissingFacts> ofNewProgram(Fleet fleet, Change.AddProgram program) {
    return ofNewProgram(fleet, program.since(), program.startPoint());
  }

  /** The same for one that reads the facts from {@code firstRead} on. */
  public static Optional<MissingFacts> ofNewProgram(Fleet fleet, long firstRead, StartPoint start) {
    return find(fleet, fleet.version() + 1, firstRead, _ -> start.since().isEmpty());
  }

  private static Optional<MissingFacts> find(
      Fleet fleet, long origin, long since, Predicate<WriteOff> counts) {
    List<Site> lost =
        WrittenOffSites.of(fleet).sites().stream()
            .filter(site -> counts.test(WrittenOffSites.writeOffOf(site)))
            .filter(site -> since <= lostThrough(site, origin))
            .filter(site -> lostThrough(site, origin) != Time.NEVER || mayHaveServed(site, fleet))
            .toList();
    long through =
        lost.stream().mapToLong(site -> lostThrough(site, origin)).max().orElse(Time.NEVER);
    Retention retention = fleet.retention();
    if (!retention.hasAllSince(since) && retention.expiredThrough() >= through) {
      return Optional.of(new MissingFacts(retention.expiredThrough(), List.of()));
    }
    return lost.isEmpty()
        ? Optional.empty()
        : Optional.of(new MissingFacts(through, lost.stream().map(Site::depot).toList()));
  }

  /** A site takes no fact until the catalog has its log, but the catalog may have forgotten. */
  private static boolean mayHaveServed(Site site, Fleet fleet) {
    return site.log().isPresent() || !site.mayBeginLog(Permit.FOUNDING, fleet);
  }

  private static long lostThrough(Site site, long origin) {
    return WrittenOffSites.writeOffOf(site).latestFactFor(origin, site.status());
  }

  public boolean areWrittenOff() {
    return !writtenOff.isEmpty();
  }

  /** What follows "Facts " in a refusal. */
  public String describe() {
    return areWrittenOff()
        ? "of %s%s are written off"
            .formatted(
                String.join(" and ", writtenOff),
                through == Time.NEVER ? "" : " with a clock up to " + Instant.ofEpochMilli(through))
        : "with a clock up to " + Instant.ofEpochMilli(through) + " have expired";
  }

  /** What follows "reads " in a refusal. */
  public static String describeRead(long firstRead) {
    return firstRead == Time.NEVER ? "all facts" : "those from " + Instant.ofEpochMilli(firstRead);
  }
}
