package dev.tallymark.tally.answers;

import dev.tallymark.node.Disk;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.copy.Fetch;
import dev.tallymark.tally.copy.Note;
import dev.tallymark.tally.exchange.Trails;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One node's answers of a lane and its evidence, in pieces for another. First come its places in
 * the outboxes, then its evidence, then each program's answers. Logs only grow, so the whole is at
 * least what those places say, and nothing need stand still meanwhile.
 */
public final class AnswerLoan {
  private static final int PIECE_BYTES = 256 << 10;
  private static final int READ_ITEMS = 512;

  private enum Part {
    PLACES,
    EVIDENCE,
    ANSWERS,
    TOMBSTONES,
    END,
    /** The answers that wait. They come before each log. */
    PARKED,
    /** The insertions that its states still have. They come between a log and its tombstones. */
    CENSUS
  }

  /**
   * In a log, from {@code position} up to {@code end}; elsewhere, from {@code key}.
   *
   * @param progress what the log's answers up to {@code end} amount to, with {@code intact}
   */
  private record Cursor(
      Part part, long origin, long position, long end, long progress, int intact, byte[] key) {
    static Cursor at(Part part, byte[] key) {
      return new Cursor(part, 0, 0, 0, Time.NEVER, 0, key);
    }

    Cursor inSameLog(Part next, long from, byte[] after) {
      return new Cursor(next, origin, from, end, progress, intact, after);
    }

    Out write(Out out) {
      return out.octet(part.ordinal())
          .natural(origin)
          .natural(position)
          .natural(end)
          .signed(progress)
          .natural(intact)
          .bytes(key);
    }

    static Cursor read(In in) {
      return new Cursor(
          in.constant(Part.values()),
          in.natural(),
          in.natural(),
          in.natural(),
          in.signed(),
          in.index(),
          in.bytes());
    }
  }

  private static final byte[] START = new byte[0];

  private final AnswerLane answers;
  private final EvidenceStore evidence;

  /** A power cut may shorten the logs, so a cursor holds for one run of the node. */
  private final long run;

  AnswerLoan(AnswerLane answers, EvidenceStore evidence, long run) {
    this.answers = answers;
    this.evidence = evidence;
    this.run = run;
  }

  public Note lend(Note.Pull pull) {
    var in = new In(pull.cursor());
    List<Long> only = in.list(In::natural);
    if (in.hasMore() ? in.fixed() != run : !answers.releaseHeld()) {
      return new Note.Withdrawn(pull.name());
    }
    Cursor cursor = in.hasMore() ? Cursor.read(in) : Cursor.at(Part.PLACES, START);
    NavigableMap<Long, AnswerLog> logs = answers.byOrigin();
    if (!only.isEmpty()) {
      logs.keySet().retainAll(new HashSet<>(only));
    }
    Out piece = new Out().natural(answers.version());
    do {
      cursor = write(cursor, logs, piece);
    } while (cursor.part != Part.END && piece.size() < PIECE_BYTES);
    byte[] next =
        cursor.part == Part.END ? START : cursor.write(request(only).fixed(run)).toBytes();
    return new Note.Piece(pull.name(), piece.toBytes(), next);
  }

  /** Merges the pieces into this node's answers. */
  public Fetch.Taker borrower(Consumer<Boolean> ended) {
    return new Borrower(ended, false, List.of());
  }

  /** The same, but it takes all the lender's progress, and neither its places nor its losses. */
  public Fetch.Taker merger(Consumer<Boolean> ended) {
    return merger(List.of(), ended);
  }

  /** The same, for only the programs with these origins, if any are given. */
  public Fetch.Taker merger(List<Long> only, Consumer<Boolean> ended) {
    return new Borrower(ended, true, only);
  }

  private static Out request(List<Long> only) {
    return new Out().list(only, (origin, out) -> out.natural(origin));
  }

