package dev.tallymark.simulator;

import static dev.tallymark.simulator.OfficeFleet.OFFICE;
import static dev.tallymark.simulator.OfficeFleet.SCHEMA;

import dev.tallymark.depot.Depot;
import dev.tallymark.depot.SnapshotOutcome;
import dev.tallymark.depot.SnapshotStep;
import dev.tallymark.depot.SourceStep;
import dev.tallymark.engine.ReferenceRow;
import dev.tallymark.engine.Values;
import dev.tallymark.simulator.ReferenceModel.Line;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;

/** Changes the reference {@code account} as the clients do. */
final class OfficeWriter {
  static final int ACCOUNT = SCHEMA.streamNumber("account");

  private static final int ROWS_IN_A_PART = 3_000;

  private final OfficeFleet fleet;

  OfficeWriter(OfficeFleet fleet) {
    this.fleet = fleet;
  }

  /** An empty tier deletes the key. */
  static Line undated(String key, String tier) {
    return new Line(key, Optional.empty(), Optional.of(tier).filter(it -> !it.isEmpty()), 0);
  }

  static Line dated(String key, long at, String tier) {
    return new Line(key, Optional.of(at), undated(key, tier).tier(), 0);
  }

  Depot.Reply post(String request, OptionalLong firstLine, List<Line> lines) {
    var origin = new Depot.Origin(Optional.empty(), Optional.of(request), firstLine);
    return fleet.call(
        OFFICE, (node, done) -> node.append(origin, ACCOUNT, encode(lines), false, done));
  }

  Depot.Reply post(String request, Line... lines) {
    return post(request, OptionalLong.empty(), List.of(lines));
  }

  Depot.Reply fromSource(String request, List<Line> lines) {
    var origin = new Depot.Origin(Optional.empty(), Optional.of(request));
    var step = new SourceStep(Map.of(), Map.of());
    return fleet.call(
        OFFICE,
        (node, done) -> node.appendFromSource(origin, step, ACCOUNT, encode(lines), true, done));
  }

  SnapshotOutcome step(String id, SnapshotStep step) {
    Depot.Reply reply = fleet.call(OFFICE, (node, done) -> node.snapshot(ACCOUNT, id, step, done));
    return ((Depot.SnapshotReply) reply).outcome();
  }

  /** Begins it, and sends its rows. */
  void upload(String id, List<Line> rows) {
    step(id, new SnapshotStep.Begin());
    sendRows(id, rows);
  }

  private void sendRows(String id, List<Line> rows) {
    for (int first = 0; first < rows.size(); first += ROWS_IN_A_PART) {
      List<Line> part = rows.subList(first, Math.min(rows.size(), first + ROWS_IN_A_PART));
      step(id, new SnapshotStep.Part(first, encode(part)));
    }
  }

  SnapshotOutcome end(String id, List<Line> rows) {
    while (true) {
      SnapshotOutcome outcome = step(id, new SnapshotStep.End(rows.size()));
      if (outcome instanceof SnapshotOutcome.Lacking) {
        sendRows(id, rows);
      } else if (!(outcome instanceof SnapshotOutcome.UnderWay)) {
        return outcome;
      }
    }
  }

  SnapshotOutcome snapshot(String id, Map<String, String> tiers) {
    upload(id, linesOf(tiers));
    return end(id, linesOf(tiers));
  }

  static List<Line> linesOf(Map<String, String> tiers) {
    return new TreeMap<>(tiers)
        .entrySet().stream().map(row -> undated(row.getKey(), row.getValue())).toList();
  }

  Map<String, String> current() {
    var tiers = new TreeMap<String, String>();
    fleet
        .currentRows("account")
        .forEach(row -> tiers.put((String) row.get(0), (String) row.get(2)));
    return tiers;
  }

  private static List<byte[]> encode(List<Line> lines) {
    return lines.stream()
        .map(
            line ->
                Values.encode(
                    List.of(
                        line.key(),
                        line.at().orElse(ReferenceRow.UNSTAMPED),
                        line.tier().orElse(""),
                        0L,
                        line.tier().isEmpty() ? 1L : 0L,
                        line.written(),
                        OFFICE)))
        .toList();
  }
}
