package dev.tallymark.tally.answers;

import static dev.tallymark.tally.answers.LoanCursor.START;

import dev.tallymark.node.Disk;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.answers.LoanCursor.Part;
import dev.tallymark.tally.copy.Note;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;

/**
 * What an {@link AnswerBorrower} lacks of this node's answers of a lane, in pieces. First come its
 * places in the outboxes, then its evidence, then each program's answers. Logs only grow, so the
 * whole is at least what those places say, and nothing need stand still meanwhile.
 */
public final class AnswerLoan {
  private static final int PIECE_BYTES = 256 << 10;
  private static final int READ_ITEMS = 512;

  /** A piece ends after so many reads, even if the borrower had all that they found. */
  private static final int READS_A_PIECE = 16;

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
    LoanRequest request = LoanRequest.read(in);
    boolean hasBegun = in.hasMore();
    LoanCursor cursor = hasBegun ? LoanCursor.read(in) : LoanCursor.at(Part.PLACES, START);
    if (hasBegun ? in.fixed() != run : !answers.releaseHeld()) {
      return new Note.Withdrawn(pull.name());
    }
    var piece = new Piece(request);
    do {
      cursor = piece.write(cursor);
    } while (cursor.part() != Part.END
        && cursor.origin() <= request.lastOrigin()
        && !piece.isFull());
    byte[] next = cursor.part() == Part.END ? START : cursor.write(new Out()).fixed(run).toBytes();
    return new Note.Piece(pull.name(), piece.out.toBytes(), next);
  }

  /** Each method writes what is at a cursor, and returns the next. */
  private final class Piece {
    final Out out = new Out().natural(answers.version());
    private final NavigableMap<Long, AnswerLog> logs = answers.byOrigin();
    private final LoanRequest request;
    private int reads;

    Piece(LoanRequest request) {
      this.request = request;
    }

    boolean isFull() {
      return out.size() >= PIECE_BYTES || reads >= READS_A_PIECE;
    }

    LoanCursor write(LoanCursor at) {
      if (at.part() == Part.PLACES) {
        if (request.isWholeLane()) {
          answers.inbox().write(out.octet(at.part().ordinal()).natural(answers.lostThrough()));
        }
        return LoanCursor.at(Part.EVIDENCE, START);
      }
      if (at.part() == Part.EVIDENCE) {
        return writeEvidence(at);
      }
      if (!(logs.get(at.origin()) instanceof AnswerLog log)
          || !(request.claimOf(at.origin()).orElse(null) instanceof LogClaim claim)) {
        return logAfter(at.origin());
      }
      return switch (at.part()) {
        case PARKED -> writeParked(at, log, claim);
        case BLOCKS -> writeBlocks(at, log);
        case UNCOVERED -> writeUncovered(at, log, claim.throughFor(log));
        case CENSUS -> writeCensus(at, log, claim);
        case TOMBSTONES -> writeTombstones(at, log, claim);
        case PLACES, EVIDENCE, END -> throw new In.Malformed("not a part of a log");
      };
    }

    private LoanCursor writeEvidence(LoanCursor at) {
      reads++;
      List<Disk.Item> closes = evidence.neededAfter(at.key(), request.evidenceAfter(), READ_ITEMS);
      if (closes.isEmpty()) {
        return logAfter(0);
      }
      out.octet(at.part().ordinal())
          .list(closes, (one, o) -> o.bytes(one.key()).bytes(one.value()));
      return LoanCursor.at(at.part(), closes.getLast().key());
    }

    /** Those that leave for the log meanwhile are before its end, which is taken afterwards. */
    private LoanCursor writeParked(LoanCursor at, AnswerLog log, LogClaim claim) {
      List<Disk.Item> items = log.parkedAfter(at.key());
      if (items.isEmpty()) {
        return firstAnswer(log, claim);
      }
      begin(at, log)
          .list(items.stream().map(ParkedAnswers::entryOf).toList(), AnswerLog.Entry::writeCopy);
      return at.inSameLog(at.part(), 0, items.getLast().key());
    }

    /**
     * A log that is the start of this one can append the rest as it is, with no search for repeats.
     * It tells that from the last answer that they share.
     */
    private LoanCursor firstAnswer(AnswerLog log, LogClaim claim) {
      long start = claim.startIn(log);
      boolean inBlocks =
          start == claim.length() && (start == 0 || log.length() - start > READ_ITEMS);
      return new LoanCursor(
          inBlocks ? Part.BLOCKS : Part.UNCOVERED,
          log.program(),
          inBlocks ? Math.max(0, start - 1) : start,
          log.length(),
          log.progress(),
          log.intact(),
          START);
    }

    private LoanCursor writeBlocks(LoanCursor at, AnswerLog log) {
      int room = Math.max(1, PIECE_BYTES - out.size());
      return answerAt(
          at,
          at.position() < at.end()
              ? log.lend(at.position(), at.end(), room, begin(at, log))
              : at.end());
    }

    private LoanCursor writeUncovered(LoanCursor at, AnswerLog log, long had) {
      if (at.position() >= at.end()) {
        return answerAt(at, at.end());
      }
      reads++;
      long uncovered = log.skipCovered(at.position(), had);
      if (uncovered > at.position()) {
        return answerAt(at, uncovered);
      }
      List<AnswerLog.Entry> read = log.writtenEntries(at.position(), at.end(), READ_ITEMS);
      List<AnswerLog.Entry> lacking =
          read.stream().filter(one -> had == Time.NEVER || log.coveredAt(one) > had).toList();
      if (!lacking.isEmpty()) {
        begin(at, log).list(lacking, AnswerLog.Entry::writeCopy);
      }
      return answerAt(at, read.isEmpty() ? at.end() : read.getLast().position() + 1);
    }

    private LoanCursor answerAt(LoanCursor at, long position) {
      return position < at.end()
          ? at.inSameLog(at.part(), position, START)
          : at.inSameLog(Part.CENSUS, 0, START);
    }

    /** The position is an output's number. The key is empty, or a byte and the last tuple. */
    private LoanCursor writeCensus(LoanCursor at, AnswerLog log, LogClaim claim) {
      if (!claim.missesExpiryOf(log) || at.position() >= log.outputs().size()) {
        return at.inSameLog(Part.TOMBSTONES, 0, START);
      }
      Optional<byte[]> after =
          Optional.of(at.key())
              .filter(key -> key.length > 0)
              .map(key -> Arrays.copyOfRange(key, 1, key.length));
      Optional<byte[]> last = Optional.empty();
      if (log.changesOf((int) at.position()).isPresent()) {
        StateExpiry.Census census = log.stateExpiry().census((int) at.position(), after);
        census.write(begin(at, log));
        last = census.last();
      }
      return last.map(tuple -> new Out().octet(0).raw(tuple).toBytes())
          .map(key -> at.inSameLog(at.part(), at.position(), key))
          .orElseGet(() -> at.inSameLog(at.part(), at.position() + 1, START));
    }

    /** The log's progress comes with the last, empty list. */
    private LoanCursor writeTombstones(LoanCursor at, AnswerLog log, LogClaim claim) {
      List<byte[]> rows =
          claim.needsTombstonesOf(log) ? log.tombstonesAfter(at.key(), READ_ITEMS) : List.of();
      begin(at, log)
          .list(rows, (row, o) -> o.bytes(row))
          .signed(rows.isEmpty() ? at.progress() : Time.NEVER)
          .natural(rows.isEmpty() ? at.intact() : 0);
      return rows.isEmpty() ? logAfter(at.origin()) : at.inSameLog(at.part(), 0, rows.getLast());
    }

    /** An answer that expires before its turn is among the tombstones, or below this time. */
    private Out begin(LoanCursor at, AnswerLog log) {
      return out.octet(at.part().ordinal())
          .natural(at.origin())
          .signed(log.expiredThrough())
          .signed(log.forgottenThrough());
    }

    private LoanCursor logAfter(long origin) {
      return logs.higherKey(origin) instanceof Long next
          ? LoanCursor.atLog(next)
          : LoanCursor.at(Part.END, START);
    }
  }
}
