package dev.tallymark.flink.job;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;

/**
 * The regional count, keyed by region. An hour ends with the operator's watermark, which is the
 * least of all depots'. If closes come as data too, it ends with the region's own last close.
 */
@SuppressWarnings("NullAway.Init") // Flink calls open first.
final class ScansPerRegion extends KeyedProcessFunction<Integer, Share, String> {
  private static final long serialVersionUID = 1;

  private final ArrayList<Region> regions;
  private transient MapState<Long, Long> hours;
  private transient MapState<Integer, Long> closes;

  ScansPerRegion(List<Region> regions) {
    this.regions = new ArrayList<>(regions);
  }

  @Override
  public void open(OpenContext context) {
    hours =
        getRuntimeContext().getMapState(new MapStateDescriptor<>("hours", Types.LONG, Types.LONG));
    closes =
        getRuntimeContext().getMapState(new MapStateDescriptor<>("closes", Types.INT, Types.LONG));
  }

  @Override
  public void processElement(Share share, Context context, Collector<String> out) throws Exception {
    if (share.isClose()) {
      closes.put(share.depot(), share.time());
      Region region = regions.get(share.region());
      answer(region, leastClose(region), out);
      return;
    }
    Long before = hours.get(share.time());
    hours.put(share.time(), before == null ? share.scans() : before + share.scans());
    if (before == null) {
      context.timerService().registerEventTimeTimer(share.time() + Share.HOUR - 1);
    }
  }

  @Override
  public void onTimer(long time, OnTimerContext context, Collector<String> out) throws Exception {
    answer(regions.get(context.getCurrentKey()), time, out);
  }

  private long leastClose(Region region) throws Exception {
    long least = Long.MAX_VALUE;
    int heard = 0;
    for (long through : closes.values()) {
      least = Math.min(least, through);
      heard++;
    }
    return heard == region.depots().size() ? least : Long.MIN_VALUE;
  }

  private void answer(Region region, long through, Collector<String> out) throws Exception {
    for (Iterator<Map.Entry<Long, Long>> open = hours.iterator(); open.hasNext(); ) {
      Map.Entry<Long, Long> hour = open.next();
      long need = hour.getKey() + Share.HOUR - 1;
      if (need <= through) {
        out.collect(
            Answers.line(
                need,
                String.join(",", region.depots()),
                region.name() + " " + hour.getKey() + " " + hour.getValue()));
        open.remove();
      }
    }
  }
}
