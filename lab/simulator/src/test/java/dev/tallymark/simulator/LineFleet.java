package dev.tallymark.simulator;

import static java.util.Objects.requireNonNull;

import dev.tallymark.fakes.FakeLine;
import dev.tallymark.node.Envelope;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.link.Route;
import dev.tallymark.seal.In;
import dev.tallymark.seal.flow.FlowName;
import dev.tallymark.seal.flow.Forward;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * One site behind a line, which takes scans and closes each second, and a critical alert whose
 * waits are noted. One scan of each second raises the alert, ten closes later.
 */
final class LineFleet {
  static final FakeLine.Spec FAST = new FakeLine.Spec(100_000, 250, 30);
  static final FakeLine.Spec THIN = new FakeLine.Spec(256, 250, 30);

  private static final String DEPOT = "d000";
  private static final String MISSING =
      """
      .decl missing(parcel: symbol, at: time)
      .output missing
      missing(p, t) :- scan{parcel: p, at: t, status: s}, s != "delivered",
                       !{ scan{parcel: p, at: u}, t < u, u <= t + %s }.
      """;
  private static final long WINDOW_MILLIS = 10_000;
  private static final long HISTORY_MILLIS = 40 * ScriptedFleet.HOUR;

  final ScriptedFleet fleet;
  final FakeLine line;
  final RepeatMeter rows = new RepeatMeter();

  /** The flows of the backfills that have been served. */
  final Set<FlowName> passes = new HashSet<>();

  /** When each close was made whose alert has yet to come. */
  private final TreeMap<Long, Long> awaited = new TreeMap<>();

  private final Tally.Subscription alerts;
  private long closed = HISTORY_MILLIS;
  private long parcels;
  private long worstWait;

  /** It has so many old scans, which the alert does not read. */
  LineFleet(int tallyNodes, int shards, int oldScans) {
    fleet = ScriptedFleet.blinded(1, tallyNodes, shards);
    line = fleet.world.network().addLine(ScriptedFleet.site(DEPOT)::contains, FAST);
    for (int done = 0; done < oldScans; done += 200) {
      scan(200, (HISTORY_MILLIS - ScriptedFleet.HOUR) * done / oldScans, "delivered");
    }
    fleet.close(closed, DEPOT);
    Deployment alert = deploy("missing", Priority.CRITICAL, closed + 1, "10s");
    fleet.settle();
    alerts = fleet.tally("t0").node().subscribe(alert, Optional.empty(), () -> {});
    run(15, 20);
    fleet.world.network().tap(rows.andThen(this::notePass));
  }

  Deployment deployFromNow(String name, Priority lane) {
    return deploy(name, lane, closed + 1, "1h");
  }

  Deployment deployOverHistory(String name, Priority lane) {
    return deploy(name, lane, 0, "20h");
  }

  private Deployment deploy(String name, Priority lane, long since, String window) {
    var add = new Change.AddProgram(name, MISSING.formatted(window), since, true);
    fleet.catalog.apply(add.with(add.options().withPriority(lane)));
    return requireNonNull(fleet.catalog.fleet().programs().get(name));
  }

  boolean hasBackfilled(Deployment program) {
    return fleet.progressOf("t0", program) >= HISTORY_MILLIS;
  }

  boolean isCurrent() {
    return awaited.isEmpty();
  }

  /** Returns the longest that an alert has waited meanwhile, after the close that it needs. */
  long run(int seconds, int scansASecond) {
    worstWait = 0;
    for (int second = 0; second < seconds; second++) {
      long end = fleet.world.now() + 1_000;
      closed += 1_000;
      scan(1, closed, "arrive");
      for (int left = scansASecond; left > 0; left -= 50) {
        scan(Math.min(left, 50), closed, "delivered");
      }
      if (closed - WINDOW_MILLIS > HISTORY_MILLIS) {
        awaited.put(closed - WINDOW_MILLIS, fleet.world.now());
      }
      fleet.close(closed, DEPOT);
      while (fleet.world.now() < end) {
        fleet.world.run(5);
        noteAlerts();
      }
    }
    return worstWait;
  }

  /** It only closes. */
  void idle(int seconds) {
    for (int second = 0; second < seconds; second++) {
      long end = fleet.world.now() + 1_000;
      closed += 1_000;
      fleet.close(closed, DEPOT);
      fleet.world.run(end - fleet.world.now());
    }
  }

  private void notePass(Envelope message) {
    var in = new In(message.body());
    if (message.topic() == Topic.FLOW
        && Route.read(in).isBackfill()
        && Forward.read(in) instanceof Forward.InFlow inFlow) {
      passes.add(inFlow.flow());
    }
  }

  private void noteAlerts() {
    if (!awaited.isEmpty()) {
      worstWait = Math.max(worstWait, fleet.world.now() - awaited.firstEntry().getValue());
    }
    for (List<Object> row : ScriptedFleet.rowsOf(alerts.poll(Integer.MAX_VALUE))) {
      awaited.remove((Long) row.getLast());
    }
  }

  private void scan(int count, long at, String status) {
    var names = new ArrayList<String>();
    while (names.size() < count) {
      names.add("NG%012d".formatted(parcels++));
    }
    fleet.scans(names, DEPOT, at, status);
  }
}
