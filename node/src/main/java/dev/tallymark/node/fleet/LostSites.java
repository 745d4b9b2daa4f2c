package dev.tallymark.node.fleet;

import java.util.Optional;

/** The changes that concern a site which has lost some or all of its log. */
final class LostSites {
  private LostSites() {}

  static Transition reportOldCopy(Fleet fleet, Change.ReportOldCopy report) {
    Site site = fleet.sites().get(report.depot());
    if (site == null || site.lacks().isPresent()) {
      return Transition.unchanged(fleet, site != null);
    }
    return Transition.withSite(fleet, site.lacking(Optional.of(report.lacks())), fleet.tokens());
  }

  static Transition clearOldCopy(Fleet fleet, Change.ClearOldCopy clear) {
    Site site = fleet.sites().get(clear.depot());
    if (site == null || !site.lacks().equals(Optional.of(clear.found()))) {
      return Transition.unchanged(fleet, site != null && site.lacks().isEmpty());
    }
    return Transition.withSite(fleet, site.lacking(Optional.empty()), fleet.tokens());
  }
}
