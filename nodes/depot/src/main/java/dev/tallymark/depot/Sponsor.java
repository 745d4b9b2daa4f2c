package dev.tallymark.depot;

import static java.util.Objects.requireNonNull;

import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.pair.Lead;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.ClosedAhead;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.JoinOffer;
import dev.tallymark.node.fleet.JoinQuorum;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.fleet.SiteCounts;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Carries the news of new depots in this depot's log, and then has the catalog admit them (I7).
 *
 * <p>An answer that knows nothing of the newcomer has seen none of the sponsor's closes after the
 * news, so it relied on no time above {@code at}, and the newcomer will have no facts up to there.
 * That holds for each sponsor alone, so it does not matter which of several the catalog hears.
 *
 * <p>A depot that has promised a {@link JoinQuorum} first waits until others have vouched in the
 * same way. An answer can then pass a few silent depots, since those could have admitted nobody.
 */
final class Sponsor {
  private static final long TURN_MILLIS = 1000;
  private static final long FAR_AHEAD_DELAY_MILLIS = 15 * TURN_MILLIS;

  /** A close that is further ahead of the time of day may well have a wrong year. */
  private static final long FAR_AHEAD_MILLIS = TimeUnit.DAYS.toMillis(180);

  private static final int ANY_NUMBER = Integer.MAX_VALUE;

  private final String depot;
  private final Catalog catalog;
  private final Log log;
  private final Lead lead;
  private final TimeLimits limits;
  private final Set<String> underWay = new HashSet<>();

  Sponsor(String depot, Catalog catalog, Log log, Lead lead, TimeLimits limits) {
    this.limits = limits;
    this.depot = depot;
    this.catalog = catalog;
    this.log = log;
    this.lead = lead;
  }

  void lookForNewcomers() {
    if (SiteCounts.of(catalog.current()).newcomers() == 0) {
      return;
    }
    int rank = 0;
    var newcomers = new ArrayList<String>();
    for (Site site : catalog.current().sites().values()) {
      if (site.joinedAt().isEmpty()) {
        newcomers.add(site.depot());
      } else if (site.depot().compareTo(depot) < 0) {
        rank++;
      }
    }
    // The first quorum of depots tries at once. With each turn that passes, twice as many do.
    long delay =
        TURN_MILLIS
            * (Integer.SIZE
                - Integer.numberOfLeadingZeros(
                    rank / log.prefix(log.length()).quorum().sponsors()));
    // A newcomer takes no facts up to its sponsor's closes, so one that closed far ahead goes last.
    if (!newcomers.isEmpty() && hasClosedAhead()) {
      delay += FAR_AHEAD_DELAY_MILLIS;
    }
    for (String newcomer : newcomers) {
      if (!newcomer.equals(depot) && underWay.add(newcomer)) {
        lead.later(delay, () -> sponsor(newcomer));
      }
    }
  }

  private boolean hasClosedAhead() {
    long horizon = log.prefix(log.length()).horizon();
    Site own = requireNonNull(catalog.current().sites().get(depot));
    return horizon > lead.now() + FAR_AHEAD_MILLIS
        || (own.status().closedAhead().isPresent() && horizon > lead.now());
  }

  private void sponsor(String newcomer) {
    Site listed = catalog.current().sites().get(newcomer);
    if (listed == null || listed.joinedAt().isPresent()) {
      underWay.remove(newcomer); // the catalog may lose it, and then be given it again
      return;
    }
    CommittedLog.Prefix all = log.prefix(log.length());
    if (newsIn(all, newcomer).isEmpty()) {
      int ended = ClosesReporter.endedStreams(all.marks()).size();
      if (ended > 0 && ended == all.marks().size()) {
        return; // It has left, and no time is above its closes.
      }
      // It can at least make an offer for a depot that has ended more streams.
      boolean mayBegin =
          mayPassOnItsEnds(listed, ended)
              && !anotherOpensSooner(all.horizon(), ended)
              && isQuorumOpen(all.quorum());
      if (!mayBegin && !shouldSecond(listed, all)) {
        lead.later(TURN_MILLIS, () -> sponsor(newcomer));
        return;
      }
      lead.append(List.of(new Entry.Join(newcomer, all.horizon())));
    }
    lead.whenCommitted(() -> admit(newcomer));
  }

