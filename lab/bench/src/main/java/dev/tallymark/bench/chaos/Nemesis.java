package dev.tallymark.bench.chaos;

import dev.tallymark.bench.play.Clients;
import dev.tallymark.bench.run.Cluster;
import dev.tallymark.bench.run.FaultProxy;
import dev.tallymark.bench.run.Signal;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;

/**
 * Causes faults, in episodes: one fault or two, a few seconds, healing, recovery. Kinds are dealt
 * like cards, so that a short run has as many as it can. The seed decides all but the timing.
 */
final class Nemesis {
  /** Waits until the fleet is whole and its programs have caught up; false if it never is. */
  @FunctionalInterface
  interface Recovery {
    boolean await() throws InterruptedException;
  }

  /** {@code name} is what the proxy calls the victims. */
  private record Blow(Fault fault, String name, List<Cluster.Node> victims) {}

  private static final String TWO = "two at once";

  private final Cluster cluster;
  private final FaultProxy proxy;
  private final Processes processes;
  private final Logbook logbook;
  private final Random random;
  private final List<Fault> deck = new ArrayList<>();
  private final SortedMap<String, Integer> fired = new TreeMap<>();
  private final SortedMap<String, List<Duration>> recoveries = new TreeMap<>();

  Nemesis(Clients clients, Processes processes, Logbook logbook, Random random) {
    cluster = clients.cluster();
    proxy = clients.proxy();
    this.processes = processes;
    this.logbook = logbook;
    this.random = random;
  }

  void run(BooleanSupplier over, Recovery recovery) throws IOException, InterruptedException {
    // Only a whole fleet is struck, or two lost disks could be the only two.
    for (boolean whole = recovery.await(); whole && !over.getAsBoolean(); ) {
      List<Blow> blows = deal();
      String what =
          blows.stream()
              .map(blow -> (blow.fault.words() + " " + blow.name).strip())
              .collect(Collectors.joining(" + "));
      episode(blows, what);
      long healed = logbook.now();
      whole = recovery.await();
      Duration took = Duration.ofNanos(1_000 * (logbook.now() - healed));
      blows.forEach(blow -> fired.merge(blow.fault.words(), 1, Integer::sum));
      recoveries
          .computeIfAbsent(
              blows.size() == 1 ? blows.getFirst().fault.words() : TWO, _ -> new ArrayList<>())
          .add(took);
      System.out.printf(
          Locale.ROOT,
          "%6.1f s  %-60s %s %.1f s%n",
          healed / 1e6,
          what,
          whole ? "recovered in" : "STUCK after",
          took.toMillis() / 1e3);
    }
  }

  /** Recovery is timed from the healing, which for a killed node is when it listens again. */
  String report() throws IOException, InterruptedException {
    var lines =
        new ArrayList<>(
            List.of(
                "%-24s %6s %6s  %s"
                    .formatted("fault", "fired", "alone", "ms to recover: median, most")));
    for (String kind : Stream.concat(fired.keySet().stream(), Stream.of(TWO)).toList()) {
      List<Long> times =
          recoveries.getOrDefault(kind, List.of()).stream()
              .map(Duration::toMillis)
              .sorted()
              .toList();
      lines.add(
          "%-24s %6d %6d  %s"
              .formatted(
                  kind,
                  fired.getOrDefault(kind, times.size()),
                  times.size(),
                  times.isEmpty() ? "" : times.get(times.size() / 2) + ", " + times.getLast()));
    }
    lines.add("The proxy: " + proxy.stats());
    return String.join("\n", lines);
  }

  private List<Blow> deal() {
    if (deck.isEmpty()) {
      deck.addAll(List.of(Fault.values()));
      Collections.shuffle(deck, random);
    }
    Fault first = deck.removeLast();
    Optional<Fault> second =
        random.nextInt(3) == 0
            ? deck.stream().filter(first::goesWith).findFirst()
            : Optional.empty();
    second.ifPresent(deck::remove);
    return Stream.concat(Stream.of(first), second.stream()).map(this::aim).toList();
  }

  private Blow aim(Fault fault) {
    String depot = any(cluster.depots());
    return switch (fault.target) {
      case DEPOT_NODE -> at(fault, any(cluster.site(depot)));
      case TALLY -> at(fault, any(cluster.tallies()));
      case SITE -> new Blow(fault, depot, cluster.site(depot));
      case ALL_TALLIES -> new Blow(fault, "", cluster.tallies());
      case NETWORK -> new Blow(fault, "", List.of());
    };
  }

  private void episode(List<Blow> blows, String what) throws IOException, InterruptedException {
    for (Blow blow : blows) {
      // Half of the time, a disk goes back to a copy from an earlier episode.
      if (blow.fault.harm == Fault.Harm.OLD_DISK
          && (random.nextBoolean() || !processes.hasCopy(blow.victims.getFirst()))) {
        processes.copyDisk(blow.victims.getFirst());
        Thread.sleep(1_500);
      }
    }
    logbook.fault(what);
    ObjectNode network = FaultProxy.noFaults();
    for (Blow blow : blows) {
      strike(blow, network);
    }
    proxy.set(network);
    Thread.sleep(random.nextLong(500, 5_000));
    for (Blow blow : blows) {
      heal(blow);
    }
    proxy.set(FaultProxy.noFaults());
  }

  private void strike(Blow blow, ObjectNode network) throws IOException, InterruptedException {
    switch (blow.fault.harm) {
      case STORM -> network.setAll(FaultProxy.storm(random.nextInt()));
      case CUT -> network.withArrayProperty("cut").add(blow.name);
      case PAUSE -> blow.victims.forEach(Signal.STOP::send);
      case KILL, KILL_TWICE, OLD_DISK, EMPTY_DISK -> {
        for (Cluster.Node node : blow.victims) {
          processes.kill(node);
        }
      }
    }
  }

  private void heal(Blow blow) throws IOException, InterruptedException {
    for (Cluster.Node node : blow.victims) {
      switch (blow.fault.harm) {
        case STORM, CUT -> {}
        case PAUSE -> Signal.CONTINUE.send(node);
        case KILL -> processes.start(node);
        case KILL_TWICE -> {
          processes.start(node);
          Thread.sleep(random.nextLong(500));
          processes.kill(node);
          processes.start(node);
        }
        case OLD_DISK -> {
          processes.restoreDisk(node);
          processes.start(node);
        }
        case EMPTY_DISK -> {
          processes.emptyDisk(node);
          processes.start(node);
        }
      }
    }
  }

  private static Blow at(Fault fault, Cluster.Node node) {
    return new Blow(fault, node.name(), List.of(node));
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
