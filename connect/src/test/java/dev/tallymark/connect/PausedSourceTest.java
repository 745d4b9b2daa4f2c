package dev.tallymark.connect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.client.DepotClient;
import dev.tallymark.client.Patience;
import dev.tallymark.connect.FakeNodes.Reply;
import dev.tallymark.connect.FakeNodes.Request;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A Kafka source stands still between its last look at the depot and its close (C1). */
class PausedSourceTest {
  private static final Patience ONCE =
      new Patience(Duration.ofMinutes(1), Duration.ZERO, Duration.ofMinutes(1));

  private final AtomicBoolean isDown = new AtomicBoolean();
  private final AtomicBoolean wasRestored = new AtomicBoolean();
  private final List<String> closes = new CopyOnWriteArrayList<>();

  /** A close that names only its time gives the depot nothing to refuse it by. */
  @Test
  @Timeout(120)
  @KnownBug("the closes that the restored depot got")
  void aCloseFromBeforeARestoreIsNotMadeBlindly() throws Exception {
    try (var nodes = new FakeNodes()) {
      URI depot = nodes.start(this::reply);
      var watch = new DepotWatch(List.of(new DepotClient(List.of(depot), "token", ONCE)));
      watch.start();

      while (!wasRestored.get()) {
        watch.beginAgain();
        var _ =
            watch.attempt(
                node -> {
                  restoreTheDepot(watch);
                  node.closeThrough(100);
                });
      }

      assertThat(closes)
          .as("the closes that the restored depot got")
          .doesNotContain("{\"through\":100}");
    }
  }

  private void restoreTheDepot(DepotWatch watch) throws InterruptedException {
    isDown.set(true);
    while (!watch.hadBreak()) {
      Thread.sleep(10);
    }
    isDown.set(false);
    wasRestored.set(true);
  }

  private Reply reply(Request request) {
    if (isDown.get()) {
      return new Reply(503, "{}");
    }
    if (request.target().equals("/v1/close")) {
      closes.add(request.body());
    }
    return Reply.ok("{}");
  }
}
