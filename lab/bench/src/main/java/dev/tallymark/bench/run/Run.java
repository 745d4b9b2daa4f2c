package dev.tallymark.bench.run;

import dev.tallymark.bench.traffic.Fact;
import dev.tallymark.bench.traffic.Traffic;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;

/**
 * All of a run that does not depend on what is measured: the traffic, the faults and the verdict.
 *
 * @param sample which facts go into the ledger
 */
public record Run(
    Settings settings,
    Cluster cluster,
    Timetable timetable,
    Pauses pauses,
    Ledger ledger,
    Totals totals,
    Sample sample) {
  void recordStatics(Traffic traffic) {
    traffic
        .geography()
        .statics()
        .forEach(
            (table, rows) -> rows.forEach(row -> ledger.add(table, String.join("\t", row) + "\n")));
    if (traffic.profile().room()) {
      new Room(settings).record(ledger);
    }
  }

  /** Call it when the warm-up starts. */
  List<Future<Incident>> startFaults(ExecutorService beside) {
    beside.execute(() -> pauses.carryOut(settings.warmupSeconds() + settings.seconds() + 5));
    return settings.incidents().stream().map(one -> beside.submit(() -> cause(one))).toList();
  }

  /** Notes facts of one stream as held by a depot. The answers are judged by these alone. */
  public void acked(List<Cluster.Node> members, long due, List<Fact> facts) {
    String depot = facts.getFirst().depot();
    long floor = pauses.allAwake(members, timetable.reachable(depot, due));
    if (timetable.measures(due) && !timetable.hasOutage(depot)) {
      totals.ack().add(Timetable.now() - due);
      totals.timeline().add("ack", due, Timetable.now() - due);
      totals.ackFromFloor().add(Timetable.now() - floor);
    }
    totals.measured().add(timetable.measures(due) ? facts.size() : 0);
    totals.acked().add(facts.size());
    var lines = new StringBuilder();
    for (Fact fact : facts) {
      if (sample.holds(fact)) {
        sample.describe(fact, floor, lines);
      }
    }
    ledger.add(facts.getFirst().stream(), lines);
  }

  /** Waits through the metered seconds, and returns the cores that this process used in them. */
  double clientCores() throws InterruptedException {
    Timetable.sleepUntil(timetable.meteredFrom());
    Duration before = ownCpu();
    Timetable.sleepUntil(timetable.measuredUntil());
    return ownCpu().minus(before).toNanos()
        / 1e3
        / (timetable.measuredUntil() - timetable.meteredFrom());
  }

  private static Duration ownCpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
  }

  public void closed(long close) {
    if (timetable.measures(timetable.second(close))) {
      long took = Timetable.now() - timetable.second(close);
      totals.close().add(took);
      totals.timeline().add("close", timetable.second(close), took);
      totals.slowestCloses().merge(close, took, Math::max);
    }
  }

  /** No answer that needs the whole fleet can be much earlier than this. */
  private Report.Spread slowestClose() {
    var latency = new Latency();
    totals.slowestCloses().values().forEach(latency::add);
    return latency.spread();
  }

  Judge judge() throws SQLException {
    return new Judge(ledger, timetable.through(timetable.lastClose()));
  }

  Report report(
      Map<String, Report.Outcome> outcomes,
      Report.Cost depotNodes,
      Report.Cost tallyNodes,
      FleetReport fleet) {
    var ingest =
        new Report.Ingest(
            totals.measured().sum() / settings.seconds(),
            totals.acked().sum(),
            totals.refused().sum(),
            totals.refusedOnTime().sum(),
            totals.retries().sum(),
            totals.open().sum(),
            totals.close().spread(),
            slowestClose(),
            totals.ack().spread(),
            totals.ackFromFloor().spread());
    return new Report(
        settings,
        cluster.tallies().size(),
        cluster.shards(),
        ingest,
        outcomes,
        depotNodes,
        tallyNodes,
        totals.timeline().summary(),
        fleet);
  }

  /** So that those which were paused for good can be stopped, or used again. */
  void wakeLostNodes() {
    settings.incidents().stream()
        .filter(incident -> !incident.ends() && !incident.kill())
        .forEach(incident -> Signal.CONTINUE.send(nodeOf(incident)));
  }

  private Cluster.Node nodeOf(Incident incident) {
    return cluster.nodes().stream()
        .filter(one -> one.name().equals(incident.node()))
        .findFirst()
        .orElseThrow();
  }

  private Incident cause(Incident incident) throws InterruptedException, IOException {
    Cluster.Node node = nodeOf(incident);
    long at = timetable.measuredFrom() + incident.second() * Timetable.SECOND;
    // Just after a close was due, when most is under way.
    Timetable.sleepUntil(at + 2_000);
    (incident.kill() ? Signal.KILL : Signal.STOP).send(node);
    if (!incident.ends()) {
      return incident;
    }
    Timetable.sleepUntil(at + incident.lasting() * Timetable.SECOND);
    if (incident.kill()) {
      new ProcessBuilder(node.start())
          .redirectErrorStream(true)
          .redirectOutput(ProcessBuilder.Redirect.DISCARD)
          .start();
    } else {
      Signal.CONTINUE.send(node);
    }
    return incident;
  }
}
