package dev.tallymark.oracle.random;

import java.util.List;
import java.util.stream.LongStream;

/** A domain, so small that joins match and bounds are met exactly. */
enum Sort {
  PARCEL("p", "symbol", List.of("a", "b", "c")),
  /** The last is in no roster. */
  DEPOT("d", "symbol", List.of("d000", "d001", "d002", "d000", "d001", "d002", "gone")),
  REGION("r", "symbol", List.of("north", "south")),
  SIGNER("s", "symbol", List.of(RandomCases.PRIVATE + "x", RandomCases.PRIVATE + "y")),
  NUMBER("n", "number", List.of(-1L, 0L, 1L, 2L, 3L)),
  TIME("t", "time", LongStream.rangeClosed(0, World.LAST).<Object>mapToObj(t -> t).toList()),
  FLOAT("f", "float", List.of(0.5, 1.0, 1.5));

  final String prefix;
  final String type;

  @SuppressWarnings("ImmutableEnumChecker")
  final List<Object> values;

  Sort(String prefix, String type, List<Object> values) {
    this.prefix = prefix;
    this.type = type;
    this.values = values;
  }

  Object value(Chance chance) {
    return chance.among(chance.extreme(25) ? Extremes.values(this) : values);
  }

  String constant(Chance chance) {
    if (this == FLOAT && chance.extreme(40)) {
      return Extremes.floatConstant(chance);
    }
    Object value = chance.among(chance.extreme(10) ? Extremes.values(this) : values);
    return value instanceof String ? "\"" + value + "\"" : value.toString();
  }
}
