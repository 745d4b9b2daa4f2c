package dev.tallymark.simulator;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Entry;
import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.Point;
import dev.tallymark.depot.log.Streams;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.World;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.Disk;
import dev.tallymark.node.fleet.JoinQuorum;
import dev.tallymark.node.fleet.SchemaChanges;
import dev.tallymark.oracle.Fact;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What a depot has committed, put together from what each of its owners has shown, and checked as
 * it grows (I2). The scanner holds it against what was sent and acknowledged.
 */
final class DepotRecord {
  private record Committed(Entry entry, boolean repeats, long step) {}

  private final String name;
  private final World world;
  private final Schema schema = Revisions.NEWEST;
  private final Streams streams;
  private final List<Machine<Node.AtDepot>> machines = new ArrayList<>();
  private final List<Long> digests = new ArrayList<>();
  private final List<Committed> entries = new ArrayList<>();
  private final Set<Fact> facts = new LinkedHashSet<>();

  /** For each stream, its closes and the step of the world at which each was committed. */
  private final List<NavigableMap<Long, Long>> closes = new ArrayList<>();

  /** The facts that are in the log, by where each last was. */
  private final TreeMap<Long, List<Fact>> kept = new TreeMap<>();

  private final Expiries expiries;
  private final Set<String> announced = new TreeSet<>();
  private JoinQuorum promised = JoinQuorum.NONE;
  private long newestSent = Time.NEVER;
  private int schemaRevision;
  private boolean mending;
  private boolean lost;

  private boolean wasRestored;

  /** It has only a backup of its log, and has not gone on from that yet. */
  private boolean restoring;

  /** How many committed entries that backup has. */
  private int backedUp;

  private Optional<Entry.ClockSetting> clockSetting = Optional.empty();

  DepotRecord(String name, World world, Schema founding, Expiries expiries) {
    this.expiries = expiries;
    this.name = name;
    this.world = world;
    streams = new Streams(founding);
    schema.streams().forEach(_ -> closes.add(new TreeMap<>(Map.of(Time.NEVER, 0L))));
  }

  String name() {
    return name;
  }

  List<Machine<Node.AtDepot>> machines() {
    return machines;
  }

  Set<Fact> facts() {
    return facts;
  }

  long length() {
    return digests.size();
  }

  long closed(int stream) {
    return closes.get(stream).lastKey();
  }

  long latestClose() {
    return closes.stream().mapToLong(NavigableMap::lastKey).max().orElseThrow();
  }

  void wasSent(Fact fact) {
    newestSent = Math.max(newestSent, fact.clock());
  }

  /** The latest clock of a fact that it can have had. */
  long newestSent() {
    return newestSent;
  }

  boolean hadClosed(int stream, long through, long step) {
    Map.Entry<Long, Long> close = closes.get(stream).ceilingEntry(through);
    return close != null && close.getValue() <= step;
  }

  Optional<Entry.ClockSetting> clockSetting() {
    return clockSetting;
  }

  /** The newcomers whose news it has committed. */
  Set<String> announced() {
    return announced;
  }

  JoinQuorum promised() {
    return promised;
  }

  boolean hasLeft() {
    return closes.stream().allMatch(stream -> stream.lastKey() == Time.FOR_EVER);
  }

  long horizon() {
    return closes.stream().mapToLong(stream -> stream.lowerKey(Time.FOR_EVER)).max().orElseThrow();
  }

  long count(int stream, long through) {
    String named = schema.streams().get(stream).name();
    return facts.stream()
        .filter(fact -> fact.stream().equals(named) && fact.clock() <= through)
        .count();
  }

  /** Whether one of its disks has lost data, which may not have been copied back yet. */
  boolean isMending() {
    return mending;
  }

  void setMending(boolean mending) {
    this.mending = mending;
  }

  /** Whether its machines are gone for good. */
  boolean isLost() {
    return lost;
  }

  void lose() {
    lost = true;
  }

  /** If it goes on from that backup, then whatever the backup lacks was never committed. */
  void restoreFromBackup(Disk backup) {
    var log = new Log(backup, streams);
    backedUp = digests.size();
    while (backedUp > 0 && !log.passesThrough(new Point(backedUp, digests.get(backedUp - 1)))) {
      backedUp--;
    }
    wasRestored = true;
    restoring = true;
  }

  boolean wasRestored() {
    return wasRestored;
  }

  boolean isRestoring() {
    return restoring;
  }

  /** Whether that disk has all that was committed. */
  boolean isAllOn(Disk disk) {
    return digests.isEmpty()
        || new Log(disk, streams).passesThrough(new Point(digests.size(), digests.getLast()));
  }

