package dev.tallymark.tally;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.HeardCloses;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.fleet.Vouchers;
import dev.tallymark.node.fleet.WriteOff;
import dev.tallymark.node.fleet.WrittenOffSites;
import dev.tallymark.tally.twin.SharedPoints;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Speaks for the sites that are written off, when a depot is to join. Answers may have relied on
 * their closes to know that it had not, and only the tally nodes can still say how far (I7).
 *
 * <p>If the last open depot is among them, the word of all tally nodes admits its successor.
 */
final class LostSitesVoucher {
  private static final long REPEAT_MILLIS = 500;

  private final String node;
  private final Catalog catalog;
  private final SharedPoints heard;
  private final LongPredicate twinsHaveFollowed;
  private final Alarm again;

  /** {@code twinsHaveFollowed} says whether all of this node's have taken a catalog version. */
  LostSitesVoucher(
      Host host, Catalog catalog, SharedPoints heard, LongPredicate twinsHaveFollowed) {
    node = host.name();
    this.catalog = catalog;
    this.heard = heard;
    this.twinsHaveFollowed = twinsHaveFollowed;
    again = new Alarm(host.clock(), this::vouch);
  }

  void start() {
    catalog.watch(_ -> vouchSoon());
    vouchSoon();
  }

  private void vouchSoon() {
    if (!newcomers(catalog.current()).isEmpty()) {
      again.within(REPEAT_MILLIS);
    }
  }

  private void vouch() {
    Fleet fleet = catalog.current();
    WrittenOffSites lost = WrittenOffSites.of(fleet);
    // Until then a twin may still hear a site that was only cut off.
    if (lost.newest().orElse(null) instanceof WriteOff last
        && twinsHaveFollowed.test(last.round())) {
      for (Site newcomer : newcomers(fleet)) {
        var closes = new Vouchers.OfLostSites(lost.sites().size(), lostCloses(newcomer, fleet));
        catalog.propose(
            vouchersOf(newcomer).haveHeardFrom(node, fleet)
                ? new Change.AdmitSuccessor(newcomer.depot())
                : new Change.VouchForLostSites(newcomer.depot(), node, closes),
            _ -> {});
      }
    }
    vouchSoon();
  }

  /** A depot that the catalog has lost is covered too, since it may have been the successor. */
  private HeardCloses lostCloses(Site newcomer, Fleet fleet) {
    HeardCloses all = HeardCloses.NONE;
    for (String depot : heard.depots()) {
      Site site = fleet.sites().get(depot);
      HeardCloses closes = heard.closesOf(depot);
      if (site == null || site.joinedAt().isEmpty() || site.awaitsSuccessor()) {
        all = depot.equals(newcomer.depot()) ? all : all.and(closes);
      } else if (site.isWrittenOff()) {
        // Another depot was open after it, and had to end a stream too.
        all = all.and(HeardCloses.of(closes.horizon(), List.of()));
      }
    }
    return all;
  }

  /** Those for which this node has something to propose. */
  private List<Site> newcomers(Fleet fleet) {
    WrittenOffSites lost = WrittenOffSites.of(fleet);
    boolean needsSuccessor = lost.awaitingSuccessor().isPresent();
    return fleet.sites().values().stream()
        .filter(site -> site.joinedAt().isEmpty() && !lost.sites().isEmpty())
        .filter(
            site ->
                vouchersOf(site).haveHeardFrom(node, fleet)
                    ? needsSuccessor && vouchersOf(site).ofLostSites(fleet).isPresent()
                    : needsSuccessor || !vouchersOf(site).depots().isEmpty())
        .toList();
  }

  private static Vouchers vouchersOf(Site newcomer) {
    return newcomer.status().history().vouchers();
  }
}
