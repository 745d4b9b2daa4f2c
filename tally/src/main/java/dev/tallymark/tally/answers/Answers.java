package dev.tallymark.tally.answers;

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
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.flow.Forward;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.exchange.Inbox;
import dev.tallymark.tally.exchange.Report;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Every answer of every shard, with its evidence. Each tally node keeps them all, taking each from
 * whichever twin is first, so a subscriber can go to any node and a lost twin delays nothing.
 */
public final class Answers {
  private static final byte[] PLACES = Space.ANSWERS.key().octet(0).toBytes();

  private final Host host;
  private final Function<Deployment, Planned> plans;
  private final Inbox inbox;
  private final EvidenceStore evidence;
  private final Map<Long, AnswerLog> logs = new TreeMap<>();
  private final Map<Integer, List<Suspended>> suspendedByShard = new TreeMap<>();

  /** For each shard, the newest version of the catalog under which a twin had caught up. */
  private final long[] currentAt;

  private Fleet fleet;
  private boolean placesMoved;

  public Answers(Host host, Genesis genesis, Fleet fleet, Function<Deployment, Planned> plans) {
    this.host = host;
    this.plans = plans;
    this.fleet = fleet;
    evidence = new EvidenceStore(host.disk(), genesis.schema());
    currentAt = new long[fleet.shards().size()];
    Arrays.fill(currentAt, -1);
    inbox = new Inbox(host, Route.ANSWERS, new FromTwins());
    Optional.ofNullable(host.disk().get(PLACES)).map(In::new).ifPresent(inbox::restore);
    follow(fleet);
  }

  public void follow(Fleet newer) {
    fleet = newer;
    logs.values().stream()
        .filter(log -> fleet.hasRemoved(log.program()))
        .forEach(AnswerLog::remove);
    logs.values().removeIf(AnswerLog::isRemoved);
    Space.dropRemoved(host.disk(), AnswerLog.prefix().toBytes(), fleet::hasRemoved);
    fleet.programs().values().forEach(this::logOf);
    inbox.listenTo(fleet.shards());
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
    return SealId.parse(seal).map(id -> evidence.of(id, fleet)).orElse(new Tally.NoSuchSeal());
  }

  public Optional<String> suspended(long program) {
    return suspendedByShard.values().stream()
        .flatMap(List::stream)
        .filter(one -> one.program() == program)
        .map(Suspended::reason)
        .findFirst();
  }

  /** A shard of which no twin has caught up with this version of the catalog, if there is one. */
  public OptionalInt shardBehind(long version) {
    return IntStream.range(0, currentAt.length)
        .filter(shard -> currentAt[shard] < version)
        .findFirst();
  }

  public long silentMillis(int shard, String node) {
    return inbox.silentMillis(shard, node);
  }

  private AnswerLog logOf(Deployment program) {
    if (logs.get(program.id()) instanceof AnswerLog log) {
      return log;
    }
    var log = new AnswerLog(host.disk(), plans.apply(program), host.random().nextLong());
    if (fleet.hasRemoved(program.id())) {
      log.remove();
    } else {
      logs.put(program.id(), log);
    }
    return log;
  }

  private final class FromTwins implements Inbox.Receiver {
    @Override
    public boolean take(List<Item> items) {
      var closes = new Batch();
      var answers = new TreeMap<Long, List<Item.Derived>>();
      for (Item item : items) {
        switch (item) {
          case Item.Evidence close -> evidence.add(close, closes);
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
      placesMoved = true;
      return true;
    }

    @Override
    public void sealed(int shard, In statement) {
      Report report = Report.read(statement);
      if (placesMoved) {
        placesMoved = false;
        var places = new Out();
        inbox.write(places);
        host.disk().write(new Batch().put(PLACES, places.toBytes()));
      }
      for (Report.Progress progress : report.progress()) {
        if (logs.get(progress.program()) instanceof AnswerLog log) {
          log.progressed(shard, progress.through());
        }
      }
      suspendedByShard.put(shard, report.suspended());
      if (report.current()) {
        currentAt[shard] = Math.max(currentAt[shard], report.version());
      }
    }

    @Override
    public boolean hasRoom() {
      return true;
    }
  }
}
