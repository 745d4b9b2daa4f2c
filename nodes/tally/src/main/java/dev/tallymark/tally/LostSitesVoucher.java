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
      var closes =
          new Vouchers.OfLostSites(
              lost.sites().size(),
              lost.depots().stream()
                  .map(heard::closesOf)
                  .reduce(HeardCloses.NONE, HeardCloses::and));
      for (Site newcomer : newcomers(fleet)) {
        catalog.propose(new Change.VouchForLostSites(newcomer.depot(), node, closes), _ -> {});
      }
    }
    vouchSoon();
  }

  /** Those that may lack this node's word. */
  private List<Site> newcomers(Fleet fleet) {
    return fleet.sites().values().stream()
        .filter(site -> !site.status().history().vouchers().depots().isEmpty())
        .filter(site -> !site.status().history().vouchers().haveHeardFrom(node, fleet))
        .filter(_ -> !WrittenOffSites.of(fleet).sites().isEmpty())
        .toList();
  }
}
