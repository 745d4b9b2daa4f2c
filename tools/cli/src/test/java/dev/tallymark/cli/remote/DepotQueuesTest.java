package dev.tallymark.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class DepotQueuesTest {
  @Test
  void aSilentDepotHoldsUpOnlyItsOwnRowsWhichThenComeInOrder() throws Exception {
    var isBack = new CountDownLatch(1);
    var healthy = new LinkedBlockingQueue<FactRow>();
    var silent = new CopyOnWriteArrayList<FactRow>();
    var queues =
        new DepotQueues(
            rows -> {
              if (rows.getFirst().depot().equals("silent")) {
                isBack.await();
                silent.addAll(rows);
              } else {
                healthy.addAll(rows);
              }
            },
            1,
            () -> {});

    for (int line = 1; line <= 5; line++) {
      assertThat(queues.add(List.of(row("silent", line), row("healthy", line)))).isTrue();
      assertThat(healthy.take()).isEqualTo(row("healthy", line));
    }
    isBack.countDown();
    queues.finish();

    assertThat(silent).map(FactRow::line).containsExactly(1L, 2L, 3L, 4L, 5L);
  }

  @Test
  void aDepotThatFailsEndsTheReadingButNotTheOthersRows() throws Exception {
    var hasFailed = new CountDownLatch(1);
    var sent = new CopyOnWriteArrayList<FactRow>();
    var queues =
        new DepotQueues(
            rows -> {
              if (rows.getFirst().depot().equals("dead")) {
                throw new IOException("no reply");
              }
              sent.addAll(rows);
            },
            3,
            hasFailed::countDown);

    var _ = queues.add(List.of(row("dead", 1), row("healthy", 2)));
    hasFailed.await();
    assertThat(queues.add(List.of(row("dead", 3), row("healthy", 4)))).isFalse();

    assertThatThrownBy(queues::finish).hasMessage("no reply");
    assertThat(sent).containsExactlyInAnyOrder(row("healthy", 2), row("healthy", 4));
  }

  private static FactRow row(String depot, long line) {
    return new FactRow("stdin", line, depot, "{}");
  }
}
