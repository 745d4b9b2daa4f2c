package dev.tallymark.depot.log;

import dev.tallymark.depot.Entry;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * The old entries that were last loaded, without their facts. Each twin that backfills asks about
 * each of them. For any thread.
 */
final class EntrySummaries {
  private static final int FEWEST = 2_048;
  private static final int MOST = 131_072;

  /** Twins drift apart by a share of the log, so a large depot keeps more. */
  private static final int FACTS_A_SUMMARY = 2_048;

  private static final FactBatch NO_ROWS = FactBatch.of(List.of());

  private final LinkedHashMap<Long, Stored> summaries = new LinkedHashMap<>();
  private final EntryStreams streams = new EntryStreams();
  private int capacity = FEWEST;

  synchronized void suit(long storedFacts) {
    capacity = Math.clamp(storedFacts / FACTS_A_SUMMARY, FEWEST, MOST);
  }

  synchronized @Nullable Stored get(long position) {
    return summaries.get(position);
  }

  /** It remembers that for much longer. */
  OptionalInt streamOf(long position) {
    return streams.get(position);
  }

  synchronized void put(long position, Stored stored) {
    if (stored.entry() instanceof Entry.Facts facts) {
      streams.put(position, facts.stream());
      summaries.put(position, stored.with(new Entry.Facts(facts.stream(), NO_ROWS)));
    } else if (stored.entry() instanceof Entry.Close) {
      summaries.put(position, stored);
    }
    if (summaries.size() > capacity) {
      forgetOldest();
    }
  }

  synchronized void forgetOldest() {
    summaries.pollFirstEntry();
  }
}
