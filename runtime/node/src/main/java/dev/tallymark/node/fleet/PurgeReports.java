package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * How far the nodes have rid their files of the references' ended rows.
 *
 * @param doneThrough all had once come so far together. It only rises.
 * @param byNode what each has last said. That may fall, as when a node copies a shard.
 */
public record PurgeReports(long doneThrough, SortedMap<String, Long> byNode) {
  static final PurgeReports NONE = new PurgeReports(Time.NEVER, new TreeMap<>());

  /** No node's files have a row that was replaced or deleted by this time. */
  public static long doneThrough(Fleet fleet) {
    PurgeReports reports = fleet.retention().reports();
    return Math.max(
        reports.doneThrough,
        reporters(fleet).stream().mapToLong(reports::of).min().orElse(Time.NEVER));
  }

  /** The nodes that the purge under way waits for. None is under way while all facts are kept. */
  public static List<String> awaited(Fleet fleet) {
    Retention retention = fleet.retention();
    return retention.factsMillis().isEmpty() || doneThrough(fleet) >= retention.purgedThrough()
        ? List.of()
        : reporters(fleet).stream()
            .filter(node -> retention.reports().of(node) < retention.purgedThrough())
            .toList();
  }

  /** Until a row has ended, the office's members alone can tell that there is nothing to erase. */
  public static List<String> reporters(Fleet fleet) {
    if (!(fleet.office().orElse(null) instanceof Site office)) {
      return List.of();
    }
    return fleet.retention().hasEndedRows()
        ? Stream.concat(office.nodes().stream(), fleet.tallies().stream()).toList()
        : List.of(office.owner(), office.replica());
  }

  public long of(String node) {
    return byNode.getOrDefault(node, Time.NEVER);
  }

  static PurgeReports after(Fleet fleet, Change.ReportPurged report) {
    var byNode = new TreeMap<>(fleet.retention().reports().byNode);
    byNode.put(report.node(), Math.min(report.through(), fleet.retention().purgedThrough()));
    byNode.keySet().retainAll(reporters(fleet));
    return new PurgeReports(doneThrough(fleet), byNode);
  }

  void write(Out out) {
    out.signed(doneThrough)
        .list(byNode.entrySet(), (one, o) -> o.text(one.getKey()).signed(one.getValue()));
  }

  static PurgeReports read(In in) {
    var reports = new PurgeReports(in.signed(), new TreeMap<>());
    for (int left = in.index(); left > 0; left--) {
      reports.byNode.put(in.text(), in.signed());
    }
    return reports;
  }
}
