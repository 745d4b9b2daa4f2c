package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.function.BooleanSupplier;

/**
 * What a depot has promised, in its log, to demand before it admits a newcomer (I7). Either so many
 * {@code sponsors} carry the news, or so many {@code depots} carry it or have gone for good. The
 * newcomer joins above the closes of them all. Neither number ever falls. {@code
 * lab/models/join.pml} has the protocol.
 */
public record JoinQuorum(int sponsors, int depots) {
  /** It may admit a newcomer by itself. */
  public static final JoinQuorum NONE = new JoinQuorum(1, 1);

  /** Answers then pass ten silent depots. Each sponsor's seals carry the newcomer's name. */
  private static final int MOST_SPONSORS = 11;

  public JoinQuorum {
    if (sponsors < 1 || depots < sponsors) {
      throw new In.Malformed("not a quorum of depots");
    }
  }

  /**
   * The next promise, which mostly is this one.
   *
   * <p>With two open depots, either an answer or a join must wait for one that is silent. The join
   * does so only once some answers {@code wouldGain} by that.
   */
  public JoinQuorum next(Fleet fleet, BooleanSupplier wouldGain) {
    SiteCounts counts = SiteCounts.of(fleet);
    int joined = counts.joined();
    int open = counts.open();
    int wanted =
        open == 2 && sponsors == 1 && wouldGain.getAsBoolean()
            ? 2
            : Math.min(MOST_SPONSORS, (open + 1) / 2);
    boolean countsOnTheGone = sponsors > 1 && depots - (joined - open) < sponsors;
    return wanted > sponsors || countsOnTheGone
        ? new JoinQuorum(Math.max(sponsors, wanted), Math.max(depots, joined))
        : this;
  }

  public void write(Out out) {
    out.natural(sponsors).natural(depots);
  }

  public static JoinQuorum read(In in) {
    return new JoinQuorum(in.index(), in.index());
  }
}
