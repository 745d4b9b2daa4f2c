package dev.tallymark.oracle;

import static java.util.Objects.requireNonNull;

import dev.tallymark.oracle.change.ChangeJudge.Reading;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/**
 * Draws a carrier's week: scans, one of {@link EverydayShapes}, and the edits and uploads of an
 * ordinary day. A millisecond stands for an hour.
 */
final class EverydayChanges {
  static final String SCHEMA =
      """
      .stream scan(parcel: symbol blinded, depot: symbol owner, at: time clock, status: symbol, due: time)
      .static promise(parcel: symbol, ordered: time, by: time, service: symbol)
      .static cut_off(depot: symbol, day: time, hour: number)
      .static calendar(depot: symbol, day: time, hours: number)
      .static patience(depot: symbol, hours: number)
      .static width(depot: symbol, hours: number)
      .static holiday(depot: symbol, day: time)
      .static region(depot: symbol, name: symbol)
      .static cancelled(parcel: symbol)
      .static counts(status: symbol)
      """;
  static final List<String> DEPOTS = List.of("d0", "d1", "d2");
  static final long LONGEST_PATIENCE = 36;
  private static final int PARCELS = 24;
  private static final long HORIZON = 260;
  private static final Pattern PART = Pattern.compile("\\$[A-Z]");

  private final SplittableRandom random;
  private final EverydayShapes.Shape shape;
  private final Map<String, List<String>> options = new LinkedHashMap<>();
  private final Map<String, String> chosen = new HashMap<>();
  private final Map<String, Long> pickups = new LinkedHashMap<>();
  private final Map<String, Long> dues = new LinkedHashMap<>();
  private boolean hasFarDeadlines;
  private String toAdd = "";
  private String added = "";

  private EverydayChanges(long seed, List<EverydayShapes.Shape> shapes) {
    random = new SplittableRandom(seed);
    shape = shapes.get((int) (seed % shapes.size()));
    options.put("text", shape.texts());
    options.put("$W", List.of("12", "24", "36"));
    options.put("$G", List.of("0", "6", "24"));
    options.put("$D", List.of("24", "48"));
    options.put("$P", List.of("4", "12"));
    options.put("$S", List.of("\"new\"", "\"mid\""));
    options.put("late", List.of("", "", "", "\n.late scan 6ms"));
    options.forEach((part, all) -> chosen.put(part, any(all)));
  }

  static ChangeChain of(long seed) {
    return of(seed, EverydayShapes.ALL);
  }

  static ChangeChain of(long seed, List<EverydayShapes.Shape> shapes) {
    return new EverydayChanges(seed, shapes).chain();
  }

  /** Facts outlast every wait that a text bounds, but not those for a parcel's own deadline. */
  static ChangeChain whileFactsExpire(long seed) {
    ChangeChain chain = of(seed);
    boolean waitsForDays =
        chain.steps().getFirst().version().program().matches("(?s).*[tx] \\+ (48|72).*");
    return chain.keepingFactsFor((waitsForDays ? 200 : 72) + seed % 13);
  }

  /** A third of the parcels are due long after their facts have expired. */
  static ChangeChain withFarDeadlines(long seed) {
    var changes = new EverydayChanges(seed, EverydayShapes.UNTIL_DUE);
    changes.hasFarDeadlines = true;
    return changes.chain().keepingFactsFor(45 + seed % 13);
  }

  /** The first edit also adds an output. */
  static ChangeChain withAnAddedOutput(long seed) {
    var changes = new EverydayChanges(seed, EverydayShapes.ALL);
    changes.toAdd =
        EverydayShapes.writtenOut(
            " .decl b(p: symbol, t: time) .output b b(p, t) :- ANY, NO_SCAN[t + $W].");
    return changes.chain();
  }

