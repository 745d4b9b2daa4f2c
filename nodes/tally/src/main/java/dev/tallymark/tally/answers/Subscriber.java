package dev.tallymark.tally.answers;

import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One connection's place in an answer log. */
final class Subscriber implements Tally.Subscription, DeliveryQueue.Task {
  /** Progress that holds for a subscriber that has the first {@code length} answers. */
  private record Goal(long length, long through, boolean onTheWay) {}

  /** All that the cursors of its answers depend on, beside their places. */
  private record View(
      long positionWhenTold,
      long through,
      List<Long> named,
      long namedThrough,
      List<Bookmark.Place> elsewhere,
      int given) {}

  /**
   * A cursor that names answers is long, so only progress and one answer in so many have one. A
   * connection's first answers have them more often, so that even the shortest gets further.
   */
  private static final int ANSWERS_A_LONG_CURSOR = 1024;

  private static final long MAX_READ_AGAIN = 8L * Ahead.MAX;

  private final long fleet;
  private final AnswerLog log;
  private final Runnable wake;

  /** It had every answer stamped up to this time before it came. */
  private final long had;

  private final Ahead ahead;

  /** What it had beyond its last progress, when it was told of that. */
  private List<Long> named;

  private long namedThrough;

  /** It came with this many of the log's answers. */
  private final long sent;

  /** Its places at other nodes, until it has come to the end of this log. */
  private List<Bookmark.Place> elsewhere;

  /** How many answers it has been given, counted up to {@link #ANSWERS_A_LONG_CURSOR}. */
  private int given;

  /** The position after the last answer that it was given. */
  private long afterGiven;

  private BiPredicate<Relation, byte[]> isWanted = (_, _) -> true;
  private boolean cancelled;
  private long positionWhenTold;
  private long position;

  /** The log's sum at the position {@code summed}. */
  private long sum = AnswerLog.NO_SUM;

  private long summed;
  private long through;
  private long told = Time.NEVER;
  private long toldExpired = Time.NEVER;
  private @Nullable Goal goal;

  /** It takes the place of the log up to the goal. */
  private @Nullable IndexSearch search;

  private Optional<Tally.SharedAnswers> shared = Optional.empty();
  private Optional<String> suspended = Optional.empty();

  /** The bookmark must be of this fleet and program. */
  Subscriber(long fleet, AnswerLog log, Optional<Bookmark> bookmark, Runnable wake) {
    this.fleet = fleet;
    this.log = log;
    this.wake = wake;

    had = bookmark.map(Bookmark::through).orElse(Time.NEVER);
    through = had;
    named = bookmark.map(Bookmark::ahead).orElse(List.of());
    namedThrough = bookmark.map(Bookmark::latest).orElse(Time.NEVER);
    ahead = new Ahead(named, namedThrough);
    Optional<Bookmark.Place> here =
        bookmark
            .flatMap(mark -> mark.likePlaceIn(log).or(() -> mark.placeIn(log.name())))
            .filter(place -> place.position() <= log.length());
    elsewhere = bookmark.map(mark -> mark.placesOutside(log.name())).orElse(List.of());
    sent = here.map(Bookmark.Place::position).orElse(0L);
    // What it had since its last progress is read again, unsent, for the next progress to name.
    position = sent - Math.min(here.map(Bookmark.Place::fresh).orElse(0L), MAX_READ_AGAIN);
    positionWhenTold = position;
    afterGiven = sent;
    log.countSubscribers(1);
  }

  @Override
  public void narrow(String relation, Term firstValue) {
    if (unread() > EVENTS_A_POLL) {
      Object value =
          firstValue instanceof Term.Symbol(String text)
              ? text
              : (Object) ((Term.Numeric) firstValue).bits();
      search = log.search(relation, Values.encode(List.of(value)), position);
    }
  }

  @Override
  public void select(BiPredicate<Relation, byte[]> wanted) {
    isWanted = wanted;
  }

