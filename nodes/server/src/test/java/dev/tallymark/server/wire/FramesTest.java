package dev.tallymark.server.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.buffer.Buffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class FramesTest {
  @Property(tries = 200, seed = "1")
  void framesComeOutWholeHoweverTheStreamIsCut(
      @ForAll List<byte[]> sent, @ForAll @IntRange(min = 1, max = 50) int step) {
    var stream = Buffer.buffer();
    sent.forEach(frame -> stream.appendInt(frame.length).appendBytes(frame));
    var received = new ArrayList<byte[]>();
    var frames = new Frames(1 << 20, received::add);
    for (int at = 0; at < stream.length(); at += step) {
      assertThat(frames.accept(stream.slice(at, Math.min(stream.length(), at + step)))).isTrue();
    }
    assertThat(received).containsExactlyElementsOf(sent);
  }

  @Test
  void aFrameThatOutgrowsItsFirstRoomArrivesWhole() {
    byte[] sent = new byte[3_000_001];
    new Random(1).nextBytes(sent);
    Buffer all = Buffer.buffer().appendInt(sent.length).appendBytes(sent);
    var heard = new ArrayList<byte[]>();
    var frames = new Frames(sent.length, heard::add);
    for (int at = 0; at < all.length(); at += 65_000) {
      assertThat(frames.accept(all.slice(at, Math.min(all.length(), at + 65_000)))).isTrue();
    }
    assertThat(heard).singleElement().isEqualTo(sent);
  }

  @Test
  void aLengthBeyondTheLimitAllocatesNothing() {
    assertThat(new Frames(10, _ -> {}).accept(Buffer.buffer().appendInt(11))).isFalse();
    assertThat(new Frames(10, _ -> {}).accept(Buffer.buffer().appendInt(-1))).isFalse();
  }
}
