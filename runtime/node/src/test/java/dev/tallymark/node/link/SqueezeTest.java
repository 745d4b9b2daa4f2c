package dev.tallymark.node.link;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.SplittableRandom;
import java.util.zip.Deflater;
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
  void whatAnEarlierBuildDeflatedIsStillRead() {
    byte[] items = new byte[200];
    byte[] deflated = new byte[200];
    try (var deflater = new Deflater(Deflater.BEST_SPEED, true)) {
      deflater.setInput(items);
      deflater.finish();
      byte[] body = new Out().natural(200).raw(deflated, 0, deflater.deflate(deflated)).toBytes();
      assertThat(Squeeze.unpack(body)).isEqualTo(items);
    }
  }

  @Test
  void aDamagedBodyIsMalformedAtWorst() {
    var random = new SplittableRandom(1);
    byte[] items = "a parcel, a depot and a time; ".repeat(20).getBytes(UTF_8);
    for (int trial = 0; trial < 10_000; trial++) {
      byte[] body = Squeeze.join(List.of(Squeeze.pack(items), Squeeze.pack(items))).clone();
      body[random.nextInt(body.length)] = (byte) random.nextInt();
      assertThat(catchThrowable(() -> Squeeze.unpack(body)))
          .satisfiesAnyOf(
              thrown -> assertThat(thrown).isNull(),
              thrown -> assertThat(thrown).isInstanceOf(In.Malformed.class));
    }
    assertThat(Squeeze.unpack(Squeeze.pack(items))).isEqualTo(items);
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
