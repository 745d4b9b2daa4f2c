package dev.tallymark.bench.play;

import dev.tallymark.bench.traffic.Fact;
import dev.tallymark.client.DepotClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One depot's scanners. What the depot cannot take yet waits here, and holds up no other depot. */
final class Dock {
  private static final int MOST_WAITING = 200_000;

  private final String depot;
  private final DepotClient client;
  private final Witness witness;
  private final ExecutorService threads;
  private final List<Fact> waiting = new ArrayList<>();
  private OptionalLong close = OptionalLong.empty();
  private boolean busy;
  private @Nullable Exception failure;

  Dock(String depot, DepotClient client, Witness witness, ExecutorService threads) {
    this.depot = depot;
    this.client = client;
    this.witness = witness;
    this.threads = threads;
  }

  /** The close is sent once the depot has replied for all facts so far. */
  synchronized void send(List<Fact> facts, OptionalLong thenClose)
      throws IOException, InterruptedException {
    await(() -> waiting.size() < MOST_WAITING);
    waiting.addAll(facts);
    close = thenClose.isPresent() ? thenClose : close;
    if (!busy) {
      busy = true;
      threads.execute(this::work);
    }
  }

  synchronized void drain() throws IOException, InterruptedException {
    await(() -> !busy);
  }

  private synchronized void await(BooleanSupplier condition)
      throws IOException, InterruptedException {
    while (failure == null && !condition.getAsBoolean()) {
      wait();
    }
    if (failure != null) {
      throw new IOException(
          depot + " did not take its facts or its close: " + failure.getMessage(), failure);
    }
  }

  private record Round(List<Fact> facts, OptionalLong close) {}

  private synchronized Optional<Round> take() {
    var round = new Round(List.copyOf(waiting), close);
    busy = !waiting.isEmpty() || close.isPresent();
    waiting.clear();
    close = OptionalLong.empty();
    notifyAll();
    return busy ? Optional.of(round) : Optional.empty();
  }

  private void work() {
    try {
      for (var round = take(); round.isPresent(); round = take()) {
        carryOut(round.get());
      }
    } catch (IOException | InterruptedException | ExecutionException | RuntimeException e) {
      synchronized (this) {
        failure = e;
        notifyAll();
      }
    }
  }

  private void carryOut(Round round) throws IOException, InterruptedException, ExecutionException {
    List<Callable<Boolean>> posts =
        round.facts.stream().collect(Collectors.groupingBy(Fact::stream)).values().stream()
            .<Callable<Boolean>>map(facts -> () -> post(facts))
            .toList();
    for (Future<Boolean> post : threads.invokeAll(posts)) {
      post.get();
    }
    if (round.close.isPresent()) {
      witness.closing(depot, round.close.getAsLong());
      client.closeThrough(round.close.getAsLong());
    }
  }

  private boolean post(List<Fact> facts) throws IOException, InterruptedException {
    var late =
        new HashSet<>(
            client.append(
                facts.getFirst().stream(),
                facts.stream().map(Dock::json).toList(),
                DepotClient.Late.DROP));
    witness.acked(
        IntStream.range(0, facts.size())
            .filter(i -> !late.contains(i))
            .mapToObj(facts::get)
            .toList());
    witness.refused(late.stream().map(facts::get).toList());
    return true;
  }

  private static String json(Fact fact) {
    var line = new StringBuilder();
    fact.appendJson(line);
    return line.toString().strip();
  }
}
