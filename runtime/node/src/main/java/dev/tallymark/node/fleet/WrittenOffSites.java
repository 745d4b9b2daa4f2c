package dev.tallymark.node.fleet;

import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** The sites of one version of the catalog that are written off, or about to be. */
public record WrittenOffSites(List<Site> sites, List<PlacedShard> shards) {
  public static final WrittenOffSites NONE = new WrittenOffSites(List.of(), List.of());

  public static WrittenOffSites of(Fleet fleet) {
    List<Site> lost = fleet.sites().values().stream().filter(Site::isWrittenOff).toList();
    return lost.isEmpty() ? NONE : new WrittenOffSites(lost, fleet.everyShard());
  }

  public List<String> depots() {
    return sites.stream().map(Site::depot).toList();
  }

  public WrittenOffSites without(List<String> depots) {
    return new WrittenOffSites(
        sites.stream().filter(site -> !depots.contains(site.depot())).toList(), shards);
  }

  /** Those that count as closed for ever, once their round has ended. */
  public List<String> closing() {
    return sites.stream().filter(site -> !site.awaitsSuccessor()).map(Site::depot).toList();
  }

  public Optional<Site> awaitingSuccessor() {
    return sites.stream().filter(Site::awaitsSuccessor).findFirst();
  }

  /** The one that has the fleet's newest round. */
  public Optional<WriteOff> newest() {
    return sites.stream()
        .map(WrittenOffSites::writeOffOf)
        .max(Comparator.comparingLong(WriteOff::round));
  }

  /** Whether that round, or a later one, is the newest and has ended. */
  public boolean haveEnded(long round) {
    return round == 0
        || newest().filter(last -> last.round() >= round && last.hasEnded(shards)).isPresent();
  }

  /** Whether a round has begun and not ended. */
  public boolean isUnderWay() {
    return newest().filter(last -> !last.hasEnded(shards)).isPresent();
  }

  /** The sites whose facts this run has had, and has lost with both twins of a shard. */
  public List<String> forgottenBy(Deployment run) {
    return sites.stream()
        .filter(site -> writeOffOf(site).isForgottenBy(run))
        .filter(site -> run.since() <= writeOffOf(site).latestFactFor(run.origin(), site.status()))
        .map(Site::depot)
        .toList();
  }

  /**
   * The sites whose facts this run reads, and that were lost before it had as much of them as the
   * run that it follows. It began while they were silent.
   *
   * @param sealed by depot, the latest close that the run has been sealed
   * @param usual the same for the rest of its lane
   * @param hasNothing whether the run has been sealed none of the depot's log
   */
  public List<String> missedBy(
      Deployment run,
      ToLongFunction<String> sealed,
      ToLongFunction<String> usual,
      Predicate<String> hasNothing) {
    long begins = run.isCatchUp() ? run.startPoint().scope().until() : run.startPoint().start();
    var missed = new ArrayList<String>();
    for (Site site : sites) {
      WriteOff lost = writeOffOf(site);
      long ofLane = usual.applyAsLong(site.depot());
      long heard = ofLane == Time.NEVER ? lost.lostThroughFor(run.origin()) : ofLane;
      boolean hasLess =
          sealed.applyAsLong(site.depot()) < Math.min(heard, Math.max(begins, Time.NEVER + 1))
              || (lost.newestFact() != Time.NEVER && hasNothing.test(site.depot()));
      if (run.id() != run.origin()
          && run.origin() <= lost.lastProgram()
          && run.since() <= lost.latestFactFor(run.origin(), site.status())
          && hasLess) {
        missed.add(site.depot());
      }
    }
    return missed;
  }

  /** The sites from which the need asks more than the program had been sealed. */
  public List<String> namedBy(Need need, Lane lane, long program) {
    return sites.stream()
        .filter(site -> writeOffOf(site).holds())
        .filter(site -> need.parts().stream().anyMatch(part -> passes(part, site, lane, program)))
        .map(Site::depot)
        .toList();
  }

  private static boolean passes(Need.Part part, Site site, Lane lane, long program) {
    long sealed =
        writeOffOf(site).survived().get(lane) instanceof SurvivingCloses survival
            ? survival.of(program, part.stream())
            : Time.NEVER;
    return part.depots().includes(Depots.named(List.of(site.depot())))
        && part.through() > Math.max(sealed, site.joinedAt().orElse(Time.NEVER));
  }

  static WriteOff writeOffOf(Site site) {
    return site.status().writeOff().orElseThrow();
  }
}
