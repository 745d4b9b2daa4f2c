package dev.tallymark.depot.feed;

import dev.tallymark.node.Leash;
import dev.tallymark.node.link.DepotClaim;
import java.util.List;
import java.util.Optional;

/**
 * The depot's part of one plan. What it derives from a prefix of the log is a set that the prefix
 * alone decides, so a position in the log means the same at every member, after any restart.
 */
sealed interface Part permits StatelessPart, StatefulPart {

  /** What is first derived at this position. Empty if that is not known yet, or never will be. */
  Optional<Derivation> at(long position);

  /** Works for a while. If there is more to do, it asks its berth to wake it again. */
  void work();

  List<DepotClaim.Holding> holding();

  long undefinedResults();

  Leash leash();
}
