package dev.tallymark.flink.job;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.flink.api.common.functions.FlatMapFunction;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataOutputView;
import org.apache.flink.types.Value;
import org.apache.flink.util.Collector;

/** What {@code missing} needs of a scan. It writes itself, in 18 bytes, with no reflection. */
public final class Sighting implements Value {
  private static final long serialVersionUID = 1;

  long parcel;
  long at;

  /** {@link Trail#WITNESS} for a delivery. */
  int depot;

  @Override
  public void write(DataOutputView out) throws IOException {
    out.writeLong(parcel);
    out.writeLong(at);
    out.writeShort(depot);
  }

  @Override
  public void read(DataInputView in) throws IOException {
    parcel = in.readLong();
    at = in.readLong();
    depot = in.readShort();
  }

  static final class Unpack implements FlatMapFunction<byte[], Sighting> {
    private static final long serialVersionUID = 1;

    private final Sighting reused = new Sighting();

    @Override
    public void flatMap(byte[] bytes, Collector<Sighting> out) {
      var entry = ByteBuffer.wrap(bytes);
      for (int row = 0; row < Entries.rows(entry); row++) {
        reused.parcel = Entries.parcel(entry, row);
        reused.at = Entries.at(entry, row);
        reused.depot = Entries.delivered(entry, row) ? Trail.WITNESS : Entries.depot(entry);
        out.collect(reused);
      }
    }
  }
}
