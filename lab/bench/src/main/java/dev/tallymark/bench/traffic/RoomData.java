package dev.tallymark.bench.traffic;

import static dev.tallymark.bench.traffic.Journey.DAY;
import static dev.tallymark.bench.traffic.Journey.MINUTE;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What the complete alert reads beside Northgate's facts. It all follows from those and from the
 * profile, so the other programs get the same traffic with it as without.
 */
public final class RoomData {
  private static final int CUSTOMERS_FOR_EACH_DEPOT = 2_000;
  private static final int UNKNOWN_ONE_IN = 100;
  private static final int VOID_ONE_IN = 500;

  /** The traffic has no weekends, so each depot has holidays of its own. */
  private static final int SHUT_ONE_DAY_IN = 14;

  private static final List<String> LEVELS = List.of("express", "standard", "economy");
  private static final List<String> ZONES = List.of("+00:00", "+01:00", "+02:00", "-05:00");

  private final Traffic traffic;
  private final Profile profile;

  public RoomData(Traffic traffic) {
    this.traffic = traffic;
    profile = traffic.profile();
  }

  /** A booking for each pickup, a few voids, and the containers' scans as a stream of their own. */
  static void addTo(List<Fact> facts, Profile profile) {
    for (int i = facts.size() - 1; i >= 0; i--) {
      if (!(facts.get(i) instanceof Fact.Scan scan)) {
        continue;
      }
      Dice dice = new Dice(scan.parcel().hashCode());
      if (scan.parcel().startsWith("CG") || scan.parcel().startsWith("TR")) {
        facts.add(new Fact.Moved(scan.parcel(), scan.depot(), scan.at()));
      } else if (scan.status().equals("pickup")) {
        String customer = "C" + dice.at("customer").below(customers(profile));
        facts.add(new Fact.Booked(scan.parcel(), scan.depot(), scan.at(), customer));
      } else if (dice.at(scan.at()).below(VOID_ONE_IN) == 0) {
        facts.add(new Fact.Voided(scan.parcel(), scan.at(), scan.depot(), scan.at()));
      }
    }
  }

  /** The static table of depots and their zones. */
  public List<List<String>> zones() {
    List<String> depots = traffic.geography().depots();
    return IntStream.range(0, depots.size())
        .mapToObj(i -> List.of(depots.get(i), ZONES.get(i % ZONES.size())))
        .toList();
  }

  /** Customers and their levels. */
  public Stream<List<Object>> accounts() {
    return IntStream.range(0, customers(profile))
        .filter(number -> number % UNKNOWN_ONE_IN != 0)
        .mapToObj(number -> List.of("C" + number, LEVELS.get(number % LEVELS.size())));
  }

  /** The first parcel of a journey for each minute of two weeks. */
  public Stream<List<Object>> cancelled() {
    return LongStream.range(0, 14 * DAY / MINUTE)
        .mapToObj(minute -> traffic.barcode("NG", profile.start() - 7 * DAY + minute * MINUTE))
        .distinct()
        .map(List::of);
  }

  /** Each depot's days of a year, with how many days a parcel may lie that was seen then. */
  public Stream<List<Object>> calendar() {
    long first = Math.floorDiv(profile.start(), DAY) - 1;
    var rows = new ArrayList<List<Object>>();
    for (String depot : traffic.geography().depots()) {
      Dice dice = new Dice(profile.seed()).at("holidays").at(depot);
      for (long day = first; day < first + 366; day++) {
        long days = 0;
        for (int open = 0; open < 2; days++) {
          open += dice.at(day + days).below(SHUT_ONE_DAY_IN) == 0 ? 0 : 1;
        }
        rows.add(List.of(depot + " " + LocalDate.ofEpochDay(day), days - 1));
      }
    }
    return rows.stream();
  }

  private static int customers(Profile profile) {
    return profile.depots() * CUSTOMERS_FOR_EACH_DEPOT;
  }
}
