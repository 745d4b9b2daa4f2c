package dev.tallymark.tally.copy;

import dev.tallymark.node.fleet.SurvivingCloses;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Comparator;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What a checkpoint has of the sites that are being written off.
 *
 * @param round of the write-off that it was fenced for; 0 if there has been none
 * @param token drawn at the fence. Checkpoints with one token have the same tuples from those
 *     sites.
 * @param lastWon the newest round in which this state, or one that it descends from, was chosen
 * @param entries of those sites' logs that it has, added up over its programs
 */
public record FencedState(
    long round,
    long token,
    long lastWon,
    long entries,
    SortedMap<String, SurvivingCloses> survived) {
  public static final FencedState NONE = new FencedState(0, 0, 0, 0, new TreeMap<>());

  /**
   * The greatest is chosen. Answers have been given from an earlier winner, so that comes first.
   */
  public static final Comparator<FencedState> MERIT =
      Comparator.comparingLong(FencedState::lastWon)
          .thenComparingLong(FencedState::entries)
          .thenComparingLong(FencedState::token);

  public FencedState won() {
    return new FencedState(round, token, round, entries, survived);
  }

  public void write(Out out) {
    SurvivingCloses.writeAll(
        survived, out.natural(round).fixed(token).natural(lastWon).natural(entries));
  }

  /** What was stored before there were write-offs ends here. */
  public static FencedState read(In in) {
    return in.hasMore()
        ? new FencedState(
            in.natural(), in.fixed(), in.natural(), in.natural(), SurvivingCloses.readAll(in))
        : NONE;
  }
}
