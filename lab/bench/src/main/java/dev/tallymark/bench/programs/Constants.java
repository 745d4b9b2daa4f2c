package dev.tallymark.bench.programs;

import static java.util.Objects.requireNonNull;

import dev.tallymark.bench.traffic.Geography;
import dev.tallymark.bench.traffic.Profile;
import dev.tallymark.bench.traffic.Traffic;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/** Fills a shape's blanks. Analysts crowd round the busy depots and routes, and round numbers. */
final class Constants {
  private static final Pattern BLANK = Pattern.compile("\\$\\{([a-z]+)(\\d?)(?::([^}]+))?}");
  private static final Pattern DURATION = Pattern.compile("(\\d+)([smhd])");
  private static final List<String> STATUSES =
      List.of("arrive", "delivered", "depart", "pickup", "out");

  /** The parcels that are asked about set off in the traffic's first days. */
  private static final long PARCELS_WITHIN = Duration.ofHours(60).toMillis();

  private final Traffic traffic;
  private final List<String> depots;
  private final List<String> regions;
  private final List<String> routes;

  Constants(Traffic traffic, int depotsNamed) {
    this.traffic = traffic;
    Profile own = traffic.profile();
    Geography geography =
        depotsNamed > own.depots()
            ? new Traffic(Profile.of(own.seed(), depotsNamed, own.factsPerHour())).geography()
            : traffic.geography();
    depots = geography.depots();
    regions = depots.stream().map(geography::regionOf).distinct().toList();
    routes = geography.routes();
  }

  /** A value for each blank, as it is written in Datalog. */
  Map<String, String> draw(Shape shape, RandomGenerator random) {
    var values = new LinkedHashMap<String, String>();
    BLANK
        .matcher(shape.source())
        .results()
        .forEach(
            blank ->
                values.computeIfAbsent(
                    blank.group(1) + blank.group(2),
                    _ ->
                        blank.group(3) == null
                            ? '"' + symbol(blank.group(1), random) + '"'
                            : choice(blank.group(3), random)));
    return Collections.unmodifiableMap(values);
  }

  static String inDatalog(String template, Map<String, String> values) {
    return BLANK
        .matcher(template)
        .replaceAll(blank -> requireNonNull(values.get(blank.group(1) + blank.group(2))));
  }

  static String inSql(String template, Map<String, String> values) {
    var literals = new HashMap<String, String>();
    values.forEach((name, value) -> literals.put(name, sqlLiteral(value)));
    return inDatalog(template, literals);
  }

  /** A duration is in milliseconds. */
  static long number(String value) {
    return DURATION.matcher(value).matches()
        ? Duration.parse((value.endsWith("d") ? "P" : "PT") + value).toMillis()
        : Long.parseLong(value);
  }

  private static String sqlLiteral(String value) {
    return value.startsWith("\"") ? value.replace('"', '\'') : number(value) + "::BIGINT";
  }

  private String symbol(String kind, RandomGenerator random) {
    return switch (kind) {
      case "depot" -> skewed(depots, random);
      case "region" -> skewed(regions, random);
      case "route" -> skewed(routes, random);
      case "status" -> skewed(STATUSES, random);
      case "parcel" ->
          traffic.barcode("NG", traffic.profile().start() + random.nextLong(PARCELS_WITHIN));
      case "trailer" ->
          traffic.barcode("TR", traffic.profile().start() + random.nextLong(PARCELS_WITHIN));
      case "signer" -> traffic.signer(random.nextLong());
      default -> throw new IllegalArgumentException("a shape has the unknown blank " + kind);
    };
  }

  private static String choice(String choices, RandomGenerator random) {
    String[] ends = choices.split("\\.\\.", -1);
    return ends.length == 2
        ? Integer.toString(random.nextInt(Integer.parseInt(ends[0]), Integer.parseInt(ends[1]) + 1))
        : skewed(List.of(choices.split("\\|", -1)), random);
  }

  /** The first hundredth is chosen a tenth of the time, and the first quarter half of the time. */
  private static String skewed(List<String> values, RandomGenerator random) {
    double fraction = random.nextDouble();
    return values.get((int) (fraction * fraction * values.size()));
  }
}