  /** The news holds up every answer that needs all depots, so it waits until the join can end. */
  private boolean isQuorumOpen(JoinQuorum quorum) {
    List<Site> open = catalog.current().sites().values().stream().filter(Site::isOpen).toList();
    return quorum.sponsors() == 1
        || open.stream().filter(site -> opensAt(site) <= lead.now()).count()
            >= Math.min(quorum.sponsors(), open.size());
  }

  /** Another depot has begun. One that has closed ahead joins in only if it is needed. */
  private boolean shouldSecond(Site newcomer, CommittedLog.Prefix all) {
    Site own = requireNonNull(catalog.current().sites().get(depot));
    return !vouchersOf(newcomer).isEmpty()
        && (opensAt(own) <= lead.now() || !isQuorumOpen(all.quorum()));
  }

  private static Set<String> vouchersOf(Site newcomer) {
    return newcomer.status().history().vouchers().depots().keySet();
  }

  private boolean mayPassOnItsEnds(Site newcomer, int streams) {
    return othersHaveEnded(streams) || newcomer.standingOffer(catalog.current()).isPresent();
  }

  /**
   * The newcomer begins with the streams closed for ever that its sponsor has closed so. That
   * cannot be undone, so a depot that has ended fewer is waited for, even if it is silent.
   */
  private boolean othersHaveEnded(int streams) {
    return others().allMatch(site -> site.status().closes().endedStreams().size() >= streams);
  }

  /**
   * A close ahead would pass to the newcomer for good. So a depot that opens sooner is waited for,
   * even if it is switched off, but not one that must itself wait for this one.
   */
  private boolean anotherOpensSooner(long horizon, int endedStreams) {
    long own = opensAt(requireNonNull(catalog.current().sites().get(depot)));
    // The catalog may have missed a close ahead. Under a wall clock no other goes so far.
    long opens = limits.followsTimeOfDay() && horizon > limits.latestClose() ? horizon : own;
    return others()
        .filter(Site::isOpen)
        .filter(site -> site.status().closes().endedStreams().size() <= endedStreams)
        .anyMatch(site -> Math.max(opensAt(site), lead.now()) < opens);
  }

  private static long opensAt(Site site) {
    return site.status().closedAhead().map(ClosedAhead::horizon).orElse(Time.NEVER);
  }

  private Stream<Site> others() {
    return catalog.current().sites().values().stream()
        .filter(site -> site.joinedAt().isPresent() && !site.isWrittenOff() && !site.isOffice())
        .filter(site -> !site.depot().equals(depot));
  }

  private static Optional<Entry.Join> newsIn(CommittedLog.Prefix prefix, String newcomer) {
    return prefix.joins().stream().filter(join -> join.depot().equals(newcomer)).findFirst();
  }

  /**
   * The shortest prefix that has the news. What was closed only later does not bind the newcomer.
   */
  private CommittedLog.Prefix throughNews(String newcomer) {
    long low = log.start();
    for (long high = log.length(); low < high; ) {
      long middle = (low + high) >>> 1;
      if (newsIn(log.prefix(middle), newcomer).isPresent()) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return log.prefix(low);
  }

  private void admit(String newcomer) {
    CommittedLog.Prefix told = throughNews(newcomer);
    long at = newsIn(told, newcomer).orElseThrow().at();
    Runnable again = () -> lead.later(TURN_MILLIS, () -> sponsor(newcomer));
    Fleet fleet = catalog.current();
    List<Integer> ended = ClosesReporter.endedStreams(told.marks());
    boolean leavesItToAnother = at > lead.now() && anotherOpensSooner(at, ANY_NUMBER);
    if (!(fleet.sites().get(newcomer) instanceof Site site) || site.joinedAt().isPresent()) {
      again.run();
    } else if ((told.quorum().sponsors() > 1 || !vouchersOf(site).isEmpty())
        && !vouchersOf(site).contains(depot)) {
      catalog.propose(
          new Change.Vouch(newcomer, depot, at),
          outcome ->
              lead.later(
                  outcome == Catalog.Outcome.CHANGED ? 0 : TURN_MILLIS, () -> sponsor(newcomer)));
    } else if (!vouchersOf(site).isEmpty() && !mayPassOnItsEnds(site, ended.size())) {
      again.run(); // It has only seconded.
    } else if (!leavesItToAnother) {
      catalog.propose(
          new Change.Admit(newcomer, at, depot, ended, told.quorum()), _ -> again.run());
    } else if (site.standingOffer(fleet).isEmpty()) {
      catalog.propose(
          new Change.OfferJoin(newcomer, new JoinOffer(depot, at, ended)), _ -> again.run());
    } else {
      again.run();
    }
  }
}
