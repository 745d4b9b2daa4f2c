package dev.tallymark.depot.feed;

import static java.util.Objects.requireNonNull;

import dev.tallymark.depot.Readers;
import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.LogFollower;
import dev.tallymark.node.Clock;
import dev.tallymark.node.FreshNames;
import dev.tallymark.node.Host;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.LogPoint;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.link.Route;
import dev.tallymark.node.link.Saved;
import dev.tallymark.seal.In;
import dev.tallymark.seal.flow.Reply;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one lane's {@link Feed} on a thread of its own, so that no program runs on the thread that
 * acknowledges facts and closes, and no lane waits for another. Its methods are for that first
 * thread. The two hand each other only what is immutable.
 */
final class FeedThread implements Readers {
  /** What the feed goes by. {@code term} changes whenever its state must be made anew. */
  private record News(long term, boolean leads, Optional<LogFollower.Head> head, Fleet fleet) {}

  private record Arrival(String from, Route route, Reply reply, long cameAt) {
    void handTo(Feed feed) {
      try {
        feed.receive(from, route, reply, cameAt);
      } catch (In.Malformed e) {
        LOG.warn("dropped a malformed message from {}", from, e);
      }
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(FeedThread.class);

  private final Clock node;
  private final Host host;
  private final List<Host> historyThreads;
  private final Feed.Setup setup;
  private final Log log;
  private final Consumer<LogPoint> contradicted;

  /** The news that the lane's thread has yet to take. A busy lane skips to the newest. */
  private final AtomicReference<@Nullable News> unread = new AtomicReference<>();

  /** The routine replies, which the lane's thread takes before whatever it does next. */
  private final Queue<Arrival> replies = new ConcurrentLinkedQueue<>();

  // Touched on the first thread only.
  private boolean running;
  private boolean leading;
  private long inquiries;
  private Tenants.Report report = Tenants.Report.NOTHING;
  private List<List<String>> shards = List.of();
  private long term;

  /** Touched on the lane's thread only. */
  private @Nullable Run run;

  FeedThread(Host first, Feed.Setup setup, Log log, Consumer<LogPoint> contradicted) {
    node = first.clock();
    Priority priority = setup.lane().priority();
    host = first.threads().start("feed-" + priority.word(), priority);
    historyThreads = HistoryWorkers.startThreads(first, priority);
    this.setup = setup;
    this.log = log;
    this.contradicted = point -> node.after(0, () -> contradicted.accept(point));
  }

  /** The head is empty unless this member leads or stands by, and the lane has something to do. */
  void follow(long newTerm, boolean leads, Optional<LogFollower.Head> head, Fleet fleet) {
    List<List<String>> placed = fleet.shardsOf(setup.lane().generation());
    if (newTerm != term || leads != leading || !placed.equals(shards)) {
      // What the twins said is about another term, or leaves a twin out.
      inquiries++;
      report = Tenants.Report.NOTHING;
    }
    term = newTerm;
    leading = leads;
    shards = placed;
    if ((running || head.isPresent())
        && unread.getAndSet(new News(term, leads, head, fleet)) == null) {
      host.clock().after(0, () -> take(requireNonNull(unread.getAndSet(null))));
    }
    running = head.isPresent();
  }

  /** Its generation has ended, so it stops and deletes what it has saved. */
  void retire(Fleet fleet) {
    follow(term, false, Optional.empty(), fleet);
    host.clock().after(0, () -> Space.FEED.deleteIn(setup.lane(), host.disk()));
  }

  void receive(String from, Route route, Reply reply) {
    var arrival = new Arrival(from, route, reply, node.steadyMillis());
    hand(arrival::handTo);
  }

  /** It wakes no thread. The flow's timer does, before it would repeat anything. */
  void receiveRoutine(String from, Route route, Reply.Ack ack) {
    if (running && leading) {
      replies.add(new Arrival(from, route, ack, node.steadyMillis()));
    }
  }

  @Override
  public void inquire() {
    long inquiry = ++inquiries;
    report = Tenants.Report.NOTHING;
    hand(
        feed ->
            feed.inquire(
                newer -> node.after(0, () -> report = inquiry == inquiries ? newer : report)));
  }

  @Override
  public Saved saved() {
    return report.saved();
  }

  @Override
  public long position() {
    return report.position();
  }

  @Override
  public boolean keepsState(long program) {
    return !report.stateless().contains(program);
  }

  @Override
  public void snapshot(long program, Consumer<Optional<Snapshot>> done) {
    host.clock()
        .after(
            0,
            () -> {
              Optional<Snapshot> made =
                  Optional.ofNullable(run).flatMap(it -> it.feed.snapshot(program));
              node.after(0, () -> done.accept(made));
            });
  }

  private void hand(Consumer<Feed> task) {
    if (running && leading) {
      host.clock()
          .after(
              0,
              () -> Optional.ofNullable(run).ifPresent(it -> it.enter(() -> task.accept(it.feed))));
    }
  }

  private void take(News news) {
    if (run != null && (run.term != news.term || news.head.isEmpty() || hasOldSchema(run))) {
      run.end();
      if (!news.fleet.hasRunsIn(setup.lane())) {
        Space.dropRemoved(
            host.disk(), Space.FEED.key(setup.lane()).toBytes(), news.fleet.removed());
      }
    }
    if (news.head.isPresent()) {
      LogFollower.Head head = news.head.get();
      Run current = run == null ? new Run(news.term, head, news.fleet) : run;
      run = current;
      current.enter(
          () -> {
            current.feed.follow(news.fleet);
            current.followed.follow(head);
            current.feed.standBy(!news.leads);
          });
    }
  }

  /** The node learns a schema before it hands over any entry or program that needs it. */
  private boolean hasOldSchema(Run current) {
    return current.feed.schemaRevision() < setup.genesis().schema().revision()
        || !current.feed.disputedRevision().equals(setup.genesis().schemas().disputed());
  }

  /** One life of the feed. It is the feed's clock, so that no timer outlives it. */
  private final class Run implements Clock {
    final long term;
    final FollowedLog followed;
    final Feed feed;
    private boolean ended;

    Run(long term, LogFollower.Head head, Fleet fleet) {
      this.term = term;
      followed = new FollowedLog(new LogFollower(host.disk(), log, head), contradicted);
      Host own = host.withClock(this).withNames(new FreshNames(host.random()));
      feed = new Feed(own, historyThreads, setup, fleet, followed);
    }

    void enter(Runnable task) {
      try {
        if (!ended) {
          while (replies.poll() instanceof Arrival one) {
            one.handTo(feed);
          }
          task.run();
        }
      } catch (LogFollower.Overtaken _) {
        // It is as if the feed had crashed. The head that is on its way starts another.
        end();
      }
    }

    void end() {
      ended = true;
      feed.stop();
      replies.clear();
      run = null;
    }

    @Override
    public long wallMillis() {
      return host.clock().wallMillis();
    }

    @Override
    public long steadyMillis() {
      return host.clock().steadyMillis();
    }

    @Override
    public void after(long millis, Runnable task) {
      host.clock().after(millis, () -> enter(task));
    }

    @Override
    public Timer timer(long millis, Runnable task) {
      return host.clock().timer(millis, () -> enter(task));
    }
  }
}
