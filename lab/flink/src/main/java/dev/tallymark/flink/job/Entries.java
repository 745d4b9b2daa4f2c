package dev.tallymark.flink.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.bench.traffic.Fact;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The records in a depot's partition: a close, or a whole batch of scans. A batch starts with the
 * columns that the job reads, at fixed offsets, so that the job never parses the rest.
 */
public final class Entries {
  private static final int CLOSE = -1;
  private static final int HEADER = 2 * Integer.BYTES;
  private static final int ROW = 3 * Long.BYTES + Short.BYTES + 1;

  static final List<String> STATUSES = List.of("delivered", "pickup", "depart", "arrive", "out");
  static final int DELIVERED = 0;

  private Entries() {}

  public static byte[] close(int depot, long through) {
    return ByteBuffer.allocate(HEADER + Long.BYTES)
        .putInt(depot)
        .putInt(CLOSE)
        .putLong(through)
        .array();
  }

  public static byte[] scans(int depot, List<Fact.Scan> scans) {
    var text = new StringBuilder();
    for (Fact.Scan scan : scans) {
      text.append(scan.signer()).append('\n');
    }
    byte[] rest = text.toString().getBytes(UTF_8);
    var entry = ByteBuffer.allocate(HEADER + scans.size() * ROW + rest.length);
    entry.putInt(depot).putInt(scans.size());
    for (Fact.Scan scan : scans) {
      entry.putLong(Barcodes.pack(scan.parcel())).putLong(scan.at());
      entry.putLong(scan.due()).putShort(Short.parseShort(scan.route().substring(1)));
      entry.put((byte) STATUSES.indexOf(scan.status()));
    }
    return entry.put(rest).array();
  }

  static int depot(ByteBuffer entry) {
    return entry.getInt(0);
  }

  static boolean isClose(ByteBuffer entry) {
    return entry.getInt(Integer.BYTES) == CLOSE;
  }

  static long through(ByteBuffer close) {
    return close.getLong(HEADER);
  }

  static int rows(ByteBuffer entry) {
    return Math.max(0, entry.getInt(Integer.BYTES));
  }

  static long parcel(ByteBuffer entry, int row) {
    return entry.getLong(HEADER + row * ROW);
  }

  static long at(ByteBuffer entry, int row) {
    return entry.getLong(HEADER + row * ROW + Long.BYTES);
  }

  static boolean delivered(ByteBuffer entry, int row) {
    return status(entry, row) == DELIVERED;
  }

  static long due(ByteBuffer entry, int row) {
    return entry.getLong(HEADER + row * ROW + 2 * Long.BYTES);
  }

  static int route(ByteBuffer entry, int row) {
    return entry.getShort(HEADER + row * ROW + 3 * Long.BYTES);
  }

  static int status(ByteBuffer entry, int row) {
    return entry.get(HEADER + row * ROW + 3 * Long.BYTES + Short.BYTES);
  }
}
