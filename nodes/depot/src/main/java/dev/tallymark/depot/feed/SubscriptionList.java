package dev.tallymark.depot.feed;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;

/** Numbered subscriptions, each to another selector. It never changes. */
final class SubscriptionList {
  private final List<Subscription> all;
  private final Object2IntOpenHashMap<Selector> numbers;

  SubscriptionList(Collection<Subscription> subscriptions) {
    all = List.copyOf(subscriptions);
    numbers = new Object2IntOpenHashMap<>(all.size());
    numbers.defaultReturnValue(-1);
    all.forEach(one -> numbers.put(one.selector(), numbers.size()));
  }

  List<Subscription> all() {
    return all;
  }

  Selector selector(int number) {
    return all.get(number).selector();
  }

  /** Negative if it has none. */
  int numberOf(Selector selector) {
    return numbers.getInt(selector);
  }

  /** The numbers of those for which the results of the others will do. */
  BitSet servedBy(SubscriptionList others) {
    var served = new BitSet();
    for (Subscription other : others.all) {
      int number = numberOf(other.selector());
      if (number >= 0 && other.serves(all.get(number))) {
        served.set(number);
      }
    }
    return served;
  }
}
