package dev.tallymark.cli.remote;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Calls many nodes at once. */
final class Together {
  private static final int MOST = 64;

  @FunctionalInterface
  interface Job<A, B> {
    B run(A input) throws IOException, InterruptedException;
  }

  private Together() {}

  /**
   * The results in the order of the inputs. Every job has ended before the first failure is thrown.
   */
  static <A, B> List<B> each(Collection<A> inputs, Job<A, B> job)
      throws IOException, InterruptedException {
    var futures = new ArrayList<Future<B>>();
    try (ExecutorService threads =
        Executors.newFixedThreadPool(MOST, Thread.ofVirtual().factory())) {
      inputs.forEach(input -> futures.add(threads.submit(() -> job.run(input))));
    }
    var results = new ArrayList<B>();
    for (Future<B> future : futures) {
      try {
        results.add(future.get());
      } catch (ExecutionException e) {
        switch (e.getCause()) {
          case IOException failure -> throw failure;
          case RuntimeException failure -> throw failure;
          case null, default -> throw new IllegalStateException(e);
        }
      }
    }
    return results;
  }
}
