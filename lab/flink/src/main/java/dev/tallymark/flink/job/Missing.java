package dev.tallymark.flink.job;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeutils.base.array.LongPrimitiveArraySerializer;
import org.apache.flink.streaming.api.TimerService;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;

/** The missing-parcel alert, keyed by parcel, with one timer for each parcel. */
@SuppressWarnings("NullAway.Init") // Flink calls open first.
final class Missing extends KeyedProcessFunction<Long, Sighting, String> {
  private static final long serialVersionUID = 1;

  private final ArrayList<String> depots;
  private final boolean eager;
  private transient ValueState<long[]> state;

  /**
   * An {@code eager} timer moves with each scan. Another is left to fire, and is set again then.
   */
  Missing(List<String> depots, boolean eager) {
    this.depots = new ArrayList<>(depots);
    this.eager = eager;
  }

  @Override
  public void open(OpenContext context) {
    state =
        getRuntimeContext()
            .getState(new ValueStateDescriptor<>("trail", LongPrimitiveArraySerializer.INSTANCE));
  }

  @Override
  public void processElement(Sighting scan, Context context, Collector<String> out)
      throws IOException {
    TimerService timers = context.timerService();
    long[] before = state.value();
    long[] trail =
        Trail.add(
            before == null ? Trail.empty() : before,
            scan.at,
            scan.depot,
            timers.currentWatermark());
    long due = Trail.due(trail);
    long timer = Trail.timer(trail);
    if (eager ? due != timer : due < timer) {
      if (timer != Trail.NEVER) {
        timers.deleteEventTimeTimer(timer);
      }
      timers.registerEventTimeTimer(due);
      Trail.setTimer(trail, due);
    }
    // The heap backend hands out its own array, which has been changed in place.
    if (trail != before) {
      state.update(trail);
    }
  }

  @Override
  public void onTimer(long time, OnTimerContext context, Collector<String> out) throws IOException {
    long[] trail =
        Trail.settle(
            state.value(),
            time,
            (depot, at) ->
                out.collect(
                    Answers.line(
                        at + Trail.DAY,
                        "all",
                        Barcodes.unpack(context.getCurrentKey())
                            + " "
                            + depots.get(depot)
                            + " "
                            + at)));
    long due = Trail.due(trail);
    if (due == Trail.NEVER) {
      state.clear();
    } else {
      context.timerService().registerEventTimeTimer(due);
      Trail.setTimer(trail, due);
      state.update(trail);
    }
  }
}