  private Cursor write(Cursor at, NavigableMap<Long, AnswerLog> logs, Out out) {
    if (at.part == Part.PLACES) {
      answers.inbox().write(out.octet(at.part.ordinal()).natural(answers.lostThrough()));
      return Cursor.at(Part.EVIDENCE, START);
    }
    if (at.part == Part.EVIDENCE) {
      List<Disk.Item> closes = evidence.after(at.key, READ_ITEMS);
      out.octet(at.part.ordinal()).list(closes, (one, o) -> o.bytes(one.key()).bytes(one.value()));
      return closes.isEmpty() ? after(0, logs) : Cursor.at(at.part, closes.getLast().key());
    }
    if (!(logs.get(at.origin) instanceof AnswerLog log)) {
      return after(at.origin, logs);
    }
    if (at.part == Part.PARKED) {
      return writeParked(at, log, out);
    }
    if (at.part == Part.CENSUS) {
      return writeCensus(at, log, out);
    }
    // An answer that expires before its turn is among the tombstones, or below this time.
    out.octet(at.part.ordinal()).natural(at.origin).signed(log.expiredThrough());
    if (at.part == Part.ANSWERS) {
      long next = log.lend(at.position, at.end, Math.max(1, PIECE_BYTES - out.size()), out);
      return next < at.end
          ? at.inSameLog(at.part, next, START)
          : at.inSameLog(Part.CENSUS, 0, START);
    }
    List<byte[]> rows = log.tombstonesAfter(at.key, READ_ITEMS);
    out.list(rows, (row, o) -> o.bytes(row)).signed(rows.isEmpty() ? at.progress : Time.NEVER);
    out.natural(rows.isEmpty() ? at.intact : 0);
    return rows.isEmpty() ? after(at.origin, logs) : at.inSameLog(at.part, 0, rows.getLast());
  }

  /** The position is an output's number. The key is empty, or a byte and the last tuple. */
  private static Cursor writeCensus(Cursor at, AnswerLog log, Out out) {
    if (log.expiredThrough() == Time.NEVER || at.position >= log.outputs().size()) {
      return at.inSameLog(Part.TOMBSTONES, 0, START);
    }
    Optional<byte[]> after =
        Optional.of(at.key)
            .filter(key -> key.length > 0)
            .map(key -> Arrays.copyOfRange(key, 1, key.length));
    Optional<byte[]> last = Optional.empty();
    if (log.changesOf((int) at.position).isPresent()) {
      StateExpiry.Census census = log.stateExpiry().census((int) at.position, after);
      census.write(out.octet(at.part.ordinal()).natural(at.origin).signed(log.expiredThrough()));
      last = census.last();
    }
    return last.map(
            tuple -> at.inSameLog(at.part, at.position, new Out().octet(0).raw(tuple).toBytes()))
        .orElseGet(() -> at.inSameLog(at.part, at.position + 1, START));
  }

  /** Those that leave for the log meanwhile are before its end, which is taken afterwards. */
  private static Cursor writeParked(Cursor at, AnswerLog log, Out out) {
    List<Disk.Item> items = log.parkedAfter(at.key);
    if (items.isEmpty()) {
      return new Cursor(
          Part.ANSWERS, at.origin, 0, log.length(), log.progress(), log.intact(), START);
    }
    out.octet(at.part.ordinal()).natural(at.origin).signed(log.expiredThrough());
    out.list(items.stream().map(ParkedAnswers::entryOf).toList(), AnswerLog.Entry::writeCopy);
    return at.inSameLog(at.part, 0, items.getLast().key());
  }

  private static Cursor after(long origin, NavigableMap<Long, AnswerLog> logs) {
    Map.Entry<Long, AnswerLog> next = logs.higherEntry(origin);
    return next == null
        ? Cursor.at(Part.END, START)
        : new Cursor(Part.PARKED, next.getKey(), 0, 0, Time.NEVER, 0, START);
  }

