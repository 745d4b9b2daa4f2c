package dev.tallymark.connect;

import dev.tallymark.client.TallyClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/** Polls a program's held rows on another thread, since that is slow and no answer waits for it. */
final class HeldWatch {
  private static final Logger LOG = LoggerFactory.getLogger(HeldWatch.class);

  private final List<TallyClient> tallies;
  private final String program;
  private final Duration every;
  private @Nullable CompletableFuture<Optional<JsonNode>> call;
  private long dueAt = System.nanoTime();
  private int at;

  HeldWatch(List<TallyClient> tallies, String program, Duration every) {
    this.tallies = tallies;
    this.program = program;
    this.every = every;
  }

  /** Returns at once, with a reply if a new one has come. */
  Optional<JsonNode> poll() {
    if (call == null && System.nanoTime() - dueAt >= 0) {
      TallyClient tally = tallies.get(at);
      call = CompletableFuture.supplyAsync(() -> ask(tally), Thread::startVirtualThread);
    }
    if (call == null || !call.isDone()) {
      return Optional.empty();
    }
    Optional<JsonNode> reply = call.join();
    call = null;
    dueAt = System.nanoTime() + every.toNanos();
    if (reply.isEmpty()) {
      at = (at + 1) % tallies.size();
    }
    return reply;
  }

  private Optional<JsonNode> ask(TallyClient tally) {
    try {
      return Optional.of(tally.held(program));
    } catch (IOException e) {
      LOG.warn("the held rows of {} are out of date: {}", program, e.getMessage());
      return Optional.empty();
    } catch (InterruptedException e) {
      throw new CompletionException(e);
    }
  }
}
