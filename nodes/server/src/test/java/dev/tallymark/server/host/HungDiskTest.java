package dev.tallymark.server.host;

import static dev.tallymark.server.Waits.until;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.FakeCatalog;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.server.wire.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** To its peers a node whose disk hangs is a dead one, which they know how to replace. */
class HungDiskTest {
  private final Loop loop = new Loop(Loop.threads(1));
  private final ScriptedStore store = new ScriptedStore();
  private final List<Host> lives = new CopyOnWriteArrayList<>();
  private final List<String> sent = new CopyOnWriteArrayList<>();
  private final Supervisor<String> supervisor =
      new Supervisor<>(
          "n", loop, (to, _, _) -> sent.add(to), store, this::make, _ -> {}, 3_600_000, 40);

  @AfterEach
  void stop() {
    loop.vertx().close().await();
  }

  @Test
  void itFallsSilentSaysWhyAndComesBackWithItsData() throws Exception {
    supervisor.start();
    until(() -> !lives.isEmpty());
    Host first = lives.getFirst();
    store.syncing.acquire();
    first
        .clock()
        .after(
            0,
            () -> {
              first.disk().write(new Batch().delete(new byte[1]));
              first.disk().sync(() -> {});
            });
    until(() -> onLoop(() -> supervisor.running().isEmpty()));
    assertThat(onLoop(supervisor::whyNot)).contains("a sync has not returned");
    first.clock().after(0, () -> first.network().send("partner", Topic.PAIR, new byte[0]));

    store.syncing.release();
    until(() -> lives.size() == 2);
    assertThat(sent).isEmpty();
    assertThat(store.calls).containsExactly("open", "write", "sync", "close", "open");
  }

  private <T> T onLoop(Supplier<T> question) {
    return CompletableFuture.supplyAsync(question, loop).join();
  }

  private Machines<String> make(Host host) {
    lives.add(host);
    var catalog = new FakeCatalog(new World(0), SmallFleet.genesis(Schema.EMPTY, 1, 0, 1, 1));
    return new Machines<>(catalog.at(host), "role");
  }
}
