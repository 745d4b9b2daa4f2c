package dev.tallymark.bench.run;

import dev.tallymark.bench.traffic.RoomData;
import dev.tallymark.bench.traffic.Traffic;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/** What a fleet needs to run the complete alert: more streams, a table, and an office's rows. */
public final class Room {
  /** The name of that program in a run. */
  public static final String ALERT = "alert";

  private static final long BEGINNING = -(1L << 53);
  private static final int BATCH = 10_000;

  /** {@code columns} are all but its clock. */
  private record Reference(
      String name, List<String> columns, Function<RoomData, Stream<List<Object>>> rows) {}

  private static final List<Reference> REFERENCES =
      List.of(
          new Reference("account", List.of("customer", "level"), RoomData::accounts),
          new Reference("cancelled", List.of("parcel"), RoomData::cancelled),
          new Reference("calendar", List.of("day", "days"), RoomData::calendar));

  private final RoomData data;

  public Room(Settings settings) {
    data = new RoomData(new Traffic(settings.profile()));
  }

  static Path program(Path home) {
    return home.resolve("examples/carrier/room/alert.dl");
  }

  /** Writes its table, and as {@code schema.dl} the given schema with what it lacks. */
  public Path writeSchemaAndTable(Path directory, String schema) throws IOException {
    Files.write(directory.resolve("zone.facts"), data.zones().stream().map(Room::line).toList());
    return Files.writeString(
        directory.resolve("schema.dl"), schema + Workload.resource("room-schema.dl").orElseThrow());
  }

  /** Every row holds from the beginning of time, so a later run can send them all again. */
  void load(Http http, Cluster cluster, boolean wallClock) {
    List<Cluster.Node> office = cluster.site("office");
    if (office.isEmpty()) {
      throw new IllegalArgumentException("the program `alert` needs a fleet with --office");
    }
    for (Reference reference : REFERENCES) {
      String path = "/v1/facts/" + reference.name + "?time_unit=ms";
      reference
          .rows
          .apply(data)
          .map(row -> json(reference, row))
          .gather(Gatherers.windowFixed(BATCH))
          .forEach(
              batch -> http.insist(HttpMethod.POST, office, path, String.join("\n", batch)).join());
    }
    String streams =
        JsonMapper.shared().writeValueAsString(REFERENCES.stream().map(Reference::name).toList());
    long through = wallClock ? BEGINNING : 10 * 365 * 86_400_000L;
    String close = "{\"through\":" + through + ",\"streams\":" + streams + "}";
    http.insist(HttpMethod.POST, office, "/v1/close?time_unit=ms", close).join();
    if (wallClock) {
      http.insist(HttpMethod.PUT, office, Gateway.CLOCK, Gateway.WALL).join();
    }
  }

  void record(Ledger ledger) {
    data.zones().forEach(row -> ledger.add("zone", line(row) + "\n"));
    for (Reference reference : REFERENCES) {
      reference.rows.apply(data).forEach(row -> ledger.add(reference.name, line(row) + "\n"));
    }
  }

  private static String json(Reference reference, List<Object> row) {
    var fields = new LinkedHashMap<String, Object>(Map.of("at", BEGINNING));
    for (int column = 0; column < row.size(); column++) {
      fields.put(reference.columns.get(column), row.get(column));
    }
    return JsonMapper.shared().writeValueAsString(fields);
  }

  private static String line(List<?> row) {
    return row.stream().map(String::valueOf).collect(Collectors.joining("\t"));
  }
}
