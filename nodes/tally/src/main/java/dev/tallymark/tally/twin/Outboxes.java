package dev.tallymark.tally.twin;

import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.node.link.Route;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.tally.exchange.Outbox;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** All that leaves a twin: an outbox for each shard, if there are several, and one for answers. */
final class Outboxes {
  /**
   * Every twin reads every twin's statements, and while programs backfill those hold dozens of
   * cuts. They are spaced so that a twin gets about this many bytes in all, which take it 2% of its
   * time.
   */
  private static final long STATED_BYTES_A_MILLI = 5_000;

  private static final int TWINS_A_SHARD = 2;
  private static final long LONGEST_REST_MILLIS = 3_000;

  private final int shard;
  private final List<Outbox> toShards = new ArrayList<>();
  private final Outbox toAnswers;

  private final Map<Outbox, OutboxShares> shares = new HashMap<>();

  /** By program, what it has sent to the shards since the outboxes had the lengths below. */
  private final Map<Long, Long> sentBytes = new TreeMap<>();

  private final long[] countedFrom;
  private byte[] finished = new byte[0];
  private byte[] report = new byte[0];
  private boolean owesShards;
  private final Spacing wordings = new Spacing();

  /** {@code saved} has the lengths that {@link #write} wrote, if there was a checkpoint. */
  Outboxes(Host host, FurthestPoints points, LaneShard place, int shards, Optional<In> saved) {
    shard = place.shard();
    for (int to = 0; shards > 1 && to < shards; to++) {
      toShards.add(new Outbox(host, place.to(to), saved.map(In::natural).orElse(0L)));
    }
    countedFrom = toShards.stream().mapToLong(Outbox::length).toArray();
    toAnswers =
        new Outbox(
            points.behindCloses(), place.to(Route.ANSWERS), saved.map(In::natural).orElse(0L));
  }

  void write(Out out) {
    all().forEach(outbox -> out.natural(outbox.save()));
  }

  void follow(Fleet fleet) {
    for (int to = 0; to < toShards.size(); to++) {
      toShards.get(to).serve(fleet.shards().get(to));
    }
    toAnswers.serve(fleet.tallies());
    all().forEach(outbox -> outbox.sweep(fleet));
  }

  void exchangeIn(OptionalLong round) {
    toShards.forEach(outbox -> outbox.exchangeIn(round));
  }

  boolean leadToShards() {
    return !toShards.isEmpty();
  }

  Outbox to(int receiver) {
    return receiver == Route.ANSWERS ? toAnswers : In.among(toShards, receiver);
  }

  Stream<Outbox> all() {
    return Stream.concat(toShards.stream(), Stream.of(toAnswers));
  }

  /** Before the programs work: an outbox that is not crowded is shared out anew. */
  void renewShares() {
    shares.keySet().removeIf(outbox -> !outbox.isCrowded());
  }

  /** Tells, on any worker, the programs that have had their share of a crowded outbox. */
  LongPredicate fillers(boolean ofAnswersOnly) {
    List<OutboxShares> crowded =
        (ofAnswersOnly ? Stream.of(toAnswers) : all())
            .filter(Outbox::isCrowded)
            .map(this::sharesOf)
            .toList();
    return crowded.isEmpty()
        ? _ -> false
        : program -> crowded.stream().anyMatch(one -> one.hasUsedUp(program));
  }

  private OutboxShares sharesOf(Outbox outbox) {
    return shares.computeIfAbsent(outbox, _ -> new OutboxShares());
  }

  /** A program that floods has handed this to the notary. */
  void countFlood(Item.Derived answer) {
    sharesOf(toAnswers).add(answer.program(), answer.tuple().values());
  }

  /** Sends a tuple on to the shards of a later stage. */
  void route(Planned planned, Item.Derived item, boolean isOfFlood) {
    boolean othersHaveIt = planned.onEveryShard().get(item.stage()).get(item.send());
    planned.route(
        planned.send(item.stage(), item.send()),
        item.tuple(),
        to -> {
          if (to == shard || !othersHaveIt) {
            toShards.get(to).add(item);
            sentBytes.merge(item.program(), (long) item.tuple().values().length, Long::sum);
            if (isOfFlood) {
              sharesOf(toShards.get(to)).add(item.program(), item.tuple().values());
            }
          }
        });
  }

  /** About what each program has sent to the shards that some receiver has yet to save. */
  Map<Long, Long> untrimmedBytes() {
    if (IntStream.range(0, countedFrom.length)
        .allMatch(to -> toShards.get(to).isTrimmedPast(countedFrom[to]))) {
      sentBytes.clear();
      Arrays.setAll(countedFrom, to -> toShards.get(to).length());
    }
    return sentBytes;
  }

  /** What {@link #state} says to the answers from now on. The shards hear it when that is due. */
  void word(byte[] newReport) {
    owesShards = leadToShards();
    report = newReport;
  }

  /** Words what the shards have yet to hear, or else says when to try again. */
  OptionalLong wordToShards(Supplier<byte[]> statement, boolean isUrgent, long now) {
    if (owesShards && now >= wordings.due(isUrgent)) {
      owesShards = false;
      finished = statement.get();
      long bytes = (long) finished.length * TWINS_A_SHARD * toShards.size();
      wordings.done(now, Math.min(bytes / STATED_BYTES_A_MILLI, LONGEST_REST_MILLIS));
    }
    return owesShards ? OptionalLong.of(wordings.due(false)) : OptionalLong.empty();
  }

  /** Seals what is in them. */
  void state() {
    toShards.forEach(outbox -> outbox.state(finished));
    toAnswers.state(report);
  }
}
