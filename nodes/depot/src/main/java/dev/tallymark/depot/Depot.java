package dev.tallymark.depot;

import dev.tallymark.depot.disclose.LedgerTotals;
import dev.tallymark.node.Health;
import dev.tallymark.node.ledger.Account;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.TaggedFields;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.function.Consumer;

/** What a depot's clients can ask of any of its members. Each call is answered once, and soon. */
public interface Depot {
  /** In a close: every stream, even one that this node has not heard of. */
  List<Integer> ALL_STREAMS = List.of(Integer.MAX_VALUE);

  /** Of the rows of one call. With the stamps of late facts, they must still fit one message. */
  int MAX_APPEND_BYTES = 24 << 20;

  /** Of a scanner's call with a key. Its receipt must fit that message too. */
  int MAX_KEYED_LINES = 100_000;

  sealed interface Reply {}

  /**
   * Durable on both members.
   *
   * @param late the positions of the facts that were kept as late
   * @param tooLate those of them that were recorded later than the schema's {@code late} allows
   * @param superseded how many rows of a reference, not closed yet, these have taken the place of
   */
  record Acked(int count, List<Integer> late, List<Integer> tooLate, int superseded)
      implements Reply {
    public Acked(int count, List<Integer> late, List<Integer> tooLate) {
      this(count, late, tooLate, 0);
    }

    public Acked(int count, List<Integer> late) {
      this(count, late, List.of());
    }
  }

  /** Nothing was stored, because the facts at these positions are late. */
  record Late(List<Integer> late) implements Reply {}

  /**
   * Nothing was stored, because the facts at these positions are no later than {@code through}, and
   * the depot has forgotten which of those it held.
   */
  record Expired(List<Integer> lines, long through) implements Reply {}

  /** Nothing was stored, because a reference has other rows for these lines' keys and clocks. */
  record Conflict(List<Integer> lines) implements Reply {}

  /** Nothing was stored, because the new facts at these positions are later than {@code latest}. */
  record FarAhead(List<Integer> lines, long latest) implements Reply {}

  /**
   * Durable on both members: {@code standing} is the least close that the streams asked for now
   * have. It may be later than {@code through}, and earlier only if a {@link SourceClaim} says so.
   */
  record Closed(long through, long standing) implements Reply {
    public Closed(long through) {
      this(through, through);
    }
  }

  /** How the depot closes, which is durable on both members, and its time of day. */
  record ClockState(Entry.ClockSetting setting, long now) implements Reply {}

  /**
   * The same for a close ahead of the clock. {@code saved}: the catalog and every twin have it on
   * their disks too, so the depot can be switched off if {@code everyStream} is closed that far.
   */
  record ClosedAheadReply(Closed closed, boolean saved, boolean everyStream) implements Reply {}

  /** All that the depot keeps for its sources, which is durable on both members. */
  record Sources(SourceState state) implements Reply {}

  /**
   * Nothing was done, because the log lacks offsets that the call relies on, or has its records.
   */
  record BehindSource() implements Reply {}

  record SnapshotReply(SnapshotOutcome outcome) implements Reply {}

  /** Nothing was done, and asking again will not help. */
  record Refused(String reason) implements Reply {}

  /** Too much is under way. Ask again. */
  record Overloaded() implements Reply {}

  /** It may or may not take effect. Ask again. */
  record Unavailable(String reason) implements Reply {}

  /** Some facts, and where to go on from if there may be more. */
  record Page(List<byte[]> rows, Optional<byte[]> next) {}

  /**
   * Where an append comes from.
   *
   * @param scanner names a caller who may not read private values, and whose guesses are bounded
   * @param key what the caller sends with each try of these rows, or of some of them
   * @param firstLine how many lines went under that key before these, if the caller says so
   */
  record Origin(
      Optional<String> scanner,
      Optional<String> key,
      OptionalLong firstLine,
      List<Integer> salvaged) {
    public static final Origin TRUSTED = new Origin(Optional.empty(), Optional.empty());

    public Origin(Optional<String> scanner, Optional<String> key) {
      this(scanner, key, OptionalLong.empty());
    }

    public Origin(Optional<String> scanner, Optional<String> key, OptionalLong firstLine) {
      this(scanner, key, firstLine, List.of());
    }

    /** The rows at these positions are those of a site that is written off. */
    public Origin withSalvaged(List<Integer> rows) {
      return new Origin(scanner, key, firstLine, rows);
    }

    public void write(Out out) {
      new TaggedFields()
          .putIfPresent(1, scanner, (name, o) -> o.text(name))
          .putIfPresent(2, key, (text, o) -> o.text(text))
          .putIfPresent(3, firstLine.stream().boxed().findAny(), (line, o) -> o.natural(line))
          .putIfPresent(
              4,
              Optional.of(salvaged).filter(rows -> !rows.isEmpty()),
              (rows, o) -> o.list(rows, (row, each) -> each.natural(row)))
          .write(out);
    }

    public static Origin read(In in) {
      TaggedFields fields = TaggedFields.read(in);
      return new Origin(
          fields.get(1, In::text),
          fields.get(2, In::text),
          fields.get(3, In::natural).map(OptionalLong::of).orElseGet(OptionalLong::empty),
          fields.get(4, rows -> rows.list(In::index)).orElse(List.of()));
    }
  }

