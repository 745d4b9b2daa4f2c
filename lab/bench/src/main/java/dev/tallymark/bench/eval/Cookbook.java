package dev.tallymark.bench.eval;

import static dev.tallymark.bench.eval.Workload.HOUR;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;

/** The questions of the manual's cookbook, and facts for them. */
final class Cookbook {
  private static final Pattern RECIPE =
      Pattern.compile("## (.*?)\n.*?```datalog\n(.*?)```\\s*```sql\n(.*?)```", Pattern.DOTALL);

  /** Two weeks from here hold the end of a month, and the night in which clocks go back. */
  private static final long FIRST = Instant.parse("2026-10-20T00:00:00Z").toEpochMilli();

  record Recipe(String title, String program, String sql) {
    @Override
    public String toString() {
      return title;
    }
  }

  private Cookbook() {}

  static List<Recipe> recipes(Path home) throws IOException {
    return RECIPE
        .matcher(Files.readString(home.resolve("docs/cookbook.md")))
        .results()
        .map(match -> new Recipe(match.group(1), match.group(2), match.group(3)))
        .toList();
  }

  /**
   * The rows of each relation, by its name.
   *
   * @param hours over which the parcels are shipped
   * @param busyOneIn one in so many parcels have one number, customer and route, or none if it is 0
   */
  static Map<String, List<List<Object>>> traffic(int parcels, int hours, int busyOneIn) {
    var random = new SplittableRandom(1);
    var tables = new LinkedHashMap<String, List<List<Object>>>();
    BiConsumer<String, List<Object>> add =
        (table, row) -> tables.computeIfAbsent(table, _ -> new ArrayList<>()).add(row);
    for (int depot = 0; depot < 6; depot++) {
      add.accept("region", List.of("d" + depot, depot < 2 ? "north" : "south"));
    }
    int customers = Math.ceilDiv(parcels, 75);
    for (int change = 0; change < (busyOneIn == 1 ? parcels : 3 * customers); change++) {
      add.accept(
          "account",
          List.of(
              "c" + (busyOneIn > 0 && change % busyOneIn == 0 ? 0 : random.nextInt(customers)),
              "tier" + random.nextInt(3),
              "d0",
              FIRST + random.nextLong(hours * HOUR)));
    }
    for (int parcel = 0; parcel < parcels; parcel++) {
      boolean isBusy = busyOneIn > 0 && parcel % busyOneIn == 0;
      String id = isBusy ? "P0" : "P" + parcel;
      String route =
          isBusy
              ? "city-0"
              : (parcel % 3 == 0 ? "city-" : "coast-") + random.nextInt(Math.ceilDiv(parcels, 167));
      String depot = "d" + random.nextInt(6);
      long at = FIRST + random.nextLong(hours * HOUR);
      long due = at + random.nextLong(20 * HOUR);
      String customer = "c" + (isBusy ? 0 : random.nextInt(customers));
      String price = BigDecimal.valueOf(random.nextInt(9000), 2).toString();
      add.accept("shipment", List.of(id, customer, price, depot, at));
      for (String status :
          List.of(
              "pickup", "depart", "arrive", "depart", "arrive", "depart", "arrive", "delivered")) {
        depot = status.equals("arrive") ? "d" + random.nextInt(6) : depot;
        add.accept("scan", List.of(id, depot, at, route, status, due));
        if (random.nextInt(20) == 0) {
          add.accept("voided", List.of(id, at, depot, at + random.nextLong(2 * HOUR)));
        }
        at += 1 + random.nextLong(4 * HOUR);
      }
    }
    return tables;
  }
}
