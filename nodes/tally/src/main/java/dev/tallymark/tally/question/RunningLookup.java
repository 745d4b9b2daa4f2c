package dev.tallymark.tally.question;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.Values;
import dev.tallymark.engine.token.Token;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Span;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.node.lookup.LookupOutcome;
import dev.tallymark.node.lookup.LookupOutcome.NotServed;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.answers.LookupAnswers;
import dev.tallymark.tally.disclose.DisclosureResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.Supplier;

/**
 * Runs a {@link Lookup}. It gives no answer until it has them all. So if it has to wait long for a
 * close, or passes a limit, the question can still be deployed in its place.
 */
public final class RunningLookup implements QuestionRun {
  private static final long PAUSE_MILLIS_A_TRY = 25;
  private static final long LONGEST_PAUSE_MILLIS = 500;

  /** Their pauses take about 10 s. A longer wait costs less if the question is deployed. */
  private static final int MAX_TRIES_FOR_CLOSES = 30;

  private static final int MAX_HOPS = 16;

  private sealed interface State {}

  /** Some depot is to be asked again. */
  private record Asking(int tries) implements State {}

  private record Answered(Queue<Tally.Answer> unread, long undefinedResults, Question.Complete end)
      implements State {}

  private record Deployed(QuestionRun run) implements State {}

  private final Caller caller;

  private final Supplier<QuestionRun> deploy;
  private Lookup lookup;
  private State state;
  private int hops;
  private int triesForCloses;

  /** The node's copy of the catalog must have been confirmed since the call began. */
  public RunningLookup(Caller caller, Lookup lookup, Supplier<QuestionRun> deploy) {
    this(caller, lookup, fetch(caller, lookup, 0), deploy);
  }

  /** With replies that have been {@linkplain #fetch fetched} already. */
  RunningLookup(
      Caller caller, Lookup lookup, Optional<DepotReplies> replies, Supplier<QuestionRun> deploy) {
    this.caller = caller;
    this.lookup = lookup;
    this.deploy = deploy;
    state = after(replies, 1);
  }

  /** Empty if the lookup cannot be sent. Throws if it would read facts that are gone. */
  static Optional<DepotReplies> fetch(Caller caller, Lookup lookup, long pauseMillis) {
    KeptFacts.require(caller.fleet(), lookup.account(), lookup.plan().lookBack());
    Optional<DepotReplies> replies =
        lookup
            .request(caller.author())
            .map(
                request ->
                    caller.<DepotReplies>await(
                        (node, done) ->
                            node.tally().questions().lookups().send(request, pauseMillis, done)));
    // A site that was written off meanwhile has not been asked.
    replies.ifPresent(
        got -> KeptFacts.require(got.fleet(), lookup.account(), lookup.plan().lookBack()));
    return replies;
  }

  @Override
  public StartPoint covered() {
    return lookup.plan().covered();
  }

  @Override
  public List<Relation> outputs() {
    return lookup.plan().plan().outputs();
  }

  @Override
  public boolean mayWaitLonger() {
    return state instanceof Deployed(var run) ? run.mayWaitLonger() : lookup.plan().mayWaitLonger();
  }

  @Override
  public Question.Batch next() {
    return switch (state) {
      case Deployed(var run) -> run.next();
      case Asking(int tries) -> {
        long pause = Math.min(tries * PAUSE_MILLIS_A_TRY, LONGEST_PAUSE_MILLIS);
        state = after(fetch(caller, lookup, pause), tries + 1);
        yield new Question.Batch(List.of(), new Question.Running(Time.NEVER));
      }
      case Answered(var unread, _, var end) -> {
        var answers = new ArrayList<Tally.Answer>();
        while (!unread.isEmpty() && answers.size() < Tally.Subscription.EVENTS_A_POLL) {
          answers.add(unread.remove());
        }
        yield new Question.Batch(
            answers, unread.isEmpty() ? end : new Question.Running(Time.NEVER));
      }
    };
  }

  @Override
  public Optional<Tally.Usage> usage() {
    return state instanceof Deployed(var run) ? run.usage() : Optional.empty();
  }

  @Override
  public OptionalLong undefinedResults() {
    return switch (state) {
      case Deployed(var run) -> run.undefinedResults();
      case Answered answered -> OptionalLong.of(answered.undefinedResults);
      case Asking _ -> OptionalLong.empty();
    };
  }

  @Override
  public void close() {
    if (state instanceof Deployed(var run)) {
      run.close();
    }
  }

  private State after(Optional<DepotReplies> replies, int tries) {
    return replies
        .filter(DepotReplies::isRosterSettled)
        .flatMap(got -> conclude(got, tries))
        .orElseGet(() -> new Deployed(deploy.get()));
  }

  private Optional<State> conclude(DepotReplies replies, int tries) {
    if (!lookup.isClosedIn(replies.logs())) {
      boolean waits = ++triesForCloses <= MAX_TRIES_FOR_CLOSES && lookup.maySoonBeClosed(replies);
      return waits ? Optional.of(new Asking(tries)) : Optional.empty();
    }
    List<LookupOutcome> outcomes = replies.outcomes();
    if (outcomes.contains(NotServed.DECLINED)) {
      return Optional.empty();
    }
    lookup = lookup.following(outcomes);
    if (outcomes.contains(NotServed.LATER)) {
      return Optional.of(new Asking(tries));
    }
    if (outcomes.stream().anyMatch(LookupOutcome.Linked.class::isInstance)) {
      return ++hops <= MAX_HOPS ? Optional.of(new Asking(0)) : Optional.empty();
    }
    return caller
        .compute(
            Span.NOWHERE.source(),
            () -> Result.of(lookup.evaluate(caller.genesis(), replies), List.of()))
        .flatMap(result -> valuesOf(result.rows()).map(values -> answered(result, values)));
  }

  /** A probe keeps its tokens. Empty if a cap or a fault keeps the values back. */
  private Optional<List<byte[]>> valuesOf(List<Lookup.Row> rows) {
    List<byte[]> values = rows.stream().map(row -> row.tuple().values()).toList();
    boolean hasTokens =
        values.stream()
            .flatMap(row -> Values.decode(row).stream())
            .anyMatch(Token.class::isInstance);
    if (!hasTokens || !lookup.account().equals(QuestionName.ASK)) {
      return Optional.of(values);
    }
    String author = caller.author();
    DisclosureResult result =
        caller.await(
            (node, done) -> node.tally().questions().lookups().disclose(author, values, done));
    return result instanceof DisclosureResult.Disclosed(var plain)
        ? Optional.of(plain)
        : Optional.empty();
  }

  private State answered(Lookup.Result result, List<byte[]> values) {
    var answers = new ArrayDeque<Tally.Answer>();
    long fleet = caller.genesis().identity();
    for (Lookup.Row row : result.rows()) {
      var tuple = new Tuple(values.get(answers.size()), row.tuple().stamp(), row.tuple().need());
      answers.add(LookupAnswers.of(row.relation(), tuple, fleet));
    }
    return new Answered(answers, result.undefinedResults(), result.state());
  }
}
