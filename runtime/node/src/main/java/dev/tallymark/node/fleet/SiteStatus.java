package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.TaggedFields;
import java.util.Optional;

/**
 * What the catalog knows of a site beyond its nodes, mostly for when it is silent or lost.
 *
 * @param lacks a part of the log that a tally node has seen and the site's disks do not have, so
 *     they are old copies. No pair serves until its log passes through this point.
 * @param closedAhead its last close ahead of the clock
 * @param clock present once the admin has set it
 * @param sparesSince the epoch that began when a spare was last added or removed, or 0
 * @param tail what it has written since a close ahead, for a backup that lacks that
 * @param isOffice whether it holds the references, and no other facts. It is then no depot
 */
public record SiteStatus(
    Optional<LogPoint> lacks,
    Optional<ClosedAhead> closedAhead,
    Optional<WriteOff> writeOff,
    Optional<ClosingClock> clock,
    long sparesSince,
    SiteCloses closes,
    Optional<SitePause> pause,
    LogTail tail,
    SiteHistory history,
    boolean isOffice) {
  public static final SiteStatus ORDINARY =
      new SiteStatus(
          Optional.empty(),
          Optional.empty(),
          Optional.empty(),
          Optional.empty(),
          0,
          SiteCloses.UNKNOWN,
          Optional.empty(),
          LogTail.NONE,
          SiteHistory.NONE,
          false);

  private static final int LACKS_TAG = 1;
  private static final int CLOSED_AHEAD_TAG = 2;
  private static final int WRITE_OFF_TAG = 3;
  private static final int CLOCK_TAG = 4;
  private static final int SPARES_TAG = 9;
  private static final int CLOSES_TAG = 17;
  private static final int PAUSE_TAG = 23;
  private static final int TAIL_TAG = 29;
  private static final int HISTORY_TAG = 37;
  private static final int OFFICE_TAG = 41;
  private static final int VOUCHERS_TAG = 47;
  private static final int DEADLINES_TAG = 53;

  /** That of a new office. */
  public static final SiteStatus OFFICE =
      new SiteStatus(
          Optional.empty(),
          Optional.empty(),
          Optional.empty(),
          Optional.empty(),
          0,
          SiteCloses.UNKNOWN,
          Optional.empty(),
          LogTail.NONE,
          SiteHistory.NONE,
          true);

  /** How far the promise about its last close ahead has come, if it has begun. */
  public Optional<SitePause.Stage> pauseStage() {
    return closedAhead
        .flatMap(log -> pause.filter(it -> it.position() == log.end().position()))
        .map(SitePause::stage);
  }

  /** Its last close ahead, if the depot stands by its {@link SitePause}. */
  public Optional<ClosedAhead> promisedPause() {
    return closedAhead.filter(_ -> pauseStage().equals(Optional.of(SitePause.Stage.PROMISED)));
  }

  SiteStatus lacking(Optional<LogPoint> point) {
    return new SiteStatus(
        point, closedAhead, writeOff, clock, sparesSince, closes, pause, tail, history, isOffice);
  }

  SiteStatus with(ClosedAhead ahead) {
    return new SiteStatus(
        lacks,
        Optional.of(ahead),
        writeOff,
        clock,
        sparesSince,
        closes,
        pause,
        tail,
        history,
        isOffice);
  }

  SiteStatus with(WriteOff written) {
    return new SiteStatus(
        lacks,
        closedAhead,
        Optional.of(written),
        clock,
        sparesSince,
        closes,
        pause,
        tail,
        history,
        isOffice);
  }

  SiteStatus with(ClosingClock set) {
    return new SiteStatus(
        lacks,
        closedAhead,
        writeOff,
        Optional.of(set),
        sparesSince,
        closes,
        pause,
        tail,
        history,
        isOffice);
  }

  SiteStatus withSparesSince(long epoch) {
    return new SiteStatus(
        lacks, closedAhead, writeOff, clock, epoch, closes, pause, tail, history, isOffice);
  }

  SiteStatus with(SiteCloses told) {
    return new SiteStatus(
        lacks, closedAhead, writeOff, clock, sparesSince, told, pause, tail, history, isOffice);
  }

  SiteStatus with(SitePause told) {
    return new SiteStatus(
        lacks,
        closedAhead,
        writeOff,
        clock,
        sparesSince,
        closes,
        Optional.of(told),
        tail,
        history,
        isOffice);
  }

  SiteStatus with(LogTail told) {
    return new SiteStatus(
        lacks, closedAhead, writeOff, clock, sparesSince, closes, pause, told, history, isOffice);
  }

  SiteStatus with(SiteHistory next) {
    return new SiteStatus(
        lacks, closedAhead, writeOff, clock, sparesSince, closes, pause, tail, next, isOffice);
  }

  /** The latest clock that a fact under this close can have. A close may be far ahead of all. */
  long latestFact(int stream, long closed) {
    long beforeAhead =
        closedAhead
            .filter(log -> closed <= Mark.of(log.marks(), stream).through())
            .map(ClosedAhead::latestFact)
            .orElse(closed);
    long beforeEnd =
        history
            .ended()
            .filter(end -> end.streams().contains(stream))
            .map(EndedFacts::latest)
            .orElse(closed);
    return Math.min(closed, Math.min(beforeAhead, beforeEnd));
  }

  public void write(Out out) {
    new TaggedFields()
        .putIfPresent(LACKS_TAG, lacks, LogPoint::write)
        .putIfPresent(CLOSED_AHEAD_TAG, closedAhead, ClosedAhead::write)
        .putIfPresent(WRITE_OFF_TAG, writeOff, WriteOff::write)
        .putIfPresent(CLOCK_TAG, clock, ClosingClock::write)
        .putIfPresent(
            SPARES_TAG,
            Optional.of(sparesSince).filter(epoch -> epoch > 0),
            (epoch, o) -> o.natural(epoch))
        .putIfPresent(
            CLOSES_TAG,
            Optional.of(closes).filter(told -> !told.equals(SiteCloses.UNKNOWN)),
            SiteCloses::write)
        .putIfPresent(PAUSE_TAG, pause, SitePause::write)
        .putIfPresent(TAIL_TAG, Optional.of(tail).filter(it -> it.end() > 0), LogTail::write)
        .putIfPresent(
            HISTORY_TAG,
            Optional.of(history).filter(it -> !it.equals(SiteHistory.NONE)),
            SiteHistory::write)
        .putIfPresent(
            VOUCHERS_TAG,
            Optional.of(history.vouchers()).filter(it -> !it.equals(Vouchers.NONE)),
            Vouchers::write)
        .putIfPresent(
            DEADLINES_TAG,
            Optional.of(history.deadlines()).filter(it -> !it.equals(SiteDeadlines.NONE)),
            SiteDeadlines::write)
        .putIfPresent(OFFICE_TAG, Optional.of(isOffice).filter(it -> it), (it, o) -> o.flag(it))
        .write(out);
  }

  public static SiteStatus read(In in) {
    TaggedFields fields = TaggedFields.read(in);
    return new SiteStatus(
        fields.get(LACKS_TAG, LogPoint::read),
        fields.get(CLOSED_AHEAD_TAG, ClosedAhead::read),
        fields.get(WRITE_OFF_TAG, WriteOff::read),
        fields.get(CLOCK_TAG, ClosingClock::read),
        fields.get(SPARES_TAG, In::natural).orElse(0L),
        fields.get(CLOSES_TAG, SiteCloses::read).orElse(SiteCloses.UNKNOWN),
        fields.get(PAUSE_TAG, SitePause::read),
        fields.get(TAIL_TAG, LogTail::read).orElse(LogTail.NONE),
        fields
            .get(HISTORY_TAG, SiteHistory::read)
            .orElse(SiteHistory.NONE)
            .with(fields.get(VOUCHERS_TAG, Vouchers::read).orElse(Vouchers.NONE))
            .with(fields.get(DEADLINES_TAG, SiteDeadlines::read).orElse(SiteDeadlines.NONE)),
        fields.get(OFFICE_TAG, In::flag).orElse(false));
  }
}
