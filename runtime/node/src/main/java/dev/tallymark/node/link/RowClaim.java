package dev.tallymark.node.link;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What a depot's seal claims of the arrangements that the flow ordered. Nearly always they are all
 * where the programs are, and then it takes two bytes (I6).
 *
 * @param elsewhere the arrangements that are not at the seal's usual reach, by id
 * @param backfilling those that are far behind the end of the log
 */
public record RowClaim(SortedMap<Long, Reach> elsewhere, List<Long> backfilling) {
  public static final RowClaim NONE = new RowClaim(Collections.emptySortedMap(), List.of());

  boolean fits(int streams) {
    return elsewhere.values().stream().allMatch(reach -> reach.fits(streams));
  }

  public void write(Out out) {
    out.list(backfilling, (id, o) -> o.natural(id)).flag(!elsewhere.isEmpty());
    if (!elsewhere.isEmpty()) {
      new Coverage(elsewhere.firstEntry().getValue(), elsewhere).write(out);
    }
  }

  public static RowClaim read(In in) {
    List<Long> backfilling = in.list(In::natural);
    return new RowClaim(in.flag() ? Coverage.read(in).exceptions() : new TreeMap<>(), backfilling);
  }
}
