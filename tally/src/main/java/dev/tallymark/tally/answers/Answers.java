package dev.tallymark.tally.answers;

import static java.util.Objects.requireNonNull;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Host;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.Route;
import dev.tallymark.node.link.Suspended;
import dev.tallymark.node.link.TwinName;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import dev.tallymark.seal.flow.Forward;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.exchange.Inbox;
import dev.tallymark.tally.exchange.Report;
import dev.tallymark.tally.exchange.Trails;
import dev.tallymark.tally.twin.Lacks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Every answer of every shard, with its evidence. Each tally node keeps them all, taking each from
 * whichever twin is first, so a subscriber can go to any node and a lost twin delays nothing.
 */
public final class Answers {
  private static final byte[] PLACES = Space.ANSWERS.key().octet(0).toBytes();

  private static final long SAVE_MILLIS = 1_000;

  /** Depots close on the second, and by this time the answers to that are out. */
  private static final long QUIET_MILLIS = 400;

  private static final String LOST = Lacks.reason("no node has all of its answers");

  private final Host host;
  private final Function<Deployment, Planned> plans;
  private final Inbox inbox;
  private final EvidenceStore evidence;
  private final Clerk clerk;

  /** By the id that each program has now. */
  private final TreeMap<Long, AnswerLog> logs = new TreeMap<>();

  /** What each twin said last. It is forgotten when there is a new log, which has heard nothing. */
  private final Map<TwinName, Report> reports = new HashMap<>();

  private final Suspensions suspensions = new Suspensions();
  private final Consumer<Suspended> whenSuspended;

  /** For each shard, the newest version of the catalog under which a twin had caught up. */
  private final long[] currentAt;

  private Fleet fleet;
  private final AnswerLoan loan;
  private boolean placesMoved;
  private Trails saved = new Trails();
  private boolean wholeAtPlaces;
  private boolean savedWhole;

  /** Answers of the programs with ids up to this may be missing here, for good. */
  private long lostThrough;

  public Answers(
      Host host,
      Genesis genesis,
      Fleet fleet,
      Function<Deployment, Planned> plans,
      Consumer<Suspended> whenSuspended) {
    this.whenSuspended = whenSuspended;
    this.host = host;
    this.plans = plans;
    this.fleet = fleet;
    clerk = new Clerk(host);
    evidence = new EvidenceStore(host.disk(), genesis.schema());
    currentAt = new long[fleet.shards().size()];
    Arrays.fill(currentAt, -1);
    inbox = new Inbox(host, Route.ANSWERS, new FromTwins());
    if (host.disk().get(PLACES) instanceof byte[] places) {
      var in = new In(places);
      inbox.restore(in);
      lostThrough = in.natural();
      placesMoved = true;
    }
    loan = new AnswerLoan(this, evidence, host.random().nextLong());
    new Reaper(host.clock(), this, evidence);
    host.clock().after(SAVE_MILLIS, this::savePlaces);
    Space.dropRemoved(host.disk(), AnswerLog.prefix().toBytes(), fleet.removedOrigins());
    follow(fleet);
  }

  public void follow(Fleet newer) {
    Fleet older = fleet;
    fleet = newer;
    if (logs.size() == older.programs().size() && newer.onlyAddsProgramsTo(older)) {
      newer.programs().values().stream()
          .filter(program -> program.id() > older.version())
          .forEach(program -> logs.put(program.id(), open(program)));
    } else {
      matchLogs();
    }
    noteSuspensions();
    noteLosses();
    inbox.listenTo(fleet.shards());
  }

  private void matchLogs() {
    var before = new TreeMap<Long, AnswerLog>();
    logs.values().stream()
        .filter(log -> log.program() <= fleet.version())
        .forEach(log -> before.put(log.program(), log));
    logs.keySet().removeIf(fleet.removed()::test);
    for (Deployment program : fleet.programs().values()) {
      AnswerLog log = before.remove(program.origin());
      if (log == null) {
        logs.put(program.id(), open(program));
      } else if (logs.put(program.id(), log) == null) {
        log.setSuspended(Optional.empty());
        reports.clear();
      }
    }
    for (AnswerLog log : before.values()) {
      log.remove();
      host.disk()
          .write(new Batch().deletePrefix(AnswerLog.prefix().fixed(log.program()).toBytes()));
    }
  }

  public void receive(int shard, String from, Forward message) {
    inbox.receive(shard, from, message);
  }

  public Tally.Subscription subscribe(Deployment program, Optional<String> cursor, Runnable wake) {
    Optional<Bookmark> bookmark =
        cursor.map(
            text ->
                Bookmark.parse(text)
                    .orElseThrow(
                        () -> new IllegalArgumentException("no tally node made this cursor")));
    return new Subscriber(logOf(program), bookmark, new Alarm(host.clock(), wake));
  }

  public Tally.Evidence evidence(String seal) {
    return SealId.parse(seal)
        .map(id -> hasExpired(id) ? new Tally.Gone() : evidence.of(id, fleet))
        .orElse(new Tally.NoSuchSeal());
  }

  public Optional<String> suspended(long program) {
    return Optional.ofNullable(logs.get(program)).flatMap(AnswerLog::suspended);
  }

  public List<Tally.Stop> stops(long program) {
    return suspensions.of(program, fleet.shards());
  }

  public long count(long program) {
    return logs.get(program) instanceof AnswerLog log ? log.length() : 0;
  }

  public long progress(long program) {
    return logs.get(program) instanceof AnswerLog log ? log.progress() : Time.NEVER;
  }

  /** A shard of which no twin has caught up with this version of the catalog, if there is one. */
  public OptionalInt shardBehind(long version) {
    return IntStream.range(0, currentAt.length)
        .filter(shard -> currentAt[shard] < version)
        .findFirst();
  }

