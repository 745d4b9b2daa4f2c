package dev.tallymark.analyzer.privacy;

import java.util.ArrayList;

/**
 * What rules can learn of blinded values from which rows they select, with no value disclosed.
 *
 * @param constants how many they match such values with
 * @param openValues whether they match them with a table, or with a column that is not blinded
 * @param takesApart whether they use one other than whole, which is enough to spell it out
 */
public record BlindedTests(long constants, boolean openValues, boolean takesApart) {
  public static final BlindedTests NONE = new BlindedTests(0, false, false);

  public BlindedTests plus(BlindedTests more) {
    return new BlindedTests(
        constants + more.constants, openValues || more.openValues, takesApart || more.takesApart);
  }

  /** The most that they can learn, in words. Empty if that is nothing. */
  public String canLearn() {
    if (takesApart) {
      return "any blinded value that the rules read";
    }
    var known = new ArrayList<String>();
    if (constants > 0) {
      known.add(constants == 1 ? "1 constant" : "one of " + constants + " constants");
    }
    if (openValues) {
      known.add("a value of a table or an open column");
    }
    return known.isEmpty() ? "" : "each blinded value that equals " + String.join(", or ", known);
  }
}
