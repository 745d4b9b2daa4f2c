package dev.tallymark.connect;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** The programs that one sink serves. Each has a thread, so that none holds up or stops another. */
final class ProgramOptions {
  private static final Logger LOG = LoggerFactory.getLogger(ProgramOptions.class);
  private static final long REMINDER_SECONDS = 60;

  interface Work {
    void serve(String program) throws IOException, InterruptedException;
  }

  private record End(String program, Optional<Throwable> failure) {}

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

  /** Returns when the work of every program has ended, or then throws the first failure. */
  void serveEach(Work work) throws IOException, InterruptedException {
    var ends = new LinkedBlockingQueue<End>();
    List<Thread> threads =
        names().stream()
            .map(name -> Thread.ofVirtual().start(() -> ends.add(serve(name, work))))
            .toList();
    var failures = new LinkedHashMap<String, Throwable>();
    try {
      for (int running = threads.size(); running > 0; ) {
        failures.forEach(
            (name, failure) ->
                LOG.error("{} has stopped, and the others go on{}", name, Connect.causes(failure)));
        if (ends.poll(REMINDER_SECONDS, TimeUnit.SECONDS) instanceof End end) {
          running--;
          end.failure.ifPresent(failure -> failures.put(end.program, failure));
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

  private static End serve(String program, Work work) {
    try {
      work.serve(program);
      return new End(program, Optional.empty());
    } catch (IOException | InterruptedException | RuntimeException | Error failure) {
      return new End(program, Optional.of(failure));
    }
  }
}