  /** Whether it has caught up with every shard since it started, and that is durable. */
  public boolean areWhole() {
    return savedWhole && !inbox.isRefused();
  }

  public long silentMillis(int shard, String node) {
    return inbox.silentMillis(shard, node);
  }

  public Inbox inbox() {
    return inbox;
  }

  public AnswerLoan loan() {
    return loan;
  }

  /** The programs with ids up to this make no more progress here, and say so. */
  public void lose(long through) {
    lostThrough = Math.max(lostThrough, through);
    noteLosses();
  }

  public Collection<Long> lost() {
    return logs.headMap(lostThrough, true).keySet();
  }

  long lostThrough() {
    return lostThrough;
  }

  long version() {
    return fleet.version();
  }

  OptionalLong keptMillis() {
    return fleet.retention().answersMillis();
  }

  NavigableMap<Long, AnswerLog> byOrigin() {
    var byOrigin = new TreeMap<Long, AnswerLog>();
    logs.values().forEach(log -> byOrigin.put(log.program(), log));
    return byOrigin;
  }

  private boolean hasExpired(SealId id) {
    return logs.values().stream()
        .anyMatch(log -> log.program() == id.program() && log.hasExpired(id.stamp()));
  }

  private void noteLosses() {
    logs.headMap(lostThrough, true).values().stream()
        .filter(log -> log.suspended().isEmpty())
        .forEach(log -> log.setSuspended(Optional.of(LOST)));
  }

  /** After the answers that they describe, and confirmed to the twins only once durable (I4). */
  private void savePlaces() {
    boolean whole = inbox.hasHeardEveryShard() && !inbox.isRefused();
    placesMoved |= whole && !savedWhole;
    inbox.confirm(saved);
    if (!placesMoved) {
      saveLater();
      return;
    }
    placesMoved = false;
    var out = new Out();
    inbox.write(out);
    byte[] places = out.natural(lostThrough).toBytes();
    wholeAtPlaces = whole;
    clerk.whenWritten(() -> save(places));
  }

  private void save(byte[] places) {
    host.disk().write(new Batch().put(PLACES, places));
    boolean whole = wholeAtPlaces;
    host.disk()
        .sync(
            () -> {
              saved = Trails.read(new In(places));
              savedWhole |= whole;
            });
    saveLater();
  }

  private void saveLater() {
    long late = Math.floorMod(host.clock().wallMillis() - QUIET_MILLIS, SAVE_MILLIS);
    host.clock().after(SAVE_MILLIS - late, this::savePlaces);
  }

  private AnswerLog logOf(Deployment program) {
    Deployment current = fleet.programs().get(program.name());
    if (current != null && current.origin() == program.origin()) {
      return requireNonNull(logs.get(current.id()));
    }

    AnswerLog log = open(program);
    if (program.origin() <= fleet.version()) {
      log.remove();
    } else {
      logs.put(program.id(), log);
    }
    return log;
  }

  private AnswerLog open(Deployment program) {
    reports.clear();
    return new AnswerLog(
        clerk,
        program.origin(),
        () -> plans.apply(program),
        currentAt.length,
        host.random().nextLong());
  }

  /** A program stays suspended, with its first reason, until it is resumed under another id. */
  private void noteSuspensions() {
    for (Suspended one : suspensions.complete(fleet.shards())) {
      if (logs.get(one.program()) instanceof AnswerLog log && log.suspended().isEmpty()) {
        log.setSuspended(Optional.of(one.reason() + resumable(one.program())));
        whenSuspended.accept(one);
      }
    }
  }

  private String resumable(long id) {
    return fleet.programs().values().stream()
        .filter(program -> program.id() == id)
        .map(program -> fleet.retention().resumable(program.since()))
        .findFirst()
        .orElse("");
  }

  private final class FromTwins implements Inbox.Receiver {
    @Override
    public boolean take(List<Item> items) {
      if (items.stream()
          .anyMatch(item -> item instanceof Item.Gap gap && gap.version() > fleet.version())) {
        return false;
      }

      var closes = new Batch();
      var answers = new TreeMap<Long, List<Item.Derived>>();
      for (Item item : items) {
        switch (item) {
          case Item.Evidence close -> evidence.add(close, closes);
          case Item.Gap _, Item.Shared _ -> {}
          case Item.Derived answer ->
              answers.computeIfAbsent(answer.program(), _ -> new ArrayList<>()).add(answer);
        }
      }
      if (!answers.isEmpty() && answers.lastKey() > fleet.version()) {
        return false;
      }
      if (!closes.edits().isEmpty()) {
        host.disk().write(closes);
      }
      answers.forEach(
          (program, ofProgram) ->
              Optional.ofNullable(logs.get(program)).ifPresent(log -> log.add(ofProgram)));
      clerk.keepUp();
      return true;
    }

    @Override
    public void sealed(int shard, String node, In statement) {
      var twin = new TwinName(shard, node);
      Report before = reports.getOrDefault(twin, Report.NOTHING);
      Report report = Report.read(statement, before);
      reports.put(twin, report);

      report.since(
          before,
          (program, through) -> {
            if (program > lostThrough && logs.get(program) instanceof AnswerLog log) {
              log.progressed(shard, through);
            }
          });
      if (suspensions.reported(shard, node, report.suspended())) {
        noteSuspensions();
      }
      if (report.current()) {
        currentAt[shard] = Math.max(currentAt[shard], report.version());
      }
    }

    @Override
    public void moved() {
      placesMoved = true;
    }

    @Override
    public boolean hasRoom() {
      return true;
    }
  }
}
