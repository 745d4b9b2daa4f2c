package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.Optional;

/**
 * Rare events in a site's life.
 *
 * @param restoredBefore its log was last restored in an earlier epoch than this. 0 if it never was
 */
public record SiteHistory(
    Optional<JoinOffer> offer, Optional<EndedFacts> ended, long restoredBefore) {
  static final SiteHistory NONE = new SiteHistory(Optional.empty(), Optional.empty(), 0);

  SiteHistory with(JoinOffer made) {
    return new SiteHistory(Optional.of(made), ended, restoredBefore);
  }

  SiteHistory withoutOffer() {
    return new SiteHistory(Optional.empty(), ended, restoredBefore);
  }

  /** Reports may come in any order, and the first about some streams is the most exact. */
  SiteHistory with(EndedFacts told) {
    return knowsEndOf(told.streams())
        ? this
        : new SiteHistory(offer, Optional.of(told), restoredBefore);
  }

  SiteHistory restoredIn(long epoch) {
    return new SiteHistory(offer, ended, Math.max(restoredBefore, epoch + 1));
  }

  public boolean knowsEndOf(List<Integer> streams) {
    return ended.map(EndedFacts::streams).orElse(List.of()).containsAll(streams);
  }

  void write(Out out) {
    out.flag(offer.isPresent());
    offer.ifPresent(it -> it.write(out));
    out.flag(ended.isPresent());
    ended.ifPresent(it -> it.write(out));
    out.natural(restoredBefore);
  }

  static SiteHistory read(In in) {
    return new SiteHistory(
        in.flag() ? Optional.of(JoinOffer.read(in)) : Optional.empty(),
        in.flag() ? Optional.of(EndedFacts.read(in)) : Optional.empty(),
        in.natural());
  }
}