  void follow(CommittedLog log) {
    try {
      read(log);
    } catch (Disk.Failure failure) {
      // The node ends here, but it may have replied already, so the record must still have it all.
      machines.stream()
          .filter(machine -> machine.isUp() && machine.node().depot().log().equals(log))
          .forEach(machine -> machine.disk().readUnharmed(() -> read(log)));
      throw failure;
    }
  }

  private void read(CommittedLog log) {
    if (!log.leads()) {
      return;
    }
    if (restoring) {
      restoring = false;
      forgetAllBut(log);
    }
    int common = (int) Math.min(log.length(), digests.size());
    Violation.check(
        common == 0
            || common < log.start()
            || log.prefix(common).digest() == digests.get(common - 1),
        "a depot's log has one history",
        name);
    if (log.length() > digests.size()) {
      while (digests.size() < log.length()) {
        Entry entry = log.read(digests.size());
        boolean repeats = log.repeats(digests.size());
        digests.add(log.prefix(digests.size() + 1L).digest());
        entries.add(new Committed(entry, repeats, world.steps()));
        add(entries.getLast(), digests.size() - 1L);
      }
      checkDurable();
    }
  }

  /** The answers are judged by what is left, so none may have rested on the rest. */
  private void forgetAllBut(CommittedLog log) {
    int left = (int) Math.min(log.length(), digests.size());
    while (left > log.start() && log.prefix(left).digest() != digests.get(left - 1)) {
      left--;
    }
    Violation.check(
        left >= backedUp, "a restored site has all that its backup had", name, left, backedUp);
    if (left == digests.size()) {
      return;
    }
    digests.subList(left, digests.size()).clear();
    entries.subList(left, entries.size()).clear();
    facts.clear();
    kept.clear();
    closes.forEach(stream -> stream.tailMap(Time.NEVER, false).clear());
    schemaRevision = 0;
    promised = JoinQuorum.NONE;
    clockSetting = Optional.empty();
    for (int position = 0; position < left; position++) {
      add(entries.get(position), position);
    }
  }

  void checkDurable() {
    if (!digests.isEmpty() && !lost && !restoring) {
      long copies =
          machines.stream().filter(machine -> isAllOn(machine.disk().durableView())).count();
      Violation.check(
          copies >= (mending ? 1 : 2), "what is committed is durable on two disks", name, copies);
    }
  }

  private void add(Committed committed, long position) {
    boolean repeats = committed.repeats();
    switch (committed.entry()) {
      case Entry.Facts(int stream, List<byte[]> rows) -> {
        for (byte[] row : rows) {
          String named = schema.streams().get(stream).name();
          var fact =
              new Fact(
                  named,
                  name,
                  streams.clock(stream, row),
                  Revisions.stored(named, Values.decode(row)));
          Violation.check(
              Revisions.allows(Revisions.schema(schemaRevision), fact),
              "a log has a schema before the facts that need it",
              fact);
          Violation.check(fact.clock() > closed(stream), "no fact is taken below a close", fact);
          Violation.check(facts.add(fact) != repeats, "a fact is held once", fact);
          if (repeats) {
            kept.values().forEach(earlier -> earlier.remove(fact));
          }
          kept.computeIfAbsent(position, _ -> new ArrayList<>()).add(fact);
        }
      }
      case Entry.Close(List<Mark> marks) -> {
        long least = marks.stream().mapToLong(Mark::through).min().orElseThrow();
        for (int stream = 0; stream < closes.size(); stream++) {
          // A stream that is not there yet will begin closed as far as all the others.
          Mark mark = stream < marks.size() ? marks.get(stream) : new Mark(least, 0);
          Violation.check(mark.through() >= closed(stream), "a close is never taken back", name);
          Violation.check(
              mark.count() == count(stream, mark.through()),
              "a close counts its facts",
              name,
              mark);
          closes.get(stream).putIfAbsent(mark.through(), committed.step());
        }
      }
      case Entry.Expire expiry -> {
        Map<Long, List<Fact>> gone = kept.headMap(expiry.start());
        expiries.check(this, expiry, gone.values().stream().flatMap(List::stream).toList());
        gone.clear();
      }
      case Entry.SchemaNews(SchemaChanges changes) -> {
        streams.known().learn(changes);
        schemaRevision = Math.max(schemaRevision, changes.revision());
      }
      case Entry.ClockSetting setting -> {
        Violation.check(
            setting.revision() == clockSetting.map(Entry.ClockSetting::revision).orElse(0L) + 1,
            "each clock setting follows the one before",
            name,
            setting);
        clockSetting = Optional.of(setting);
      }
      case Entry.Join join -> announced.add(join.depot());
      case Entry.Quorum(JoinQuorum next) -> {
        Violation.check(
            next.sponsors() >= promised.sponsors() && next.depots() >= promised.depots(),
            "a depot never demands less of a join than it has promised",
            name,
            next);
        promised = next;
      }
      case Entry.State _ -> expiries.logged();
      default -> {}
    }
  }
}
