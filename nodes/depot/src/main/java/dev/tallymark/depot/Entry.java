package dev.tallymark.depot;

import dev.tallymark.depot.log.ChangeReceipt;
import dev.tallymark.depot.log.FactBatch;
import dev.tallymark.node.fleet.JoinQuorum;
import dev.tallymark.node.fleet.SchemaChanges;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.TaggedFields;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntFunction;

/** One entry of a depot's log. */
public sealed interface Entry {
  /** Whether a reader that has passed it must say so at once. Appends are too many for that. */
  default boolean isUrgent() {
    return !(this instanceof Facts
        || this instanceof Receipt
        || this instanceof Sources
        || this instanceof Kept
        || this instanceof OpenChanges
        || this instanceof Freeze);
  }

  /**
   * Facts that the depot did not hold before, in the form of {@code Values}. The rows are a {@link
   * FactBatch}, whose salt keeps the log's digest from betraying a private value.
   */
  record Facts(int stream, List<byte[]> rows) implements Entry {
    public Facts {
      rows = FactBatch.of(rows);
    }
  }

  /**
   * What a call with a key was told of each of its lines, which it names by their fingerprints. It
   * follows that call's facts, and no copy of the log has those without it. See {@code Receipts}.
   *
   * @param name a hash of the caller's name and key
   * @param periods those that the lines' clocks lie in
   * @param tooLate those of the late lines that came later than the schema allows
   * @param salt a secret random number, since the fingerprints are of private values
   */
  record Receipt(
      int stream,
      long name,
      List<Long> periods,
      List<Long> onTime,
      List<Long> late,
      List<Long> tooLate,
      long salt)
      implements Entry {
    public void write(Out out) {
      new TaggedFields()
          .put(1, periods, Receipt::write)
          .put(2, onTime, Receipt::write)
          .put(3, late, Receipt::write)
          .put(4, tooLate, Receipt::write)
          .write(out.natural(stream).fixed(name).fixed(salt));
    }

    private static void write(List<Long> numbers, Out out) {
      out.list(numbers, (number, o) -> o.fixed(number));
    }

    public static Receipt read(In in) {
      int stream = in.index();
      long name = in.fixed();
      long salt = in.fixed();
      TaggedFields fields = TaggedFields.read(in);
      IntFunction<List<Long>> list =
          tag -> fields.get(tag, field -> field.list(In::fixed)).orElse(List.of());
      return new Receipt(
          stream, name, list.apply(1), list.apply(2), list.apply(3), list.apply(4), salt);
    }
  }

  /**
   * The schema has grown. This comes before every entry that needs it, so whoever has the log can
   * read it, without having heard from the catalog.
   */
  record SchemaNews(SchemaChanges changes) implements Entry {}

  /**
   * The marks of all streams after a close, by their numbers in the schema. {@link Mark#of} gives
   * those of streams that were added later.
   */
  record Close(List<Mark> marks) implements Entry {}

  /**
   * The news of another depot, which will have no facts up to {@code at}. No close before this
   * entry is above that time (I7).
   */
  record Join(String depot, long at) implements RosterNews {}

  /** The depot admits no newcomer whose news comes later, unless this quorum has vouched for it. */
  record Quorum(JoinQuorum promised) implements RosterNews {}

  /** What every later prefix of the log goes on saying about the list of depots. */
  sealed interface RosterNews extends Entry {}

  /**
   * How the depot closes from here on. Before the first such entry, it closes as it was configured.
   *
   * @param revision 1 for the first setting, and one more for each that follows
   * @param allowanceMillis how far behind the wall clock it closes, or empty if only when told to
   */
  record ClockSetting(long revision, OptionalLong allowanceMillis) implements Entry {
    public void write(Out out) {
      out.natural(revision).flag(allowanceMillis.isPresent());
      allowanceMillis.ifPresent(out::natural);
    }

    public static ClockSetting read(In in) {
      return new ClockSetting(
          in.natural(), in.flag() ? OptionalLong.of(in.natural()) : OptionalLong.empty());
    }
  }