  /** All or nothing. The rows are well typed and the depot's own, in the form of {@code Values}. */
  void append(Origin origin, int stream, List<byte[]> rows, boolean keepLate, Consumer<Reply> done);

  default void append(int stream, List<byte[]> rows, boolean keepLate, Consumer<Reply> done) {
    append(Origin.TRUSTED, stream, rows, keepLate, done);
  }

  /** An append that has not been given to the depot yet. Closes by the clock wait for it. */
  interface Upload {
    /** Its facts have been given to the depot, or never will be. */
    default void ended() {}

    /** It has ended, and its sender was told to try again. */
    default void turnedAway() {}

    /** Its sender has hung up, and is likely to send it again. */
    default void brokenOff() {}
  }

  /** An append has begun to arrive. */
  default Upload upload(Origin origin) {
    return new Upload() {};
  }

  /** Its health, but for work that is merely overdue. */
  default Health readiness() {
    return health();
  }

  void close(long through, List<Integer> streams, Consumer<Reply> done);

  /** A close that may be in the future. It waits a few seconds for the tally nodes to save it. */
  default void closeAhead(long through, List<Integer> streams, Consumer<Reply> done) {
    close(through, streams, done);
  }

  /** Replies with a {@link ClockState} that is no older than the last one acknowledged. */
  void readClock(Consumer<Reply> done);

  /**
   * Has the depot close by itself this far behind the wall clock or, if the allowance is empty,
   * only when it is told to. Replies with a {@link ClockState}.
   */
  void setClock(OptionalLong allowanceMillis, Consumer<Reply> done);

  /**
   * The same, but only if the depot's log has the revision before this one. Either way the reply
   * has the setting that is in force.
   */
  void compareAndSetClock(Entry.ClockSetting next, Consumer<Reply> done);

  /**
   * Committed facts, for an audit: start with no {@code from}. The pages have every fact that was
   * acknowledged before the first was asked for. Empty if the member cannot be sure of that.
   */
  void facts(int stream, Optional<byte[]> from, Consumer<Optional<Page>> done);

  /** The same for each key's row of a reference, as it is before the next line with no clock. */
  default void currentRows(int stream, Optional<byte[]> from, Consumer<Optional<Page>> done) {
    done.accept(Optional.empty());
  }

  /** A step of the reference's snapshot with this id. Replies with a {@link SnapshotReply}. */
  default void snapshot(int stream, String id, SnapshotStep step, Consumer<Reply> done) {
    done.accept(new Refused("only the office takes snapshots"));
  }

  /**
   * Counts a stream's facts up to a time from the log's entries, a bounded part at a time: start
   * with no {@code from}, and give each result back until one is done. Empty if the member cannot
   * be sure, or the log no longer has that place.
   */
  void recount(int stream, long through, Optional<Recount> from, Consumer<Optional<Recount>> done);

  /** Sets some of the sources' notes and offsets, or none. Replies with {@link Sources}. */
  void changeSources(SourceState change, Consumer<Reply> done);

  /** As {@link #append}, if the log has the offsets that the step relies on. It stores the new. */
  void appendFromSource(
      Origin origin,
      SourceStep step,
      int stream,
      List<byte[]> rows,
      boolean keepLate,
      Consumer<Reply> done);

  /** As {@link #close}, if the log has the step's offsets, and as far as claims allow. */
  void closeFromSource(SourceStep step, long through, List<Integer> streams, Consumer<Reply> done);

  /** What has left the whole site, by account. Empty if this node's copy may be old. */
  default void ledger(Consumer<Optional<SortedMap<Account, LedgerTotals>>> done) {
    done.accept(Optional.empty());
  }

  Health health();

  /** The longest that a hand-over takes. */
  long HAND_OVER_MILLIS = HandOver.LONGEST_MILLIS;

  /**
   * Prepares for the end of this process: a spare takes its place, if there is one, and the calls
   * that it holds are answered. Calls back when it may stop.
   */
  void handOver(Runnable done);

  /** False from a start until it has copied its partner's ledger of disclosures. */
  default boolean hasLedger() {
    return true;
  }

  /** What is wrong at this node's site, though it serves. */
  default Optional<String> warning() {
    return Optional.empty();
  }
}
