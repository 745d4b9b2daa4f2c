package dev.tallymark.tally.question;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Clock;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run of a program for one caller, who reads its answers until it has them all. */
public final class Question {
  public sealed interface State {}

  /** {@code through} is its progress so far. */
  public record Running(long through) implements State {}

  /** The caller has been given every answer. {@code logs} are known unless a progress said so. */
  public record Complete(Optional<DepotLogs> logs, List<String> writtenOff) implements State {}

  /** The answers so far are right, but there may be others. */
  public record Failed(Cause cause, String reason) implements State {}

  public enum Cause {
    /** The catalog did not take it: facts have expired, there is no room, or the token is void. */
    REFUSED,
    /** It used more than a program may. */
    SUSPENDED,
    /** A fault ended it, and it may well succeed if it is asked again. */
    INTERRUPTED
  }

  /** Some answers, and the state after them. */
  public record Batch(List<Tally.Answer> answers, State state) {}

  /** A reader is told how it stands after this time, even if nothing has happened. */
  private static final long QUIET_MILLIS = 500;

  private final Clock clock;
  private final String name;
  private final OptionalLong through;
  private final Alarm reply;
  private @Nullable Consumer<Batch> reader;
  private long readerLeavesAt;
  private State state = new Running(Time.NEVER);
  private @Nullable Deployment program;
  private Tally.@Nullable Subscription subscription;
  private @Nullable Drain drain;
  private @Nullable Complete drained;

  Question(Clock clock, String name, OptionalLong through) {
    this.clock = clock;
    this.name = name;
    this.through = through;
    reply = new Alarm(clock, this::reply);
  }

  /** Calls back once: with the next answers, or when it has ended, or after a quiet while. */
  public void next(Consumer<Batch> done) {
    reader = done;
    readerLeavesAt = clock.steadyMillis() + QUIET_MILLIS;
    wake();
  }

  private void reply() {
    if (!(reader instanceof Consumer<Batch> waiting)) {
      return;
    }
    Batch batch = poll();
    if (batch.answers.isEmpty()
        && state instanceof Running
        && clock.steadyMillis() < readerLeavesAt) {
      reply.by(readerLeavesAt);
    } else {
      reader = null;
      waiting.accept(batch);
    }
  }

  private Batch poll() {
    var answers = new ArrayList<Tally.Answer>();
    if (subscription != null && state instanceof Running) {
      if (subscription.ended()) {
        fail(Cause.INTERRUPTED, "the fleet took this node for dead, and dropped its question");
      }
      subscription.poll(Tally.Subscription.EVENTS_A_POLL).forEach(event -> take(event, answers));
      if (state instanceof Running && drained != null && subscription.unread() == 0) {
        state = drained;
      }
    }
    return new Batch(answers, state);
  }

  /** Empty until the catalog has taken it. */
  public Optional<Deployment> program() {
    return Optional.ofNullable(program);
  }

  private void take(Tally.Event event, List<Tally.Answer> answers) {
    if (!(state instanceof Running)) {
      return;
    }
    switch (event) {
      case Tally.Answer answer -> {
        if (answer.stamp() <= through.orElse(Time.FOR_EVER)) {
          answers.add(answer);
        }
      }
      case Tally.Progress progress ->
          state =
              through.isPresent() && progress.through() >= through.getAsLong()
                  ? new Complete(Optional.empty(), progress.writtenOff())
                  : new Running(progress.through());
      case Tally.Status status ->
          status.suspended().ifPresent(reason -> fail(Cause.SUSPENDED, reason));
      case Tally.Expired _ -> fail(Cause.INTERRUPTED, "some of its answers expired unread");
    }
  }

  String name() {
    return name;
  }

  /** No {@code progress} ever says that nothing is closed, so such a question is drained too. */
  boolean mustBeDrained() {
    return through.orElse(Time.NEVER) == Time.NEVER;
  }

  void wake() {
    reply.within(0);
  }

  void started(Deployment deployed, Tally.Subscription answers) {
    program = deployed;
    subscription = answers;
    wake();
  }

  void drainBy(Drain started) {
    drain = started;
    started.begin();
  }

  Optional<Drain> drain() {
    return Optional.ofNullable(drain);
  }

  void drained(DepotLogs logs, List<String> writtenOff) {
    drained = new Complete(Optional.of(logs), writtenOff);
    wake();
  }

  void fail(Cause cause, String reason) {
    if (state instanceof Running) {
      state = new Failed(cause, reason);
      wake();
    }
  }

  void stop() {
    fail(Cause.INTERRUPTED, "it was cancelled");
    drain().ifPresent(Drain::stop);
    if (subscription != null) {
      subscription.cancel();
    }
  }
}
