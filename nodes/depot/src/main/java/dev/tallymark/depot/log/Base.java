package dev.tallymark.depot.log;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Entry;
import dev.tallymark.node.fleet.SchemaChanges;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * What remains of the expired part of a log: enough to go on from, without its entries.
 *
 * @param log the log's name
 * @param prefix the expired part, summed up
 * @param newest the latest clock of a fact in it, or finite close
 * @param through its facts have no later clock, but for those that were carried on
 * @param forgotten for each stream, the index knows no fact up to this time
 * @param facts for each stream, how many facts it had
 * @param carriedAt where the log started when facts were last carried on, or 0. At the office,
 *     where the rows end that the last purge has kept.
 * @param clock the last clock setting in it
 * @param schema at least all the news of the schema that it had
 */
public record Base(
    long log,
    CommittedLog.Prefix prefix,
    long newest,
    long through,
    List<Long> forgotten,
    List<Long> facts,
    long carriedAt,
    Optional<Entry.ClockSetting> clock,
    SchemaChanges schema) {
  /** Of a log that is whole. */
  static Base none(long log, int streams) {
    List<Mark> open = Collections.nCopies(streams, Mark.NONE);
    return new Base(
        log,
        new CommittedLog.Prefix(0, log, open, Time.NEVER, List.of()),
        Time.NEVER,
        Time.NEVER,
        Collections.nCopies(streams, Time.NEVER),
        Collections.nCopies(streams, 0L),
        0,
        Optional.empty(),
        SchemaChanges.NONE);
  }

  /** A stream that was added since has lost nothing. */
  public long forgotten(int stream) {
    return stream < forgotten.size() ? forgotten.get(stream) : Time.NEVER;
  }

  public long facts(int stream) {
    return stream < facts.size() ? facts.get(stream) : 0;
  }

  public Point point() {
    return new Point(prefix.position(), prefix.digest());
  }

  /** What has expired of that news, and then the later. */
  List<Entry.RosterNews> rosterNewsAnd(Collection<Entry.RosterNews> later) {
    var all = new ArrayList<>(prefix.rosterNews());
    for (Entry.RosterNews news : later) {
      all.add(news);
    }
    return Collections.unmodifiableList(all);
  }

  /** Whether the log still has every fact that a program with this {@code since} reads. */
  public boolean hasAllSince(long since) {
    return prefix.position() == 0 || since > Math.min(through, newest);
  }

  /**
   * The entries before this one, and from the start on, hold all the facts that their closes count.
   * It lies after the start only at the office, whose kept rows come behind their closes.
   */
  public long wholeFrom() {
    return Math.max(prefix.position(), carriedAt);
  }

  /**
   * The facts of an entry, to one who reads the log from its start. The rows that a purge has yet
   * to end with are in their first entries too, so they are left out.
   */
  public Optional<Entry.Facts> factsIn(Entry entry, long position) {
    return switch (entry) {
      case Entry.Facts facts -> Optional.of(facts);
      case Entry.Carried carried -> Optional.of(carried.facts());
      case Entry.Kept kept when position < wholeFrom() -> Optional.of(kept.facts());
      default -> Optional.empty();
    };
  }

  Base after(
      Entry.Expire expiry,
      CommittedLog.Prefix gone,
      long newestGone,
      Optional<Entry.ClockSetting> clockGone,
      SchemaChanges known) {
    return new Base(
        log,
        gone,
        newestGone,
        expiry.through(),
        expiry.forgotten(),
        expiry.facts(),
        expiry.carries() || expiry.isPurge() ? expiry.wholeFrom() : carriedAt,
        clockGone,
        known);
  }

  public void write(Out out) {
    point().write(out.fixed(log));
    out.list(prefix.marks(), Mark::write)
        .signed(prefix.horizon())
        .list(prefix.rosterNews(), Entries::write)
        .signed(newest)
        .signed(through)
        .list(forgotten, (time, o) -> o.signed(time))
        .list(facts, (count, o) -> o.natural(count))
        .natural(carriedAt);
    if (clock.isPresent() || schema.revision() > 0) {
      out.flag(clock.isPresent());
      clock.ifPresent(setting -> setting.write(out));
      schema.write(out);
    }
  }

  /**
   * Reads to the end of the input, because only some bases end with a clock setting and a schema.
   */
  public static Base read(In in) {
    long log = in.fixed();
    Point point = Point.read(in);
    var prefix =
        new CommittedLog.Prefix(
            point.position(),
            point.digest(),
            in.list(Mark::read),
            in.signed(),
            in.list(Entries::readRosterNews));
    return new Base(
        log,
        prefix,
        in.signed(),
        in.signed(),
        in.list(In::signed),
        in.list(In::natural),
        in.natural(),
        in.hasMore() && in.flag() ? Optional.of(Entry.ClockSetting.read(in)) : Optional.empty(),
        in.hasMore() ? SchemaChanges.read(in) : SchemaChanges.NONE);
  }
}
