package dev.tallymark.node;

import dev.tallymark.storage.FileStore;
import dev.tallymark.storage.Workers;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * All that a node has of the world. The server hands it real parts and the simulator fake ones.
 * Each state machine stays on one thread.
 *
 * @param random differs with each start, so a name drawn from it is fresh even on an old disk. On a
 *     real host it is unpredictable, and too slow to draw from for each fact
 * @param names gives the halves of its flows' names
 */
public record Host(
    String name,
    Clock clock,
    RandomGenerator random,
    Network network,
    Disk disk,
    Threads threads,
    Watchdog watchdog,
    CloseTrace trace,
    LongSupplier names) {

  public Host(
      String name,
      Clock clock,
      RandomGenerator random,
      Network network,
      Disk disk,
      Threads threads) {
    this(
        name,
        clock,
        random,
        network,
        disk,
        threads,
        Watchdog.NONE,
        CloseTrace.NONE,
        random::nextLong);
  }

  /** The cores that this state machine may borrow. */
  public Workers workers() {
    return threads.workers();
  }

  /** The top folder of its disk's write-once files. It calls back on this host's thread. */
  public FileStore files() {
    return disk.files();
  }

  /** The same host, and the same further threads, under that watchdog. */
  public Host watchedBy(Watchdog watching) {
    Threads watched = (purpose, lane) -> threads.start(purpose, lane).watchedBy(watching);
    return new Host(
        name, clock, random, network, disk, watched.with(workers()), watching, trace, names);
  }

  public Host withClock(Clock other) {
    return new Host(name, other, random, network, disk, threads, watchdog, trace, names);
  }

  public Host withThreads(Threads other) {
    return new Host(name, clock, random, network, disk, other, watchdog, trace, names);
  }

  public Host withNetwork(Network other) {
    return new Host(name, clock, random, other, disk, threads, watchdog, trace, names);
  }

  public Host withNames(LongSupplier other) {
    return new Host(name, clock, random, network, disk, threads, watchdog, trace, other);
  }

  /** The same host, whose listeners get no message from a node that fails the test just then. */
  public Host hearingOnly(Predicate<String> senders) {
    var filtered =
        new Network() {
          @Override
          public void send(String to, Topic topic, byte[] body) {
            network.send(to, topic, body);
          }

          @Override
          public void listen(Topic topic, Listener listener) {
            network.listen(
                topic,
                (from, body) -> {
                  if (senders.test(from)) {
                    listener.receive(from, body);
                  }
                });
          }
        };
    return withNetwork(filtered);
  }

  /** The same host, and the same further threads, noting the steps of closes there. */
  public Host tracedBy(CloseTrace tracing) {
    Threads traced = (purpose, lane) -> threads.start(purpose, lane).tracedBy(tracing);
    return new Host(
        name, clock, random, network, disk, traced.with(workers()), watchdog, tracing, names);
  }
}
