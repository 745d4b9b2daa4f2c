package dev.tallymark.tally.view;

import dev.tallymark.node.Health;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.link.SiteReport;
import dev.tallymark.node.link.TwinName;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;

/**
 * The fleet as one tally node sees it. Whoever did not reply in time is left out.
 *
 * @param builds those of the tally nodes
 * @param shards for each of {@link Fleet#everyShard}, its twins by node
 * @param outputs what this node holds of each program, by id
 * @param goodTwins those that count as copies, each with its place in {@code shards}
 */
public record View(
    Fleet fleet,
    SortedMap<String, Health> nodes,
    SortedMap<String, String> builds,
    List<SortedMap<String, TwinView>> shards,
    Map<Long, Output> outputs,
    List<SiteTrouble> troubles,
    SortedMap<String, SiteReport> reports,
    Set<TwinName> goodTwins) {

  public record Output(long answers, long progress, Optional<String> suspended) {}
}
