package dev.tallymark.tally.twin;

import dev.tallymark.node.Clock;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Time;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the base of each program whose {@link ReadWindow} is limited. Such a program waits for its
 * own stages, and for depots that are sending its past. It waits for a depot that is silent or has
 * nothing to send only when there is no room left, since that holds back answers which do not need
 * that depot (I5).
 */
final class ReadWindowReview {
  /** Listing the depots that are behind visits all of them. */
  private static final long LISTING_MILLIS = 250;

  private record Closes(Cut given, int stream) {}

  /**
   * Finding these visits every depot for every stream, and most reviews would find the same again.
   *
   * @param lag the close at which the program's hindmost stage lags
   * @param awaited that of the slowest depot which it waits for
   */
  private record Waits(
      @Nullable Cut last,
      @Nullable Cut given,
      List<PastSender> senders,
      boolean forAll,
      long lag,
      long awaited) {
    @SuppressWarnings("ReferenceEquality") // Comparing would visit every depot too.
    boolean isFor(@Nullable Cut finished, @Nullable Cut input, List<PastSender> past, boolean all) {
      return finished == last && input == given && past == senders && all == forAll;
    }
  }

  private Map<Evaluation, Waits> lastWaits = new HashMap<>();
  private Map<Evaluation, Waits> newWaits = new HashMap<>();

  /** During a review, the senders that have further closes. Most programs are given one cut. */
  private final Map<Closes, List<String>> ahead = new HashMap<>();

  private final Evaluations evaluations;
  private final Frontier frontier;
  private final Clock clock;
  private List<PastSender> sendingTheirPast = List.of();
  private long nextListing = Long.MIN_VALUE;

  ReadWindowReview(Evaluations evaluations, Frontier frontier, Clock clock) {
    this.evaluations = evaluations;
    this.frontier = frontier;
    this.clock = clock;
  }

  void run(boolean isFull) {
    for (Evaluation one : evaluations.limitedReaders()) {
      one.readWindow().follow(baseOf(one, isFull && one.guard().isLarge()), one.weighedBytes());
      evaluations.followReadWindow(one);
    }
    ahead.clear();
    lastWaits = newWaits;
    newWaits = new HashMap<>();
  }

  private long baseOf(Evaluation evaluation, boolean waitsForAll) {
    long program = evaluation.program().id();
    Cut last = evaluation.gauge().hindmost(evaluations.finished(program));
    Cut given = evaluations.inputOf(program).at(1);
    Waits waits =
        lastWaits.get(evaluation) instanceof Waits known
                && known.isFor(last, given, sendingTheirPast(), waitsForAll)
            ? known
            : waitsOf(evaluation, last, given, waitsForAll);
    newWaits.put(evaluation, waits);
    return evaluation
            .readWindow()
            .isWorthWaitingFor(waits.lag, isAtWork(evaluation), clock.steadyMillis())
        ? Math.min(waits.lag, waits.awaited)
        : waits.awaited;
  }

  private boolean isAtWork(Evaluation one) {
    return !one.isAtRest()
        && one.gauge().read(evaluations.finished(one.id()))
            < one.gauge().read(evaluations.inputOf(one.id()));
  }

  private Waits waitsOf(
      Evaluation evaluation, @Nullable Cut last, @Nullable Cut given, boolean waitsForAll) {
    long lag = Time.FOR_EVER;
    long awaited = Time.FOR_EVER;
    for (int stream : evaluation.planned().streams()) {
      if (last == null || given == null) {
        lag = Time.NEVER;
        awaited = waitsForAll || !sendingTheirPast().isEmpty() ? Time.NEVER : awaited;
      } else {
        lag = Math.min(lag, lagOf(last, given, stream));
        awaited =
            Math.min(
                awaited, waitsForAll ? last.through(stream) : slowestSender(last, given, stream));
      }
    }
    return new Waits(last, given, sendingTheirPast(), waitsForAll, lag, awaited);
  }

  /** The earliest finished close among the depots that have closed further since. */
  private static long lagOf(Cut finished, Cut given, int stream) {
    if (finished.through(stream) < given.through(stream)) {
      return finished.through(stream);
    }
    long least = Time.FOR_EVER;
    for (String depot : given.roster().names()) {
      long close = finished.through(stream, depot);
      least = close < least && close < given.through(stream, depot) ? close : least;
    }
    return least;
  }

  private List<PastSender> sendingTheirPast() {
    if (clock.steadyMillis() >= nextListing) {
      nextListing = clock.steadyMillis() + LISTING_MILLIS;
      sendingTheirPast = frontier.depotsSendingTheirPast();
    }
    return sendingTheirPast;
  }

  private long slowestSender(Cut finished, Cut given, int stream) {
    long slowest = Time.FOR_EVER;
    for (String depot : ahead.computeIfAbsent(new Closes(given, stream), this::sendersAheadOf)) {
      if (slowest <= finished.through(stream)) {
        break;
      }
      slowest = Math.min(slowest, finished.through(stream, depot));
    }
    return slowest;
  }

  private List<String> sendersAheadOf(Closes closes) {
    return sendingTheirPast().stream()
        .filter(sender -> sender.hasClosesFor(closes.given, closes.stream))
        .map(PastSender::depot)
        .toList();
  }
}
