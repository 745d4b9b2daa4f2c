package dev.tallymark.depot;

import static java.util.Objects.requireNonNull;

import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.pair.Lead;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Carries the news of new depots in this depot's log, and then has the catalog admit them (I7).
 *
 * <p>An answer that knows nothing of the newcomer has seen none of the sponsor's closes after the
 * news, so it relied on no time above {@code at}, and the newcomer will have no facts up to there.
 * That holds for each sponsor alone, so it does not matter which of several the catalog hears.
 */
final class Sponsor {
  private static final long TURN_MILLIS = 1000;
  private static final long FAR_AHEAD_DELAY_MILLIS = 15 * TURN_MILLIS;

  /** A close that is further ahead of the time of day may well have a wrong year. */
  private static final long FAR_AHEAD_MILLIS = TimeUnit.DAYS.toMillis(180);

  private final String depot;
  private final Catalog catalog;
  private final Log log;
  private final Lead lead;
  private final Set<String> underWay = new HashSet<>();

  Sponsor(String depot, Catalog catalog, Log log, Lead lead) {
    this.depot = depot;
    this.catalog = catalog;
    this.log = log;
    this.lead = lead;
  }

  void lookForNewcomers() {
    int rank = 0;
    var newcomers = new ArrayList<String>();
    for (Site site : catalog.current().sites().values()) {
      if (site.joinedAt().isEmpty()) {
        newcomers.add(site.depot());
      } else if (site.depot().compareTo(depot) < 0) {
        rank++;
      }
    }
    // The first depot tries at once. With each turn that passes, twice as many do.
    long delay = TURN_MILLIS * (Integer.SIZE - Integer.numberOfLeadingZeros(rank));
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
    if (requireNonNull(catalog.current().sites().get(newcomer)).joinedAt().isEmpty()) {
      news(newcomer).ifPresent(join -> lead.whenCommitted(() -> admit(join)));
    }
  }

  /** Empty if a stream is closed for ever, since no time is above that. */
  private Optional<Entry.Join> news(String newcomer) {
    CommittedLog.Prefix all = log.prefix(log.length());
    Optional<Entry.Join> told =
        all.joins().stream().filter(join -> join.depot().equals(newcomer)).findFirst();
    if (told.isPresent() || all.marks().stream().anyMatch(m -> m.through() == Time.FOR_EVER)) {
      return told;
    }
    var join = new Entry.Join(newcomer, all.horizon());
    lead.append(List.of(join));
    return Optional.of(join);
  }

  private void admit(Entry.Join join) {
    catalog.propose(
        new Change.Admit(join.depot(), join.at(), depot),
        _ -> lead.later(TURN_MILLIS, () -> sponsor(join.depot())));
  }
}
