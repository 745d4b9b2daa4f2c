package dev.tallymark.tally;

import dev.tallymark.node.Host;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.tally.copy.Holdings;
import dev.tallymark.tally.copy.Note;
import dev.tallymark.tally.copy.Search;
import java.util.List;

/**
 * Lets one twin at a time go back to a kept checkpoint. Until it has caught up, only the other has
 * what a site had sent that is destroyed meanwhile.
 *
 * <p>A twin first claims the turn, which its offers show, and then asks. It has the turn if the
 * other has saved as much as it has, and makes no claim. If both claim, the later name gives way.
 */
final class TurnToGoBack {
  private final Host host;
  private final List<Long> programs;
  private final Holdings own;
  private final Search search;
  private boolean claims = true;

  /** {@code own} is what the twin's present checkpoint has. */
  TurnToGoBack(Host host, LaneShard shard, List<Long> programs, Holdings own) {
    this.host = host;
    this.programs = programs;
    this.own = own;
    search = new Search(host, shard);
  }

  /** Those for whose sake it would go back. */
  List<Long> programs() {
    return programs;
  }

  boolean isClaimed() {
    return claims;
  }

  void ask(List<String> twins) {
    search.ask(twins);
  }

  /** Says whether the turn has come. */
  boolean heard(String from, Note.Offer offer) {
    if (!search.heard(from, offer)) {
      return false;
    }
    if (offer.summary().length == 0 || !Holdings.decode(offer.summary()).isAsFarAs(own)) {
      claims &= !offer.goesBack(); // the twin that is behind has less to forget
      return false;
    }
    if (offer.goesBack()) {
      claims &= host.name().compareTo(from) < 0;
      return false;
    }
    if (claims) {
      return true;
    }
    claims = true;
    search.restart();
    return false;
  }
}
