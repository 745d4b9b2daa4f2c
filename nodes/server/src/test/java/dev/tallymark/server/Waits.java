package dev.tallymark.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.TestPorts;
import dev.tallymark.server.wire.Address;
import dev.tallymark.server.wire.Loop;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** What tests on real sockets share. */
public final class Waits {
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(30);

  private Waits() {}

  public static void until(Callable<Boolean> condition) throws Exception {
    long start = System.nanoTime();
    while (!condition.call()) {
      assertThat(System.nanoTime() - start).as("time waited").isLessThan(PATIENCE_NANOS);
      Thread.sleep(10);
    }
  }

  public static <T> T on(Loop loop, Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, loop).join();
  }

  public static Address freeAddress() {
    return new Address(Address.LOOPBACK, TestPorts.claim());
  }
}
