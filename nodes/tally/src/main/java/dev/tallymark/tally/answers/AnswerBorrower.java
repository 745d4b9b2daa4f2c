package dev.tallymark.tally.answers;

import dev.tallymark.node.Disk;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.copy.Fetch;
import dev.tallymark.tally.exchange.Trails;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Asks an {@link AnswerLoan} for what this node's logs of a lane lack, and merges it into them. So
 * a copy can break off anywhere, and subscribers can stay.
 */
public final class AnswerBorrower implements Fetch.Taker {
  /** What is copied. Each brings the progress of its logs too. */
  public sealed interface Scope {}

  /** What these programs' logs lack. */
  public record Logs(Set<Long> origins) implements Scope {}

  /** What any log lacks, and then the lender's places in the outboxes, and its losses. */
  public record WholeLane() implements Scope {}

  /** Also the answers that a log lacks although its progress covers them. */
  public record AfterWriteOff() implements Scope {}

  private static final int CLAIMS_A_PULL = 64;

  private final AnswerLane answers;
  private final Scope scope;
  private final Consumer<Boolean> ended;
  private final long evidenceAfter;
  private final Set<Long> skipped = new HashSet<>();

  /** By the origins of their logs. */
  private final Map<Long, AnswerLog.Entry> lastTaken = new HashMap<>();

  private Trails places = new Trails();
  private long lostThrough;

  /** {@code offered} is what the lender has said of its logs, by their origins. */
  public AnswerBorrower(
      AnswerLane answers, Scope scope, Map<Long, LogContents> offered, Consumer<Boolean> ended) {
    this.answers = answers;
    this.scope = scope;
    this.ended = ended;
    evidenceAfter =
        wantedFrom(0).stream()
            .filter(
                log ->
                    !(offered.get(log.program()) instanceof LogContents theirs)
                        || theirs.sum() != log.sumOfFirst(log.length()))
            .mapToLong(this::hasEvidenceThrough)
            .min()
            .orElse(Time.FOR_EVER);
  }

  /**
   * A program that came while this node was away has answers of any age. The closes that the node
   * has kept for the others cover those too, since any later close does.
   */
  private long hasEvidenceThrough(AnswerLog log) {
    return log.progress() == Time.NEVER && !(scope instanceof AfterWriteOff)
        ? answers.furthestProgressBefore(log.program())
        : claimOf(log).through();
  }

  private List<AnswerLog> wantedFrom(long origin) {
    return answers.byOrigin().tailMap(origin).values().stream()
        .filter(log -> !(scope instanceof Logs(var origins)) || origins.contains(log.program()))
        .toList();
  }

  private LogClaim claimOf(AnswerLog log) {
    return scope instanceof AfterWriteOff ? LogClaim.of(log).withoutProgress() : LogClaim.of(log);
  }

  @Override
  public byte[] requestAt(byte[] cursor) {
    List<AnswerLog> logs =
        wantedFrom(cursor.length == 0 ? 0 : LoanCursor.read(new In(cursor)).origin());
    var claims = new TreeMap<Long, LogClaim>();
    logs.stream().limit(CLAIMS_A_PULL).forEach(log -> claims.put(log.program(), claimOf(log)));
    long last = logs.size() > CLAIMS_A_PULL ? claims.lastKey() : Long.MAX_VALUE;
    var request = new LoanRequest(!(scope instanceof Logs), evidenceAfter, claims, last);
    return request.write(new Out()).raw(cursor).toBytes();
  }

  @Override
  public boolean asksAhead() {
    return true;
  }

  @Override
  public boolean take(byte[] piece) {
    var in = new In(piece);
    // The lender has nothing of programs that it knows to be removed, and this node must know too.
    if (in.natural() > answers.version()) {
      return false;
    }
    Map<Long, AnswerLog> logs = answers.byOrigin();
    while (in.hasMore()) {
      switch (in.constant(LoanCursor.Part.values())) {
        case PLACES -> {
          lostThrough = in.natural();
          places = Trails.read(in);
        }
        case EVIDENCE ->
            answers.evidence().addAll(in.list(_ -> new Disk.Item(in.bytes(), in.bytes())));
        case PARKED -> {
          Optional<AnswerLog> log = logAt(in, logs);
          var entries = in.list(AnswerLog.Entry::readCopy);
          log.ifPresent(it -> it.addParkedCopies(entries));
        }
        case BLOCKS -> {
          Optional<AnswerLog> log = logAt(in, logs);
          List<AnswerLog.Entry> entries = StoredAnswers.readLent(in);
          if (log.isPresent() && !takeBlocks(log.get(), entries)) {
            return false;
          }
        }
        case UNCOVERED -> {
          Optional<AnswerLog> log = logAt(in, logs);
          var entries = in.list(AnswerLog.Entry::readCopy);
          if (log.isPresent() && !log.get().merge(entries)) {
            return false;
          }
        }
        case CENSUS -> {
          Optional<AnswerLog> log = logAt(in, logs);
          var census = StateExpiry.Census.read(in);
          log.ifPresent(it -> it.stateExpiry().follow(census));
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
        case END -> throw new In.Malformed("not a part of the answers");
      }
    }
    return true;
  }

  @Override
  public void ended(boolean whole) {
    if (whole && scope instanceof WholeLane) {
      answers.lose(lostThrough);
      answers.inbox().adopt(places);
    }
    ended.accept(whole);
  }

  private boolean takeBlocks(AnswerLog log, List<AnswerLog.Entry> entries) {
    // Of a log that has missed a piece, it cannot tell what these follow.
    boolean isTaken =
        skipped.contains(log.program())
            ? log.merge(entries)
            : log.addCopies(Optional.ofNullable(lastTaken.get(log.program())), entries);
    if (isTaken && !entries.isEmpty()) {
      lastTaken.put(log.program(), entries.getLast());
    }
    return isTaken;
  }

  /** It is saved at once, since no twin states the progress of a program that is suspended. */
  private static void takeProgress(AnswerLog log, long progress, int intact) {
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
    long forgottenThrough = in.signed();
    log.ifPresent(it -> it.expireThrough(expiredThrough));
    log.ifPresent(it -> it.forgetThrough(forgottenThrough));
    return log;
  }
}
