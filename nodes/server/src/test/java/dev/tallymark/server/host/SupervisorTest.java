package dev.tallymark.server.host;

import static dev.tallymark.server.Waits.until;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.engine.Page;
import dev.tallymark.engine.Pages;
import dev.tallymark.fakes.FakeCatalog;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Clock;
import dev.tallymark.node.Disk.Failure;
import dev.tallymark.node.Envelope;
import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Invariant;
import dev.tallymark.server.wire.Loop;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SupervisorTest {
  private final Loop loop = new Loop(Loop.threads(1));
  private final ScriptedStore store = new ScriptedStore();
  private final List<Host> lives = new CopyOnWriteArrayList<>();
  private final List<Throwable> halts = new CopyOnWriteArrayList<>();
  private final List<String> heard = new CopyOnWriteArrayList<>();
  private final Supervisor<String> supervisor =
      new Supervisor<>("n", loop, (_, _, _) -> {}, store, this::make, halts::add);

  private Machines<String> make(Host host) {
    int life = lives.size();
    host.network()
        .listen(Topic.FLOW, (_, body) -> heard.add(life + " heard " + new In(body).octet()));
    lives.add(host);
    var catalog = new FakeCatalog(new World(0), SmallFleet.genesis(Schema.EMPTY, 1, 0, 1, 1));
    return new Machines<>(catalog.at(host), "role");
  }

  private Host started() throws Exception {
    supervisor.start();
    until(() -> !lives.isEmpty());
    return lives.getFirst();
  }

  private void deliver(byte... body) {
    CompletableFuture.runAsync(
            () -> supervisor.deliver(new Envelope("x", "n", Topic.FLOW, body)), loop)
        .join();
  }

  @AfterEach
  void stop() {
    loop.vertx().close().await();
  }

  @Test
  void afterAFullDiskNothingOfTheOldLifeRunsAndTheDataIsKept() throws Exception {
    Host first = started();
    store.failures.addAll(List.of(Failure.Kind.FULL, Failure.Kind.FULL));
    Runnable commit =
        () -> {
          first.disk().write(new Batch().delete(new byte[1]));
          first.disk().sync(() -> heard.add("old sync"));
        };
    first.clock().after(0, commit);
    until(() -> lives.size() == 2);
    first.clock().after(0, () -> heard.add("old timer"));
    lives.getLast().clock().after(1, () -> heard.add("new timer"));
    until(() -> !heard.isEmpty());
    deliver((byte) 7);
    assertThat(heard).containsExactly("new timer", "1 heard 7");
    assertThat(store.calls).containsExactly("open", "write", "sync", "close", "open", "open");
    assertThat(lives.getLast().random().nextLong()).isNotEqualTo(first.random().nextLong());
    assertThat(halts).isEmpty();
  }

  @Test
  void andItsTimersKeepNothingOfItOnTheHeap() throws Exception {
    WeakReference<Object> state = heldByATimerAndAListener(started());
    store.failures.add(Failure.Kind.FULL);
    lives.getFirst().clock().after(0, () -> commitSomething(lives.getFirst()));
    until(() -> lives.size() == 2);
    lives.removeFirst();

    until(
        () -> {
          System.gc();
          return state.get() == null;
        });
    assertThat(halts).isEmpty();
  }

  private static void commitSomething(Host host) {
    host.disk().write(new Batch().delete(new byte[1]));
    host.disk().sync(() -> {});
  }

  private WeakReference<Object> heldByATimerAndAListener(Host host) {
    var state = new Object();
    CompletableFuture.runAsync(
            () -> {
              host.clock().after(3_600_000, () -> heard.add("" + state));
              host.network().listen(Topic.SEEN, (_, _) -> heard.add("" + state));
            },
            loop)
        .join();
    return new WeakReference<>(state);
  }

  @Test
  void aDamagedScratchPageOnAnyThreadStartsTheNodeAgainFromItsStore() throws Exception {
    Host first = started();
    MemorySegment file = Arena.ofAuto().allocate(Pages.pageBytes(), Long.BYTES);
    Page page = Page.inFile(file);
    file.fill((byte) 1);
    first
        .clock()
        .after(
            0,
            () ->
                first
                    .threads()
                    .start("twin", Priority.NORMAL)
                    .clock()
                    .after(0, () -> heard.add("read " + page.get(0))));
    until(() -> lives.size() == 2 || !halts.isEmpty() || !heard.isEmpty());

    assertThat(heard).isEmpty();
    assertThat(halts).isEmpty();
    assertThat(store.calls).containsExactly("open", "close", "open");
  }

  @Test
  void aDamagedStoreIsSetAsideWheneverItIsFound() throws Exception {
    store.failures.add(Failure.Kind.CORRUPT);
    started()
        .clock()
        .after(
            0,
            () -> {
              throw new Failure(Failure.Kind.CORRUPT, "a block");
            });
    until(() -> lives.size() == 2);
    assertThat(store.calls)
        .containsExactly("open", "set aside", "open", "close", "set aside", "open");
  }

  @Test
  void damageThatNothingReadsIsFoundBeforeTheNodeStarts() throws Exception {
    store.rotten = true;
    started();
    assertThat(store.calls).containsExactly("open", "close", "set aside", "open");
  }

  @Test
  void aLargeStoreServesAtOnceAndIsNotCalledCheckedUntilItIs() throws Exception {
    store.bytes = Supervisor.CHECKED_AT_ONCE_BYTES + 1;
    store.rotten = true;
    store.verifying.acquire();
    assertThat(started().disk().isChecked()).isFalse();
    store.verifying.release();
    until(() -> lives.size() == 2);
    assertThat(store.calls).containsExactly("open", "close", "set aside", "open");
    until(() -> CompletableFuture.supplyAsync(lives.getLast().disk()::isChecked, loop).join());
  }

  @Test
  void damageThatNothingReadsIsFoundWhileTheNodeRuns() throws Exception {
    new Supervisor<>("n", loop, (_, _, _) -> {}, store, this::make, halts::add, 20).start();
    until(() -> lives.size() == 1);
    store.rotten = true;
    until(() -> lives.size() == 2);
    assertThat(store.calls).containsExactly("open", "close", "set aside", "open");
  }

  @Test
  void aMalformedMessageIsDroppedButABrokenInvariantHalts() throws Exception {
    Host host = started();
    deliver();
    deliver((byte) 1);
    assertThat(halts).isEmpty();
    host.clock().after(0, () -> Invariant.check(false, "doubt"));
    until(() -> !halts.isEmpty());
    deliver((byte) 2);
    assertThat(heard).containsExactly("0 heard 1");
  }

  @Test
  void aMachineThatIsAlwaysBusyDoesNotKeepTimersWaiting() throws Exception {
    Clock clock = started().clock();
    clock.after(
        0,
        new Runnable() {
          @Override
          public void run() {
            if (heard.isEmpty()) {
              clock.after(0, this);
            }
          }
        });
    clock.after(20, () -> heard.add("timer"));
    until(() -> !heard.isEmpty());
  }
}
