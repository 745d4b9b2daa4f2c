package dev.tallymark.node.estimate;

import java.util.List;

/**
 * How many rows a relation or a rule's body gains in a day of event time.
 *
 * @param likely the best guess
 * @param least what can be counted on. It is 0 after any test that could let nothing through.
 * @param depotShare the part that arises at the busiest depot
 */
record RowRate(double likely, double least, double depotShare, List<Spread> columns) {
  enum Kind {
    /** A time that moves on with the facts. */
    TIME,
    /** Such as a parcel: most facts have a value of their own. */
    IDENTITY,
    /** Such as a status: the same values come again and again. */
    CATEGORY
  }

  /** How many values a column or a variable takes in a day. */
  record Spread(Kind kind, double distinct) {
    static final Spread ONE = new Spread(Kind.CATEGORY, 1);
  }

  /** The rows of two rules of one relation. */
  RowRate plus(RowRate other) {
    RowRate larger = likely >= other.likely ? this : other;
    return new RowRate(
        likely + other.likely, Math.max(least, other.least), larger.depotShare, larger.columns);
  }

  /** Whether the same rows come again each day, so that keeping them for ever costs no more. */
  boolean isBounded() {
    return columns.stream().allMatch(column -> column.kind == Kind.CATEGORY);
  }
}
