package dev.tallymark.oracle.random;

import static dev.tallymark.oracle.random.Sort.DEPOT;
import static dev.tallymark.oracle.random.Sort.NUMBER;
import static dev.tallymark.oracle.random.Sort.PARCEL;
import static dev.tallymark.oracle.random.Sort.REGION;
import static dev.tallymark.oracle.random.Sort.SIGNER;
import static dev.tallymark.oracle.random.Sort.TIME;

import dev.tallymark.oracle.Fact;
import dev.tallymark.oracle.random.Shape.Kind;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The schema that all random cases share, and random data for it. */
final class World {
  /** Clocks usually run from 0 to here, in milliseconds. */
  static final int LAST = 15;

  static final List<String> DEPOTS = List.of("d000", "d001", "d002");

  static final Shape SCAN =
      new Shape(
          "scan",
          Kind.STREAM,
          List.of("parcel", "depot", "at", "due", "weight", "signer"),
          List.of(PARCEL, DEPOT, TIME, TIME, NUMBER, SIGNER),
          2);
  static final Shape MOVE =
      new Shape(
          "move",
          Kind.STREAM,
          List.of("parcel", "depot", "next", "at"),
          List.of(PARCEL, DEPOT, DEPOT, TIME),
          3);
  static final Shape PACK =
      new Shape(
          "pack",
          Kind.STREAM,
          List.of("at", "item", "container", "depot"),
          List.of(TIME, PARCEL, PARCEL, DEPOT),
          0);
  static final Shape REGIONS =
      new Shape("region", Kind.STATIC, List.of("depot", "name"), List.of(DEPOT, REGION), -1);
  static final Shape LIMITS =
      new Shape("quota", Kind.STATIC, List.of("parcel", "most"), List.of(PARCEL, NUMBER), -1);

  static final List<Shape> STREAMS = List.of(SCAN, MOVE, PACK);
  static final List<Shape> STATICS = List.of(REGIONS, LIMITS);
  static final List<Shape> ALL_STREAMS =
      STREAMS.stream().flatMap(stream -> Stream.of(stream, stream.late())).toList();

  static final String SCHEMA =
      Stream.concat(STREAMS.stream(), STATICS.stream())
          .map(shape -> shape.declaration() + "\n")
          .collect(Collectors.joining());

  private World() {}

  /** A depot may be in two regions or in none, and a region may name a depot that is gone. */
  static Map<String, List<List<Object>>> statics(Chance chance) {
    var statics = new LinkedHashMap<String, List<List<Object>>>();
    for (Shape shape : STATICS) {
      statics.put(
          shape.name(),
          Stream.generate(() -> List.copyOf(row(chance, shape)))
              .limit(chance.between(2, 5))
              .distinct()
              .toList());
    }
    return statics;
  }

  static Fact fact(Chance chance, Shape stream, String depot, long clock) {
    List<Object> row = row(chance, stream);
    int due = stream.columns().indexOf("due");
    if (due >= 0 && !chance.extreme(30)) {
      row.set(due, clock + chance.between(-3, 4));
    }
    for (int i = 0; clock > 2 * LAST && i < row.size(); i++) {
      if (stream.sorts().get(i) == PARCEL && chance.percent(80)) {
        // Parcels come and go, so that symbols are forgotten and their numbers used again.
        long serial = clock / 5 + chance.between(0, 2);
        row.set(
            i, String.format(Locale.ROOT, serial % 2 == 0 ? "NG%014d" : "parcel no. %d", serial));
      }
    }
    row.set(stream.home(), depot);
    row.set(stream.anchor(), clock);
    return new Fact(stream.name(), depot, clock, List.copyOf(row));
  }

  private static List<Object> row(Chance chance, Shape shape) {
    var row = new ArrayList<Object>();
    shape.sorts().forEach(sort -> row.add(sort.value(chance)));
    return row;
  }
}
