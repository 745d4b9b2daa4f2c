package dev.tallymark.flink.job;

import java.util.Arrays;
import java.util.Map;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.common.typeutils.base.array.LongPrimitiveArraySerializer;
import org.apache.flink.api.java.tuple.Tuple3;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;

/**
 * Candidates that no scan of their parcel follows in time, from tuples of a row, the parcel and a
 * time. A scan that is only a witness has an empty row, and is kept while a candidate may precede
 * it.
 */
@SuppressWarnings("NullAway.Init") // Flink calls open first.
final class Silence extends KeyedProcessFunction<Long, Tuple3<String, Long, Long>, String> {
  private static final long serialVersionUID = 1;

  private final long quiet;
  private transient ValueState<long[]> seen;
  private transient MapState<String, Long> candidates;

  Silence(long quiet) {
    this.quiet = quiet;
  }

  @Override
  public void open(OpenContext context) {
    seen =
        getRuntimeContext()
            .getState(new ValueStateDescriptor<>("seen", LongPrimitiveArraySerializer.INSTANCE));
    candidates =
        getRuntimeContext()
            .getMapState(new MapStateDescriptor<>("candidates", Types.STRING, Types.LONG));
  }

  @Override
  public void processElement(
      Tuple3<String, Long, Long> scan, Context context, Collector<String> out) throws Exception {
    long[] before = seen.value();
    long[] times = before == null ? new long[1] : Arrays.copyOf(before, before.length + 1);
    times[times.length - 1] = scan.f2;
    seen.update(times);
    if (!scan.f0.isEmpty()) {
      candidates.put(scan.f0, scan.f2);
    }
    context.timerService().registerEventTimeTimer(scan.f2 + (scan.f0.isEmpty() ? 0 : quiet));
  }

  @Override
  public void onTimer(long now, OnTimerContext context, Collector<String> out) throws Exception {
    long[] times = seen.value();
    for (var pending = candidates.iterator(); pending.hasNext(); ) {
      Map.Entry<String, Long> candidate = pending.next();
      long at = candidate.getValue();
      if (at + quiet <= now) {
        if (Arrays.stream(times).noneMatch(time -> at < time && time <= at + quiet)) {
          out.collect(Answers.line(at + quiet, "all", candidate.getKey()));
        }
        pending.remove();
      }
    }
    if (times != null
        && candidates.isEmpty()
        && Arrays.stream(times).allMatch(time -> time <= now)) {
      seen.clear();
    }
  }
}