  @Override
  public List<Tally.Event> poll(int max) {
    shared = Optional.empty();
    if (log.isRemoved()) {
      return List.of();
    }
    var events = new ArrayList<Tally.Event>();
    if (awaitsACopy()) {
      log.await(this);
      tellStatus(events);
      return events;
    }
    // It has not had everything up to that time, and now it never will.
    if (log.expiredThrough() > Math.max(through, toldExpired)) {
      toldExpired = log.expiredThrough();
      events.add(new Tally.Expired(toldExpired, cursor()));
    }
    if (!hasSearched() || (goal == null && !skipWhatItHad())) {
      log.wake(this);
      return events;
    }
    // The goal is kept until it is reached, so that a slow subscriber hears of progress too.
    Goal next = goal == null ? nextGoal() : goal;
    if (position < next.length) {
      // What is read again is not sent, so it does not count against the caller's limit.
      boolean again = position < sent;
      long end = again ? Math.min(sent, next.length) : next.length;
      Stretches.Stretch read =
          search != null
              ? log.unshared(search.read(max))
              : again
                  ? log.unshared(log.read(position, end, EVENTS_A_POLL))
                  : log.readShared(position, end, max);
      if (read.answers.isEmpty()) {
        position = end;
      } else {
        pass(read, next.through, events);
      }
    }
    if (search != null) {
      position = search.nextPosition();
      search = position < next.length ? search : null;
    }
    goal = position < next.length ? next : null;
    if (goal == null && next.through > told && next.through >= through) {
      told = next.through;
      through = told;
      positionWhenTold = position;
      named = ahead.beyond(through);
      namedThrough = ahead.latest();
      elsewhere = next.onTheWay ? elsewhere : List.of();
      events.add(new Tally.Progress(through, log.writtenOff(through), cursor()));
    }
    if (goal == null && !next.onTheWay) {
      tellStatus(events);
    }
    Invariant.check(position <= log.length(), "a subscriber's place lies within the log");
    Invariant.check(told <= through, "a cursor covers the progress that came before it");

    if (next.onTheWay || position < log.length() || log.progress() > next.through) {
      log.wake(this);
    } else {
      log.await(this);
    }
    return events;
  }

  /** A copy tells a log of an expiry first, and last which tuples have ended meanwhile. */
  @Override
  public boolean awaitsACopy() {
    return !log.isRemoved() && log.progress() < log.expiredThrough() && log.hasState();
  }

  private void tellStatus(List<Tally.Event> events) {
    if (!suspended.equals(log.suspended())) {
      suspended = log.suspended();
      events.add(new Tally.Status(suspended, cursor()));
    }
  }

  /** Goes past some answers, and adds those that it has not had to the events. */
  private void pass(Stretches.Stretch read, long progress, List<Tally.Event> events) {
    List<AnswerLog.Stored> all = read.answers;
    var wanted = new ArrayList<AnswerLog.Stored>(all.size());
    for (int i = 0; i < all.size(); i++) {
      AnswerLog.Stored stored = all.get(i);
      long covered = log.coveredAt(stored);
      if ((had == Time.NEVER || covered > had)
          && !log.hasExpired(stored)
          && ahead.add(read, i, covered, progress)
          && stored.position() >= sent
          && isWanted.test(stored.relation(), stored.tuple().values())) {
        wanted.add(stored);
      }
    }
    position = read.end();
    summed = position;
    sum = all.getLast().sum();
    if (wanted.size() == all.size()
        && events.isEmpty()
        && (named.isEmpty() || afterGiven == all.getFirst().position())) {
      var view =
          new View(
              positionWhenTold,
              through,
              named,
              namedThrough,
              elsewhere,
              named.isEmpty() ? 0 : given);
      shared = Optional.of(read.as(view, () -> answersOf(all)));
      events.addAll(shared.get().answers());
    } else {
      events.addAll(answersOf(wanted));
    }
    given = Math.min(given + wanted.size(), ANSWERS_A_LONG_CURSOR);
    afterGiven = wanted.isEmpty() ? afterGiven : wanted.getLast().position() + 1;
  }

  @Override
  public Optional<Tally.SharedAnswers> takeShared() {
    Optional<Tally.SharedAnswers> taken = shared;
    shared = Optional.empty();
    return taken;
  }

  @Override
  public void whenDurable(Runnable task) {
    log.whenDurable(position, told, task);
  }

