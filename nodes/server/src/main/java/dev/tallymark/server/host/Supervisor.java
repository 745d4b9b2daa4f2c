package dev.tallymark.server.host;

import static java.util.Objects.requireNonNull;

import dev.tallymark.catalog.Mandate;
import dev.tallymark.node.Disk.Failure;
import dev.tallymark.node.Envelope;
import dev.tallymark.node.Host;
import dev.tallymark.node.Network;
import dev.tallymark.node.Threads;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.server.wire.Loop;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands a node's state machines their host, and makes them anew when the disk fails them, exactly
 * as if the process had crashed. So recovery has one path, and it is the one that is simulated.
 */
public final class Supervisor<R> {
  /** It is called on any thread. */
  @FunctionalInterface
  public interface Sender {
    void send(String to, Topic topic, byte[] body);

    /** As {@link Network#hasReached}. */
    default boolean hasReached(String peer) {
      return false;
    }
  }

  public record Running<R>(Life life, Machines<R> machines) {
    boolean admits(Envelope message) {
      return Mandate.covers(machines.catalog().current(), message);
    }
  }

  /** The longest that damage can lie unnoticed on the disk of a running node. */
  private static final long SCRUB_MILLIS = TimeUnit.HOURS.toMillis(1);

  /**
   * A store up to this size is checked before the node starts, and a larger one while it serves.
   */
  static final long CHECKED_AT_ONCE_BYTES = 128 << 20;

  /** A disk that takes longer over one sync counts as failing. */
  private static final long SYNC_PATIENCE_MILLIS = 10_000;

