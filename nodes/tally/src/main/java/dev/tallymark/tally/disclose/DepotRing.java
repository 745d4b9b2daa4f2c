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
import org.jspecify.annotations.Nullable;

/**
 * Chooses the depots to ask. Every asker walks the same ring from the same place, so both twins of
 * every shard ask the same two, and those count a value once however often it is asked for. A depot
 * that has been silent is passed over until it answers a probe.
 */
final class DepotRing {
  static final int DEPOTS_ASKED = 2;

  private static final long PROBE_MILLIS = 1_000;
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private record Silence(long since, long probedAt) {}

  private final Clock clock;
  private final Consumer<String> probe;

  /** The nodes that have not replied since they were first asked. */
  private final Map<String, Silence> silences = new HashMap<>();

  private SortedMap<String, Site> sites = Collections.emptySortedMap();
  private @Nullable List<String> owners;

  DepotRing(Clock clock, Consumer<String> probe) {
    this.clock = clock;
    this.probe = probe;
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
      if (isSilent(node, patienceMillis)) {
        probeIfDue(node);
        others.add(node);
      } else if (avoided.contains(node)) {
        others.addFirst(node);
      } else {
        chosen.add(node);
      }
    }
    return chosen.isEmpty() ? others.stream().limit(DEPOTS_ASKED).toList() : chosen;
  }

  /** Probes the first depots from a place, so that one round trip tells which of them are up. */
  void survey(int place, int depots) {
    for (int step = 0; step < Math.min(depots, owners().size()); step++) {
      probeIfDue(at(place, step));
    }
  }

  void asked(String node) {
    silences.putIfAbsent(node, new Silence(clock.steadyMillis(), clock.steadyMillis()));
  }

  void heard(String node) {
    silences.remove(node);
  }

  private boolean isSilent(String node, long patienceMillis) {
    return silences.get(node) instanceof Silence silence
        && clock.steadyMillis() - silence.since >= patienceMillis;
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
      owners =
          sites.values().stream()
              .filter(site -> !site.isWrittenOff() && site.joinedAt().isPresent())
              .sorted(Comparator.comparingLong(site -> site.depot().hashCode() * GOLDEN_RATIO))
              .map(Site::owner)
              .toList();
    }
    return owners;
  }
}
