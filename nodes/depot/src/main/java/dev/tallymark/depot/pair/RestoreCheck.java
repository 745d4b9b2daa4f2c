package dev.tallymark.depot.pair;

import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.ClosedAhead;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.LogPoint;
import dev.tallymark.node.link.Order;
import dev.tallymark.node.link.Route;
import dev.tallymark.node.link.SeenPoints;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.flow.Forward;
import dev.tallymark.seal.flow.Reply;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Holds a restored log against all that the fleet has seen of it, before the pair takes any call.
 *
 * <p>A twin opens a flow by naming every point of the log that it knows. So the owner has each twin
 * open one, and serves none of them. The log passes once no twin, and no close that the catalog
 * holds, has named a point that it lacks.
 *
 * <p>The twins may all be new, so it also asks every tally node what earlier twins had seen. Any
 * one may be the last that remembers.
 *
 * <p>A log that bears no mark is checked too when both members have just started, since machines
 * can be rolled back whole. Its {@link Scope} says whom it waits for. See {@code
 * lab/models/reboot.pml}.
 */
final class RestoreCheck {
  enum Scope {
    /** A host vouches for its store, so the twins that answer within a moment will do. */
    FIRST_TWIN,
    /**
     * Both machines have rebooted, or were rolled back. A site must serve while it is cut off. But
     * if it hears some tally node, a silent one may be the only one that knows better. One silent
     * node is left out if another has watched the site, and so was told what that one saw.
     */
    EVERY_NODE_UNLESS_CUT_OFF,
    /** The log was restored. */
    EVERY_NODE
  }

  private record Twin(Route route, String node) {}

  /** How long a log with no mark waits for the first twin. */
  private static final long BRIEF_MILLIS = 1_400;

  /** A line that has worked must be silent for this long before the site counts as cut off. */
  private static final long CUT_OFF_MILLIS = 15_000;

  private static final Comparator<LogPoint> BY_POSITION =
      Comparator.comparingLong(LogPoint::position);

  private final Session session;
  private final Scope scope;
  private final boolean needsEveryTwin;
  private long waitedMillis;

  /** When, in {@link #waitedMillis}, it will count as cut off unless a tally node is heard. */
  private long cutOffAt = BRIEF_MILLIS;

  private long catalogVersion;

  private final Self self;

  /** Is given the point that the log lacks, if there is one. */
  private final Consumer<Optional<LogPoint>> done;

  private final Set<Twin> agreed = new HashSet<>();

  private final Set<String> agreedNodes = new HashSet<>();

  /** The tally nodes that others know of. An old catalog lacks those that have joined since. */
  private final Set<String> namedNodes = new TreeSet<>();

  /** Tells the replies to this check from older ones. */
  private final long round;

  /** The furthest point of each reply. */
  private final Set<LogPoint> named = new LinkedHashSet<>();

  /** The catalog in a backup is old too, and may name other twins. */
  private boolean catalogIsFresh;

  /** Some node has run without a break since the site reported a length that this log has. */
  private boolean isWatched;

  private boolean asking;
  private boolean finished;

  RestoreCheck(Session session, Scope scope, Consumer<Optional<LogPoint>> done) {
    this.scope = scope;
    needsEveryTwin = scope == Scope.EVERY_NODE;
    this.session = session;
    this.done = done;
    self = session.self;
    round = session.name;
    catalogVersion = self.catalog.current().version();
  }

  boolean needsEveryTwin() {
    return needsEveryTwin;
  }

  /** Whether it has rebooted, is not cut off, and still waits. */
  boolean awaitsSilentNodes() {
    return scope == Scope.EVERY_NODE_UNLESS_CUT_OFF && waitedMillis >= BRIEF_MILLIS;
  }

  void ask() {
    if (finished) {
      return;
    }
    if (!needsEveryTwin && self.awaitsAdmission()) {
      // It can take no call yet. Its catalog may be as old as its log, and hide twins that know
      // more.
      session.after(Session.RESEND_MILLIS, this::ask);
      return;
    }
    if (scope != Scope.FIRST_TWIN && !catalogIsFresh && !asking) {
      asking = true;
      self.catalog.refresh(
          fresh -> {
            asking = false;
            catalogIsFresh = fresh;
            finishIfAllAgree();
          });
    }
    if (self.catalog.current().version() != catalogVersion) {
      // On a thin line the tally nodes' answers wait behind the news that an old disk lacks.
      catalogVersion = self.catalog.current().version();
      cutOffAt = waitedMillis + CUT_OFF_MILLIS;
    }
    if (cutOffAt == BRIEF_MILLIS
        && self.catalog.current().tallies().stream().anyMatch(self.host.network()::hasReached)) {
      // So may the first piece of that news.
      cutOffAt = waitedMillis + CUT_OFF_MILLIS;
    }
    List<Twin> unheard = unheard();
    List<String> unheardNodes = unheardNodes();
    Optional<LogPoint> lacking =
        self.site().status().closedAhead().map(ClosedAhead::end).filter(self.oldCopies::isLacking);
    boolean passes =
        needsEveryTwin
            ? catalogIsFresh && unheard.isEmpty() && unheardNodes.isEmpty()
            : (unheard.isEmpty() || !agreed.isEmpty() || waitedMillis >= BRIEF_MILLIS)
                && !lacksANode();
    waitedMillis += Session.RESEND_MILLIS;
    if (lacking.isPresent() || passes) {
      finish(lacking);
    } else if (mayYetTakeATail()) {
      // Their answers would not count yet, and on a thin line they would hold the catalog's up.
      session.after(Session.RESEND_MILLIS, this::ask);
    } else {
      byte[] question = SeenPoints.question(round).encode();
      // Those that have agreed show that the line is still up.
      List<String> asked =
          scope == Scope.EVERY_NODE_UNLESS_CUT_OFF
              ? self.catalog.current().tallies()
              : unheardNodes;
      asked.forEach(node -> self.host.network().send(node, Topic.SEEN, question));
      unheard.forEach(twin -> say(self, twin, new Forward.Hello(self.site().epoch())));
      session.after(Session.RESEND_MILLIS, this::ask);
    }
  }

