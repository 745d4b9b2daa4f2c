package dev.tallymark.depot.feed;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.engine.Extractor;
import dev.tallymark.node.Host;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** One history worker's own copies of a lane's extracts, and what it evaluates them with. */
final class WorkerExtracts {
  /** An extractor keeps the constants of every lens that it ever made, so it is replaced. */
  private static final int MAX_COPIES = 10_000;

  private static final int INDEXES_KEPT = 16;

  /** Those of all the workers. For any thread, and each worker asks only for its own. */
  static final class Pool {
    private final Works lane;
    private final Map<Integer, WorkerExtracts> byWorker = new ConcurrentHashMap<>();

    Pool(Works lane) {
      this.lane = lane;
    }

    WorkerExtracts of(int worker, Host host, CommittedLog log) {
      return byWorker.compute(
          worker,
          (_, known) ->
              known != null && known.copies.size() < MAX_COPIES
                  ? known
                  : new WorkerExtracts(lane.onThread(host, log)));
    }
  }

  private record Prepared(List<SharedExtract> copies, GuardIndex<SharedExtract> index) {}

  private final Works works;
  private final Extractor extractor;

  /** By the lane's own extract, which is only a name here. */
  private final Map<SharedExtract, SharedExtract> copies = new IdentityHashMap<>();

  private final LinkedHashMap<Extracts.Snapshot, Prepared> prepared =
      new LinkedHashMap<>(16, 0.75f, true);

  private WorkerExtracts(Works works) {
    this.works = works;
    extractor = Extractor.create(works.genesis().schema());
  }

  Works works() {
    return works;
  }

  Extractor extractor() {
    return extractor;
  }

  /** Sets the copies up for the readers that the snapshot knew, and returns an index of them. */
  GuardIndex<SharedExtract> prepare(Extracts.Snapshot snapshot) {
    Prepared found = prepared.computeIfAbsent(snapshot, this::index);
    if (prepared.size() > INDEXES_KEPT) {
      prepared.pollFirstEntry();
    }
    for (int i = 0; i < found.copies.size(); i++) {
      found.copies.get(i).serve(snapshot.readerships().get(i));
    }
    return found.index;
  }

  private Prepared index(Extracts.Snapshot snapshot) {
    List<SharedExtract> own =
        snapshot.readerships().stream()
            .map(SharedExtract.Readership::extract)
            .map(original -> copies.computeIfAbsent(original, _ -> original.copyFor(works)))
            .toList();
    var index = new GuardIndex<SharedExtract>(works.streams());
    own.forEach(copy -> index.add(copy.guard(), copy));
    return new Prepared(own, index);
  }
}
