package dev.tallymark.tally.upgrade;

import dev.tallymark.node.Disk;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.fleet.Retention;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.copy.TwinStore;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Version 1 of the store kept neither plans nor progress, so its checkpoints are dropped and its
 * programs are evaluated afresh. This works out where those whose first facts have expired can go
 * on from, and which of them cannot.
 */
public final class Version1Programs {
  /**
   * A checkpoint can be a moment ahead of the answers that had been delivered. So a program goes
   * back from there by this part of the time for which facts are still stored.
   */
  private static final int MARGIN_DIVISOR = 8;

  private final Genesis genesis;
  private final Fleet fleet;
  private final Function<Deployment, Planned> plans;
  private final List<Version1Checkpoint> checkpoints;

  public Version1Programs(
      Disk disk, Genesis genesis, Fleet fleet, Function<Deployment, Planned> plans) {
    this.genesis = genesis;
    this.fleet = fleet;
    this.plans = plans;
    checkpoints =
        IntStream.range(0, fleet.shards().size())
            .mapToObj(
                shard -> TwinStore.version1HoldingsOn(disk, new LaneShard(Lane.NORMAL, shard)))
            .flatMap(Optional::stream)
            .map(Version1Checkpoint::decode)
            .toList();
  }

  /** The programs that cannot be evaluated again from their beginning. */
  public List<Deployment> withExpiredFacts() {
    return fleet.programs().values().stream()
        .filter(program -> program.options().plan().isEmpty())
        .filter(program -> !fleet.retention().hasAllSince(program.since()))
        .toList();
  }

  /** A progress that the program had made, by this node's checkpoints. Empty if they lack it. */
  public OptionalLong progressOf(Deployment program) {
    if (checkpoints.isEmpty() || !checkpoints.stream().allMatch(one -> one.has(program.id()))) {
      return OptionalLong.empty();
    }
    return plans
        .apply(program)
        .unusable()
        .flatMap(Planned.Unusable::replacement)
        .map(
            compiled ->
                compiled.lookBack().readsFrom().keySet().stream()
                    .map(genesis.schema()::streamNumber)
                    .toList())
        .stream()
        .flatMapToLong(
            streams ->
                checkpoints.stream().mapToLong(one -> one.closedThrough(program.id(), streams)))
        .map(this::withMargin)
        .min();
  }

  /** The names of the programs that need expired facts even to go on from their progress. */
  public List<String> losingTheirState() {
    return withExpiredFacts().stream()
        .filter(program -> !canGoOn(program))
        .map(Deployment::name)
        .toList();
  }

  private boolean canGoOn(Deployment program) {
    long progress = progressOf(program).orElseGet(this::likelyProgress);
    return CompiledProgram.compile(program, genesis, program.startAfter(progress))
        .filter(compiled -> fleet.retention().hasAllSince(compiled.lookBack().earliest()))
        .isPresent();
  }

  /** A node without a checkpoint knows only that the closes were a retention past what expired. */
  private long likelyProgress() {
    Retention retention = fleet.retention();
    return retention.factsMillis().isPresent()
        ? withMargin(retention.expiredThrough() + retention.factsMillis().getAsLong())
        : Time.FOR_EVER;
  }

  private long withMargin(long closed) {
    long expired = fleet.retention().expiredThrough();
    return closed <= expired ? closed : closed - (closed - expired) / MARGIN_DIVISOR;
  }
}
