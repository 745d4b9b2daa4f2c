package dev.tallymark.node.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;

class ProgramSetTest {
  @Property(seed = "1")
  void isReadAsItWasWritten(@ForAll List<@LongRange(max = 40) Long> ids) {
    byte[] written = ProgramSet.of(ids).write(new Out()).toBytes();
    assertThat(ProgramSet.read(new In(written))).containsExactlyElementsOf(new TreeSet<>(ids));
  }

  @Test
  void programsThatWereAddedInARowTakeAFewBytes() {
    ProgramSet row = ProgramSet.of(LongStream.range(1_000_000, 1_003_000).boxed().toList());
    assertThat(row.write(new Out()).size()).isLessThan(10);
  }
}
