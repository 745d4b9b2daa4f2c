package dev.tallymark.tally.view;

import dev.tallymark.node.Health;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.link.SiteReport;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;

/**
 * The fleet as one tally node sees it. Whoever did not reply in time is left out.
 *
 * @param builds those of the tally nodes
 * @param shards for each, its twins by node
 * @param outputs what this node holds of each program, by id
 */
public record View(
    Fleet fleet,
    SortedMap<String, Health> nodes,
    SortedMap<String, String> builds,
    List<SortedMap<String, TwinView>> shards,
    Map<Long, Output> outputs,
    List<SiteTrouble> troubles,
    SortedMap<String, SiteReport> reports) {

  public record Output(long answers, long progress, Optional<String> suspended) {}
}
