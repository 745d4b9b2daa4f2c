package dev.tallymark.tally.disclose;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Clock;
import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.link.DisclosureReplies;
import dev.tallymark.node.link.LaneShard;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Discloses rows that a caller has asked a tally node for, on the node's own thread. */
public final class Disclosures {
  private static final long DEADLINE_MILLIS = 5_000;
  private static final long MAX_OPEN_BYTES = 16 << 20;

  private final Clock clock;
  private final Catalog catalog;
  private final DisclosureClient client;
  private long openBytes;

  public Disclosures(Host host, Catalog catalog) {
    clock = host.clock();
    this.catalog = catalog;
    client = new DisclosureClient(host, LaneShard.answersOf(Lane.NORMAL));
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

  /** One request at a time, so that a large call delays no answer at the depots. */
  private final class Call {
    private final DisclosureAccount account;
    private final List<byte[]> rows;
    private final Consumer<DisclosureResult> done;
    private final List<byte[]> disclosed = new ArrayList<>();
    private final Alarm deadline = new Alarm(clock, this::giveUp);
    private final long bytes;
    private long request;

    Call(DisclosureAccount account, List<byte[]> rows, Consumer<DisclosureResult> done) {
      this.account = account;
      this.rows = rows;
      this.done = done;
      bytes = rows.stream().mapToLong(DisclosureQueue::weightOf).sum();
      openBytes += bytes;
    }

    void askForMore() {
      int end = disclosed.size();
      for (long weight = 0; end < rows.size() && weight < DisclosureQueue.BATCH_BYTES; end++) {
        weight += DisclosureQueue.weightOf(rows.get(end));
      }
      deadline.moveTo(clock.steadyMillis() + DEADLINE_MILLIS);
      client.follow(catalog.current());
      request = client.disclose(account, rows.subList(disclosed.size(), end), this::take);
      client.flush();
    }

    private void take(DisclosureResult result) {
      if (!(result instanceof DisclosureResult.Disclosed(List<byte[]> more))) {
        end(result);
        return;
      }
      disclosed.addAll(more);
      if (disclosed.size() < rows.size()) {
        askForMore();
      } else {
        end(new DisclosureResult.Disclosed(disclosed));
      }
    }

    private void giveUp() {
      client.cancel(request);
      end(new DisclosureResult.Unavailable());
    }

    private void end(DisclosureResult result) {
      deadline.cancel();
      openBytes -= bytes;
      done.accept(result);
    }
  }
}
