package dev.tallymark.depot.feed;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.Order;
import dev.tallymark.node.link.Reach;
import dev.tallymark.node.link.RowOrder;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * What becomes of a twin's order at a log that no longer starts at 0. No program is ever taken past
 * a hole in what it reads: it is refused, and its twin looks for a copy of its state.
 *
 * @param have what the twin has, with programs that need nothing before the log's start put there
 * @param expired the programs that cannot go on from where they are, and the arrangements likewise
 * @param unknown those that do not run here, so that nobody can tell. They stay where they are, and
 *     if one starts to run the order must be judged again.
 * @param servable whether every program has a place that a seal can name
 */
record Admission(Coverage have, List<Long> expired, List<Long> unknown, boolean servable) {
  static Admission of(Order order, CommittedLog log, Parts parts) {
    long start = log.start();
    if (start == 0) {
      return new Admission(order.have(), List.of(), List.of(), true);
    }
    Reach usual = order.have().usual();
    Reach first = Sealer.reach(log, start);
    Reach whole = Sealer.reach(log, log.wholeFrom());
    Reach usualNow = usual.position() < whole.position() ? whole : usual;
    var exceptions = new TreeMap<Long, Reach>();
    var expired = new ArrayList<Long>();
    RowFeed.expired(log, parts.works().siteStreams(), order.rows())
        .forEach(id -> expired.add(RowOrder.asReader(id)));
    var unknown = new ArrayList<Long>();
    boolean servable = parts.isReady();
    for (long id : order.programs()) {
      Reach reach = order.have().of(id);
      if (parts.running(id) instanceof Program program) {
        if (reach.position() < program.servedFrom()) {
          expired.add(id);
        } else if (program.readsHere() && wasOvertakenByPurge(reach, log)) {
          expired.add(id);
        }
        Reach least = program.readsHere() ? first : whole;
        reach = reach.position() < least.position() ? least : reach;
      } else {
        unknown.add(id);
        boolean nowhere = reach.position() > 0 && reach.position() < start;
        servable &= !nowhere;
        if (nowhere && parts.isSuspended(id)) {
          expired.add(id);
        }
      }
      if (!reach.equals(usualNow)) {
        exceptions.put(id, reach);
      }
    }
    return new Admission(
        new Coverage(usualNow, exceptions), expired, unknown, servable && expired.isEmpty());
  }

  /**
   * Whether a reader has a part of the office's log as it was before the last purge. It may hold a
   * row and lack the deletion that ended it, so it cannot go on from the kept rows.
   */
  static boolean wasOvertakenByPurge(Reach reach, CommittedLog log) {
    return log.wholeFrom() > log.start()
        && reach.position() > 0
        && reach.position() < log.wholeFrom()
        && (reach.position() < log.start()
            || reach.marks().stream().anyMatch(mark -> mark.through() != Time.NEVER));
  }
}
