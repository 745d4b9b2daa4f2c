package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * How a depot closes since its clock was last set. The depot's log decides that, and the catalog
 * has a copy for the tally nodes.
 *
 * @param revision counts the depot's settings
 * @param allowanceMillis empty under a manual clock
 */
public record ClosingClock(long revision, OptionalLong allowanceMillis) {
  /** What the catalog knows of a site, which may be only how the fleet was founded. */
  public static OptionalLong allowanceAt(Site site, Genesis genesis) {
    return site.status()
        .clock()
        .map(ClosingClock::allowanceMillis)
        .orElse(genesis.closeAllowanceMillis());
  }

  /**
   * The fleet's clock is that of most of its depots, and in a tie the one that it was founded with.
   * So a depot that is switched to load its history changes nothing, nor does one that is dead. One
   * that has left has no say.
   *
   * @return the median allowance, or nothing for a manual clock
   */
  public static OptionalLong allowanceOf(Fleet fleet, Genesis genesis) {
    return allowanceAmong(fleet.sites().values().stream(), genesis);
  }

  /** The fleet's clock, for a depot that joins. Those that have yet to begin have no say. */
  public static OptionalLong allowanceForNewcomer(Fleet fleet, Genesis genesis) {
    return allowanceAmong(
        fleet.sites().values().stream()
            .filter(
                site ->
                    site.status().clock().isPresent()
                        || genesis.fleet().sites().containsKey(site.depot())),
        genesis);
  }

  private static OptionalLong allowanceAmong(Stream<Site> voters, Genesis genesis) {
    List<Site> depots = voters.filter(site -> !site.isWrittenOff() && !site.isOffice()).toList();
    boolean isAnyOpen = depots.stream().anyMatch(site -> !site.hasLeft());
    List<Site> sites = depots.stream().filter(site -> !isAnyOpen || !site.hasLeft()).toList();
    long[] byWall =
        sites.stream()
            .flatMapToLong(site -> allowanceAt(site, genesis).stream())
            .sorted()
            .toArray();
    if (2 * byWall.length == sites.size()) {
      return genesis.closeAllowanceMillis();
    }
    return 2 * byWall.length > sites.size()
        ? OptionalLong.of(byWall[byWall.length / 2])
        : OptionalLong.empty();
  }

  public void write(Out out) {
    out.natural(revision).flag(allowanceMillis.isPresent());
    allowanceMillis.ifPresent(out::natural);
  }

  public static ClosingClock read(In in) {
    return new ClosingClock(
        in.natural(), in.flag() ? OptionalLong.of(in.natural()) : OptionalLong.empty());
  }
}
