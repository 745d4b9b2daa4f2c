package dev.tallymark.server.host;

import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.server.wire.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The newest version of the catalog that this process has seen, which callers' tokens are checked
 * against. It outlasts the state machines, so a failing disk does not bring an older one back. All
 * but {@link #fleet} runs on the node's loop.
 */
public final class CatalogWatch {
  /**
   * How long calls wait for the catalog after a start. It is less than a depot then waits before it
   * closes, so the wait makes no fact late.
   */
  private static final long START_MILLIS = 1_000;

  /** Strangers can cause reads of the catalog, so there is a pause between two. */
  private static final long READ_PAUSE_MILLIS = 100;

  private final String node;
  private final Loop loop;
  private final List<Runnable> awaitingStart = new ArrayList<>();
  private final List<Consumer<Boolean>> awaitingRead = new ArrayList<>();
  private Supervisor.@Nullable Running<?> running;
  private volatile @Nullable Fleet newest;
  private Runnable onRemoval = () -> {};
  private LongConsumer onVersion = _ -> {};
  private volatile boolean confirmed;
  private boolean starting;
  private boolean reading;

  CatalogWatch(String node, Loop loop) {
    this.node = node;
    this.loop = loop;
  }

  /**
   * Empty until the store is open. The founding version counts only if the catalog has confirmed
   * it, since an empty disk has that version too.
   */
  public Optional<Fleet> fleet() {
    return Optional.ofNullable(newest).filter(fleet -> fleet.version() > 0 || confirmed);
  }

  /** False at a node that has been started before the catalog was told of it. */
  public boolean listsThisNode() {
    return fleet().stream()
        .anyMatch(
            fleet ->
                fleet.tallies().contains(node)
                    || fleet.sites().values().stream().anyMatch(it -> it.nodes().contains(node)));
  }

  /** The task runs when this node hears that it has been removed, and perhaps again later. */
  public void whenRemoved(Runnable task) {
    onRemoval = task;
  }

  /** To be called before the node starts. */
  public void tellVersionsTo(LongConsumer listener) {
    onVersion = listener;
  }

  /** Whether the node has just started, and may yet hear what changed while it was down. */
  public boolean isStarting() {
    return starting;
  }

  /** Only while it {@linkplain #isStarting is starting}. */
  public void afterStart(Runnable task) {
    awaitingStart.add(task);
  }

  /** Calls back once: with true if {@link #fleet} then has every change made before this call. */
  public void refresh(Consumer<Boolean> done) {
    awaitingRead.add(done);
    readIfWanted();
  }

  /** Called inside the life of new state machines. */
  void follow(Supervisor.Running<?> machines) {
    running = machines;
    Catalog catalog = machines.machines().catalog();
    learn(catalog.current());
    catalog.watch(this::learn);
    starting = true;
    loop.after(START_MILLIS, this::started);
    refresh(_ -> started());
  }

  private void learn(Fleet fleet) {
    if (newest == null || fleet.version() > newest.version()) {
      newest = fleet;
      onVersion.accept(fleet.version());
      if (fleet.membership().removed().contains(node)) {
        onRemoval.run();
      }
    }
  }

  private void started() {
    starting = false;
    List<Runnable> tasks = List.copyOf(awaitingStart);
    awaitingStart.clear();
    tasks.forEach(Runnable::run);
  }

  private void readIfWanted() {
    if (reading || awaitingRead.isEmpty()) {
      return;
    }
    reading = true;
    List<Consumer<Boolean>> callers = List.copyOf(awaitingRead);
    awaitingRead.clear();
    loop.execute(() -> read(fresh -> loop.execute(() -> finishRead(callers, fresh))));
  }

  private void read(Consumer<Boolean> done) {
    if (running == null || running.life().ended()) {
      done.accept(false);
      return;
    }
    Catalog catalog = running.machines().catalog();
    Runnable forget = running.life().whenEnded(() -> done.accept(false));
    running
        .life()
        .enter(
            () ->
                catalog.refresh(
                    fresh -> {
                      forget.run();
                      done.accept(fresh);
                    }));
  }

  private void finishRead(List<Consumer<Boolean>> callers, boolean fresh) {
    confirmed |= fresh;
    loop.after(
        READ_PAUSE_MILLIS,
        () -> {
          reading = false;
          readIfWanted();
        });
    callers.forEach(caller -> caller.accept(fresh));
  }
}
