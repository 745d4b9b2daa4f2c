package dev.tallymark.server.host;

import dev.tallymark.node.Clock;
import dev.tallymark.node.Host;
import dev.tallymark.node.Network;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Priority;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The thread of a further state machine. Whatever it throws ends the life of the whole node. */
final class SideThread implements Clock, Network, Executor {
  private final ScheduledThreadPoolExecutor tasks;
  private final Clock clock;
  private final Network network;

  /** The clock and the network are those of the node's first thread. Any thread may use both. */
  SideThread(String purpose, Priority priority, Clock clock, Network network) {
    this.clock = clock;
    this.network = network;
    tasks =
        new ScheduledThreadPoolExecutor(
            1,
            Thread.ofPlatform()
                .name(purpose)
                .priority(ThreadPriorities.of(priority))
                .daemon()
                .factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    tasks.setRemoveOnCancelPolicy(true);
  }

  @Override
  public long wallMillis() {
    return clock.wallMillis();
  }

  @Override
  public long steadyMillis() {
    return clock.steadyMillis();
  }

  @Override
  public void after(long millis, Runnable task) {
    timer(millis, task);
  }

  @Override
  public Timer timer(long millis, Runnable task) {
    var scheduled = tasks.schedule(() -> run(task), millis, TimeUnit.MILLISECONDS);
    return () -> scheduled.cancel(false);
  }

  @Override
  public void execute(Runnable task) {
    after(0, task);
  }

  @Override
  public void send(String to, Topic topic, byte[] body) {
    network.send(to, topic, body);
  }

  @Override
  public void listen(Topic topic, Listener listener) {
    throw new UnsupportedOperationException("only a node's first thread listens");
  }

  static Host refuse(String purpose, Priority priority) {
    throw new UnsupportedOperationException("only a node's first thread starts others");
  }

  /** Returns once no task runs, so that the store can be closed. */
  void end() {
    tasks.shutdownNow();
    tasks.close();
  }

  private void run(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error thrown) {
      tasks.shutdownNow();
      clock.after(
          0,
          () -> {
            throw thrown;
          });
    }
  }
}