  private ChangeChain chain() {
    List<Event> history = history();
    var version = new Case(SCHEMA, foundingTables(), DEPOTS, text(), 0, history);
    Reading reading = shape.reading();
    ChangeChain chain = ChangeChain.of(shape.name(), reading, version);
    for (long at : ChangeChain.times(random, 80, 150)) {
      String text = version.program();
      List<String> read =
          version.statics().keySet().stream().filter(name -> text.contains(name + "(")).toList();
      if (!read.isEmpty() && random.nextInt(5) < 3) {
        var tables = new LinkedHashMap<>(version.statics());
        tables.compute(any(read), (name, rows) -> upload(name, requireNonNull(rows), at));
        version = version.withStatics(tables);
      } else {
        version = version.withProgram(random.nextInt(20) == 0 ? text + " // edited" : edited());
      }
      chain = chain.then(version, at, random);
    }
    return chain;
  }

  private String edited() {
    added = toAdd;
    String before = text();
    while (text().equals(before)) {
      String part = any(List.copyOf(options.keySet()));
      chosen.put(part, any(requireNonNull(options.get(part))));
    }
    return text();
  }

  private String text() {
    String rules = filledIn(requireNonNull(chosen.get("text")));
    return EverydayShapes.declarationsOf(rules) + rules + filledIn(added) + chosen.get("late");
  }

  private String filledIn(String text) {
    return PART.matcher(text).replaceAll(part -> chosen.get(part.group()));
  }

  private List<Event> history() {
    var history = new ArrayList<Event>();
    for (int i = 0; i < PARCELS; i++) {
      String parcel = "p" + i;
      long at = 2 + 7L * i + random.nextLong(7);
      long due = (at + random.nextLong(15, 50)) / 6 * 6;
      if (hasFarDeadlines && random.nextInt(3) == 0) {
        due += 6 * random.nextLong(8, 25);
        if (random.nextInt(3) == 0) {
          history.add(scan(parcel, due + random.nextLong(-30, 30), "done", due));
        }
      }
      pickups.put(parcel, at);
      dues.put(parcel, due);
      history.add(scan(parcel, at, "new", due));
      for (int stops = random.nextInt(3); stops > 0; stops--) {
        history.add(scan(parcel, at + random.nextLong(1, 40), "mid", due));
      }
      if (random.nextInt(5) < 3) {
        history.add(scan(parcel, at + random.nextLong(5, 70), "done", due));
      }
      if (random.nextInt(7) == 0 && shape != EverydayShapes.COUNT_FOR_EACH_PARCEL) {
        history.add(scan(parcel, at + random.nextLong(10, 40), "new", due + 24));
      }
    }
    for (String depot : DEPOTS) {
      history.add(new Event.Close("scan", depot, HORIZON));
      history.add(new Event.Close("scan_late", depot, HORIZON));
    }
    return history;
  }

  private Fact scan(String parcel, long at, String status, long due) {
    String depot = any(DEPOTS);
    long recorded = at + random.nextLong(1, 9);
    return random.nextInt(7) == 0
        ? new Fact("scan_late", depot, recorded, List.of(parcel, depot, at, status, due, recorded))
        : new Fact("scan", depot, at, List.of(parcel, depot, at, status, due));
  }

  private Map<String, List<List<Object>>> foundingTables() {
    var tables = new LinkedHashMap<String, List<List<Object>>>();
    add(tables, "cancelled", "none");
    add(tables, "counts", "new");
    add(tables, "holiday", "d0", 480L);
    pickups.forEach(
        (parcel, at) -> {
          if (random.nextInt(5) > 0) {
            String service = any(List.of("slow", "slow", "fast"));
            add(tables, "promise", parcel, at - 2, dueOf(parcel), service);
          }
          if (random.nextInt(5) == 0) {
            add(tables, "cancelled", parcel);
          }
        });
    for (String depot : DEPOTS) {
      for (long day : LongStream.range(0, 10).map(day -> 24 * day).toArray()) {
        add(tables, "cut_off", depot, day, 8 + 5L * DEPOTS.indexOf(depot));
        add(tables, "calendar", depot, day, any(List.of(24L, 24L, 72L)));
      }
      add(tables, "patience", depot, any(List.of(12L, 24L, 36L)));
      add(tables, "width", depot, any(List.of(12L, 24L)));
      add(tables, "holiday", depot, 24 * random.nextLong(7));
      add(tables, "region", depot, depot.equals("d2") ? "south" : "north");
    }
    return tables;
  }

