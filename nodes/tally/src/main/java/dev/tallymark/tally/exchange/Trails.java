package dev.tallymark.tally.exchange;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Map;
import java.util.TreeMap;

/** A receiver's trail in each shard's outboxes. */
public final class Trails {
  private final Map<Integer, Trail> byShard = new TreeMap<>();

  Trail of(int shard) {
    return byShard.computeIfAbsent(shard, _ -> new Trail());
  }

  void addAll(Trails others) {
    others.byShard.forEach((shard, trail) -> trail.places().forEach(of(shard)::add));
  }

  public Out write(Out out) {
    return out.list(byShard.entrySet(), (one, o) -> one.getValue().write(o.natural(one.getKey())));
  }

  public static Trails read(In in) {
    var trails = new Trails();
    for (int left = in.index(); left > 0; left--) {
      trails.byShard.put(in.index(), Trail.read(in));
    }
    return trails;
  }
}
