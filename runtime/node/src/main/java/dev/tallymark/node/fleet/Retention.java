package dev.tallymark.node.fleet;

import dev.tallymark.engine.query.Saturating;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/**
 * How long things are kept, in event time. Nothing expires unless the operator asks.
 *
 * @param factsMillis how far behind its depot's close a fact must be before it may go
 * @param answersMillis the same for answers, and the evidence of their seals
 * @param expiredThrough no depot has let go of a fact with a later clock. It only rises, and the
 *     catalog takes no program that would read at or below it, so the two cannot race (I8).
 * @param purgedThrough the same for the rows of references that were replaced or deleted by then,
 *     and for reads as of that time. It is no earlier, and may be later: a purge expires no fact.
 * @param reports how much of that purge is done
 * @param hasEndedRows whether any purge has had a row to take. Until then no file is rewritten.
 */
public record Retention(
    OptionalLong factsMillis,
    OptionalLong answersMillis,
    long expiredThrough,
    long purgedThrough,
    boolean hasEndedRows,
    PurgeReports reports) {
  public static final Retention FOR_EVER =
      new Retention(OptionalLong.empty(), OptionalLong.empty(), Time.NEVER);

  /** Played traffic may run years ahead. A time in microseconds is 50,000 years ahead. */
  private static final long FAR_AHEAD_MILLIS = 100L * 365 * 24 * 60 * 60 * 1000;

  public Retention {
    purgedThrough = Math.max(purgedThrough, expiredThrough);
  }

  public Retention(OptionalLong factsMillis, OptionalLong answersMillis, long expiredThrough) {
    this(factsMillis, answersMillis, expiredThrough, Time.NEVER, false, PurgeReports.NONE);
  }

  Retention expiring(long through) {
    return new Retention(factsMillis, answersMillis, through, purgedThrough, hasEndedRows, reports);
  }

  Retention purging(long through) {
    return new Retention(
        factsMillis,
        answersMillis,
        expiredThrough,
        Math.max(purgedThrough, through),
        hasEndedRows,
        reports);
  }

  Retention withEndedRows() {
    return new Retention(factsMillis, answersMillis, expiredThrough, purgedThrough, true, reports);
  }

  Retention with(PurgeReports newer) {
    return new Retention(
        factsMillis, answersMillis, expiredThrough, purgedThrough, hasEndedRows, newer);
  }

  /** Each rise of this time has the tally nodes rid their files of what they have deleted. */
  public long erasableThrough() {
    return hasEndedRows ? purgedThrough : Time.NEVER;
  }

  /** The time after which a question finds all that it reads. */
  public long goneThrough(boolean readsAReference) {
    return readsAReference ? purgedThrough : expiredThrough;
  }

  /** Whether a reference can still be read as of this time. */
  public boolean hasRowsAsOf(long time) {
    return purgedThrough == Time.NEVER || time > purgedThrough;
  }

  /** Whether a close is so far ahead of the time of day that it is no time at all. */
  public static boolean isFarAhead(long close, long now) {
    return close > now + FAR_AHEAD_MILLIS;
  }

  /** How long a reference's ended rows stay, which plans are made for. */
  public long keptMillis() {
    return factsMillis.orElse(Time.FOR_EVER);
  }

  /** Whether the run would keep such rows for longer (I8). */
  boolean isOutlastedBy(Deployment run) {
    return !QuestionName.isQuestion(run.name())
        && run.options().lateReadMillis().orElse(0) > keptMillis();
  }

  /** The names of the programs that would. Their earlier runs end by themselves. */
  public List<String> outlastedBy(Fleet fleet) {
    return fleet.programs().values().stream()
        .filter(this::isOutlastedBy)
        .map(Deployment::name)
        .toList();
  }

  /** Those, and the programs with such a run that ends over one retention after their progress. */
  public List<String> outlastedBy(Fleet fleet, ToLongFunction<Deployment> progress) {
    return fleet.programs().values().stream()
        .filter(
            program ->
                isOutlastedBy(program)
                    || program.versionRuns().stream()
                        .filter(this::isOutlastedBy)
                        .map(run -> run.tenure().until())
                        .anyMatch(
                            end ->
                                end > Saturating.add(progress.applyAsLong(program), keptMillis())))
        .map(Deployment::name)
        .toList();
  }

  /** Those of the two that are set. */
  public LongStream spans() {
    return LongStream.concat(factsMillis.stream(), answersMillis.stream());
  }

  public Retention keeping(OptionalLong facts, OptionalLong answers) {
    return new Retention(facts, answers, expiredThrough, purgedThrough, hasEndedRows, reports);
  }

  /**
   * Whether every fact that a program with this {@code since} reads is still in its depot's log.
   */
  public boolean hasAllSince(long since) {
    return expiredThrough == Time.NEVER || since > expiredThrough;
  }

  /** Until when a suspended program can be resumed, to follow its reason. Empty if for ever. */
  public String resumable(long since) {
    if (isReplayable()) {
      return "";
    }
    String rule =
        "can be resumed while the depots still have its look-back from its last `progress`";
    if (!hasAllSince(since)) {
      return ". The first facts that it read have expired, but it " + rule;
    }
    return since == Time.NEVER || factsMillis.isEmpty()
        ? ". It " + rule
        : ". It %s, which is at least until one has closed through %d"
            .formatted(rule, since + factsMillis.getAsLong());
  }

  /** Whether the depots have every fact, and are not about to drop any. */
  public boolean isReplayable() {
    return factsMillis.isEmpty() && purgedThrough == Time.NEVER;
  }

  public void write(Out out) {
    out.natural(factsMillis.orElse(0)).natural(answersMillis.orElse(0)).signed(expiredThrough);
    if (purgedThrough > expiredThrough || hasEndedRows || !reports.equals(PurgeReports.NONE)) {
      reports.write(out.signed(purgedThrough).flag(hasEndedRows));
    }
  }

  /** Reads to the end of the input. */
  public static Retention read(In in) {
    return new Retention(
        span(in.natural()),
        span(in.natural()),
        in.signed(),
        in.hasMore() ? in.signed() : Time.NEVER,
        in.hasMore() && in.flag(),
        in.hasMore() ? PurgeReports.read(in) : PurgeReports.NONE);
  }

  /** Zero stands for no limit. */
  public static OptionalLong span(long millis) {
    return millis == 0 ? OptionalLong.empty() : OptionalLong.of(millis);
  }
}
