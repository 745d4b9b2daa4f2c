package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.Optional;

/**
 * Rare events in a site's life.
 *
 * @param restoredBefore its log was last restored in an earlier epoch than this. 0 if it never was
 * @param addedIn the version of the catalog that added it. 0 for a founder, or if formats 8 did
 * @param vouchers until it has joined. They are stored under a tag of their own
 * @param deadlines so are these
 */
public record SiteHistory(
    Optional<JoinOffer> offer,
    Optional<EndedFacts> ended,
    long restoredBefore,
    long addedIn,
    Optional<PairOrigin> pairOrigin,
    Vouchers vouchers,
    SiteDeadlines deadlines) {
  static final SiteHistory NONE = beginningIn(0);

  static SiteHistory beginningIn(long version) {
    return new SiteHistory(
        Optional.empty(),
        Optional.empty(),
        0,
        version,
        Optional.empty(),
        Vouchers.NONE,
        SiteDeadlines.NONE);
  }

  SiteHistory withPairOrigin(Optional<PairOrigin> origin) {
    return new SiteHistory(offer, ended, restoredBefore, addedIn, origin, vouchers, deadlines);
  }

  SiteHistory with(JoinOffer made) {
    return new SiteHistory(
        Optional.of(made), ended, restoredBefore, addedIn, pairOrigin, vouchers, deadlines);
  }

  SiteHistory with(Vouchers all) {
    return new SiteHistory(offer, ended, restoredBefore, addedIn, pairOrigin, all, deadlines);
  }

  SiteHistory with(SiteDeadlines all) {
    return new SiteHistory(offer, ended, restoredBefore, addedIn, pairOrigin, vouchers, all);
  }

  SiteHistory withoutOffer() {
    return new SiteHistory(
        Optional.empty(), ended, restoredBefore, addedIn, pairOrigin, vouchers, deadlines);
  }

  /** Reports may come in any order, and the first about some streams is the most exact. */
  SiteHistory with(EndedFacts told) {
    return knowsEndOf(told.streams())
        ? this
        : new SiteHistory(
            offer, Optional.of(told), restoredBefore, addedIn, pairOrigin, vouchers, deadlines);
  }

  SiteHistory restoredIn(long epoch) {
    return new SiteHistory(
        offer,
        ended,
        Math.max(restoredBefore, epoch + 1),
        addedIn,
        pairOrigin,
        vouchers,
        deadlines);
  }

  public boolean knowsEndOf(List<Integer> streams) {
    return ended.map(EndedFacts::streams).orElse(List.of()).containsAll(streams);
  }

  void write(Out out) {
    out.flag(offer.isPresent());
    offer.ifPresent(it -> it.write(out));
    out.flag(ended.isPresent());
    ended.ifPresent(it -> it.write(out));
    out.natural(restoredBefore).natural(addedIn);
    pairOrigin.ifPresent(it -> it.write(out));
  }

  static SiteHistory read(In in) {
    return new SiteHistory(
        in.flag() ? Optional.of(JoinOffer.read(in)) : Optional.empty(),
        in.flag() ? Optional.of(EndedFacts.read(in)) : Optional.empty(),
        in.natural(),
        // Formats 8 end here.
        in.hasMore() ? in.natural() : 0,
        in.hasMore() ? Optional.of(PairOrigin.read(in)) : Optional.empty(),
        Vouchers.NONE,
        SiteDeadlines.NONE);
  }
}
