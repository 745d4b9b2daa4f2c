package dev.tallymark.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.engine.DamagedPage;
import dev.tallymark.engine.Pages;
import dev.tallymark.engine.store.Words;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Quotas;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EarlyPagesTest {
  private static final long MIB = 1 << 20;

  @Test
  void pagesThatWereTakenEarlyMakeRoomForWhatCannotSpill() {
    var pool = new MemoryPool(new Quotas(1, 1, 50), 20 * MIB, new Roomy(new ArrayList<>()));
    RunawayGuard guard = pool.guard(new Deployment(1, "p", "", 0), new Stopped(), () -> {});
    guard.fed(MIB);
    var words = new Words(guard.pages());
    long count = 8 * MIB / Long.BYTES;
    LongStream.range(0, count).forEach(at -> words.set(at, at));
    for (long unpaged = 0; unpaged <= 8 * MIB; unpaged += MIB) {
      guard.weigh(8 * MIB + unpaged);
    }

    assertThat(guard.stopped()).isEmpty();
    assertThat(LongStream.range(0, count).allMatch(at -> words.get(at) == at)).isTrue();
  }

  @Test
  void whatTheDiskChangesInSpilledOrMovedPagesIsNeverRead() {
    var files = new ArrayList<MemorySegment>();
    var pool = new MemoryPool(new Quotas(1, 1, 50), 20 * MIB, new Roomy(files));
    RunawayGuard guard = pool.guard(new Deployment(1, "p", "", 0), new Stopped(), () -> {});
    guard.fed(MIB);
    var words = new Words(guard.pages());
    long count = 8 * MIB / Long.BYTES;
    LongStream.range(0, count).forEach(at -> words.set(at, at));
    for (long unpaged = 0; unpaged <= 8 * MIB; unpaged += MIB) {
      guard.weigh(8 * MIB + unpaged);
    }
    assertThat(files).hasSize((int) (count / Words.inAPage()));

    files.forEach(file -> file.asSlice(0, 1).fill((byte) 1));
    for (long at = 0; at < count; at += Words.inAPage()) {
      long first = at;
      assertThatThrownBy(() -> words.get(first)).isInstanceOf(DamagedPage.class);
    }
  }

  private record Roomy(List<MemorySegment> given) implements Scratch {
    @Override
    public Optional<MemorySegment> take() {
      given.add(Arena.ofAuto().allocate(Pages.pageBytes(), Long.BYTES));
      return Optional.of(given.getLast());
    }

    @Override
    public void give(MemorySegment page) {}

    @Override
    public long roomBytes() {
      return 1_000 * MIB;
    }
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
