package dev.tallymark.node.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.seal.Out;
import java.util.List;
import org.junit.jupiter.api.Test;

class SqueezeTest {
  @Test
  void aBodyThatSqueezesToNearlyNothingIsStillRead() {
    for (int length : new int[] {127, 128, 129, 4_095, 100_003, 5_000_000}) {
      byte[] items = new byte[length];
      assertThat(Squeeze.unpack(Squeeze.pack(items))).isEqualTo(items);
    }
  }

  @Test
  void joinedBodiesGiveTheirItemsInOrder() {
    byte[] small = {1, 2, 3};
    byte[] large = new byte[5_000];
    byte[] body =
        Squeeze.join(List.of(Squeeze.pack(small), Squeeze.pack(large), Squeeze.pack(small)));
    assertThat(Squeeze.unpack(body))
        .isEqualTo(new Out().raw(small).raw(large).raw(small).toBytes());
  }
}
