package dev.tallymark.flink.job;

import java.nio.ByteBuffer;
import org.apache.flink.api.common.eventtime.Watermark;
import org.apache.flink.api.common.eventtime.WatermarkGenerator;
import org.apache.flink.api.common.eventtime.WatermarkOutput;

/** A depot's close is its partition's watermark, at once. A silent depot is never called idle. */
final class Closes implements WatermarkGenerator<byte[]> {
  @Override
  public void onEvent(byte[] bytes, long timestamp, WatermarkOutput output) {
    var entry = ByteBuffer.wrap(bytes);
    if (Entries.isClose(entry)) {
      output.emitWatermark(new Watermark(Entries.through(entry)));
    }
  }

  @Override
  public void onPeriodicEmit(WatermarkOutput output) {}
}