  private static void add(Map<String, List<List<Object>>> tables, String name, Object... row) {
    tables.computeIfAbsent(name, _ -> new ArrayList<>()).add(List.of(row));
  }

  /** One upload in three also drops the rows that have been past for two days. */
  private List<List<Object>> upload(String table, List<List<Object>> old, long at) {
    long keptFrom = random.nextInt(3) == 0 ? at - 48 : Event.NEVER;
    long today = at / 24 * 24;
    String depot = any(DEPOTS);
    var rows = new ArrayList<>(old);
    Predicate<List<Object>> isThere = row -> row.getFirst().equals(depot);
    switch (table) {
      case "promise" -> revisePromises(rows, at, keptFrom);
      case "cancelled" -> {
        rows.removeIf(row -> dues.getOrDefault(row.getFirst(), at) <= keptFrom);
        dues.keySet().stream()
            .filter(parcel -> dueOf(parcel) > at && random.nextInt(3) == 0)
            .forEach(parcel -> rows.add(List.of(parcel)));
      }
      case "cut_off" -> {
        long since = any(List.of(0L, today));
        long hour = random.nextLong(5, 23);
        revise(rows, isThere.and(row -> number(row, 1) >= since), _ -> hour);
        rows.removeIf(row -> number(row, 1) + 24 <= keptFrom);
      }
      case "calendar" -> {
        // A holiday puts off the deadlines of yesterday's and today's pickups.
        revise(rows, isThere.and(row -> List.of(today - 24, today).contains(row.get(1))), _ -> 72L);
        rows.removeIf(row -> number(row, 1) + 24 + number(row, 2) <= keptFrom);
      }
      case "holiday" -> {
        rows.removeIf(row -> number(row, 1) + 24 <= keptFrom);
        rows.add(List.of(depot, today + any(List.of(0, 24))));
      }
      case "region" ->
          revise(rows, _ -> random.nextInt(5) < 3, _ -> any(List.of("north", "south", "west")));
      case "counts" -> {
        rows.clear();
        any(List.of(List.of("new"), List.of("mid"), List.of("new", "mid")))
            .forEach(status -> rows.add(List.of(status)));
      }
      default -> {
        List<Long> hours = table.equals("width") ? List.of(12L, 24L) : List.of(12L, 24L, 36L);
        revise(rows, _ -> random.nextInt(5) < 3, _ -> any(hours));
      }
    }
    return List.copyOf(new LinkedHashSet<>(rows));
  }

  /** Orders are cancelled, put off, brought forward and listed late. */
  private void revisePromises(List<List<Object>> rows, long at, long keptFrom) {
    List<Object> listed = rows.stream().map(List::getFirst).toList();
    rows.removeIf(row -> number(row, 2) > at && random.nextInt(7) == 0);
    rows.replaceAll(
        row -> {
          long by = number(row, 2);
          long moved = Math.max(number(row, 1) + 1, by + any(List.of(0, 0, 0, 30, -30)));
          return List.of(row.get(0), row.get(1), by > at ? moved : by, row.get(3));
        });
    dues.forEach(
        (parcel, due) -> {
          if (!listed.contains(parcel) && due > at - 12 && random.nextInt(5) < 2) {
            rows.add(List.of(parcel, due - 30, due, "slow"));
          }
        });
    rows.removeIf(row -> number(row, 2) <= keptFrom);
  }

  /** Gives some rows another last column. */
  private static void revise(
      List<List<Object>> rows, Predicate<List<Object>> which, UnaryOperator<Object> value) {
    rows.replaceAll(
        row -> {
          var revised = new ArrayList<>(row);
          if (which.test(row)) {
            revised.set(row.size() - 1, value.apply(row.getLast()));
          }
          return List.copyOf(revised);
        });
  }

  private long dueOf(String parcel) {
    return requireNonNull(dues.get(parcel));
  }

  private static long number(List<Object> row, int column) {
    return (Long) row.get(column);
  }

  private <T> T any(List<T> all) {
    return all.get(random.nextInt(all.size()));
  }
}
