package dev.tallymark.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.Test;

class FairExecutorTest {
  @Test
  void aCallerWhoFillsTheQueueKeepsNobodyElseOut() throws InterruptedException {
    var executor = new FairExecutor("test", 1, 3);
    var started = new CompletableFuture<Boolean>();
    var released = new CompletableFuture<Boolean>();
    executor.execute(
        "greedy",
        () -> {
          started.complete(true);
          released.join();
        });
    started.join();
    var ran = new LinkedBlockingQueue<String>();
    for (int i = 0; i < 3; i++) {
      executor.execute("greedy", () -> ran.add("greedy"));
    }
    assertThatThrownBy(() -> executor.execute("greedy", () -> {}))
        .isInstanceOf(RejectedExecutionException.class);
    executor.execute("modest", () -> ran.add("modest"));
    released.complete(true);
    var order = new ArrayList<String>();
    while (order.size() < 4) {
      order.add(ran.take());
    }
    assertThat(order).isEqualTo(List.of("greedy", "modest", "greedy", "greedy"));
  }
}