  void receive(String from, Route route, Reply reply) {
    var twin = new Twin(route, from);
    cutOffAt = waitedMillis + CUT_OFF_MILLIS;
    if (finished || !unheard().contains(twin)) {
      return;
    }
    if (reply instanceof Reply.Ack ack) {
      endFlow(self, from, route, ack);
    } else if (reply instanceof Reply.Open open && !mayYetTakeATail()) {
      weigh(Order.decode(open.have()).points().toList(), () -> agreed.add(twin));
      finishIfAllAgree();
    }
  }

  void receive(String from, SeenPoints seen) {
    cutOffAt = waitedMillis + CUT_OFF_MILLIS;
    if (!finished && seen.round() == round && !mayYetTakeATail()) {
      namedNodes.addAll(seen.tallies());
      isWatched |= seen.watchedFrom().filter(length -> length <= self.log.length()).isPresent();
      weigh(List.of(seen.of(self.depot)), () -> agreedNodes.add(from));
      finishIfAllAgree();
    }
  }

  private void finishIfAllAgree() {
    if (!finished && !needsEveryTwin && unheard().isEmpty() && !lacksANode()) {
      finish(Optional.empty());
    }
  }

  private boolean lacksANode() {
    int mayBeSilent = isWatched && waitedMillis >= BRIEF_MILLIS ? 1 : 0;
    return scope == Scope.EVERY_NODE_UNLESS_CUT_OFF
        && waitedMillis < cutOffAt
        && unheardNodes().size() > mayBeSilent;
  }

  private void weigh(List<LogPoint> points, Runnable agree) {
    points.stream().max(BY_POSITION).ifPresent(named::add);
    points.stream()
        .filter(point -> point.position() > 0 && self.oldCopies.isLacking(point))
        .findFirst()
        .ifPresentOrElse(point -> finish(Optional.of(point)), agree);
  }

  /** A fresh catalog may have the entries that the log lacks. The twins are asked again. */
  private boolean mayYetTakeATail() {
    return needsEveryTwin && !catalogIsFresh;
  }

  /** The furthest point that a twin or the catalog has seen committed. */
  Optional<LogPoint> furthestSeen() {
    return Stream.concat(
            named.stream(), self.site().status().closedAhead().map(ClosedAhead::end).stream())
        .filter(point -> point.position() > 0)
        .max(BY_POSITION);
  }

  /** The tally nodes that it still waits for. */
  List<String> awaited() {
    Stream<Twin> twins = needsEveryTwin ? unheard().stream() : Stream.empty();
    return Stream.concat(twins.map(Twin::node), unheardNodes().stream())
        .distinct()
        .sorted()
        .toList();
  }

  private List<String> unheardNodes() {
    Stream<String> others = catalogIsFresh ? Stream.empty() : namedNodes.stream();
    return Stream.concat(self.catalog.current().tallies().stream(), others)
        .distinct()
        .filter(node -> !agreedNodes.contains(node))
        .toList();
  }

  private List<Twin> unheard() {
    // No twin reads a depot that has not been admitted. Only a fresh catalog can tell that.
    boolean mayBeRead = !needsEveryTwin || self.site().joinedAt().isPresent();
    List<Twin> twins = mayBeRead ? twinsIn(self.catalog.current()) : new ArrayList<>();
    twins.removeIf(agreed::contains);
    return twins;
  }

  private static List<Twin> twinsIn(Fleet fleet) {
    var twins = new ArrayList<Twin>();
    for (Lane lane : fleet.lanes()) {
      if (lane.isAlwaysConnected() || fleet.runs().anyMatch(run -> run.lane().equals(lane))) {
        List<List<String>> shards = fleet.shardsOf(lane.generation());
        for (int shard = 0; shard < shards.size(); shard++) {
          for (String node : shards.get(shard)) {
            twins.add(new Twin(new Route(lane, Route.DEPOT, shard), node));
          }
        }
      }
    }
    return twins;
  }

  /** Has every twin open a flow to this node, and so say what it has of the log. */
  static void greetTwins(Self self) {
    twinsIn(self.catalog.current())
        .forEach(twin -> say(self, twin, new Forward.Hello(self.site().epoch())));
  }

  static void endFlow(Self self, String node, Route route, Reply.Ack ack) {
    say(self, new Twin(route, node), new Forward.Gone(ack.flow()));
  }

  private void finish(Optional<LogPoint> lacking) {
    finished = true;
    done.accept(lacking);
  }

  private static void say(Self self, Twin twin, Forward message) {
    Out out = twin.route.start();
    message.write(out);
    self.host.network().send(twin.node, Topic.FLOW, out.toBytes());
  }
}
