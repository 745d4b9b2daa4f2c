package dev.tallymark.tally;

import dev.tallymark.node.Clock;
import dev.tallymark.node.link.Route;
import dev.tallymark.seal.flow.Forward;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The depots' messages on their way to one twin's thread, which takes all that have come in one
 * wake-up. Hundreds of depots send a few rows each, all through the second. Those wait until the
 * twin would next have shown rows to its programs anyway. A seal never waits, and takes all before
 * it along. Any thread may add.
 */
final class DepotMail {
  record Letter(Route route, String from, Forward message) {}

  /** So many bytes are worth a wake-up, and their senders may be waiting for room. */
  private static final int FULL_BYTES = 16 << 10;

  private final Clock clock;
  private final Consumer<List<Letter>> take;

  private List<Letter> waiting = new ArrayList<>();
  private long bytes;
  private long spacingMillis;
  private long takenAt = Long.MIN_VALUE / 2;
  private long due = Long.MAX_VALUE;
  private Clock.Timer timer = Clock.Timer.NONE;

  /** {@code take} runs on the clock's thread. */
  DepotMail(Clock clock, Consumer<List<Letter>> take) {
    this.clock = clock;
    this.take = take;
  }

  /** Rows wait until so long after the last delivery. */
  synchronized void spaceBy(long millis) {
    spacingMillis = millis;
  }

  synchronized void add(Letter letter) {
    waiting.add(letter);
    long now = clock.steadyMillis();
    long wanted = now;
    if (letter.message instanceof Forward.Data data && !letter.route.isBackfill()) {
      bytes += data.body().length;
      wanted = bytes < FULL_BYTES ? Math.max(now, takenAt + spacingMillis) : now;
    }
    if (wanted < due) {
      timer.dismiss();
      long time = wanted;
      due = time;
      timer = clock.timer(time - now, () -> deliver(time));
    }
  }

  private void deliver(long time) {
    List<Letter> letters;
    synchronized (this) {
      if (time != due) {
        return;
      }
      letters = waiting;
      waiting = new ArrayList<>();
      bytes = 0;
      due = Long.MAX_VALUE;
      timer = Clock.Timer.NONE;
      takenAt = clock.steadyMillis();
    }
    take.accept(letters);
  }
}
