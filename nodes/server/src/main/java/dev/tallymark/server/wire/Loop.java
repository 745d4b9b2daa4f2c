package dev.tallymark.server.wire;

import dev.tallymark.node.Clock;
import dev.tallymark.server.Halt;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.internal.ContextInternal;
import io.vertx.core.internal.VertxInternal;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One event loop. Sockets and servers that are made on it call their handlers on it. */
public final class Loop implements Executor {
  private static final Logger LOG = LoggerFactory.getLogger(Loop.class);

  private static final long SECOND = 1_000;

  private final ContextInternal context;

  public Loop(Vertx vertx) {
    context = ((VertxInternal) vertx).createEventLoopContext();
  }

  /** A Vert.x with this many threads to share among its loops, and as little else as can be. */
  public static Vertx threads(int count) {
    return threads(count, Runtime.getRuntime().maxMemory());
  }

  /** Its servers take as many connections as suit a heap of this size. */
  public static Vertx threads(int count, long heapBytes) {
    var options =
        new VertxOptions()
            .setEventLoopPoolSize(count)
            .setWorkerPoolSize(1)
            .setInternalBlockingPoolSize(1)
            .setBlockedThreadCheckInterval(10_000)
            .setMaxEventLoopExecuteTime(TimeUnit.SECONDS.toNanos(10))
            .setFileSystemOptions(
                new FileSystemOptions()
                    .setClassPathResolvingEnabled(false)
                    .setFileCachingEnabled(false));
    return Vertx.builder()
        .with(options)
        .withTransport(new GuardedTransport(heapBytes))
        .build()
        .exceptionHandler(Loop::uncaught);
  }

  private static void uncaught(Throwable thrown) {
    Halt.ifFatal(thrown);
    LOG.error("a handler failed", thrown);
  }

  public Vertx vertx() {
    return context.owner();
  }

  /** Runs the task once the work in hand is done. From any thread. */
  @Override
  public void execute(Runnable task) {
    context.runOnContext(_ -> task.run());
  }

  /** Runs the task at once if this is the calling thread's loop, and otherwise soon. */
  public void enter(Runnable task) {
    if (isCurrent()) {
      task.run();
    } else {
      execute(task);
    }
  }

  boolean isCurrent() {
    return context.nettyEventLoop().inEventLoop();
  }

  /**
   * From any thread. Even with no delay the sockets are read first, which {@link #execute} does not
   * promise: a task that queues itself again that way would keep them waiting.
   */
  public void after(long millis, Runnable task) {
    timer(millis, task);
  }

  /**
   * The same, within half a second either way. A periodic task then shares the wake-up that a node
   * has half-way between two closes. Delays of under a second are kept exactly.
   */
  public void afterAbout(long millis, Runnable task) {
    long due = System.currentTimeMillis() + millis;
    after(millis < SECOND ? millis : millis + SECOND / 2 - Math.floorMod(due, SECOND), task);
  }

  /** The same as {@link #after}, for a task that may be dismissed. */
  public Clock.Timer timer(long millis, Runnable task) {
    var scheduled =
        context
            .nettyEventLoop()
            .schedule(() -> context.dispatch(task), millis, TimeUnit.MILLISECONDS);
    return () -> scheduled.cancel(false);
  }

  /** Begins an operation on this loop, from any thread. */
  public <T> Future<T> call(Supplier<Future<T>> operation) {
    Promise<T> result = Promise.promise();
    execute(() -> Future.succeededFuture().compose(_ -> operation.get()).onComplete(result));
    return result.future();
  }

  /** Starts a server on this loop and waits until it listens, from another thread. */
  public <T> T listen(Address address, Supplier<Future<T>> start) throws IOException {
    var result = new CompletableFuture<T>();
    call(start).onComplete(result::complete, result::completeExceptionally);
    try {
      return result.get();
    } catch (ExecutionException | InterruptedException e) {
      throw new IOException(
          "listening on port " + address.port() + " failed: " + e.getMessage(), e);
    }
  }
}
