package dev.tallymark.storage.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.storage.MemoryFiles;
import dev.tallymark.storage.PooledWorkers;
import dev.tallymark.storage.block.BlockBuilder;
import dev.tallymark.storage.block.BlockFile;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RunWriterTest {
  private final MemoryFiles files = new MemoryFiles();
  private final List<Runnable> offered = new ArrayList<>();
  private final List<Integer> made = new ArrayList<>();

  @Test
  void aSpareThreadGoesOnWhereTheOwnerWasAndLeavesTheFileUnfinished() {
    RunWriter writer = writerOf(100, -1);
    writer.writeAtLeast(1);
    assertThat(made.size()).isBetween(1, 50);

    offered.getFirst().run();
    assertThat(writer.isOver()).isTrue();
    assertThat(files.list()).isEmpty();
    assertThat(BlockFile.open(files, writer.finish()))
        .map(block -> (int) block.header()[0])
        .hasSize(100)
        .doesNotHaveDuplicates()
        .isSorted();
  }

  @Test
  void whatASpareThreadMeetsIsThrownToTheOwnerAndNoShortFileIsFinished() {
    RunWriter writer = writerOf(100, 40);
    offered.getFirst().run();
    assertThat(writer.isOver()).isTrue();
    assertThatThrownBy(writer::finish).hasMessage("block 40");
    assertThat(files.list()).isEmpty();
  }

  @Test
  void aSpareThreadThatBeginsAfterTheCloseReadsNothing() {
    writerOf(100, -1).close();
    offered.getFirst().run();
    assertThat(made).isEmpty();
  }

  private RunWriter writerOf(int blocks, int failing) {
    var source =
        new BlockSource(
            blocks,
            (number, _) -> {
              if (number == failing) {
                throw new IllegalStateException("block " + number);
              }
              made.add(number);
              var block = new BlockBuilder(0);
              block.header().octet(number);
              return block.finish();
            });
    var writer = new RunWriter(files, new PooledWorkers(offered::add, 2), source);
    assertThat(writer.goOnAlone()).isTrue();
    return writer;
  }
}