  private static final long TIDY_MILLIS = 5_000;
  private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);
  private static final long FIRST_RETRY_MILLIS = 100;
  private static final long LAST_RETRY_MILLIS = 5_000;
  private static final long SETTLED_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final String name;
  private final Loop loop;
  private final Sender sender;
  private final Store.Place place;
  private final Function<Host, Machines<R>> make;
  private final Consumer<Throwable> halt;
  private final long scrubMillis;
  private final Executor diskThread;
  private final SyncWatch syncs;
  private final CatalogWatch catalog;
  private final WorkerPools workerPools = new WorkerPools();

  /** Touched on the disk's thread only. */
  private final StoreFailureCheck failureCheck;

  private volatile @Nullable Running<R> running;
  private volatile @Nullable Mailbox mailbox;
  private @Nullable Snapshots snapshots;
  private boolean checked;
  private volatile @Nullable String retired;
  private String whyNot = "it is opening its disk";
  private long retryMillis = FIRST_RETRY_MILLIS;
  private long failedAtNanos = System.nanoTime();

  public Supervisor(
      String name,
      Loop loop,
      Sender sender,
      Store.Place place,
      Function<Host, Machines<R>> make,
      Consumer<Throwable> halt) {
    this(name, loop, sender, place, make, halt, SCRUB_MILLIS);
  }

  Supervisor(
      String name,
      Loop loop,
      Sender sender,
      Store.Place place,
      Function<Host, Machines<R>> make,
      Consumer<Throwable> halt,
      long scrubMillis) {
    this(name, loop, sender, place, make, halt, scrubMillis, SYNC_PATIENCE_MILLIS);
  }

  Supervisor(
      String name,
      Loop loop,
      Sender sender,
      Store.Place place,
      Function<Host, Machines<R>> make,
      Consumer<Throwable> halt,
      long scrubMillis,
      long syncPatienceMillis) {
    this.scrubMillis = scrubMillis;
    this.name = name;
    this.loop = loop;
    this.sender = sender;
    this.place = place;
    failureCheck = new StoreFailureCheck(place, () -> System.nanoTime() / 1_000_000);
    this.make = make;
    this.halt = halt;
    catalog = new CatalogWatch(name, loop);
    diskThread =
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform()
                .name("disk")
                .daemon()
                .uncaughtExceptionHandler((_, thrown) -> halt.accept(thrown))
                .factory());
    syncs = new SyncWatch(diskThread, syncPatienceMillis);
  }

  /**
   * Bad sectors seldom come to several nodes at once, but the faults of shared storage do. While
   * this holds, a store that is only unreadable is kept. It is asked on the disk's thread.
   */
  public void keepUnreadableStoreWhile(BooleanSupplier otherCopiesFail) {
    failureCheck.waitWhile(otherCopiesFail);
  }

  public void start() {
    open(Optional.empty());
  }

  public Optional<Running<R>> running() {
    return Optional.ofNullable(running).filter(it -> !it.life().ended());
  }

  public CatalogWatch catalog() {
    return catalog;
  }

  /** Whether every block of its store has been read since it started. */
  public boolean isChecked() {
    return checked;
  }

  /** Why nothing is running, in words for an operator. */
  public String whyNot() {
    return retired == null ? whyNot : retired;
  }

  /** Drops the state machines for good. From any thread. */
  public void retire(String reason) {
    retired = reason;
    loop.enter(() -> fail(reason));
  }

  private void fail(String reason) {
    running()
        .ifPresent(
            it ->
                it.life()
                    .enter(
                        () -> {
                          throw new Failure(Failure.Kind.FULL, reason);
                        }));
  }

  /** Only while it runs. Calls back on another thread, with the reason if it failed. */
  public void snapshot(Consumer<Optional<String>> done) {
    requireNonNull(snapshots).take(done);
  }

  public void hungUp(String node) {
    if (mailbox != null) {
      mailbox.hungUp(node);
    }
  }

  /** On any thread. False if the envelope is yet to be {@linkplain #deliver delivered}. */
  public boolean intercepts(Envelope envelope) {
    return mailbox instanceof Mailbox current
        && running instanceof Running<R> it
        && current.intercepts(envelope, it::admits);
  }

  public void deliver(Envelope envelope) {
    if (mailbox != null && running().filter(it -> it.admits(envelope)).isPresent()) {
      mailbox.deliver(envelope);
    }
  }

  private void open(Optional<Failure> suspicion) {
    if (retired != null) {
      return;
    }
    diskThread.execute(
        () -> {
          try {
            if (suspicion.filter(failureCheck::isDeserved).isPresent()) {
              place.setAside();
            }
            Store store = place.open();
            boolean whole = verifyIfSmall(store);
            loop.execute(() -> begin(store, whole));
          } catch (Failure failure) {
            loop.execute(() -> retry(failure));
          }
        });
  }

  /** Nothing reads a replica's old data until its partner's disk is lost, which is too late. */
  private static boolean verifyIfSmall(Store store) {
    try {
      boolean small = store.bytes() <= CHECKED_AT_ONCE_BYTES;
      if (small) {
        store.verify();
      }
      return small;
    } catch (Failure failure) {
      store.close();
      throw failure;
    }
  }

  private void scrubLater(Store store, SideThread scrubber) {
    scrubber.after(
        scrubMillis / 2 + freshRandom().nextLong(scrubMillis / 2),
        () -> {
          store.scrub();
          scrubLater(store, scrubber);
        });
  }

  private void tidyLater(Store store, SideThread scrubber) {
    scrubber.after(
        scrubber.millisToMidSecondWithin(TIDY_MILLIS),
        () -> {
          store.tidy();
          place.dropAbandonedBackup();
          place.keepRoomToOpen();
          tidyLater(store, scrubber);
        });
  }

  private void begin(Store store, boolean whole) {
    if (retired != null) {
      diskThread.execute(store::close);
      return;
    }
    checked = whole;
    var sides = new ArrayList<SideThread>();
    var life = new Life(failure -> drop(store, sides, failure), halt);
    var shared = new SharedSyncs(store);
    var disk =
        new GroupCommitDisk(
            shared, syncs, task -> loop.execute(() -> life.enter(task)), this::isChecked);
    mailbox = new Mailbox(sender, life);
    var clock = new LoopClock(loop, life);
    syncs.watch(clock);
    Network network = mailbox;
    sides.add(new SideThread("snapshot", Priority.NORMAL, clock, network));
    snapshots = new Snapshots(place, store, sides.getLast());
    sides.add(new SideThread("scrub", Priority.NORMAL, clock, network));
    scrubLater(store, sides.getLast());
    SideThread tidying = sides.getLast();
    store.eraseOn(task -> tidying.after(0, task));
    tidyLater(store, tidying);
    if (!whole) {
      sides
          .getLast()
          .execute(
              () -> {
                store.verify();
                LOG.info("{} has checked every block of its store", name);
                clock.after(0, () -> checked = true);
              });
    }
    Threads threads =
        (purpose, lane) -> {
          sides.add(new SideThread(purpose, lane, clock, network));
          SideThread side = sides.getLast();
          Threads noFurther = SideThread::refuse;
          return new Host(
              name,
              side,
              freshRandom(),
              side,
              new GroupCommitDisk(shared, syncs, side, () -> true),
              noFurther.with(workerPools.of(lane)));
        };
    var host = new Host(name, clock, freshRandom(), network, disk, threads);
    life.enter(
        () -> {
          running = new Running<>(life, make.apply(host));
          catalog.follow(running);
        });
  }

  /** Secrets are drawn from it as well as public names, so one draw must not betray the next. */
  private static SecureRandom freshRandom() {
    return new SecureRandom();
  }

  private void drop(Store store, List<SideThread> sides, Failure failure) {
    running = null;
    mailbox = null;
    // On the disk's thread, so that it follows any sync that a thread asked for before it ended.
    diskThread.execute(
        () -> {
          sides.forEach(SideThread::end);
          diskThread.execute(store::close);
          // Not sooner, or a quick retry could look at a store that is still open.
          loop.execute(() -> retry(failure));
        });
    whyNot = describe(failure);
    LOG.warn("{} stops serving, because {}", name, whyNot());
  }

  private static String describe(Failure failure) {
    if (failure.kind() == Failure.Kind.FORGOTTEN) {
      return String.valueOf(failure.getMessage());
    }
    boolean damaged = failure.kind() == Failure.Kind.CORRUPT;
    return (damaged ? "its store is damaged: " : "its disk is full or failing: ")
        + failure.getMessage();
  }

  private void retry(Failure failure) {
    if (retired != null) {
      return;
    }
    // A device's first error is simply tried again, since every start checks the store anyway.
    boolean suspect =
        failure.kind() == Failure.Kind.CORRUPT
            || (failure.kind() == Failure.Kind.IO_ERROR && !checked);
    checked = false;
    whyNot = describe(failure);
    long now = System.nanoTime();
    long wait = now - failedAtNanos > SETTLED_NANOS ? FIRST_RETRY_MILLIS : retryMillis;
    failedAtNanos = now;
    retryMillis = Math.min(2 * wait, LAST_RETRY_MILLIS);
    LOG.error("{} starts again in {} ms, because {}", name, wait, whyNot);
    loop.after(wait, () -> open(Optional.of(failure).filter(_ -> suspect)));
  }
}
