package dev.tallymark.depot.feed;

import dev.tallymark.node.Line;
import dev.tallymark.node.Precedence;
import dev.tallymark.node.Topic;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * The site's line, as one feed uses it. It sends the messages of a short task together, at its end.
 * So the seals of a close share one message for each node, and one wake-up of the sockets' thread.
 */
final class FeedLine implements Line {
  private final Line line;
  private final List<Runnable> gathered = new ArrayList<>();
  private boolean gathering;

  FeedLine(Line line) {
    this.line = line;
  }

  /** Returns what the task does. */
  boolean gather(BooleanSupplier task) {
    gathering = true;
    try {
      return task.getAsBoolean();
    } finally {
      gathering = false;
      if (!gathered.isEmpty()) {
        line.together(() -> gathered.forEach(Runnable::run));
        gathered.clear();
      }
    }
  }

  @Override
  public Channel channel(String to, Topic topic, Precedence precedence) {
    Channel channel = line.channel(to, topic, precedence);
    return new Channel() {
      @Override
      public void send(byte[] body) {
        inTurn(() -> channel.send(body));
      }

      @Override
      public void sendLatest(byte[] body) {
        inTurn(() -> channel.sendLatest(body));
      }

      @Override
      public void sendAtOnce(byte[] body) {
        inTurn(() -> channel.sendAtOnce(body));
      }

      @Override
      public boolean isWaiting() {
        return channel.isWaiting();
      }

      @Override
      public boolean isUnderWay() {
        return channel.isUnderWay();
      }

      @Override
      public void clear() {
        inTurn(channel::clear);
      }
    };
  }

  private void inTurn(Runnable step) {
    if (gathering) {
      gathered.add(step);
    } else {
      step.run();
    }
  }
}
