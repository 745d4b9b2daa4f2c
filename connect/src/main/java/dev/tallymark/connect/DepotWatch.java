package dev.tallymark.connect;

import dev.tallymark.client.DepotClient;
import dev.tallymark.client.Refused;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells whether the depot has served without a break. After a break it may have been restored from
 * a backup, and lack facts that it had acknowledged. So a call that relies on those, as a close
 * does, is never repeated across one.
 */
final class DepotWatch {
  @FunctionalInterface
  interface Call {
    void make(DepotClient node) throws IOException, InterruptedException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(DepotWatch.class);
  private static final long PAUSE_MILLIS = 500;

  /** A node that runs replies to every call within this time. */
  private static final long MAX_GAP_NANOS = Duration.ofSeconds(4).toNanos();

  private static final long REPORT_MILLIS = 15_000;

  private final List<DepotClient> nodes;
  private volatile int serving;
  private boolean replying;
  private boolean broken = true;
  private long heardAt = System.nanoTime();
  private String failure = "no reply";

  /** Each client calls one node, and does not try again. */
  DepotWatch(List<DepotClient> nodes) {
    this.nodes = nodes;
  }

  void start() {
    Thread.ofPlatform().daemon().start(this::watch);
  }

  /** Whether there has been a break since {@link #beginAgain} returned. */
  synchronized boolean hadBreak() {
    return broken || isSilent();
  }

  /** Waits until the depot serves, and forgets the breaks so far. */
  synchronized void beginAgain() throws InterruptedException {
    while (!replying || isSilent()) {
      wait(REPORT_MILLIS);
      if (!replying || isSilent()) {
        LOG.warn("still trying the depot: {}", failure);
      }
    }
    broken = false;
  }

  /** Makes one attempt, unless there has been a break. Returns whether it succeeded. */
  boolean attempt(Call call) throws InterruptedException {
    if (hadBreak()) {
      return false;
    }
    int node = serving;
    try {
      call.make(nodes.get(node));
      return true;
    } catch (Refused e) {
      throw new Stop("The depot refused a call with " + e.getMessage());
    } catch (IOException e) {
      LOG.warn("still trying the depot: {}", e.getMessage());
      serving = (node + 1) % nodes.size();
      return false;
    }
  }

  private void watch() {
    try {
      while (true) {
        int node = serving;
        try {
          var _ = nodes.get(node).sourceId("");
          heard();
        } catch (Refused _) {
          // A depot of an earlier build does not know the call, but it is there.
          heard();
        } catch (IOException | RuntimeException e) {
          serving = (node + 1) % nodes.size();
          failed(e);
        }
        Thread.sleep(PAUSE_MILLIS);
      }
    } catch (InterruptedException _) {
      // The process is ending.
    }
  }

  private synchronized void heard() {
    broken |= isSilent();
    heardAt = System.nanoTime();
    replying = true;
    notifyAll();
  }

  private synchronized void failed(Exception e) {
    broken = true;
    replying = false;
    failure = String.valueOf(e.getMessage());
  }

  private boolean isSilent() {
    return System.nanoTime() - heardAt > MAX_GAP_NANOS;
  }
}
