package dev.tallymark.flink.job;

import java.io.IOException;
import java.util.Objects;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple3;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;

/**
 * Counts each group's distinct parcels, from tuples of the group, a parcel and the window's end. A
 * group that is answered on reaching its threshold is never forgotten, which spares Flink its
 * timers.
 */
@SuppressWarnings("NullAway.Init") // Flink calls open first.
final class Parcels extends KeyedProcessFunction<String, Tuple3<String, Long, Long>, String> {
  /** In place of a threshold: the answer is the count at the window's end. */
  static final int AT_THE_END = 0;

  private static final long serialVersionUID = 1;

  private final int least;
  private transient MapState<Long, Boolean> parcels;
  private transient ValueState<Integer> count;

  Parcels(int least) {
    this.least = least;
  }

  @Override
  public void open(OpenContext context) {
    parcels =
        getRuntimeContext()
            .getMapState(new MapStateDescriptor<>("parcels", Types.LONG, Types.BOOLEAN));
    count = getRuntimeContext().getState(new ValueStateDescriptor<>("count", Types.INT));
  }

  @Override
  public void processElement(
      Tuple3<String, Long, Long> member, Context context, Collector<String> out) throws Exception {
    if (parcels.contains(member.f1)) {
      return;
    }
    parcels.put(member.f1, true);
    int now = Objects.requireNonNullElse(count.value(), 0) + 1;
    count.update(now);
    if (now == least) {
      out.collect(Answers.streamed(member.f0));
    } else if (now == 1 && least == AT_THE_END) {
      context.timerService().registerEventTimeTimer(member.f2);
    }
  }

  @Override
  public void onTimer(long end, OnTimerContext context, Collector<String> out) throws IOException {
    out.collect(Answers.line(end, "all", context.getCurrentKey() + " " + count.value()));
    parcels.clear();
    count.clear();
  }
}
