package dev.tallymark.node.fleet;

import java.util.List;

/**
 * Every owner asks for these at each change of the catalog, so they visit only the pages of sites
 * that have changed.
 *
 * @param joined the depots that have been admitted, which the office is not among
 * @param newcomers the sites that have yet to be
 */
public record SiteCounts(int joined, int open, int newcomers) {
  private static final PagedMap.Summary<Site, SiteCounts> OF_PAGE = SiteCounts::ofPage;

  public static SiteCounts of(Fleet fleet) {
    var all = new SiteCounts(0, 0, 0);
    for (SiteCounts page : PagedMap.of(fleet.sites()).summaries(OF_PAGE)) {
      all =
          new SiteCounts(
              all.joined + page.joined, all.open + page.open, all.newcomers + page.newcomers);
    }
    return all;
  }

  private static SiteCounts ofPage(List<Site> sites) {
    int joined = 0;
    int open = 0;
    int newcomers = 0;
    for (Site site : sites) {
      joined += site.joinedAt().isPresent() && !site.isOffice() ? 1 : 0;
      open += site.isOpen() ? 1 : 0;
      newcomers += site.joinedAt().isEmpty() ? 1 : 0;
    }
    return new SiteCounts(joined, open, newcomers);
  }
}
