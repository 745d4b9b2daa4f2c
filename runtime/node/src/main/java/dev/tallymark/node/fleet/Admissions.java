package dev.tallymark.node.fleet;

import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** The changes by which a new depot joins, above every time that an answer has relied on (I7). */
final class Admissions {
  private Admissions() {}

  static Transition vouch(Fleet fleet, Change.Vouch vouch) {
    return note(fleet, vouch.depot(), all -> all.withDepot(vouch.sponsor(), vouch.at()));
  }

  static Transition vouch(Fleet fleet, Change.VouchForLostSites vouch) {
    return note(fleet, vouch.depot(), all -> all.withTally(vouch.node(), vouch.heard()));
  }

  private static Transition note(Fleet fleet, String newcomer, UnaryOperator<Vouchers> edit) {
    return fleet.sites().get(newcomer) instanceof Site site && site.joinedAt().isEmpty()
        ? SiteChanges.note(fleet, newcomer, history -> history.with(edit.apply(history.vouchers())))
        : Transition.unchanged(fleet, false);
  }

  static Transition admit(Fleet fleet, Change.Admit admit) {
    Site site = fleet.sites().get(admit.depot());
    if (site == null || site.joinedAt().isPresent()) {
      return Transition.unchanged(
          fleet, site != null && site.joinedAt().equals(OptionalLong.of(admit.joinedAt())));
    }
    // Twins may have passed that time by now, with no news of the newcomer from the lost site (I7).
    if (fleet.sites().get(admit.sponsor()) instanceof Site sponsor && sponsor.isWrittenOff()) {
      return Transition.unchanged(fleet, false);
    }
    OptionalLong vouched =
        admit.quorum().equals(JoinQuorum.NONE)
            ? OptionalLong.of(Time.NEVER)
            : vouchedThrough(fleet, site.status().history().vouchers(), admit.quorum());
    if (vouched.isEmpty()) {
      return Transition.unchanged(fleet, false);
    }
    SiteStatus status = site.status().with(SiteCloses.unreported(admit.endedStreams()));
    if (site.standingOffer(fleet).orElse(null)
        instanceof JoinOffer(String carrier, long through, List<Integer> endedThere)) {
      List<Integer> byBoth = admit.endedStreams().stream().filter(endedThere::contains).toList();
      List<Integer> bySponsorAlone =
          admit.endedStreams().stream().filter(stream -> !byBoth.contains(stream)).toList();
      var taken = new JoinOffer(carrier, through, bySponsorAlone);
      status = status.with(SiteCloses.unreported(byBoth)).with(status.history().with(taken));
    } else {
      status = status.with(status.history().withoutOffer());
    }
    long at = Math.max(admit.joinedAt(), vouched.getAsLong());
    return Transition.withSite(fleet, admitted(site.with(status), at), fleet.tokens());
  }

  static Transition admit(Fleet fleet, Change.AdmitSuccessor admit) {
    Site site = fleet.sites().get(admit.depot());
    if (site == null
        || site.joinedAt().isPresent()
        || !(WrittenOffSites.of(fleet).awaitingSuccessor().orElse(null) instanceof Site last)
        || !(site.status().history().vouchers().ofLostSites(fleet).orElse(null)
            instanceof HeardCloses heard)
        || heard.hasLeft()
        || isForgotten(last, heard)) {
      return Transition.unchanged(fleet, site != null && site.joinedAt().isPresent());
    }
    long at = Time.NEVER;
    for (Site gone : fleet.depots()) {
      if (gone.joinedAt().isPresent()) {
        if (!(lastClose(gone, Optional.of(heard)).orElse(null) instanceof Long close)) {
          return Transition.unchanged(fleet, false);
        }
        at = Math.max(at, close);
      }
    }
    SiteCloses ends =
        SiteCloses.unreported(heard.endedStreams())
            .and(SiteCloses.unreported(last.status().closes().endedStreams()));
    SiteStatus status = site.status().with(ends).with(site.status().history().withoutOffer());
    var sites = new TreeMap<>(fleet.sites());
    sites.put(site.depot(), admitted(site.with(status), at));
    sites.put(
        last.depot(), last.with(last.status().with(WrittenOffSites.writeOffOf(last).succeeded())));
    return Transition.withSites(fleet, Collections.unmodifiableSortedMap(sites), fleet.tokens());
  }

  /** Whether the closes that subscribers were told of went with all the tally nodes' disks. */
  private static boolean isForgotten(Site lost, HeardCloses heard) {
    return WrittenOffSites.writeOffOf(lost).unknownPast().stream()
        .anyMatch(past -> past.followsLostDisks() && heard.horizon() <= past.joinedAt());
  }

  private static Site admitted(Site site, long at) {
    SiteStatus status = site.status().with(site.status().history().with(Vouchers.NONE));
    return site.with(site.log(), OptionalLong.of(at)).with(status);
  }

  /** The earliest time that is above the closes of a whole quorum, if there is one. */
  private static OptionalLong vouchedThrough(Fleet fleet, Vouchers vouchers, JoinQuorum quorum) {
    var ofSponsors = new ArrayList<Long>();
    var ofTheGone = new ArrayList<Long>();
    Optional<HeardCloses> lost = vouchers.ofLostSites(fleet);
    for (Site site : fleet.depots()) {
      if (vouchers.depots().get(site.depot()) instanceof Long at && !site.isWrittenOff()) {
        ofSponsors.add(at);
      } else {
        lastClose(site, lost).ifPresent(ofTheGone::add);
      }
    }
    Collections.sort(ofSponsors);
    if (ofSponsors.size() >= quorum.sponsors()) {
      return OptionalLong.of(ofSponsors.get(quorum.sponsors() - 1));
    }
    ofTheGone.addAll(ofSponsors);
    return ofTheGone.size() >= quorum.depots()
        ? OptionalLong.of(Collections.max(ofTheGone))
        : OptionalLong.empty();
  }

  /** The greatest finite close that a twin has had, or can still get, of a depot that has gone. */
  private static Optional<Long> lastClose(Site site, Optional<HeardCloses> lost) {
    Optional<ClosedAhead> log = site.status().closedAhead();
    if (!(site.status().writeOff().orElse(null) instanceof WriteOff writeOff)) {
      return log.filter(end -> end.through() == Time.FOR_EVER).map(ClosedAhead::horizon);
    }
    long known =
        Math.max(
            Math.max(
                site.joinedAt().orElseThrow(), log.map(ClosedAhead::horizon).orElse(Time.NEVER)),
            writeOff
                .unknownPast()
                .filter(past -> past.followsLostDisks() && past.through() != Time.FOR_EVER)
                .map(UnknownPast::through)
                .orElse(Time.NEVER));
    return lost.map(heard -> Math.max(known, heard.horizon()));
  }
}
