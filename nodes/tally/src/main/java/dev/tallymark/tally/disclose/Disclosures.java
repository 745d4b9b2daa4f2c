package dev.tallymark.tally.disclose;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Clock;
import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.link.DisclosureReplies;
import dev.tallymark.node.link.LaneShard;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Discloses rows that a caller has asked a tally node for, on the node's own thread. */
public final class Disclosures {
  private static final long DEADLINE_MILLIS = 5_000;
  private static final long MAX_OPEN_BYTES = 16 << 20;

  /** A larger call counts as this, so that it does not shut out all others. */
  private static final long MOST_COUNTED_BYTES = MAX_OPEN_BYTES / 2;

  private static final int REQUESTS_PER_CALL = 4;

  private final Clock clock;
  private final Catalog catalog;
  private final DisclosureClient client;
  private long openBytes;

  public Disclosures(Host host, Catalog catalog) {
    clock = host.clock();
    this.catalog = catalog;
    client = new DisclosureClient(host, LaneShard.answersOf(Lane.founding(Priority.NORMAL)));
  }

  /**
   * Calls back once, within a few seconds, and at once if the rows have no tokens. The depots'
   * ledgers count the values under the program and that author.
   */
  public void discloseRows(
      Deployment program, String author, List<byte[]> rows, Consumer<DisclosureResult> done) {
    discloseRows(DisclosureAccount.of(program, author), rows, done);
  }

  /** The same under any account. */
  public void discloseRows(
      DisclosureAccount account, List<byte[]> rows, Consumer<DisclosureResult> done) {
    if (rows.stream().noneMatch(TokenRows::hasToken)) {
      done.accept(new DisclosureResult.Disclosed(rows));
    } else if (openBytes > MAX_OPEN_BYTES) {
      done.accept(new DisclosureResult.Unavailable());
    } else {
      new Call(account, rows, done).askForMore();
    }
  }

  public void receive(String from, DisclosureReplies replies) {
    client.receive(from, replies);
  }

  /** A few requests at a time, so that a large call delays no answer at the depots. */
  private final class Call {
    private final DisclosureAccount account;
    private final List<byte[]> rows;
    private final Consumer<DisclosureResult> done;
    private final Alarm deadline = new Alarm(clock, () -> end(new DisclosureResult.Unavailable()));
    private final long bytes;

    /** The ids of the open requests, by their first rows. */
    private final Map<Integer, Long> requests = new TreeMap<>();

    private int asked;

    Call(DisclosureAccount account, List<byte[]> rows, Consumer<DisclosureResult> done) {
      this.account = account;
      this.rows = new ArrayList<>(rows);
      this.done = done;
      bytes =
          Math.min(rows.stream().mapToLong(DisclosureQueue::weightOf).sum(), MOST_COUNTED_BYTES);
      openBytes += bytes;
    }

    void askForMore() {
      deadline.moveTo(clock.steadyMillis() + DEADLINE_MILLIS);
      client.follow(catalog.current());
      while (asked < rows.size() && requests.size() < REQUESTS_PER_CALL) {
        int first = asked;
        for (long weight = 0;
            asked < rows.size() && weight < DisclosureQueue.BATCH_BYTES;
            asked++) {
          weight += DisclosureQueue.weightOf(rows.get(asked));
        }
        requests.put(
            first,
            client.disclose(account, rows.subList(first, asked), result -> take(first, result)));
      }
      client.flush();
    }

    private void take(int first, DisclosureResult result) {
      requests.remove(first);
      if (!(result instanceof DisclosureResult.Disclosed(List<byte[]> disclosed))) {
        end(result);
        return;
      }
      Collections.copy(rows.subList(first, rows.size()), disclosed);
      if (asked < rows.size() || !requests.isEmpty()) {
        askForMore();
      } else {
        end(new DisclosureResult.Disclosed(rows));
      }
    }

    private void end(DisclosureResult result) {
      requests.values().forEach(client::cancel);
      deadline.cancel();
      openBytes -= bytes;
      done.accept(result);
    }
  }
}
