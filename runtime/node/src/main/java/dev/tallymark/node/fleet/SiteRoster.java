package dev.tallymark.node.fleet;

import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongFunction;

/**
 * The sites that speak to a node, and the one way in which their closes become a {@link Cut}: the
 * office has a say only in the references, and the depots only in all else.
 */
public final class SiteRoster {
  /** The closes of a stream, by position among the {@link #sites}. */
  public interface Rows {
    long[] of(int stream);
  }

  private final Roster sites;
  private final Roster depots;

  /** The office's position among the sites, or -1. */
  private final int office;

  /** {@code hasOffice} says whether the site of that name is the office. */
  public SiteRoster(Collection<String> names, boolean hasOffice, Schema schema) {
    sites = new Roster(names);
    office = hasOffice ? sites.indexOf(Reference.OFFICE) : -1;
    depots =
        new Roster(
            names.stream().filter(name -> !isOffice(name)).toList(), schema.referenceStreams());
  }

  public static SiteRoster of(Collection<Site> sites, Schema schema) {
    return new SiteRoster(
        sites.stream().map(Site::depot).toList(), sites.stream().anyMatch(Site::isOffice), schema);
  }

  public Roster sites() {
    return sites;
  }

  /** That of its cuts. */
  public Roster depots() {
    return depots;
  }

  public boolean isOffice(String site) {
    return office >= 0 && site.equals(Reference.OFFICE);
  }

  /** Whether the site can have facts of the stream. If not, its closes of it mean nothing. */
  public boolean holds(String site, int stream) {
    return isOffice(site) == depots.isReference(stream);
  }

  /** {@code horizons} gives a site's greatest finite close by its position. */
  public Cut cut(int streams, IntToLongFunction horizons, Rows closes) {
    long horizon = Time.NEVER;
    for (int site = 0; site < sites.size(); site++) {
      horizon = site == office ? horizon : Math.max(horizon, horizons.applyAsLong(site));
    }
    long[][] rows = new long[streams][];
    Arrays.setAll(rows, stream -> ofDepots(stream, closes.of(stream)));
    return new Cut(depots, horizon, rows);
  }

  /** The same from what is known of each site by name. */
  public Cut cutByName(
      int streams, ToLongFunction<String> horizons, Function<String, IntToLongFunction> closes) {
    List<IntToLongFunction> bySite = sites.names().stream().map(closes).toList();
    return cut(
        streams,
        (int site) -> horizons.applyAsLong(sites.names().get(site)),
        (int stream) -> bySite.stream().mapToLong(site -> site.applyAsLong(stream)).toArray());
  }

  private long[] ofDepots(int stream, long[] bySite) {
    if (office < 0 && !depots.isReference(stream)) {
      return bySite;
    }
    long[] row = new long[depots.size()];
    if (depots.isReference(stream)) {
      Arrays.fill(row, office < 0 ? Time.NEVER : bySite[office]);
    } else {
      System.arraycopy(bySite, 0, row, 0, office);
      System.arraycopy(bySite, office + 1, row, office, row.length - office);
    }
    return row;
  }
}
