package dev.tallymark.analyzer.share;

import dev.tallymark.language.core.Term;
import java.util.List;

/**
 * Which rows of some received tables a stage can do without: a semi-join. If the engine is handed
 * just the rows that match one of their table's ways, every other table gets the same tuples.
 */
public record Filter(List<Way> ways) {
  public static final Filter NONE = new Filter(List.of());

  public record Place(String relation, int column) {}

  /**
   * A row matches if its value in a column is one of the constants, or is held in one of the
   * places. Only received tuples bring a new value to a place, so its key is known on arrival.
   *
   * @param weight of the heaviest table that is not filtered and has one of the places
   */
  public record Way(Place key, List<Place> places, List<Term> constants, long weight) {}
}
