package dev.tallymark.bench.play;

import dev.tallymark.bench.traffic.Fact;
import dev.tallymark.bench.traffic.Traffic;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Plays traffic into a fleet with a manual clock, at whatever pace its caller sets. */
public final class Player implements AutoCloseable {
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<String, Dock> docks = new LinkedHashMap<>();
  private final Traffic traffic;

  public Player(Traffic traffic, Clients clients, Witness witness) {
    this.traffic = traffic;
    for (String depot : traffic.geography().depots()) {
      docks.put(depot, new Dock(depot, clients.depot(depot), witness, threads));
    }
  }

  /**
   * Starts to send the uploads up to an event time, and then to close as far as they allow.
   *
   * @return that close
   */
  public long play(long until) throws IOException, InterruptedException {
    long through = traffic.profile().closableAt(until);
    send(until, OptionalLong.of(through));
    return through;
  }

  public void playWithoutClosing(long until) throws IOException, InterruptedException {
    send(until, OptionalLong.empty());
  }

  /** Sends the uploads up to a time, closes through that very time, and waits for all replies. */
  public void finish(long until) throws IOException, InterruptedException {
    send(until, OptionalLong.of(until));
    drain();
  }

  /** Waits until the depots have replied to everything. */
  public void drain() throws IOException, InterruptedException {
    for (Dock dock : docks.values()) {
      dock.drain();
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }

  private void send(long until, OptionalLong close) throws IOException, InterruptedException {
    var due = new HashMap<String, List<Fact>>();
    traffic.until(
        until,
        upload ->
            due.computeIfAbsent(upload.depot(), _ -> new ArrayList<>()).addAll(upload.facts()));
    for (var dock : docks.entrySet()) {
      dock.getValue().send(due.getOrDefault(dock.getKey(), List.of()), close);
    }
  }
}
