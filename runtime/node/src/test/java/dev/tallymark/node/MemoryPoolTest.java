package dev.tallymark.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.engine.Pages;
import dev.tallymark.engine.store.Words;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.Quotas;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemoryPoolTest {
  private static final long MIB = 1 << 20;

  private final MemoryPool pool = new MemoryPool(new Quotas(1, 1, 50), 200 * MIB);

  @Test
  void theQuotaCountsTwiceBeyondEightGibibytesOfHeap() {
    assertThat(new MemoryPool(Quotas.DEFAULT, 8L << 30).freeBytes() >> 20).isEqualTo(3_276);
    assertThat(new MemoryPool(Quotas.DEFAULT, 16L << 30).freeBytes() >> 20).isEqualTo(9_830);
  }

  @Test
  void aLargeProgramMayReadAheadByItsShareOfTheMemoryThatIsLeft() {
    var roomy = new MemoryPool(Quotas.DEFAULT, 16L << 30);
    RunawayGuard large = honest(roomy, 1_000);
    RunawayGuard small = honest(roomy, 1);
    assertThat(large.readAheadBytes()).isBetween(1_000 * MIB, roomy.freeBytes() / 4);
    assertThat(small.readAheadBytes()).isEqualTo(32 * MIB);

    var _ = honest(roomy, 7_700);
    assertThat(large.readAheadBytes()).isEqualTo(32 * MIB);
  }

  @Test
  void theLargestIsStoppedWhenAllTogetherAreTooLarge() {
    RunawayGuard large = honest(50);
    RunawayGuard small = honest(30);
    assertThat(large.stopped()).isEmpty();

    RunawayGuard last = honest(30);
    assertThat(large.stopped().orElseThrow()).contains("50 MiB");
    assertThat(small.stopped()).isEmpty();
    assertThat(last.stopped()).isEmpty();
  }

  @Test
  void aLaneThatKeepsNextToNothingDoesNotGiveWay() {
    var pools = MemoryPool.forLanes(new Quotas(1, 1, 50), 200 * MIB, Scratch.NONE, Watchdog.NONE);
    RunawayGuard filter = honest(requireNonNull(pools.get(Priority.NORMAL)), 1);
    RunawayGuard large = honest(requireNonNull(pools.get(Priority.CRITICAL)), 100);

    assertThat(large.stopped()).isEmpty();
    assertThat(filter.stopped()).isEmpty();
  }

  @Test
  void runawaysGoBeforeALargerProgramWhoseInputExplainsItsSize() {
    RunawayGuard large = honest(60);
    List<RunawayGuard> runaways = Stream.generate(this::guard).limit(10).toList();
    runaways.forEach(runaway -> runaway.weigh(9 * MIB));

    assertThat(large.stopped()).isEmpty();
    assertThat(runaways).filteredOn(runaway -> runaway.stopped().isPresent()).hasSize(6);
  }

  @Test
  void programsAndArrangementsDoNotEachGetTheirWholeShareOfOneHeap() {
    var pool = new MemoryPool(new Quotas(1, 1, 40), 10_000 * MIB);
    pool.arrangementMemory().add(4_500 * MIB);
    honest(pool, 2_000);
    assertThat(pool.arrangementMemory().isOverBudget()).isFalse();

    honest(pool, 1_500);
    assertThat(pool.arrangementMemory().isOverBudget()).isTrue();
  }

  @Test
  void aSmallHeapKeepsAReserveForTheNodeItself() {
    var pool = new MemoryPool(new Quotas(1, 1, 40), 512 * MIB);
    honest(pool, 100);
    pool.arrangementMemory().add(200 * MIB);
    assertThat(pool.arrangementMemory().isOverBudget()).isTrue();
  }

  @Test
  void theProgramsOfALowerLaneGiveWayToTheArrangementsOfAHigherOne() {
    Map<Priority, MemoryPool> pools =
        MemoryPool.forLanes(new Quotas(1, 1, 40), 100 * MIB, Scratch.NONE, Watchdog.NONE);
    ArrangementMemory critical = requireNonNull(pools.get(Priority.CRITICAL)).arrangementMemory();
    RunawayGuard analysts = honest(requireNonNull(pools.get(Priority.NORMAL)), 35);
    critical.add(45 * MIB);
    analysts.weigh(35 * MIB);

    assertThat(analysts.stopped()).isPresent();
    assertThat(critical.isOverBudget()).isFalse();
  }

  @Test
  void aLowerLaneGivesWayToAHigherOneAndNeverCrowdsIt() {
    Map<Priority, MemoryPool> pools =
        MemoryPool.forLanes(new Quotas(1, 1, 50), 200 * MIB, Scratch.NONE, Watchdog.NONE);
    MemoryPool critical = requireNonNull(pools.get(Priority.CRITICAL));
    MemoryPool normal = requireNonNull(pools.get(Priority.NORMAL));
    RunawayGuard analysts = honest(normal, 70);
    RunawayGuard alerts = honest(critical, 20);
    assertThat(normal.isCrowded()).isTrue();
    assertThat(critical.isCrowded()).isFalse();
    assertThat(analysts.stopped()).isEmpty();

    RunawayGuard larger = honest(critical, 75);
    assertThat(analysts.stopped()).isPresent();
    assertThat(List.of(alerts, larger)).allMatch(one -> one.stopped().isEmpty());
  }

  @Test
  void whatIsReleasedIsFreeAgain() {
    honest(90).release();
    assertThat(honest(90).stopped()).isEmpty();
  }

  @Test
  void aRunawayIsStoppedLongBeforeALargeHeapIsFull() {
    var large = new MemoryPool(new Quotas(1, 1, 50), 100_000 * MIB);
    List<RunawayGuard> guards =
        Stream.of(1, 2, 2, 3)
            .map(id -> large.guard(new Deployment(id, "p", "", 0), new Stopped(), () -> {}))
            .toList();
    guards.getLast().fed(10_000_000);
    guards.getLast().weigh(10_000 * MIB);
    guards.subList(0, 3).forEach(guard -> guard.weigh(300 * MIB));

    assertThat(guards.stream().map(guard -> guard.stopped().isPresent()))
        .as("only the one that has swollen on two shards")
        .containsExactly(false, false, true, false);
  }

  @Test
  void aFullNodeTurnsAwayALargeNewcomerAndMakesRoomForASmallOne() {
    for (int i = 0; i < 19; i++) {
      guard().weigh(5 * MIB);
    }
    assertThat(pool.admits(5 * MIB)).isTrue();
    guard().weigh(5 * MIB - 100);
    assertThat(pool.admits(5 * MIB)).isFalse();
    assertThat(pool.admits(MIB / 8)).isTrue();
  }

  @Test
  void pagesThatAProgramHasEmptiedStillCount() {
    RunawayGuard shrunk = guard();
    shrunk.fed(MIB);
    for (long taken = 0; taken < 60 * MIB; taken += Pages.pageBytes()) {
      var _ = shrunk.pages().take();
    }
    shrunk.weigh(60 * MIB);
    shrunk.weigh(10 * MIB);
    assertThat(shrunk.stopped()).isEmpty();

    RunawayGuard next = honest(50);
    assertThat(shrunk.stopped()).isPresent();
    assertThat(next.stopped()).isEmpty();
  }

  @Test
  void whatManySmallProgramsKeepOfTheirEmptiedTablesCounts() {
    List<RunawayGuard> many = Stream.generate(this::guard).limit(1_500).toList();
    for (RunawayGuard guard : many) {
      new Words(guard.pages()).set(10_000, 1);
      guard.weigh(0);
    }

    assertThat(many).filteredOn(guard -> guard.stopped().isEmpty()).hasSizeBetween(900, 1_000);
  }

  @Test
  void aTableThatIsClearedOrGrowsIntoPagesLeavesNoSmallArrayInTheAccount() {
    var room = new PagePlacement(Scratch.NONE, MIB).room(() -> 0, () -> false);
    var words = new Words(room);
    words.set(100, 1);
    words.clear();
    assertThat(room.smallArrayBytes()).isZero();
    words.reserve(100);
    words.set(Words.inAPage() - 1, 1);
    assertThat(room.smallArrayBytes()).isZero();
  }

  private RunawayGuard honest(long mebibytes) {
    return honest(pool, mebibytes);
  }

  @Test
  void aRowThatASaveWaitsForEarnsOnlyByWhatItFinds() {
    RunawayGuard joining = guard();
    joining.found(200_000, 200_000, 0);
    joining.keepsSaveWaiting(2_000_000_000);
    assertThat(joining.stopped()).isEmpty();

    RunawayGuard fed = guard();
    fed.fed(200_000);
    fed.keepsSaveWaiting(2_000_000_000);
    assertThat(fed.stopped()).isPresent();
  }

  @Test
  void aProgramThatWasSavedInDebtIsRestoredInDebt() {
    RunawayGuard guard = guard();
    guard.restored(MIB);
    guard.resumeWith(Optional.of(new Balance(true, 1_000, 2_000, MIB, 7)));
    guard.fed(0);
    assertThat(guard.balance()).isEqualTo(new Balance(true, 1_000, 2_000, MIB, 7));
  }

  @Test
  void andOneThatWasSavedInABurstKeepsWhatThatEarned() {
    RunawayGuard before = guard();
    before.fed(1_000_000);
    RunawayGuard after = guard();
    after.restored(MIB);
    after.resumeWith(Optional.of(before.balance()));
    after.fed(0);
    assertThat(after.balance()).isEqualTo(before.balance());
  }

  private static RunawayGuard honest(MemoryPool pool, long mebibytes) {
    RunawayGuard guard = pool.guard(new Deployment(1, "p", "", 0), new Stopped(), () -> {});
    guard.fed(mebibytes * MIB / 100);
    guard.weigh(mebibytes * MIB);
    return guard;
  }

  private RunawayGuard guard() {
    return pool.guard(new Deployment(1, "p", "", 0), new Stopped(), () -> {});
  }

  private record Stopped() implements Clock {
    @Override
    public long wallMillis() {
      return 0;
    }

    @Override
    public long steadyMillis() {
      return 0;
    }

    @Override
    public void after(long millis, Runnable task) {}
  }
}
