package dev.tallymark.node;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Collection;

/**
 * The operator's word that a node may begin a log, the catalog's or a depot's, on empty disks. The
 * disks cannot say so themselves, since lost ones are just as empty as new ones.
 */
public enum Permit {
  NONE,
  /** The command that set this node up took it for part of a new fleet or depot. */
  FOUNDING,
  /** The operator knows that every disk was lost, and wants to go on. */
  LOSS_ACCEPTED,
  /** A site's node was moved here, perhaps before the site had begun. Only the catalog can tell. */
  MOVED,
  /** The same as {@link #LOSS_ACCEPTED}, for an office whose log the catalog still knows. */
  REFERENCES_LOST;

  /** The command that gives {@link #LOSS_ACCEPTED}. A node that waits for it names it. */
  public static final String COMMAND = "accept-loss";

  /** What a node says of that command, if it waits for {@link #REFERENCES_LOST}. */
  public static final String GIVES_UP_REFERENCES = "to give up the references' rows";

  /** A machine that replaces a lost one is set up just as a founder is, so all must be founders. */
  public static boolean allowsBeginning(Permit own, Collection<Permit> others) {
    return own == LOSS_ACCEPTED
        || others.contains(LOSS_ACCEPTED)
        || (own == FOUNDING && others.stream().allMatch(other -> other == FOUNDING));
  }

  /** What the two members of a site may do together. */
  public Permit and(Permit partners) {
    if (this == LOSS_ACCEPTED || partners == LOSS_ACCEPTED) {
      return LOSS_ACCEPTED;
    }
    if (this == NONE || partners == NONE) {
      return NONE;
    }
    return this == MOVED ? MOVED : partners;
  }

  public void write(Out out) {
    out.octet(
        switch (this) {
          case NONE -> 0;
          case FOUNDING -> 1;
          case LOSS_ACCEPTED -> 2;
          case MOVED -> 3;
          case REFERENCES_LOST -> 4;
        });
  }

  public static Permit read(In in) {
    return switch (in.octet()) {
      case 0 -> NONE;
      case 1 -> FOUNDING;
      case 2 -> LOSS_ACCEPTED;
      case 3 -> MOVED;
      case 4 -> REFERENCES_LOST;
      default -> throw new In.Malformed("not a permit");
    };
  }
}
