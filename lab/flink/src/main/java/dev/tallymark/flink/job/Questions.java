package dev.tallymark.flink.job;

import static java.util.Objects.requireNonNull;

import dev.tallymark.bench.programs.Program;
import dev.tallymark.bench.traffic.Geography;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.flink.streaming.api.datastream.DataStream;

/**
 * The analysts' shapes as Flink dataflows, all model-written. These are the shapes that read only
 * scans and need no self-join. The others were not written, though Flink could express most.
 */
public final class Questions {
  public static final List<String> SHAPES =
      List.of(
          "track_parcel",
          "watch_list",
          "late_at_depot",
          "trailers_at_depot",
          "late_on_route",
          "route_activity",
          "at_risk",
          "region_behind",
          "any_trailer_late",
          "busy_depot",
          "route_in_trouble",
          "any_route_in_trouble",
          "depot_volume",
          "route_volume",
          "late_by_region",
          "missing_from_depot",
          "missing_on_route",
          "missing_in_region",
          "parcel_stalled",
          "any_trailer_silent");

  private static final long HOUR = 3_600_000;
  private static final int DEPART = Entries.STATUSES.indexOf("depart");

  private Questions() {}

  static Supplier<DataStream<String>> ask(Program program, Geography geography, Blocks flow) {
    // The functions may hold only plain values. A constant that the shape lacks is never used.
    int depot = numberOf(program, "depot");
    int route = numberOf(program, "route");
    int status = statusOf(program);
    long parcel = parcelOf(program, "parcel");
    long parcel2 = parcelOf(program, "parcel2");
    long parcel3 = parcelOf(program, "parcel3");
    long unit = Barcodes.pack(program.symbol("unit").orElse("NG") + "0") >>> Barcodes.SERIAL_BITS;
    long window = program.number("window").orElse(1);
    long grace = program.number("grace").orElse(0);
    long margin = program.number("margin").orElse(0);
    long quiet = program.number("quiet").orElse(0);
    long hours = program.number("hours").orElse(0) * HOUR;
    int least = (int) program.number("least").orElse(0);
    String[] depots = geography.depots().toArray(String[]::new);
    String[] regions = geography.depots().stream().map(geography::regionOf).toArray(String[]::new);
    String[] routes = geography.routes().toArray(String[]::new);
    var inRegion = new BitSet();
    IntStream.range(0, depots.length)
        .filter(i -> program.symbol("region").equals(Optional.of(regions[i])))
        .forEach(inRegion::set);
    var stops = new BitSet();
    requireNonNull(geography.statics().get("route_stop")).stream()
        .filter(row -> program.symbol("route").equals(Optional.of(row.getFirst())))
        .forEach(row -> stops.set(Integer.parseInt(row.getLast().substring(1))));
    Scan.Test here = s -> s.depot() == depot && s.status() == status;
    Scan.Test moving = s -> s.status() != Entries.DELIVERED;
    Scan.Test isUnit = s -> s.parcel() >>> Barcodes.SERIAL_BITS == unit;
    Scan.To<String> sighting = s -> s.barcode() + " " + depots[s.depot()] + " " + s.at();
    Scan.To<String> depotAndWindow = s -> depots[s.depot()] + " " + s.bucket(window);
    return switch (program.shape().name()) {
      case "track_parcel" ->
          flow.distinct(
              s -> s.parcel() == parcel,
              s -> depots[s.depot()] + " " + Entries.STATUSES.get(s.status()) + " " + s.at());
      case "watch_list" ->
          flow.distinct(
              s ->
                  s.status() == status
                      && (s.parcel() == parcel || s.parcel() == parcel2 || s.parcel() == parcel3),
              s -> s.barcode() + " " + depots[s.depot()]);
      case "late_at_depot" ->
          flow.distinct(
              s -> here.test(s) && s.at() > s.due() + grace, s -> s.barcode() + " " + s.at());
      case "trailers_at_depot" ->
          flow.distinct(
              s -> here.test(s) && isUnit.test(s),
              s -> s.barcode() + " " + routes[s.route()] + " " + s.at());
      case "late_on_route" ->
          flow.distinct(
              s -> s.route() == route && s.status() == status && s.at() > s.due() + grace,
              s -> s.barcode() + " " + s.due());
      case "route_activity" ->
          flow.distinct(s -> s.route() == route && s.status() == status, depotAndWindow);
      case "at_risk" ->
          flow.distinct(
              s ->
                  s.route() == route
                      && moving.test(s)
                      && s.at() <= s.due()
                      && s.due() - s.at() < margin,
              s -> depots[s.depot()] + " " + s.due());
      case "region_behind" ->
          flow.distinct(s -> inRegion.get(s.depot()) && s.at() > s.due() + grace, depotAndWindow);
      case "any_trailer_late" ->
          flow.distinct(
              s -> isUnit.test(s) && s.at() > s.due() + hours,
              s -> s.barcode() + " " + routes[s.route()] + " " + depots[s.depot()]);
      case "busy_depot" -> flow.atLeast(here, s -> Long.toString(s.bucket(window)), least);
      case "route_in_trouble" ->
          flow.atLeast(
              s -> s.route() == route && s.at() > s.due() - margin,
              s -> Long.toString(s.bucket(window)),
              least);
      case "any_route_in_trouble" ->
          flow.atLeast(
              s -> s.at() > s.due() + grace,
              s -> routes[s.route()] + " " + s.bucket(window),
              least);
      case "depot_volume" -> flow.count(here, _ -> "", window);
      case "route_volume" ->
          flow.count(
              s -> s.route() == route && s.status() == status && stops.get(s.depot()),
              s -> depots[s.depot()] + " ",
              window);
      case "late_by_region" ->
          flow.count(s -> s.at() > s.due() + grace, s -> regions[s.depot()] + " ", window);
      case "missing_from_depot" ->
          flow.silentAnywhere(here, s -> s.barcode() + " " + s.at(), quiet);
      case "missing_on_route" ->
          flow.silentAnywhere(s -> s.route() == route && moving.test(s), sighting, quiet);
      case "missing_in_region" ->
          flow.silentAnywhere(
              s -> inRegion.get(s.depot()) && s.status() == status, sighting, quiet);
      case "parcel_stalled" ->
          flow.silent(
              s -> s.parcel() == parcel, moving, s -> depots[s.depot()] + " " + s.at(), quiet);
      case "any_trailer_silent" ->
          flow.silent(
              isUnit,
              s -> s.status() == DEPART,
              s -> s.barcode() + " " + routes[s.route()] + " " + s.at(),
              hours);
      default -> throw new IllegalArgumentException("there is no Flink job for " + program.name());
    };
  }

  private static int numberOf(Program program, String blank) {
    return program.symbol(blank).map(name -> Integer.parseInt(name.substring(1))).orElse(-1);
  }

  private static long parcelOf(Program program, String blank) {
    return program.symbol(blank).map(Barcodes::pack).orElse(0L);
  }

  private static int statusOf(Program program) {
    return Stream.of("status", "step", "move")
        .flatMap(blank -> program.symbol(blank).stream())
        .mapToInt(Entries.STATUSES::indexOf)
        .findFirst()
        .orElse(-1);
  }
}
