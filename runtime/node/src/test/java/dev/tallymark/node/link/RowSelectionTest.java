package dev.tallymark.node.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.link.RowSelection.Equality;
import dev.tallymark.node.link.RowSelection.Filter;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowSelectionTest {
  @Test
  void theBlanksOfACheckpointOfFormat5AreUnreadByEveryFilter() {
    var stored = new Out().natural(2);
    stored.natural(1).natural(4).flag(true).text("out").signed(10);
    stored.natural(1).natural(5).flag(false).signed(-7).signed(20);
    stored.natural(1).natural(3);

    assertThat(RowSelection.readFormat5(new In(stored.toBytes())).filters())
        .containsExactly(
            new Filter(List.of(new Equality(4, "out")), 10, List.of(3)),
            new Filter(List.of(new Equality(5, -7L)), 20, List.of(3)));
  }
}
