package dev.tallymark.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Three weeks of parcels around Christmas, with weekends, bags, trailers, late uploads and voided
 * scans. It decides what happens to each parcel, so it knows the alerts without evaluating a rule.
 */
final class CarrierWeeks {
  private static final long HOUR = 3_600_000;
  private static final long FIRST = Instant.parse("2026-12-14T00:00:00Z").toEpochMilli();

  private record Depot(String name, ZoneId zone, Set<String> holidays) {
    boolean works(long at) {
      LocalDate day = LocalDate.ofInstant(Instant.ofEpochMilli(at), zone);
      return day.getDayOfWeek().compareTo(DayOfWeek.FRIDAY) <= 0
          && !holidays.contains(day.toString());
    }

    /** The start of the working hour that is so many after the hour of this time. */
    long workingHour(long after, int hours) {
      long hour = after - after % HOUR;
      for (int left = hours; left > 0; left -= works(hour) ? 1 : 0) {
        hour += HOUR;
      }
      return hour;
    }

    long deadline(long seen) {
      return workingHour(seen, 24) + HOUR;
    }
  }

  private record Sighting(Depot depot, long at) {}

  private static final List<Depot> DEPOTS =
      List.of(
          new Depot("leeds", ZoneId.of("Europe/London"), Set.of("2026-12-25", "2026-12-28")),
          new Depot("perth", ZoneId.of("Europe/London"), Set.of("2027-01-01", "2027-01-04")),
          new Depot("essen", ZoneId.of("Europe/Berlin"), Set.of("2026-12-24", "2026-12-25")));

  final List<String> lost = new ArrayList<>();
  final List<String> found = new ArrayList<>();
  private final Map<String, List<String>> facts = new TreeMap<>();
  private final Random random;

  CarrierWeeks(long seed, int parcels) {
    random = new Random(seed);
    for (String stream : List.of("scan", "packed", "voided")) {
      facts.put(stream, new ArrayList<>());
      facts.put(stream + "_late", new ArrayList<>());
    }
    facts.put("deadline", new ArrayList<>());
    for (Depot depot : DEPOTS) {
      for (long hour = FIRST; hour < FIRST + 60 * 24 * HOUR; hour += HOUR) {
        add("deadline", depot.name, hour, depot.deadline(hour));
      }
    }
    for (int i = 0; i < parcels; i++) {
      journey("P" + i);
    }
  }

  void writeFacts(Path folder) throws IOException {
    for (var relation : facts.entrySet()) {
      Files.write(folder.resolve(relation.getKey() + ".facts"), relation.getValue());
    }
  }

  private void journey(String parcel) {
    var seen = scan(parcel, anyDepot(), FIRST + random.nextLong(21 * 24 * HOUR), "pickup");
    for (int leg = random.nextInt(4); leg >= 0; leg--) {
      Sighting own = seen;
      if (random.nextBoolean()) {
        seen = ride(parcel, parcel + "/" + leg, seen);
      }
      if (random.nextInt(40) == 0) {
        vanish(parcel, own, seen);
        return;
      }
      seen = scan(parcel, anyDepot(), inTime(seen), leg == 0 ? "delivered" : "arrive");
    }
  }

  /** It is bagged and loaded, and from then on only the trailer is scanned. */
  private Sighting ride(String parcel, String ride, Sighting own) {
    long out = inTime(own);
    long bagged = own.at + random.nextLong(out - own.at);
    upload("packed", bagged, parcel, "bag " + ride, own.depot.name, bagged);
    long loaded = bagged + random.nextLong(out - bagged);
    upload("packed", loaded, "bag " + ride, "trailer " + ride, own.depot.name, loaded);
    Sighting left = scan("trailer " + ride, own.depot, out, "trailer_out");
    return random.nextBoolean()
        ? left
        : scan("trailer " + ride, anyDepot(), inTime(left), "trailer_in");
  }

  private void vanish(String parcel, Sighting own, Sighting last) {
    long due = Math.max(own.depot.deadline(own.at), last.depot.deadline(last.at));
    lost.add(row(parcel, last.depot.name, last.at, due));
    if (random.nextInt(3) == 0) {
      Sighting mistake = scan(parcel, anyDepot(), inTime(last), "delivered");
      long voided = mistake.at + random.nextLong(4 * HOUR);
      upload("voided", voided, parcel, mistake.at, mistake.depot.name, voided);
    }
    if (random.nextBoolean()) {
      Sighting again = scan(parcel, anyDepot(), due + 1 + random.nextLong(240 * HOUR), "delivered");
      found.add(row(parcel, last.at, again.depot.name, again.at));
    }
  }

  /** Some moment in the next 24 working hours of the depot that last saw it. */
  private long inTime(Sighting last) {
    return last.depot.workingHour(last.at, 1 + random.nextInt(24)) + random.nextLong(HOUR);
  }

  private Depot anyDepot() {
    return DEPOTS.get(random.nextInt(DEPOTS.size()));
  }

  private Sighting scan(String label, Depot depot, long at, String status) {
    upload("scan", at, label, depot.name, at, status);
    return new Sighting(depot, at);
  }

  private void upload(String stream, long at, Object... values) {
    if (random.nextInt(10) == 0) {
      add(stream + "_late", row(values), at + 1 + random.nextLong(6 * HOUR));
    } else {
      add(stream, values);
    }
  }

  private void add(String relation, Object... values) {
    facts.computeIfAbsent(relation, _ -> new ArrayList<>()).add(row(values));
  }

  private static String row(Object... values) {
    return Stream.of(values).map(String::valueOf).collect(Collectors.joining("\t"));
  }
}
