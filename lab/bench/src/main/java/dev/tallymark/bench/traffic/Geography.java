package dev.tallymark.bench.traffic;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Northgate's depots, regions and routes. {@code d000} is the hub. The last twentieth of the depots
 * are idle: they are on no route, and make up the region {@code islands}.
 */
public final class Geography {
  record Route(String name, List<String> stops) {}

  private static final int LEAST_DEPOTS_WITH_AN_IDLE_ONE = 6;

  private final List<String> depots;
  private final int active;
  private final List<Route> throughHub = new ArrayList<>();
  private final List<Route> direct = new ArrayList<>();

  /** Routes that scans name, but that no trailer drives. */
  private final List<Route> nominal = new ArrayList<>();

  Geography(Dice dice, int size, Hot hot) {
    depots = IntStream.range(0, size).mapToObj(i -> numbered("d", i)).toList();
    active = size < LEAST_DEPOTS_WITH_AN_IDLE_ONE ? size : size - Math.max(1, size / 20);
    if (hot == Hot.ROUTE) {
      nominal.add(new Route(Hot.ROUTE_NAME, depots.subList(0, active)));
    }
    for (int i = 0; i < active; i++) {
      throughHub.add(new Route(numbered("r", 2 * i), stops(dice.at("hub").at(i), true)));
      direct.add(new Route(numbered("r", 2 * i + 1), stops(dice.at("direct").at(i), false)));
    }
  }

  public List<String> depots() {
    return depots;
  }

  public String hub() {
    return depots.getFirst();
  }

  public List<String> idleDepots() {
    return depots.subList(active, depots.size());
  }

  /** The routes that trailers drive, the busiest first. */
  public List<String> routes() {
    return IntStream.range(0, 2 * active).mapToObj(i -> numbered("r", i)).toList();
  }

  public String regionOf(String depot) {
    int position = Integer.parseInt(depot.substring(1));
    int regions = (int) Math.round(Math.sqrt(active));
    return position >= active ? "islands" : numbered("region", position * regions / active);
  }

  /** The rows of {@code region} and {@code route_stop}. */
  public Map<String, List<List<String>>> statics() {
    var statics = new LinkedHashMap<String, List<List<String>>>();
    statics.put("region", depots.stream().map(depot -> List.of(depot, regionOf(depot))).toList());
    statics.put(
        "route_stop",
        Stream.of(throughHub, direct, nominal)
            .flatMap(List::stream)
            .flatMap(route -> route.stops().stream().map(stop -> List.of(route.name(), stop)))
            .distinct()
            .toList());
    return statics;
  }

  /** What is asked for; in a fleet so small that this is no skew, a quarter above the mean. */
  double hubShare(double asked) {
    return Math.max(asked, 1.25 / active);
  }

  /** The first routes are hot: a hundredth of them carry a twentieth of the trailers. */
  Route route(Dice dice, boolean viaHub) {
    return (viaHub ? throughHub : direct).get((int) (Math.pow(dice.fraction(), 1.5) * active));
  }

  private List<String> stops(Dice dice, boolean viaHub) {
    int length = (viaHub ? 3 : 2) + dice.at("length").below(3);
    int spokes = active - 1;
    var stops = new ArrayList<String>();
    int spoke = dice.at("origin").below(spokes);
    for (int i = 0; i < length; i++) {
      if (spokes == 0 || (viaHub && i == length / 2)) {
        stops.add(hub());
      } else {
        spoke = (spoke + 1 + dice.at(i).below(spokes - 1)) % spokes;
        stops.add(depots.get(1 + spoke));
      }
    }
    return List.copyOf(stops);
  }

  private static String numbered(String prefix, int number) {
    return String.format(Locale.ROOT, "%s%03d", prefix, number);
  }
}
