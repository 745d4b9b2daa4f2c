package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The operator's word that a site is destroyed. The twins of a shard may each have been sent
 * another part of its log, so in a <i>round</i> the catalog chooses one twin's checkpoint for each
 * lane of each shard, and the other twin copies it. The fleet's newest round covers every such
 * site.
 *
 * @param round the version of the catalog at which its last round began
 * @param holds whether a round has ended since it began. From then on the site is closed for ever.
 * @param survived what the twins still have of its log. It falls if a shard loses both of them.
 * @param survivedAtFirst the same when it came to hold
 * @param unknownPast counts in its place, if the twins had nothing of the site by then
 * @param awaitsSuccessor it was the last open depot, and none has joined since. Until one has, it
 *     counts as silent: answers that are final for all time would bar any successor (I7)
 */
public record WriteOff(
    String reason,
    String by,
    long round,
    List<Choice> choices,
    boolean holds,
    Map<Lane, SurvivingCloses> survived,
    Map<Lane, SurvivingCloses> survivedAtFirst,
    Optional<UnknownPast> unknownPast,
    boolean awaitsSuccessor) {
  private static final int HOLDS = 1;
  private static final int HAS_FALLEN = 2;
  private static final int HAS_UNKNOWN_PAST = 4;
  private static final int AWAITS_SUCCESSOR = 8;

  /** {@code token} is the random name of the chosen checkpoint, and of all that descend from it. */
  public record Choice(Lane lane, int shard, long token) {}

  public OptionalLong chosen(Lane lane, int shard) {
    return choices.stream()
        .filter(choice -> choice.lane.equals(lane) && choice.shard == shard)
        .mapToLong(Choice::token)
        .findFirst();
  }

  /**
   * A generation that began after the round never heard the site, so the round does not wait for
   * it.
   */
  public boolean hasEnded(List<PlacedShard> shards) {
    Set<Generation> counted =
        shards.stream()
            .map(PlacedShard::generation)
            .filter(one -> one.id() < round)
            .collect(Collectors.toSet());
    return choices.stream().filter(choice -> counted.contains(choice.lane.generation())).count()
        == shards.stream().filter(shard -> counted.contains(shard.generation())).count()
            * Priority.BY_PRIORITY.size();
  }

  /** The latest close of the site that any lane may have had. */
  public long lostThrough() {
    return forgottenPast().map(UnknownPast::through).orElseGet(this::heardThrough);
  }

  /** The same for the answers of one program. */
  public long lostThroughFor(long origin) {
    return forgottenPast().map(past -> past.throughFor(origin)).orElseGet(this::heardThrough);
  }

  /**
   * The latest clock of a fact that a new run of the program would lack. One that was there at the
   * write-off has also had the facts above the site's closes, and may have answered from them.
   */
  long latestFactFor(long origin, SiteStatus site) {
    return Math.max(
        latestClosedFact(origin, site), origin <= lastProgram() ? newestFact() : Time.NEVER);
  }

  /** No fact that any lane has had has a later clock. */
  long newestFact() {
    return survivedAtFirst.values().stream()
        .mapToLong(SurvivingCloses::newestFact)
        .max()
        .orElse(Time.NEVER);
  }

  private long latestClosedFact(long origin, SiteStatus site) {
    if (forgottenPast().isPresent()) {
      long through = lostThroughFor(origin);
      return site.closedAhead()
          .filter(log -> log.through() == Time.FOR_EVER)
          .map(log -> Math.min(through, log.latestFact()))
          .orElse(through);
    }
    return survivedAtFirst.values().stream()
        .map(SurvivingCloses::through)
        .flatMapToLong(
            closes ->
                IntStream.range(0, closes.size())
                    .mapToLong(stream -> site.latestFact(stream, closes.get(stream))))
        .max()
        .orElse(Time.NEVER);
  }

  private Optional<UnknownPast> forgottenPast() {
    return unknownPast.filter(past -> past.followsLostDisks() && heardThrough() <= past.joinedAt());
  }

  private long heardThrough() {
    return survivedAtFirst.values().stream()
        .flatMap(closes -> closes.through().stream())
        .max(Long::compare)
        .orElse(Time.NEVER);
  }

  /** Programs with a later origin have had nothing from the site. */
  long lastProgram() {
    return survivedAtFirst.values().stream()
        .mapToLong(SurvivingCloses::lastProgram)
        .min()
        .orElse(round);
  }

  /** Whether this run had facts of the site, and some shard has since been rebuilt without them. */
  boolean isForgottenBy(Deployment run) {
    if (forgottenPast().orElse(null) instanceof UnknownPast past) {
      return run.origin() <= past.lastProgram() && run.since() <= past.throughFor(run.origin());
    }
    return survivedAtFirst.get(run.lane()) instanceof SurvivingCloses had
        && survived.get(run.lane()) instanceof SurvivingCloses has
        && has.hasLessThan(had, run);
  }

  WriteOff inRound(long newRound, List<Choice> made) {
    return new WriteOff(
        reason, by, newRound, made, holds, survived, survivedAtFirst, unknownPast, awaitsSuccessor);
  }

  WriteOff succeeded() {
    return new WriteOff(
        reason, by, round, choices, holds, survived, survivedAtFirst, unknownPast, false);
  }

  /** Until it holds, the twins can still lose all that they had of the site without a trace. */
  WriteOff notingLostDisks(Fleet fleet) {
    Optional<UnknownPast> past =
        holds ? unknownPast : unknownPast.map(it -> it.asOf(fleet, lastProgram()));
    return new WriteOff(
        reason, by, round, choices, holds, survived, survivedAtFirst, past, awaitsSuccessor);
  }

  WriteOff given(Lane lane, SurvivingCloses reported, boolean ended) {
    var least = new TreeMap<>(survived);
    least.merge(lane, reported, SurvivingCloses::meet);
    return new WriteOff(
        reason,
        by,
        round,
        choices,
        holds || ended,
        least,
        holds ? survivedAtFirst : least,
        unknownPast,
        awaitsSuccessor);
  }

  void write(Out out) {
    out.text(reason).text(by).natural(round);
    out.list(
        choices, (choice, o) -> choice.lane.write(o).natural(choice.shard).fixed(choice.token));
    boolean hasFallen = !survived.equals(survivedAtFirst);
    out.octet(
        (holds ? HOLDS : 0)
            | (hasFallen ? HAS_FALLEN : 0)
            | (unknownPast.isPresent() ? HAS_UNKNOWN_PAST : 0)
            | (awaitsSuccessor ? AWAITS_SUCCESSOR : 0));
    writeByLane(survived, out);
    if (hasFallen) {
      writeByLane(survivedAtFirst, out);
    }
    unknownPast.ifPresent(past -> past.write(out));
  }

  static WriteOff read(In in) {
    String reason = in.text();
    String by = in.text();
    long round = in.natural();
    List<Choice> choices = in.list(_ -> new Choice(Lane.read(in), in.index(), in.fixed()));
    int flags = in.octet();
    Map<Lane, SurvivingCloses> survived = readByLane(in);
    Map<Lane, SurvivingCloses> atFirst = (flags & HAS_FALLEN) == 0 ? survived : readByLane(in);
    Optional<UnknownPast> past =
        (flags & HAS_UNKNOWN_PAST) == 0 ? Optional.empty() : Optional.of(UnknownPast.read(in));
    return new WriteOff(
        reason,
        by,
        round,
        choices,
        (flags & HOLDS) != 0,
        survived,
        atFirst,
        past,
        (flags & AWAITS_SUCCESSOR) != 0);
  }

  private static void writeByLane(Map<Lane, SurvivingCloses> closes, Out out) {
    out.list(closes.entrySet(), (one, o) -> one.getValue().write(one.getKey().write(o)));
  }

  private static Map<Lane, SurvivingCloses> readByLane(In in) {
    var closes = new TreeMap<Lane, SurvivingCloses>();
    for (int left = in.index(); left > 0; left--) {
      closes.put(Lane.read(in), SurvivingCloses.read(in));
    }
    return closes;
  }
}
