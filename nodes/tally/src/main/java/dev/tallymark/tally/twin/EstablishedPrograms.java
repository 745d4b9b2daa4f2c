package dev.tallymark.tally.twin;

import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The programs that have been live on a twin, or on the twin that it is a copy of. The others are
 * in their first backfill, which a large fleet always has some of, so catching up does not wait for
 * them.
 */
final class EstablishedPrograms {
  /** Null while a twin that started from nothing rebuilds itself. Then every program counts. */
  private @Nullable ProgramSet established;

  /** Whether the test excuses every one of these that is past its first backfill. */
  boolean excuse(ProgramSet behind, LongPredicate mayStayBehind) {
    return established != null
        && behind.intersection(established).stream().allMatch(mayStayBehind::test);
  }

  boolean lacksAnyOf(ProgramSet running) {
    return established != null && !running.without(established).isEmpty();
  }

  /** The twin has caught up with all of these, which are all that it runs. */
  void caughtUp(ProgramSet running) {
    established = running;
  }

  /** The fleet had only these when the twin began, so it need not rebuild any that come later. */
  void limitTo(ProgramSet running) {
    if (established == null) {
      established = running;
    }
  }

  /** These have had progress, and are far behind at no depot. */
  void add(ProgramSet live, ProgramSet running) {
    if (established != null) {
      established = established.union(live).intersection(running);
    }
  }

  void write(Out out) {
    out.flag(established != null);
    if (established != null) {
      established.write(out);
    }
  }

  void restore(In in) {
    established = in.hasMore() && in.flag() ? ProgramSet.read(in) : null;
  }
}
