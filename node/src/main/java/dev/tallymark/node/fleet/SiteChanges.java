package dev.tallymark.node.fleet;

import java.util.Optional;

/** The changes that concern a site which is switched off, or has lost some or all of its log. */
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
        || site.status()
            .closedAhead()
            .filter(held -> held.end().position() >= position)
            .isPresent()) {
      return Transition.unchanged(fleet, site != null);
    }
    return with(fleet, site, site.status().with(close.log()));
  }

  private static Transition with(Fleet fleet, Site site, SiteStatus status) {
    return Transition.withSite(fleet, site.with(status), fleet.tokens());
  }
}