  private final class Borrower implements Fetch.Taker {
    private final Consumer<Boolean> ended;
    private Trails places = new Trails();
    private final Set<Long> skipped = new HashSet<>();

    /** By the origins of their logs. */
    private final Map<Long, AnswerLog.Entry> lastTaken = new HashMap<>();

    private long lostThrough;

    private final boolean merging;
    private final List<Long> only;

    Borrower(Consumer<Boolean> ended, boolean merging, List<Long> only) {
      this.only = only;
      this.merging = merging;
      this.ended = ended;
    }

    @Override
    public byte[] firstCursor() {
      return request(only).toBytes();
    }

    @Override
    public boolean asksAhead() {
      return true;
    }

    @Override
    public boolean take(byte[] piece) {
      var in = new In(piece);
      // The lender has nothing of programs that it knows to be removed, and this node must know
      // too.
      if (in.natural() > answers.version()) {
        return false;
      }
      Map<Long, AnswerLog> logs = answers.byOrigin();
      while (in.hasMore()) {
        switch (in.constant(Part.values())) {
          case PLACES -> {
            lostThrough = in.natural();
            places = Trails.read(in);
          }
          case EVIDENCE -> evidence.addAll(in.list(_ -> new Disk.Item(in.bytes(), in.bytes())));
          case ANSWERS -> {
            Optional<AnswerLog> log = logAt(in, logs);
            List<AnswerLog.Entry> entries = StoredAnswers.readLent(in);
            if (log.isPresent() && !takeAnswers(log.get(), entries)) {
              return false;
            }
          }
          case TOMBSTONES -> {
            Optional<AnswerLog> log = logAt(in, logs);
            List<byte[]> rows = in.list(In::bytes);
            long progress = in.signed();
            int intact = in.index();
            log.ifPresent(it -> it.addCopiedTombstones(rows));
            // A log that was not in this lane when its first piece came has not been given all.
            log.filter(it -> !skipped.contains(it.program()))
                .ifPresent(it -> takeProgress(it, progress, intact));
          }
          case CENSUS -> {
            Optional<AnswerLog> log = logAt(in, logs);
            var census = StateExpiry.Census.read(in);
            log.ifPresent(it -> it.stateExpiry().follow(census));
          }
          case PARKED -> {
            Optional<AnswerLog> log = logAt(in, logs);
            var entries = in.list(AnswerLog.Entry::readCopy);
            log.ifPresent(it -> it.addParkedCopies(entries));
          }
          case END -> throw new In.Malformed("not a part of the answers");
        }
      }
      return true;
    }

    @Override
    public void ended(boolean whole) {
      if (whole && !merging) {
        answers.lose(lostThrough);
        answers.inbox().adopt(places);
      }
      ended.accept(whole);
    }

    private boolean takeAnswers(AnswerLog log, List<AnswerLog.Entry> entries) {
      // Of a log that has missed a piece, it cannot tell what these follow.
      boolean isTaken =
          skipped.contains(log.program())
              ? log.merge(entries)
              : log.addCopies(Optional.ofNullable(lastTaken.get(log.program())), entries);
      if (!isTaken) {
        return false;
      }
      if (!entries.isEmpty()) {
        lastTaken.put(log.program(), entries.getLast());
      }
      return true;
    }

    /** It is saved at once, since no twin states the progress of a program that is suspended. */
    private void takeProgress(AnswerLog log, long progress, int intact) {
      log.noteIntact(intact);
      log.differences().copiedThrough(progress);
      log.progressed(progress);
      log.save();
    }

    private Optional<AnswerLog> logAt(In in, Map<Long, AnswerLog> logs) {
      long origin = in.natural();
      Optional<AnswerLog> log = Optional.ofNullable(logs.get(origin));
      if (log.isEmpty()) {
        skipped.add(origin);
      }
      long expiredThrough = in.signed();
      log.ifPresent(it -> it.expireThrough(expiredThrough));
      return log;
    }
  }
}
