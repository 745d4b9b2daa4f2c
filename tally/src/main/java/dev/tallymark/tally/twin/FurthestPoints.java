package dev.tallymark.tally.twin;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Host;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.LogPoint;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Remembers how much of each depot's log this node has seen, apart from any checkpoint. A
 * checkpoint may be many seconds old. Without this, a site that was put back to a moment in those
 * seconds could pass a second history off on a restarted twin.
 */
final class FurthestPoints {
  /** Long enough to keep the write out of the way of the answers to a close. */
  private static final long SAVE_DELAY_MILLIS = 100;

  private final Disk disk;
  private final Alarm saving;
  private final SortedMap<String, LogPoint> unsaved = new TreeMap<>();

  FurthestPoints(Host host) {
    disk = host.disk();
    saving = new Alarm(host.clock(), this::save);
  }

  LogPoint of(String depot) {
    return unsaved.get(depot) instanceof LogPoint point ? point : saved(depot);
  }

  void heard(String depot, LogPoint point) {
    unsaved.put(depot, point);
    saving.within(SAVE_DELAY_MILLIS);
  }

  private void save() {
    var batch = new Batch();
    unsaved.forEach(
        (depot, point) -> {
          // The node's other twins write the same keys, and this one may be catching up.
          if (point.position() > saved(depot).position()) {
            var value = new Out();
            point.write(value);
            batch.put(keyOf(depot), value.toBytes());
          }
        });
    unsaved.clear();
    if (!batch.edits().isEmpty()) {
      disk.write(batch);
    }
  }

  private LogPoint saved(String depot) {
    return disk.get(keyOf(depot)) instanceof byte[] value
        ? LogPoint.read(new In(value))
        : LogPoint.START;
  }

  private static byte[] keyOf(String depot) {
    return Space.FURTHEST.key().text(depot).toBytes();
  }
}
