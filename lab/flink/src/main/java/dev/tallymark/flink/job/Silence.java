package dev.tallymark.flink.job;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.common.typeutils.base.array.LongPrimitiveArraySerializer;
import org.apache.flink.api.java.tuple.Tuple3;
import org.apache.flink.streaming.api.TimerService;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;
import org.apache.flink.util.OutputTag;
import org.jspecify.annotations.Nullable;

/**
 * Candidates that no scan of their parcel follows in time, from tuples of a row, the parcel and a
 * time. A scan that is only a witness has an empty row, and is kept while a candidate may precede
 * it. One operator can answer several questions, each with its own span and side output.
 */
@SuppressWarnings("NullAway.Init") // Flink calls open first.
final class Silence extends KeyedProcessFunction<Long, Tuple3<String, Long, Long>, String> {
  private static final long serialVersionUID = 1;

  private final long[] quiets;
  private transient ValueState<long[]> seen;
  private transient MapState<String, Long> candidates;

  Silence(List<Long> quiets) {
    this.quiets = quiets.stream().mapToLong(Long::longValue).toArray();
  }

  /** A candidate's row starts with the number of its question, as one character. */
  static String row(int question, String values) {
    return (char) question + values;
  }

  static OutputTag<String> output(int question) {
    return new OutputTag<>("question" + question, Types.STRING);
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
    long at = scan.f2;
    long[] times = seen.value();
    witness(at, times, context.timerService());
    if (!scan.f0.isEmpty()
        && (times == null || Arrays.stream(times).noneMatch(time -> cancels(time, scan.f0, at)))) {
      candidates.put(scan.f0, at);
      context.timerService().registerEventTimeTimer(due(scan.f0, at));
    }
  }

  @Override
  public void onTimer(long now, OnTimerContext context, Collector<String> out) throws Exception {
    for (var pending = candidates.iterator(); pending.hasNext(); ) {
      Map.Entry<String, Long> candidate = pending.next();
      String row = candidate.getKey();
      long due = due(row, candidate.getValue());
      if (due <= now) {
        context.output(output(row.charAt(0)), Answers.line(due, "all", row.substring(1)));
        pending.remove();
      }
    }
    long[] times = seen.value();
    if (times != null && Arrays.stream(times).allMatch(time -> time <= now)) {
      seen.clear();
    }
    if (candidates.isEmpty()) {
      candidates.clear();
    }
  }

  /**
   * Drops the candidates that a scan cancels, with their timers, and keeps it for those to come.
   */
  private void witness(long at, long @Nullable [] before, TimerService timers) throws Exception {
    boolean dropped = false;
    for (var pending = candidates.iterator(); pending.hasNext(); ) {
      Map.Entry<String, Long> candidate = pending.next();
      if (cancels(at, candidate.getKey(), candidate.getValue())) {
        timers.deleteEventTimeTimer(due(candidate.getKey(), candidate.getValue()));
        pending.remove();
        dropped = true;
      }
    }
    if (dropped) {
      // Another candidate may have had the same timer.
      for (Map.Entry<String, Long> kept : candidates.entries()) {
        timers.registerEventTimeTimer(due(kept.getKey(), kept.getValue()));
      }
    }
    long[] times = before == null ? new long[1] : Arrays.copyOf(before, before.length + 1);
    times[times.length - 1] = at;
    seen.update(times);
    timers.registerEventTimeTimer(at);
  }

  private boolean cancels(long time, String row, long at) {
    return at < time && time <= due(row, at);
  }

  private long due(String row, long at) {
    return at + quiets[row.charAt(0)];
  }
}
