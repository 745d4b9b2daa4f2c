package dev.tallymark.tally.question;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Clock;
import dev.tallymark.tally.exchange.Place;
import dev.tallymark.tally.twin.DrainCheck;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds out when this node has every answer of a program that follows from the depots' logs as they
 * are now, facts beyond the closes included. Depots that are silent are left out, and named.
 *
 * <p>It goes through the stages in order. One twin of each shard says that it has finished a stage,
 * and where its outboxes then ended. Those places are the inputs that the next stage must have had,
 * and at last this node's answers. Nothing is stored: if a twin or a depot goes away meanwhile, the
 * attempt runs out of time and begins again.
 */
final class Drain {
  interface Fleet {
    void pollDepots(Consumer<DepotLogs> done);

    /** Only a twin that has met the check replies, by way of {@link #met}. */
    void check(long attempt, int shard, DrainCheck check);

    /** Whether this node's answers have come so far in an outbox of each shard. */
    boolean hasAnswers(List<Place> sent);
  }

  private static final long ATTEMPT_MILLIS = 5_000;
  private static final long FIRST_RETRY_MILLIS = 10;
  private static final long LAST_RETRY_MILLIS = 250;

  /** It asks again after this part of the time that it has waited so far. */
  private static final int BACKOFF = 8;

  private final Clock clock;
  private final Fleet fleet;
  private final long program;
  private final int lastStage;
  private final int shards;
  private final Consumer<DepotLogs> done;
  private final Alarm retry;
  private final long startedAt;

  /** By shard, where the outboxes of one of its twins ended: one for each shard, then answers. */
  private SortedMap<Integer, List<Place>> before = new TreeMap<>();

  private SortedMap<Integer, List<Place>> replies = new TreeMap<>();
  private @Nullable DepotLogs logs;
  private OptionalLong heldThrough = OptionalLong.empty();
  private long attempt;
  private long stageStartedAt;
  private int stage;
  private boolean stopped;

  Drain(
      Clock clock, Fleet fleet, long program, int lastStage, int shards, Consumer<DepotLogs> done) {
    this.clock = clock;
    this.fleet = fleet;
    this.program = program;
    this.lastStage = lastStage;
    this.shards = shards;
    this.done = done;
    retry = new Alarm(clock, this::step);
    startedAt = clock.steadyMillis();
  }

  /** A reply to an earlier drain of the same program must not pass for one to this. */
  void beginAfter(long earlierAttempt) {
    attempt = earlierAttempt;
    begin();
  }

  void begin() {
    logs = null;
    attempt++;
    fleet.pollDepots(
        polled -> {
          logs = polled;
          replies = new TreeMap<>();
          enter(1);
        });
  }

  /** If twins were allowed to hold answers back, and did, the latest stamp of those. */
  OptionalLong heldThrough() {
    return heldThrough;
  }

  void stop() {
    stopped = true;
  }

  void met(long inAttempt, int ofStage, int shard, DrainCheck.Met met) {
    if (logs != null && inAttempt == attempt && ofStage == stage && shard < shards) {
      replies.putIfAbsent(shard, met.ends());
      met.heldThrough()
          .ifPresent(
              stamp -> heldThrough = OptionalLong.of(Math.max(stamp, heldThrough.orElse(stamp))));
      if (replies.size() == shards) {
        enter(stage + 1);
      }
    }
  }

  private void enter(int next) {
    stage = next;
    stageStartedAt = clock.steadyMillis();
    before = replies;
    replies = new TreeMap<>();
    step();
  }

  private void step() {
    DepotLogs polled = logs;
    if (stopped || polled == null) {
      return;
    }
    if (stage > lastStage
        && fleet.hasAnswers(before.values().stream().map(List::getLast).toList())) {
      stopped = true;
      done.accept(polled);
      return;
    }
    long now = clock.steadyMillis();
    if (now - stageStartedAt > ATTEMPT_MILLIS) {
      begin();
      return;
    }
    for (int shard = 0; stage <= lastStage && shard < shards; shard++) {
      if (!replies.containsKey(shard)) {
        fleet.check(
            attempt,
            shard,
            new DrainCheck(program, stage, polled.closes(), polled.lengths(), sentTo(shard)));
      }
    }
    long waited = now - (stage == 1 ? startedAt : stageStartedAt);
    retry.within(Math.clamp(waited / BACKOFF, FIRST_RETRY_MILLIS, LAST_RETRY_MILLIS));
  }

  /** A fleet of one shard has no outboxes between shards. */
  private List<Place> sentTo(int shard) {
    return before.values().stream()
        .filter(ends -> ends.size() > shards)
        .map(ends -> ends.get(shard))
        .toList();
  }
}