  @Override
  public boolean hasPassedItsStart() {
    return position > sent;
  }

  @Override
  public long unread() {
    return log.isRemoved() ? 0 : log.length() - position;
  }

  @Override
  public long logLength() {
    return log.isRemoved() ? 0 : log.length();
  }

  @Override
  public String summary() {
    return log.isRemoved() ? "" : LogSummary.of(log).encode();
  }

  @Override
  public boolean hasHad(String summary) {
    return !log.isRemoved()
        && LogSummary.parse(summary).filter(it -> it.isWithin(log, position, told)).isPresent();
  }

  @Override
  public OptionalLong progressAtEnd() {
    return log.isRemoved() || log.progress() == Time.NEVER
        ? OptionalLong.empty()
        : OptionalLong.of(log.progress());
  }

  @Override
  public Optional<String> suspension() {
    return log.suspended();
  }

  @Override
  public boolean ended() {
    return log.isRemoved();
  }

  @Override
  public void cancel() {
    log.countSubscribers(cancelled ? 0 : -1);
    cancelled = true;
    log.forget(this);
  }

  @Override
  public int answers() {
    return Math.clamp(log.length() - position, 0, EVENTS_A_POLL);
  }

  @Override
  public void run() {
    log.forget(this);
    if (!cancelled) {
      wake.run();
    }
  }

  /** Takes a step of the search, if there is one. False if it needs more. */
  private boolean hasSearched() {
    if (search instanceof IndexSearch under) {
      switch (under.proceed()) {
        case FOUND -> goal = new Goal(under.end(), under.progress(), false);
        case GIVEN_UP -> search = null;
        case SEARCHING -> {
          return false;
        }
      }
    }
    return true;
  }

  /** Passes whole stretches that its first progress covered. False if there may be more of them. */
  private boolean skipWhatItHad() {
    long before = position;
    position = log.skipCovered(position, had);
    return position == before || log.skipCovered(position, had) == position;
  }

  private Goal nextGoal() {
    return log.milestoneAfter(Math.max(position, sent))
        .filter(milestone -> milestone.length() < log.length())
        .map(milestone -> new Goal(milestone.length(), milestone.through(), true))
        .orElseGet(() -> new Goal(log.length(), log.progress(), false));
  }

  private List<Tally.Answer> answersOf(List<AnswerLog.Stored> stored) {
    return IntStream.range(0, stored.size())
        .mapToObj(
            i ->
                answerOf(
                    stored.get(i),
                    given + i + 1,
                    i == 0 ? afterGiven : stored.get(i - 1).position() + 1))
        .toList();
  }

  /**
   * It is the connection's answer of this number, from 1, and the last one ended at {@code before}.
   */
  private Tally.Answer answerOf(AnswerLog.Stored stored, int number, long before) {
    Need need = stored.tuple().need();
    Optional<String> seal =
        need.parts().isEmpty()
            ? Optional.empty()
            : Optional.of(
                new SealId(log.program(), need, stored.tuple().stamp(), OptionalLong.of(fleet))
                    .encode());
    long after = stored.position() + 1;
    boolean isDue =
        after / ANSWERS_A_LONG_CURSOR > before / ANSWERS_A_LONG_CURSOR
            || (number < ANSWERS_A_LONG_CURSOR && Integer.bitCount(number) == 1);
    String cursor = named.isEmpty() || isDue ? cursorAt(after, stored.sum()) : "";
    return new Tally.Answer(
        stored.relation(),
        stored.tuple().values(),
        stored.tuple().stamp(),
        need,
        seal,
        cursor,
        stored.version(),
        stored.catchUp());
  }

  @Override
  public String cursor() {
    if (summed != position && !log.isRemoved()) {
      summed = position;
      sum = log.sumOfFirst(position);
    }
    return cursorAt(position, summed == position ? sum : AnswerLog.NO_SUM);
  }

  private String cursorAt(long place, long sumThere) {
    return new Bookmark(
            log.program(),
            log.name(),
            place,
            place - positionWhenTold,
            through,
            named,
            namedThrough,
            OptionalLong.of(fleet),
            elsewhere,
            sumThere)
        .encode();
  }
}
