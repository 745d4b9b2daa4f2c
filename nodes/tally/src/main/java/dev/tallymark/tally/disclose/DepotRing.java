package dev.tallymark.tally.disclose;

import dev.tallymark.node.Clock;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Site;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the depots to ask. Every asker walks the same ring from the same place, so both twins of
 * every shard ask the same two, and those count a value once however often it is asked for. A depot
 * that has been silent is passed over until it answers a probe. One that is much nearer than both
 * takes the place of the second.
 */
final class DepotRing {
  static final int DEPOTS_ASKED = 2;

  private static final long PROBE_MILLIS = 1_000;
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private record Silence(long since, long probedAt) {}

  private final Clock clock;
  private final Consumer<String> probe;
  private final NearDepots near;

  /** By owner. It is filled with the ring. */
  private final Map<String, String> depots = new HashMap<>();

  /** The nodes that have not replied since they were first asked. */
  private final Map<String, Silence> silences = new HashMap<>();

  private SortedMap<String, Site> sites = Collections.emptySortedMap();
  private @Nullable List<String> owners;

  DepotRing(Clock clock, Consumer<String> probe) {
    this.clock = clock;
    this.probe = probe;
    near = new NearDepots(clock);
  }

  @SuppressWarnings("ReferenceEquality") // The catalog keeps the map while no site changes.
  void follow(Fleet fleet) {
    if (sites != fleet.sites()) {
      sites = fleet.sites();
      owners = null;
    }
  }

  /**
   * The owners of up to two depots. If all are silent or avoided, it is still some two.
   *
   * @param patienceMillis how long a node may take to reply
   */
  List<String> choose(int place, Set<String> avoided, long patienceMillis) {
    var chosen = new ArrayList<String>();
    var others = new ArrayList<String>();
    for (int step = 0; step < owners().size() && chosen.size() < DEPOTS_ASKED; step++) {
      String node = at(place, step);
      if (probeIfSilent(node, patienceMillis)) {
        others.add(node);
      } else if (avoided.contains(node)) {
        others.addFirst(node);
      } else {
        chosen.add(node);
      }
    }
    if (chosen.size() == DEPOTS_ASKED) {
      near.muchNearerThan(chosen.stream().map(depots::get).toList())
          .flatMap(depot -> Stream.ofNullable(sites.get(depot)))
          .map(Site::owner)
          .filter(node -> depots.containsKey(node) && !avoided.contains(node))
          .filter(node -> !probeIfSilent(node, patienceMillis))
          .findFirst()
          .ifPresent(node -> chosen.set(DEPOTS_ASKED - 1, node));
    }
    return chosen.isEmpty() ? others.stream().limit(DEPOTS_ASKED).toList() : chosen;
  }

  /** A request has been served after this long. */
  void served(long roundTripMillis) {
    if (owners().size() > DEPOTS_ASKED && near.beginsSurveyAfter(roundTripMillis)) {
      owners().forEach(probe);
    }
  }

  void answeredProbe(String node) {
    if (depots.get(node) instanceof String depot) {
      near.answeredProbe(depot);
    }
  }

  /** Probes the first depots from a place, so that one round trip tells which of them are up. */
  void survey(int place, int count) {
    for (int step = 0; step < Math.min(count, owners().size()); step++) {
      probeIfDue(at(place, step));
    }
  }

  void asked(String node) {
    silences.putIfAbsent(node, new Silence(clock.steadyMillis(), clock.steadyMillis()));
  }

  void heard(String node) {
    silences.remove(node);
  }

  private boolean probeIfSilent(String node, long patienceMillis) {
    boolean silent =
        silences.get(node) instanceof Silence silence
            && clock.steadyMillis() - silence.since >= patienceMillis;
    if (silent) {
      probeIfDue(node);
    }
    return silent;
  }

  private void probeIfDue(String node) {
    long now = clock.steadyMillis();
    Silence silence = silences.get(node);
    if (silence == null || now - silence.probedAt >= PROBE_MILLIS) {
      silences.put(node, new Silence(silence == null ? now : silence.since, now));
      probe.accept(node);
    }
  }

  private String at(int place, int step) {
    return owners().get(Math.floorMod((long) place + step, owners().size()));
  }

  /** Shuffled, since depots with neighbouring names tend to fail together. */
  private List<String> owners() {
    if (owners == null) {
      List<Site> ring =
          sites.values().stream()
              .filter(site -> !site.isWrittenOff() && site.joinedAt().isPresent())
              .sorted(Comparator.comparingLong(site -> site.depot().hashCode() * GOLDEN_RATIO))
              .toList();
      depots.clear();
      ring.forEach(site -> depots.put(site.owner(), site.depot()));
      owners = ring.stream().map(Site::owner).toList();
    }
    return owners;
  }
}
