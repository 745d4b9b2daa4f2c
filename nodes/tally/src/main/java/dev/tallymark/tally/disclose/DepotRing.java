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
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the two nodes to ask. They are the pair of the office, unless that is known to be far, or
 * else of a depot that is much nearer than others. So no far line carries a request or a value.
 *
 * <p>With no such site, every asker walks the same ring of owners from the same place. So both
 * twins of every shard ask the same two, and those count a value once however often it is asked
 * for. A node that has been silent is passed over until it answers a probe.
 */
final class DepotRing {
  static final int DEPOTS_ASKED = 2;

  private static final long PROBE_MILLIS = 1_000;
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private record Silence(long since, long probedAt) {}

  private final Clock clock;
  private final Consumer<String> probe;
  private final NearDepots near;

  /** By owner and by replica. It is filled with the ring. */
  private final Map<String, String> depots = new HashMap<>();

  /** The nodes that have not replied since they were first asked. */
  private final Map<String, Silence> silences = new HashMap<>();

  private SortedMap<String, Site> sites = Collections.emptySortedMap();
  private @Nullable List<String> owners;
  private Optional<String> office = Optional.empty();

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
   * Up to two nodes. If all are silent or avoided, it is still some two.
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
    List<String> best =
        Stream.concat(nearPair(chosen, avoided, patienceMillis).stream(), chosen.stream())
            .distinct()
            .limit(DEPOTS_ASKED)
            .toList();
    return best.isEmpty() ? others.stream().limit(DEPOTS_ASKED).toList() : best;
  }

  /** Whether these, which it has chosen, are all of one site. */
  boolean shareALine(List<String> nodes) {
    return nodes.stream().map(depots::get).distinct().count() <= 1;
  }

  /** Those members of the nearest site that can be asked. */
  private List<String> nearPair(List<String> usual, Set<String> avoided, long patienceMillis) {
    Stream<String> nearer =
        usual.size() == DEPOTS_ASKED
            ? near.muchNearerThan(usual.stream().map(depots::get).toList())
            : Stream.empty();
    return Stream.concat(office.filter(name -> !near.isKnownToBeFar(name)).stream(), nearer)
        .flatMap(depot -> Stream.ofNullable(sites.get(depot)))
        .map(
            site ->
                Stream.of(site.owner(), site.replica())
                    .filter(node -> depots.containsKey(node) && !avoided.contains(node))
                    .filter(node -> !probeIfSilent(node, patienceMillis))
                    .toList())
        .filter(members -> !members.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  /** The node has served a request after this long. */
  void served(String node, long roundTripMillis) {
    if (owners().size() > DEPOTS_ASKED || office.isPresent()) {
      near.served(depots.getOrDefault(node, node), roundTripMillis);
      if (near.beginsSurveyAfter(roundTripMillis)) {
        owners().forEach(probe);
      }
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
      ring.forEach(site -> depots.put(site.replica(), site.depot()));
      office = ring.stream().filter(Site::isOffice).map(Site::depot).findFirst();
      owners = ring.stream().map(Site::owner).toList();
    }
    return owners;
  }
}
