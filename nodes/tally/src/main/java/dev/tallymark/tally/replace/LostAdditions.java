package dev.tallymark.tally.replace;

import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.SchemaChanges;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.fleet.VersionGap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Keeps an addition to the schema from taking the number of one that the catalog has lost. A depot
 * that had the lost one holds its values where the new one's would be.
 */
public final class LostAdditions {
  private static final long ROUND_MILLIS = 250;
  private static final long PATIENCE_MILLIS = 1_500;

  /**
   * @param holders the nodes that have another addition under this number
   * @param unheard the depots that may have one, and must say first
   */
  public record Objections(List<String> holders, List<String> unheard) {
    public static final Objections NONE = new Objections(List.of(), List.of());
  }

  private final Catalog catalog;
  private final Witnesses witnesses;

  /** The digests that each node has told, so that not all sites need be up at once. */
  private Map<String, List<Long>> told = new HashMap<>();

  /** What the nodes have told holds for this revision and these gaps. */
  private int toldAtRevision;

  private List<Long> toldAtGaps = List.of();

  public LostAdditions(Catalog catalog, Witnesses witnesses) {
    this.catalog = catalog;
    this.witnesses = witnesses;
  }

  /** Calls back once, and at once if the catalog has never doubted that it has every change. */
  public void check(SchemaChanges next, Consumer<Objections> done) {
    Fleet fleet = catalog.current();
    List<VersionGap> gaps = fleet.membership().gaps();
    if (gaps.isEmpty()) {
      done.accept(Objections.NONE);
      return;
    }
    List<Long> resumptions = gaps.stream().map(VersionGap::resumedAt).toList();
    if (toldAtRevision != next.revision() || !toldAtGaps.equals(resumptions)) {
      told = new HashMap<>();
      toldAtRevision = next.revision();
      toldAtGaps = resumptions;
    }
    Map<String, List<Long>> heard = told;
    // A depot that has left still serves its facts.
    List<Site> sites =
        fleet.sites().values().stream().filter(site -> !site.isWrittenOff()).toList();
    List<String> nodes = sites.stream().flatMap(site -> site.nodes().stream()).toList();
    witnesses.poll(
        nodes.stream().filter(node -> !heard.containsKey(node)).toList(),
        true,
        ROUND_MILLIS,
        PATIENCE_MILLIS,
        (from, report) -> {
          report.contents().ifPresent(contents -> heard.put(from, contents.schemaDigests()));
          return true;
        },
        () -> heard.keySet().containsAll(nodes),
        _ -> done.accept(judge(next, gaps, sites, heard)));
  }

  private Objections judge(
      SchemaChanges next, List<VersionGap> gaps, List<Site> sites, Map<String, List<Long>> heard) {
    List<Long> wanted = next.digests();
    int present = next.revision() - 1;
    var ahead = new HashMap<String, Long>();
    for (Site site : sites) {
      for (String node : site.nodes()) {
        List<Long> own = heard.getOrDefault(node, List.of());
        if (own.size() > present && own.subList(0, present).equals(wanted.subList(0, present))) {
          ahead.put(node, own.get(present));
        }
      }
    }
    if (ahead.containsValue(wanted.getLast())) {
      return Objections.NONE;
    }
    boolean wasLost =
        gaps.stream()
            .filter(gap -> gap.schemaRevision() == present)
            .anyMatch(VersionGap::mayHideChanges);
    return new Objections(
        ahead.keySet().stream().sorted().toList(),
        sites.stream()
            .filter(
                site ->
                    wasLost && site.takesFacts() && !Witnesses.includeAMember(heard.keySet(), site))
            .map(Site::depot)
            .toList());
  }
}
