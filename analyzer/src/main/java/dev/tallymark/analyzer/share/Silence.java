package dev.tallymark.analyzer.share;

import dev.tallymark.language.core.Type;
import java.util.List;

/**
 * A negation that asks only whether a key stayed silent for a while after a candidate's time, as
 * {@code missing} does. The first witness after a candidate settles that for every length of time,
 * so programs with one pattern can keep their candidates together.
 *
 * @param millis a witness refutes a candidate up to this long after it
 * @param stream of both. A candidate is decided when every depot has closed it that far.
 * @param onlyUse whether the stage has no other use for the witnesses
 */
public record Silence(
    String candidates,
    String witnesses,
    Pattern pattern,
    long millis,
    String stream,
    boolean onlyUse) {

  /**
   * What does not depend on the program. Both times are their facts' clocks, and so their stamps.
   *
   * @param columns for each column of a witness, the candidate's that it must equal, or -1
   * @param after a witness refutes a candidate from this long after it, which is not 0
   * @param alsoWitness if candidates are witnesses too, where they have each of a witness's columns
   */
  public record Pattern(
      List<Type> candidateTypes,
      int candidateTime,
      List<Type> witnessTypes,
      int witnessTime,
      List<Integer> columns,
      long after,
      List<Integer> alsoWitness) {}

  /** Longer windows are not recognised, so that no sum with an ordinary time wraps around. */
  public static final long LONGEST = 1L << 50;

  /** The table that takes the candidates which are known to have passed. */
  public String survivors() {
    return candidates + "/survivors";
  }
}
