package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.TaggedFields;
import java.util.Collections;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Who has said above which time a newcomer must join (I7).
 *
 * @param depots those whose logs carry its news, with their greatest close before that
 * @param tallies they speak for the sites that are written off
 */
public record Vouchers(SortedMap<String, Long> depots, SortedMap<String, OfLostSites> tallies) {
  public static final Vouchers NONE =
      new Vouchers(Collections.emptySortedMap(), Collections.emptySortedMap());

  private static final int DEPOTS_TAG = 1;
  private static final int TALLIES_TAG = 2;

  /** What a tally node had heard of them, once it no longer heard any of so many {@code sites}. */
  public record OfLostSites(int sites, HeardCloses closes) {
    public void write(Out out) {
      closes.write(out.natural(sites));
    }

    public static OfLostSites read(In in) {
      return new OfLostSites(in.index(), HeardCloses.read(in));
    }
  }

  Vouchers withDepot(String depot, long at) {
    var more = new TreeMap<>(depots);
    more.merge(depot, at, Math::max);
    return new Vouchers(Collections.unmodifiableSortedMap(more), tallies);
  }

  Vouchers withTally(String node, OfLostSites heard) {
    var more = new TreeMap<>(tallies);
    more.merge(
        node, heard, (a, b) -> new OfLostSites(Math.max(a.sites, b.sites), a.closes.and(b.closes)));
    return new Vouchers(depots, Collections.unmodifiableSortedMap(more));
  }

  /** Whether the node has spoken for all the sites that are written off by now. */
  public boolean haveHeardFrom(String tally, Fleet fleet) {
    return tallies.get(tally) instanceof OfLostSites heard
        && heard.sites == WrittenOffSites.of(fleet).sites().size();
  }

  /** Any tally node may have given an answer that no other has, so this needs them all. */
  public Optional<HeardCloses> ofLostSites(Fleet fleet) {
    return fleet.tallies().stream().allMatch(node -> haveHeardFrom(node, fleet))
        ? tallies.values().stream().map(OfLostSites::closes).reduce(HeardCloses::and)
        : Optional.empty();
  }

  void write(Out out) {
    new TaggedFields()
        .put(
            DEPOTS_TAG,
            depots.entrySet(),
            (all, field) ->
                field.list(all, (one, o) -> o.text(one.getKey()).signed(one.getValue())))
        .put(
            TALLIES_TAG,
            tallies.entrySet(),
            (all, field) -> field.list(all, (one, o) -> one.getValue().write(o.text(one.getKey()))))
        .write(out);
  }

  static Vouchers read(In in) {
    TaggedFields fields = TaggedFields.read(in);
    return new Vouchers(
        fields.get(DEPOTS_TAG, field -> field.byName(In::signed)).orElse(NONE.depots),
        fields.get(TALLIES_TAG, field -> field.byName(OfLostSites::read)).orElse(NONE.tallies));
  }
}
