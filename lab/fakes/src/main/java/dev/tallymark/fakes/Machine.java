package dev.tallymark.fakes;

import static java.util.Objects.requireNonNull;

import dev.tallymark.node.Clock;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Envelope;
import dev.tallymark.node.Host;
import dev.tallymark.node.Network;
import dev.tallymark.node.Threads;
import dev.tallymark.node.Topic;
import dev.tallymark.node.Watchdog;
import dev.tallymark.node.line.LineEnd;
import dev.tallymark.seal.Invariant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A place where a node runs: a disk and a wall clock, which outlast each incarnation. */
public final class Machine<T> {
  /** How long a node is down after its disk has failed. */
  public static final long RESTART_MILLIS = 200;

  private final World world;
  private final String name;
  private final SplittableRandom random;
  private final Function<Host, T> boot;
  private final FakeDisk disk;
  private @Nullable Incarnation running;
  private long wallOffset;
  private int starts;
  private boolean unplugged;
  private Watchdog watchdog = Watchdog.NONE;

  Machine(World world, String name, SplittableRandom random, Function<Host, T> boot) {
    this.world = world;
    this.name = name;
    this.random = random;
    this.boot = boot;
    this.disk = new FakeDisk(world, random.split());
  }

  public String name() {
    return name;
  }

  public FakeDisk disk() {
    return disk;
  }

  /** True while it is paused, too. */
  public boolean isUp() {
    return running != null;
  }

  public boolean isPaused() {
    return running != null && running.paused;
  }

  /** How often it has started, which tells incarnations apart. */
  public int starts() {
    return starts;
  }

  /** The running node, to look at. Use {@link #call} to act on it. */
  public T node() {
    return requireNonNull(requireNonNull(running, () -> name + " is down").node);
  }

  /** Acts on the node: at once, or when it resumes, or (if it is down or dies first) never. */
  public void call(Consumer<T> action) {
    if (running != null) {
      running.run(() -> action.accept(node()));
    }
  }

  /** Takes effect at its next start. */
  public void watchWith(Watchdog watching) {
    watchdog = watching;
  }

  /** Does nothing if it is up, or unplugged. */
  public void start() {
    if (running == null && !unplugged) {
      var incarnation = new Incarnation();
      running = incarnation;
      starts++;
      Host host = hostOf(incarnation, disk.open(incarnation));
      incarnation.run(() -> incarnation.node = boot.apply(host.watchedBy(watchdog)));
    }
  }

  /** The world has one thread, so a node's further state machines take turns with its first. */
  private Host hostOf(Incarnation incarnation, Disk opened) {
    Threads further = (_, _) -> hostOf(incarnation, opened);
    return new Host(
        name, incarnation, random.split(), incarnation, opened, further.with(world.newWorkers()));
  }

  /** Ends the process. What it wrote stays, though it is no more durable than it was. */
  public void crash() {
    if (running != null) {
      running = null;
      world.count(Fault.CRASH);
      world.network().hangUp(name);
    }
  }

  /** Ends the process, and loses some of the newest batches that were not synced. */
  public void powerCut() {
    running = null;
    world.count(Fault.POWER_CUT);
    disk.losePower();
  }

  /** A power cut, after which nothing starts it until it is plugged in. */
  public void unplug() {
    unplugged = true;
    powerCut();
  }

  /** It starts. */
  public void plugIn() {
    unplugged = false;
    start();
  }

  /** Ends the process and empties the disk. */
  public void wipe() {
    running = null;
    world.count(Fault.EMPTY_DISK);
    disk.empty();
  }

  /** Ends the process and puts back a {@link FakeDisk#copy}. */
  public void restore(FakeDisk.Copy old) {
    running = null;
    world.count(Fault.OLD_DISK);
    disk.replace(old);
  }

  /** Timers, messages and calls wait until it resumes. Its clocks go on. */
  public void pause() {
    if (running != null && !running.paused) {
      running.paused = true;
      world.count(Fault.PAUSE);
    }
  }

  public void resume() {
    Incarnation incarnation = running;
    if (incarnation != null && incarnation.paused) {
      incarnation.paused = false;
      while (!incarnation.paused && !incarnation.held.isEmpty()) {
        incarnation.run(incarnation.held.remove());
      }
    }
  }

  public void jumpClock(long millis) {
    wallOffset += millis;
    world.count(Fault.CLOCK_JUMP);
  }

  public void setClockRight() {
    wallOffset = 0;
  }

  void deliver(Envelope message) {
    Incarnation incarnation = running;
    if (incarnation != null) {
      incarnation.run(
          () ->
              incarnation.lineEnd.receive(message, world.network()::send).stream()
                  .filter(whole -> message.topic() != Topic.LINE || !world.network().isCut(whole))
                  .forEach(
                      whole -> incarnation.receive(whole.from(), whole.topic(), whole.body())));
    }
  }

  void hungUp(String node) {
    Incarnation incarnation = running;
    if (incarnation != null) {
      incarnation.hangUpWatchers.forEach(
          watcher -> incarnation.after(1, () -> watcher.accept(node)));
    }
  }

  private void diskFailed(Disk.Failure failure) {
    running = null;
    if (failure.kind() == Disk.Failure.Kind.CORRUPT) {
      disk.empty();
    }
    int failedStart = starts;
    world.after(
        RESTART_MILLIS,
        () -> {
          if (starts == failedStart) {
            start();
          }
        });
  }

  private final class Incarnation implements Clock, Network {
    private final Map<Topic, Listener> listeners = new EnumMap<>(Topic.class);
    private final List<Consumer<String>> hangUpWatchers = new ArrayList<>();
    private final LineEnd lineEnd = new LineEnd();
    private final Deque<Runnable> held = new ArrayDeque<>();
    // Steady clocks of different processes have nothing to do with each other.
    private final long steadyOffset = random.nextLong(1_000_000) - world.now();
    private final long startedAt = world.now();
    private @Nullable T node;
    private boolean paused;

    void run(Runnable task) {
      if (running != this) {
        return;
      }
      if (paused) {
        held.add(task);
        return;
      }
      try {
        task.run();
      } catch (Disk.Failure failure) {
        diskFailed(failure);
      }
    }

    void receive(String from, Topic topic, byte[] body) {
      Listener listener = listeners.get(topic);
      if (listener != null) {
        // Damage never passes the checksum, so a malformed message here is a bug, and is thrown.
        listener.receive(from, body);
      }
    }

    @Override
    public long wallMillis() {
      return world.wallMillis() + wallOffset;
    }

    @Override
    public long steadyMillis() {
      return world.now() + steadyOffset + disk.stalledMillis();
    }

    @Override
    public void after(long millis, Runnable task) {
      world.after(millis, () -> run(task));
    }

    @Override
    public void send(String to, Topic topic, byte[] body) {
      if (running == this) {
        world.network().send(new Envelope(name, to, topic, body));
      }
    }

    @Override
    public boolean hasReached(String peer) {
      return world.network().hasSentSince(startedAt, peer, name);
    }

    @Override
    public void watchHangUps(Consumer<String> watcher) {
      hangUpWatchers.add(watcher);
    }

    @Override
    public void listen(Topic topic, Listener listener) {
      Invariant.check(listeners.put(topic, listener) == null, "one listener for each topic");
    }
  }
}
