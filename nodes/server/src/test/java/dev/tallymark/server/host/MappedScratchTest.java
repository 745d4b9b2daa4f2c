package dev.tallymark.server.host;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.engine.Pages;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MappedScratchTest {
  private static final long MIB = 1 << 20;

  @TempDir Path directory;

  @Test
  void pagesAreApartAndComeAsZerosAndLeaveNoFile() {
    try (var scratch = new MappedScratch(directory)) {
      List<MemorySegment> pages =
          Stream.generate(() -> scratch.take().orElseThrow()).limit(1100).toList();
      IntStream.range(0, pages.size()).forEach(i -> pages.get(i).setAtIndex(JAVA_LONG, 7, i + 1));
      IntStream.range(0, pages.size())
          .forEach(i -> assertThat(pages.get(i).getAtIndex(JAVA_LONG, 7)).isEqualTo(i + 1));
      assertThat(directory).isEmptyDirectory();

      pages.forEach(scratch::give);
      assertThat(scratch.take().orElseThrow().getAtIndex(JAVA_LONG, 7)).isZero();
    }
  }

  @Test
  void itLeavesTheStoreMoreThanHalfOfTheDisk() {
    try (var scratch = new MappedScratch(directory, () -> 260 * MIB)) {
      assertThat(scratch.roomBytes()).isEqualTo(2 * MIB);
      for (long taken = 0; taken < 2 * MIB; taken += Pages.pageBytes()) {
        assertThat(scratch.take()).isPresent();
      }
    }
    try (var scratch = new MappedScratch(directory, () -> 256 * MIB)) {
      assertThat(scratch.take()).isEmpty();
    }
  }

  @Test
  void ofALargeDiskItLeavesThreeGibibytesOrATenth() {
    try (var scratch = new MappedScratch(directory, () -> 12_288 * MIB)) {
      assertThat(scratch.roomBytes()).isEqualTo(9_216 * MIB);
    }
    try (var scratch = new MappedScratch(directory, () -> 100_000 * MIB)) {
      assertThat(scratch.roomBytes()).isEqualTo(90_000 * MIB);
    }
  }

  @Test
  void aDiskThatRefusesGivesNoPageAndNoException() {
    try (var scratch = new MappedScratch(directory.resolve("gone"), () -> 1L << 40)) {
      assertThat(scratch.take()).isEmpty();
      assertThat(scratch.roomBytes()).isZero();
    }
  }

  @Test
  void aPageThatIsTouchedAfterTheEndThrows() {
    var scratch = new MappedScratch(directory);
    MemorySegment page = scratch.take().orElseThrow();
    scratch.close();
    assertThatThrownBy(() -> page.getAtIndex(JAVA_LONG, 0))
        .isInstanceOf(IllegalStateException.class);
  }
}
