package dev.tallymark.node.fleet;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The changes that concern a site's status: its clock, its being switched off, or its loss. */
final class SiteChanges {
  private SiteChanges() {}

  static Transition reportOldCopy(Fleet fleet, Change.ReportOldCopy report) {
    Site site = fleet.sites().get(report.depot());
    if (site == null || site.status().lacks().isPresent()) {
      return Transition.unchanged(fleet, site != null);
    }
    return with(fleet, site, site.status().lacking(Optional.of(report.lacks())));
  }

  static Transition clearOldCopy(Fleet fleet, Change.ClearOldCopy clear) {
    Site site = fleet.sites().get(clear.depot());
    if (site == null || !site.status().lacks().equals(Optional.of(clear.found()))) {
      return Transition.unchanged(fleet, site != null && site.status().lacks().isEmpty());
    }
    return with(fleet, site, site.status().lacking(Optional.empty()));
  }

  static Transition closeAhead(Fleet fleet, Change.CloseAhead close) {
    Site site = fleet.sites().get(close.depot());
    long position = close.log().end().position();
    if (site == null
        || site.isWrittenOff()
        || site.status()
            .closedAhead()
            .filter(held -> held.end().position() >= position)
            .isPresent()) {
      return Transition.unchanged(fleet, site != null);
    }
    return with(fleet, site, site.status().with(close.log()));
  }

  static Transition reportClock(Fleet fleet, Change.ReportClock report) {
    Site site = fleet.sites().get(report.depot());
    if (site == null
        || site.status()
            .clock()
            .filter(held -> held.revision() >= report.clock().revision())
            .isPresent()) {
      return Transition.unchanged(fleet, site != null);
    }
    return with(fleet, site, site.status().with(report.clock()));
  }

  static Transition reportCloses(Fleet fleet, Change.ReportCloses report) {
    if (!(fleet.sites().get(report.depot()) instanceof Site site)) {
      return Transition.unchanged(fleet, false);
    }
    SiteCloses both = site.status().closes().and(report.closes());
    return both.equals(site.status().closes())
        ? Transition.unchanged(fleet, true)
        : with(fleet, site, site.status().with(both));
  }

  static Transition reportPause(Fleet fleet, Change.ReportPause report) {
    if (!(fleet.sites().get(report.depot()) instanceof Site site)) {
      return Transition.unchanged(fleet, false);
    }
    return site.status().pause().map(report.pause()::follows).orElse(true)
        ? with(fleet, site, site.status().with(report.pause()))
        : Transition.unchanged(fleet, true);
  }

  static Transition note(Fleet fleet, String depot, UnaryOperator<SiteHistory> edit) {
    if (!(fleet.sites().get(depot) instanceof Site site)) {
      return Transition.unchanged(fleet, false);
    }
    SiteHistory next = edit.apply(site.status().history());
    return next.equals(site.status().history())
        ? Transition.unchanged(fleet, true)
        : with(fleet, site, site.status().with(next));
  }

  static Transition offerJoin(Fleet fleet, Change.OfferJoin made) {
    return fleet.sites().get(made.depot()) instanceof Site site && site.joinedAt().isEmpty()
        ? note(fleet, made.depot(), history -> history.with(made.offer()))
        : Transition.unchanged(fleet, false);
  }

  static Transition reportTail(Fleet fleet, Change.ReportTail report) {
    if (!(fleet.sites().get(report.depot()) instanceof Site site) || report.tail().isOversized()) {
      return Transition.unchanged(fleet, false);
    }
    return report.tail().end() > site.status().tail().end()
        ? with(fleet, site, site.status().with(report.tail()))
        : Transition.unchanged(fleet, true);
  }

  static Transition writeOff(Fleet fleet, Change.WriteOffSite change) {
    Site site = fleet.sites().get(change.depot());
    if (site == null || site.joinedAt().isEmpty() || site.isWrittenOff() || site.isOffice()) {
      return Transition.unchanged(fleet, site != null && site.isWrittenOff());
    }
    var begun =
        new WriteOff(
            change.reason(),
            change.by(),
            fleet.version() + 1,
            List.of(),
            false,
            new TreeMap<>(),
            new TreeMap<>(),
            change.unknownPast(),
            site.isOpen() && fleet.sites().values().stream().filter(Site::isOpen).count() == 1);
    return with(fleet, site, site.status().with(begun));
  }

  static Transition chooseTwin(Fleet fleet, Change.ChooseTwin change) {
    WrittenOffSites lost = WrittenOffSites.of(fleet);
    WriteOff.Choice choice = change.choice();
    WriteOff last = lost.newest().filter(one -> one.round() == change.round()).orElse(null);
    if (last == null
        || choice.shard() >= fleet.shardsOf(choice.lane().generation()).size()
        || !change.survived().keySet().containsAll(lost.depots())
        || last.chosen(choice.lane(), choice.shard()).isPresent()) {
      return Transition.unchanged(fleet, last != null && last.choices().contains(choice));
    }
    List<WriteOff.Choice> choices =
        Stream.concat(last.choices().stream(), Stream.of(choice)).toList();
    boolean ended = last.inRound(last.round(), choices).hasEnded(fleet.everyShard());
    return withEach(
        fleet,
        (depot, held) ->
            (held.round() == last.round() ? held.inRound(held.round(), choices) : held)
                .notingLostDisks(fleet)
                .given(choice.lane(), requireNonNull(change.survived().get(depot)), ended));
  }

  static Transition chooseAgain(Fleet fleet, Change.ChooseAgain change) {
    if (WrittenOffSites.of(fleet)
        .newest()
        .filter(last -> last.round() == change.round())
        .isEmpty()) {
      return Transition.unchanged(fleet, true);
    }
    return withEach(
        fleet,
        (_, held) ->
            held.round() == change.round() ? held.inRound(fleet.version() + 1, List.of()) : held);
  }

  private static Transition withEach(Fleet fleet, BiFunction<String, WriteOff, WriteOff> change) {
    var sites = new TreeMap<>(fleet.sites());
    for (Site site : WrittenOffSites.of(fleet).sites()) {
      sites.put(
          site.depot(),
          site.with(
              site.status().with(change.apply(site.depot(), WrittenOffSites.writeOffOf(site)))));
    }
    return Transition.withSites(fleet, Collections.unmodifiableSortedMap(sites), fleet.tokens());
  }

  private static Transition with(Fleet fleet, Site site, SiteStatus status) {
    return Transition.withSite(fleet, site.with(status), fleet.tokens());
  }
}
