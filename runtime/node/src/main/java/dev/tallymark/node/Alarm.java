package dev.tallymark.node;

/** One task that runs by the earliest time asked for, however often it is asked. */
public final class Alarm {
  private static final long UNSET = Long.MAX_VALUE;

  private final Clock clock;
  private final Runnable task;
  private long due = UNSET;
  private Clock.Timer timer = Clock.Timer.NONE;
  private boolean stopped;

  public Alarm(Clock clock, Runnable task) {
    this.clock = clock;
    this.task = task;
  }

  public void within(long millis) {
    by(clock.steadyMillis() + millis);
  }

  /** {@code Long.MAX_VALUE} asks for nothing. */
  public void by(long time) {
    if (time < due) {
      moveTo(time);
    }
  }

  /** Takes the place of what has been asked for, even if that was earlier. */
  public void moveTo(long time) {
    if (time != due) {
      timer.dismiss();
      due = time;
      timer =
          time == UNSET
              ? Clock.Timer.NONE
              : clock.timer(Math.max(0, time - clock.steadyMillis()), () -> ring(time));
    }
  }

  public boolean isSet() {
    return due != UNSET;
  }

  /** Takes back what has been asked for. */
  public void cancel() {
    moveTo(UNSET);
  }

  /** The task never runs again. */
  public void stop() {
    stopped = true;
  }

  private void ring(long time) {
    if (!stopped && time == due) {
      due = UNSET;
      timer = Clock.Timer.NONE;
      task.run();
    }
  }
}
