package dev.tallymark.server.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class WriteBehindTest {
  @Test
  void buffersKeepTheirOrderWhicheverThreadWritesThem() throws IOException {
    try (var threads = Executors.newCachedThreadPool()) {
      assertAllIsWritten(threads);
    }
  }

  @Test
  void allIsWrittenThoughTheOtherThreadNeverBegins() throws IOException {
    assertAllIsWritten(_ -> {});
  }

  @Test
  void theOwnerHearsOfAWriteThatFailedOnTheOtherThread() throws IOException {
    var fullOnce =
        new OutputStream() {
          int calls;

          @Override
          public void write(int octet) throws IOException {
            if (calls++ == 0) {
              throw new IOException("no room");
            }
          }
        };
    var tasks = new ArrayList<Runnable>();
    try (var writer = new WriteBehind(Channels.newChannel(fullOnce), tasks::add, 4)) {
      writer.write(ByteBuffer.allocate(1));
      tasks.getFirst().run();

      assertThatThrownBy(() -> writer.writeLast(ByteBuffer.allocate(1))).hasMessage("no room");
      assertThat(fullOnce.calls).isOne();
    }
  }

  @Test
  void anArrayIsSpareOnlyOnceItHasBeenWritten() throws IOException {
    var tasks = new ArrayList<Runnable>();
    var file = new ByteArrayOutputStream();
    try (var writer = new WriteBehind(Channels.newChannel(file), tasks::add, 4)) {
      byte[] first = {1, 2};
      writer.write(ByteBuffer.wrap(first));
      assertThat(writer.spareArray(2)).isNotSameAs(first);
      tasks.getFirst().run();

      assertThat(file.toByteArray()).containsExactly(1, 2);
      assertThat(writer.spareArray(2)).isSameAs(first);
      assertThat(writer.spareArray(2)).isNotSameAs(first);
    }
  }

  private static void assertAllIsWritten(Executor threads) throws IOException {
    byte[] bytes = new byte[100_000];
    new SplittableRandom(1).nextBytes(bytes);
    var file = new ByteArrayOutputStream();
    try (var writer = new WriteBehind(Channels.newChannel(file), threads, 4)) {
      for (int at = 0; at < bytes.length - 10; at += 10) {
        writer.write(ByteBuffer.wrap(bytes, at, 10));
      }
      writer.writeLast(ByteBuffer.wrap(bytes, bytes.length - 10, 10));

      assertThat(file.toByteArray()).isEqualTo(bytes);
    }
  }
}
