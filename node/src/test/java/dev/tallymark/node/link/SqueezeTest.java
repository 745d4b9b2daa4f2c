package dev.tallymark.node.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SqueezeTest {
  @Test
  void aBodyThatSqueezesToNearlyNothingIsStillRead() {
    for (int length : new int[] {127, 128, 129, 4_095, 100_003, 5_000_000}) {
      byte[] items = new byte[length];
      assertThat(Squeeze.unpack(Squeeze.pack(items))).isEqualTo(items);
    }
  }
}
