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
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Runs a {@link Lookup}. If it has to wait long for a close, or passes a limit, the question is
 * deployed in its place. While a depot is busy, it gives the answers that do not need that one
 * (I5).
 */
public final class RunningLookup implements QuestionRun {
  private static final long PAUSE_MILLIS_A_TRY = 25;
  private static final long LONGEST_PAUSE_MILLIS = 500;

  /** Their pauses take about 10 s. A longer wait costs less if the question is deployed. */
  private static final int MAX_TRIES_FOR_CLOSES = 30;

  private static final int MAX_HOPS = 16;

  /** A depot that is busy for a round or two is not worth a second evaluation. */
  private static final int TRIES_BEFORE_A_PART = 4;

  private sealed interface State {}

  /** Some depot is to be asked again. */
  private record Asking(int tries) implements State {}

  private record Answered(long undefinedResults, Question.Complete end) implements State {}

  private record Deployed(QuestionRun run) implements State {}

  private record RowKey(String relation, ByteBuffer values) {
    RowKey(Relation relation, byte[] values) {
      this(relation.name(), ByteBuffer.wrap(values));
    }

    RowKey(Lookup.Row row) {
      this(row.relation(), row.tuple().values());
    }
  }

  private final Caller caller;
  private final KeptFacts kept;
  private final Supplier<QuestionRun> deploy;
  private final Queue<Tally.Answer> unread = new ArrayDeque<>();

  // The rows that it has taken, with their tokens and with their values.
  private final Set<RowKey> taken = new HashSet<>();
  private final Set<RowKey> given = new HashSet<>();

  private Lookup lookup;
  private State state;
  private int hops;
  private int triesForCloses;

  /** The node's copy of the catalog must have been confirmed since the call began. */
  public RunningLookup(Caller caller, KeptFacts kept, Lookup lookup, Supplier<QuestionRun> deploy) {
    this(caller, kept, lookup, fetch(caller, kept, lookup, 0), deploy);
  }

  /** With replies that have been {@linkplain #fetch fetched} already. */
  RunningLookup(
      Caller caller,
      KeptFacts kept,
      Lookup lookup,
      Optional<DepotReplies> replies,
      Supplier<QuestionRun> deploy) {
    this.caller = caller;
    this.kept = kept;
    this.lookup = lookup;
    this.deploy = deploy;
    state = after(replies, 1);
  }

  /** Empty if the lookup cannot be sent. Throws if it would read facts that are gone. */
  static Optional<DepotReplies> fetch(
      Caller caller, KeptFacts kept, Lookup lookup, long pauseMillis) {
    kept.require(caller.fleet(), lookup.plan().lookBack());
    Optional<DepotReplies> replies =
        lookup
            .request(caller.author())
            .map(
                request ->
                    caller.<DepotReplies>await(
                        (node, done) ->
                            node.tally()
                                .questions()
                                .lookups()
                                .send(request, lookup.sites().depots(), pauseMillis, done)));
    // A site that was written off meanwhile has not been asked.
    replies.ifPresent(got -> kept.require(got.fleet(), lookup.plan().lookBack()));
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
    var answers = new ArrayList<Tally.Answer>();
    while (!unread.isEmpty() && answers.size() < Tally.Subscription.EVENTS_A_POLL) {
      answers.add(unread.remove());
    }
    if (state instanceof Answered(_, var end) && unread.isEmpty()) {
      return new Question.Batch(answers, end);
    }
    if (answers.isEmpty() && state instanceof Deployed(var run)) {
      Question.Batch batch = run.next();
      return new Question.Batch(
          batch.answers().stream()
              .filter(one -> !given.contains(new RowKey(one.relation(), one.values())))
              .toList(),
          batch.state());
    }
    if (answers.isEmpty() && state instanceof Asking(int tries)) {
      long pause = Math.min(tries * PAUSE_MILLIS_A_TRY, LONGEST_PAUSE_MILLIS);
      state = after(fetch(caller, kept, lookup, pause), tries + 1);
    }
    return new Question.Batch(answers, new Question.Running(Time.NEVER));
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
    boolean hasLinks = outcomes.stream().anyMatch(LookupOutcome.Linked.class::isInstance);
    if (outcomes.contains(NotServed.LATER)) {
      return hasLinks || tries < TRIES_BEFORE_A_PART
          ? Optional.of(new Asking(tries))
          : takeAnswers(replies.withoutBusyDepots()).map(_ -> new Asking(tries));
    }
    if (hasLinks) {
      return ++hops <= MAX_HOPS ? Optional.of(new Asking(0)) : Optional.empty();
    }
    return takeAnswers(replies).map(all -> new Answered(all.undefinedResults(), all.state()));
  }

  /** Queues those that are new. Empty if the question must be deployed. */
  private Optional<Lookup.Result> takeAnswers(DepotReplies replies) {
    Optional<Lookup.Result> result =
        caller.compute(
            Span.NOWHERE.source(),
            () -> Result.of(lookup.evaluate(caller.genesis(), replies), List.of()));
    List<Lookup.Row> rows =
        result.stream()
            .flatMap(it -> it.rows().stream())
            .filter(row -> !taken.contains(new RowKey(row)))
            .toList();
    if (!(valuesOf(rows).orElse(null) instanceof List<byte[]> values)) {
      return Optional.empty();
    }
    long fleet = caller.genesis().identity();
    for (int i = 0; i < rows.size(); i++) {
      Lookup.Row row = rows.get(i);
      taken.add(new RowKey(row));
      given.add(new RowKey(row.relation(), values.get(i)));
      var tuple = new Tuple(values.get(i), row.tuple().stamp(), row.tuple().need());
      unread.add(LookupAnswers.of(row.relation(), tuple, fleet));
    }
    return result;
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
}
