package dev.tallymark.connect;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** The programs that one sink serves. Each has a thread, so that none holds up or stops another. */
final class ProgramOptions {
  private static final Logger LOG = LoggerFactory.getLogger(ProgramOptions.class);
  private static final Duration FIRST_PAUSE = Duration.ofSeconds(1);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(32);

  interface Work {
    void serve(String program) throws IOException, InterruptedException;
  }

  /** A program's work has begun again, or has ended. */
  private record News(String program, boolean begun, Optional<Throwable> failure) {}

  @Option(
      names = "--program",
      required = true,
      split = ",",
      paramLabel = "NAME",
      description = "Whose answers to take. Give it again for each further program.")
  private List<String> names = new ArrayList<>();

  List<String> names() {
    if (names.isEmpty() || !names.stream().allMatch(name -> name.matches("[^/\\s]+"))) {
      throw new Stop("Give --program the names of programs, as in --program missing,found.");
    }
    return names.stream().distinct().toList();
  }

  /**
   * Starts the work of a program again after a failure, as a supervisor does with a sink of one.
   * Once none is at work, it throws the failure of one that waits for that, or returns.
   */
  void serveEach(Work work) throws IOException, InterruptedException {
    var news = new LinkedBlockingQueue<News>();
    List<Thread> threads =
        names().stream()
            .map(name -> Thread.startVirtualThread(() -> serve(name, work, news::add)))
            .toList();
    var failures = new LinkedHashMap<String, Throwable>();
    try {
      for (int running = threads.size(); running > 0; ) {
        News next = news.take();
        running += next.begun ? 1 : -1;
        failures.remove(next.program);
        if (next.failure.orElse(null) instanceof Throwable failure) {
          failures.put(next.program, failure);
          if (running > 0) {
            LOG.error(
                "{} has stopped, and will be tried again while the others go on{}",
                next.program,
                Connect.causes(failure));
          }
        }
      }
    } finally {
      threads.forEach(Thread::interrupt);
    }
    if (!failures.isEmpty()) {
      switch (failures.firstEntry().getValue()) {
        case IOException failure -> throw failure;
        case RuntimeException failure -> throw failure;
        case Throwable failure -> throw new IOException(failure);
      }
    }
  }

  private static void serve(String program, Work work, Consumer<News> tell) {
    try {
      for (Duration pause = FIRST_PAUSE; ; pause = pause.multipliedBy(2)) {
        long began = System.nanoTime();
        try {
          work.serve(program);
          tell.accept(new News(program, false, Optional.empty()));
          return;
        } catch (IOException | RuntimeException | Error failure) {
          tell.accept(new News(program, false, Optional.of(failure)));
        }
        boolean ranWell = System.nanoTime() - began > LONGEST_PAUSE.toNanos();
        pause = ranWell ? FIRST_PAUSE : Collections.min(List.of(pause, LONGEST_PAUSE));
        Thread.sleep(pause);
        tell.accept(new News(program, true, Optional.empty()));
      }
    } catch (InterruptedException e) {
      tell.accept(new News(program, false, Optional.of(e)));
    }
  }
}