  /**
   * A piece of a program's state after the entries before a position. It is in the log so that it
   * is on both members, and on whichever node takes the place of one (I8).
   *
   * @param program its {@code Deployment.mark}
   * @param earlier in the last piece, where the others are
   * @param salt a secret random number, since the piece may hold private values
   */
  record State(
      long program, long position, boolean last, List<Long> earlier, byte[] piece, long salt)
      implements Entry {
    /** Nothing more follows from a log that has ended, so one empty state serves every program. */
    public static final long EVERY_PROGRAM = Long.MAX_VALUE - 2;
  }

  /**
   * The offsets and notes of the depot's sources. It follows the facts that it speaks of, so any
   * prefix of the log, such as a backup, says truly how far it has their records.
   *
   * @param previousEnd the position after the last such entry before it, or 0
   * @param whole whether it has the whole state, and not only a change
   */
  record Sources(long previousEnd, boolean whole, SourceState state) implements Entry {}

  /** Facts that are not closed yet, once more, because their entry is about to expire. */
  record Carried(Facts facts) implements Entry {
    /** To a reader, carried facts are just facts. */
    public static Entry unwrap(Entry entry) {
      return entry instanceof Carried carried ? carried.facts() : entry;
    }
  }

  /**
   * Changes of a reference whose times are not closed. No reader sees them, so they can still be
   * withdrawn. Those that a close covers come again as {@link Facts}.
   *
   * @param withdrawn open changes that these supersede, whole, so that the entry can be undone
   * @param isCarried whether it only says again what holds, because earlier entries are to expire
   * @param salt a secret random number, as facts have
   */
  record OpenChanges(
      int stream,
      List<byte[]> withdrawn,
      List<byte[]> rows,
      List<ChangeReceipt> receipts,
      boolean isCarried,
      long salt)
      implements Entry {
    public OpenChanges {
      withdrawn = FactBatch.of(withdrawn);
      rows = FactBatch.of(rows);
    }

    public void write(Out out) {
      FactBatch.of(withdrawn).write(out.natural(stream));
      FactBatch.of(rows).write(out);
      new TaggedFields()
          .write(out.list(receipts, ChangeReceipt::write).flag(isCarried).fixed(salt));
    }

    public static OpenChanges read(In in) {
      var changes =
          new OpenChanges(
              in.index(),
              FactBatch.read(in),
              FactBatch.read(in),
              in.list(ChangeReceipt::read),
              in.flag(),
              in.fixed());
      var _ = TaggedFields.read(in);
      return changes;
    }
  }

  /**
   * The office's promise of a close: no change of this reference up to a time comes or goes any
   * more. The {@link Close} follows once they have all been written as facts. Each entry of such
   * facts comes directly after one of these.
   *
   * @param before the time of the reference's last such entry, so that this one can be undone
   */
  record Freeze(int stream, long before, long through) implements Entry {}

  /**
   * Changes of a reference that a purge keeps, once more. They count only once their first entries
   * have expired: see {@code Base.factsIn}.
   */
  record Kept(Facts facts) implements Entry {}

  /**
   * The first entry of a purge, from which a later owner can go on with it. It has what the purge's
   * {@link Expire} will say.
   */
  record PurgeBegun(long through, List<Long> forgotten, List<Long> facts) implements Entry {}

  /**
   * Takes the place of an entry of a purge, in a log that was restored from before that purge. It
   * does nothing but give the log the digest that the tally nodes have seen.
   *
   * @param before the digest of the log without it
   */
  record StandIn(long before, long digest) implements Entry {}

  /**
   * Once this is committed, the log starts at {@code start}. {@code Base} says what the rest mean.
   *
   * @param carries whether the entries just before it are {@link Carried}
   * @param wholeFrom at the office, the position after the last {@link Kept} entry and a close.
   *     Otherwise the start.
   */
  record Expire(
      long start,
      long through,
      List<Long> forgotten,
      List<Long> facts,
      boolean carries,
      long wholeFrom)
      implements Entry {
    public Expire(
        long start, long through, List<Long> forgotten, List<Long> facts, boolean carries) {
      this(start, through, forgotten, facts, carries, start);
    }

    public boolean isPurge() {
      return wholeFrom > start;
    }
  }
}
