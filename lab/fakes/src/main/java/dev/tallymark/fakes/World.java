package dev.tallymark.fakes;

import dev.tallymark.node.Host;
import dev.tallymark.seal.Invariant;
import dev.tallymark.storage.Workers;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Machines, a network and virtual time, on the caller's thread. The same seed and the same calls
 * give the same run.
 *
 * <pre>{@code
 * var world = new World(seed);
 * Machine<MyNode> a = world.start("a", MyNode::new);
 * world.network().setWeather(Weather.STORM);
 * a.call(node -> node.ask(replies::add));
 * world.after(500, a::powerCut);
 * assertThat(world.runUntil(() -> !replies.isEmpty(), 10_000)).isTrue();
 * }</pre>
 */
public final class World {
  /** More than this, with time standing still, is a node that spins. */
  private static final int MAX_STEPS_AT_ONE_TIME = 20_000_000;

  private record Event(long time, long number, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return time != other.time
          ? Long.compare(time, other.time)
          : Long.compare(number, other.number);
    }
  }

  private final long seed;
  private final SplittableRandom random;
  private final FakeNetwork network;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Map<String, Machine<?>> machines = new LinkedHashMap<>();
  private final Map<Fault, Long> fired = new EnumMap<>(Fault.class);
  private long now;
  private long wallStart;
  private long scheduled;
  private long steps;
  private long stepsAtThisTime;
  private long maxSteps = Long.MAX_VALUE;
  private long trace;

  private Supplier<Workers> newWorkers;

  public World(long seed) {
    var workerSeeds = new SplittableRandom(~seed);
    newWorkers = () -> new FakeWorkers(workerSeeds.nextLong());
    this.seed = seed;
    random = new SplittableRandom(seed);
    network = new FakeNetwork(this, random.split());
  }

  /** For the state machines that start from now on. With real threads a seed does not replay. */
  public void useWorkers(Supplier<Workers> workers) {
    newWorkers = workers;
  }

  Workers newWorkers() {
    return newWorkers.get();
  }

  /** Adds a machine that is not running. Each start makes a new node from a new host. */
  public <T> Machine<T> add(String name, Function<Host, T> boot) {
    var machine = new Machine<>(this, name, random.split(), boot);
    Invariant.check(machines.put(name, machine) == null, "machines have different names");
    return machine;
  }

  public <T> Machine<T> start(String name, Function<Host, T> boot) {
    Machine<T> machine = add(name, boot);
    machine.start();
    return machine;
  }

  public @Nullable Machine<?> machine(String name) {
    return machines.get(name);
  }

  public List<Machine<?>> machines() {
    return List.copyOf(machines.values());
  }

  public FakeNetwork network() {
    return network;
  }

  /** For the test's own choices. */
  public RandomGenerator random() {
    return random;
  }

  /** Milliseconds since the world began. */
  public long now() {
    return now;
  }

  /** What a wall clock that has never jumped reads. It starts at 0. */
  public long wallMillis() {
    return wallStart + now;
  }

  public void setWallMillis(long millis) {
    wallStart = millis - now;
  }

  /** Runs a task that belongs to no machine. */
  public synchronized void after(long millis, Runnable task) {
    events.add(new Event(now + Math.clamp(millis, 0, Long.MAX_VALUE / 2), scheduled++, task));
  }

  public void run(long millis) {
    runUntil(() -> false, millis);
  }

  /** Asks after every step. False if the time ran out first. */
  public boolean runUntil(BooleanSupplier done, long millis) {
    long end = now + millis;
    while (!done.getAsBoolean()) {
      if (events.isEmpty() || events.peek().time > end) {
        now = end;
        return false;
      }
      Event event = events.remove();
      stepsAtThisTime = event.time == now ? stepsAtThisTime + 1 : 0;
      Invariant.check(stepsAtThisTime < MAX_STEPS_AT_ONE_TIME, "time passes");
      if (steps >= maxSteps || Thread.currentThread().isInterrupted()) {
        throw new IllegalStateException("the run was given up after " + steps + " steps");
      }
      now = event.time;
      steps++;
      note(now);
      event.task.run();
    }
    return true;
  }

  /** A run throws once the world has taken this many steps, or its thread is interrupted. */
  public void limitSteps(long max) {
    maxSteps = max;
  }

  public long steps() {
    return steps;
  }

  /** A digest of the time of every step and the bytes of every message, to compare runs by. */
  public long trace() {
    return trace;
  }

  public Map<Fault, Long> fired() {
    return Collections.unmodifiableMap(fired);
  }

  public long fired(Fault fault) {
    return fired.getOrDefault(fault, 0L);
  }

  public void count(Fault fault) {
    fired.merge(fault, 1L, Long::sum);
  }

  long seed() {
    return seed;
  }

  void note(long value) {
    trace = (Long.rotateLeft(trace, 23) ^ value) * 0x9E3779B97F4A7C15L;
  }
}
