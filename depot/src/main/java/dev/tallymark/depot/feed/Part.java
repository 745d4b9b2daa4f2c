package dev.tallymark.depot.feed;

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

  /** Works towards the end of the log for a while, and says whether there is more to do. */
  boolean work();

  List<DepotClaim.Holding> holding();

  Optional<String> suspended();
}
