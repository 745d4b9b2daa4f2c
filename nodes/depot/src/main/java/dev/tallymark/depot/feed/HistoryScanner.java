package dev.tallymark.depot.feed;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.log.FactBatch;
import dev.tallymark.engine.Extractor;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import dev.tallymark.node.Host;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** One history worker's view of the fact that it is at, and what it evaluates selectors with. */
final class HistoryScanner {
  /** An extractor keeps the constants of every lens that it ever made, so it is replaced. */
  private static final int MAX_COPIES = 10_000;

  private static final int INDEXES_KEPT = 8;

  /** Those of all the workers. For any thread, and each worker asks only for its own. */
  static final class Pool {
    private final Works lane;
    private final Map<Integer, HistoryScanner> byWorker = new ConcurrentHashMap<>();

    Pool(Works lane) {
      this.lane = lane;
    }

    HistoryScanner of(int worker, Host host, CommittedLog log) {
      return byWorker.compute(
          worker,
          (_, known) ->
              known != null && known.copies.size() < MAX_COPIES
                  ? known
                  : new HistoryScanner(lane.onThread(host, log)));
    }
  }

  private final Works works;
  private final Extractor extractor;
  private final OutgoingFact fact;

  /** By the lane's own extract, which is only a name here. */
  private final Map<SharedExtract, SharedExtract> copies = new IdentityHashMap<>();

  private final LinkedHashMap<SubscriptionList, GuardIndex<Integer>> indexes =
      new LinkedHashMap<>(16, 0.75f, true);

  private Repeats.Reading reading = new Repeats.Reading(0);
  private int stream;
  private int clockColumn;
  private int[] privateColumns = {};
  private int row;
  private boolean isShown;

  private HistoryScanner(Works works) {
    this.works = works;
    extractor = Extractor.create(works.genesis().schema());
    fact = new OutgoingFact(works.blinder());
  }

  /** It finds the numbers of the subscriptions. */
  GuardIndex<Integer> indexOf(SubscriptionList subscriptions) {
    GuardIndex<Integer> index = indexes.get(subscriptions);
    if (index == null) {
      index = new GuardIndex<>(works.streams());
      for (int number = 0; number < subscriptions.all().size(); number++) {
        index.add(subscriptions.selector(number).guard(), number);
      }
      indexes.put(subscriptions, index);
    }
    if (indexes.size() > INDEXES_KEPT) {
      indexes.pollFirstEntry();
    }
    return index;
  }

  /** The facts that follow are of this entry. */
  void enter(Repeats.Reading entry, int streamNumber) {
    Relation relation = works.genesis().schema().streams().get(streamNumber);
    reading = entry;
    stream = streamNumber;
    clockColumn = relation.indexOf(Column.Role.CLOCK);
    privateColumns = relation.columnsWith(Column.Role.PRIVATE);
    fact.enter(entry.position(), relation, works.added().get(streamNumber));
  }

  LocatedFact open(FactBatch batch, int number) {
    row = number;
    isShown = false;
    return fact.open(batch, number);
  }

  Repeats.Reading reading() {
    return reading;
  }

  /** The fact's place in its entry. */
  int row() {
    return row;
  }

  OutgoingFact fact() {
    return fact;
  }

  long clock() {
    return fact.stored().number(clockColumn);
  }

  int publicBytes() {
    return fact.stored().sizeWithout(privateColumns);
  }

  /** It has been shown the fact. */
  Extractor extractor() {
    if (!isShown) {
      isShown = true;
      extractor.show(stream, fact.stored().toBytes());
    }
    return extractor;
  }

  /** The steps that all extracts have taken. */
  long work() {
    return extractor.work();
  }

  SharedExtract copyOf(SharedExtract original) {
    return copies.computeIfAbsent(original, _ -> original.copyFor(works));
  }

  int shards() {
    return works.shards();
  }
}
