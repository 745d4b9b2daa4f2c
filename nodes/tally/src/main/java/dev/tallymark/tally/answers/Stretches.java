package dev.tallymark.tally.answers;

import dev.tallymark.engine.HeapSize;
import dev.tallymark.node.Alarm;
import dev.tallymark.node.Clock;
import dev.tallymark.tally.Tally;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The stretches of a node's logs that subscribers have read in the last moments, so that those who
 * follow neither read nor encode them again. One who is further behind makes its own.
 */
final class Stretches {
  private static final long MAX_BYTES = Math.min(64 << 20, HeapSize.BYTES / 32);
  private static final long KEPT_MILLIS = 2_000;

  /** About what an answer takes, without its values: as it is read, or as an event and its text. */
  private static final int BYTES_AN_ANSWER = 600;

  /** A control character takes six bytes of text. */
  private static final int MOST_BYTES_A_VALUE_BYTE = 6;

  private record Place(AnswerLog log, long rewrites, long from, int max) {}

  /** The answers from a position on. */
  final class Stretch {
    final List<AnswerLog.Stored> answers;
    private final Map<Object, Tally.SharedAnswers> views = new HashMap<>();
    private long @Nullable [] digests;
    private long usedAt = clock.steadyMillis();
    private long weight;
    private boolean isKept;

    Stretch(List<AnswerLog.Stored> answers) {
      this.answers = answers;
    }

    long end() {
      return answers.getLast().position() + 1;
    }

    long digest(int index) {
      if (digests == null) {
        digests = Ahead.digestsOf(answers);
      }
      return digests[index];
    }

    /** All its answers as events. Subscribers with equal views are given equal cursors. */
    Tally.SharedAnswers as(Object view, Supplier<List<Tally.Answer>> make) {
      if (!isKept) {
        return new Tally.SharedAnswers(make.get());
      }
      if (views.get(view) instanceof Tally.SharedAnswers made) {
        return made;
      }
      var made = new Tally.SharedAnswers(make.get());
      views.put(view, made);
      weigh(made.answers().stream().mapToLong(one -> 2L * one.cursor().length()).sum());
      return made;
    }

    private void weigh(long more) {
      long added = more;
      for (AnswerLog.Stored one : answers) {
        added +=
            BYTES_AN_ANSWER
                + MOST_BYTES_A_VALUE_BYTE
                    * (one.tuple().values().length + one.tuple().need().nameBytes());
      }
      weight += added;
      bytes += added;
      while (bytes > MAX_BYTES) {
        kept.pollFirstEntry().getValue().drop();
      }
    }

    private void drop() {
      isKept = false;
      bytes -= weight;
    }
  }

  private final Clock clock;
  private final Alarm aging;

  /** The one that was used longest ago comes first. */
  private final LinkedHashMap<Place, Stretch> kept = new LinkedHashMap<>();

  private long bytes;

  Stretches(Clock clock) {
    this.clock = clock;
    aging = new Alarm(clock, this::age);
  }

  /** For one subscriber alone. */
  Stretch own(List<AnswerLog.Stored> answers) {
    return new Stretch(answers);
  }

  /** It ends by a multiple of {@code max}, so that readers who began apart fall into step. */
  Stretch shared(AnswerLog log, long from, long to, int max) {
    var place = new Place(log, log.rewrites(), from, max);
    Stretch known = kept.get(place);
    if (known != null && known.end() <= to) {
      known.usedAt = clock.steadyMillis();
      kept.putLast(place, known);
      return known;
    }
    var read = new Stretch(log.read(from, to, (int) (max - from % max)));
    if (known == null && !read.answers.isEmpty()) {
      kept.put(place, read);
      read.isKept = true;
      read.weigh(0);
      aging.within(KEPT_MILLIS);
    }
    return read;
  }

  private void age() {
    while (!kept.isEmpty()
        && clock.steadyMillis() - kept.firstEntry().getValue().usedAt >= KEPT_MILLIS) {
      kept.pollFirstEntry().getValue().drop();
    }
    if (!kept.isEmpty()) {
      aging.within(KEPT_MILLIS);
    }
  }
}
