package dev.tallymark.depot.feed;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Batch;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Out;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Checkpoints the stateful parts that have changed. For the many that have not, one small record
 * says how far their old checkpoints still hold, so that a restart does not read the log for them.
 */
final class Savings {
  private static final long CHECKPOINT_MILLIS = 30_000;

  /** Answers wait for a close, and all depots close at once, so checkpoints let it pass. */
  private static final long AFTER_CLOSE_MILLIS = 300;

  /** Under an id that no program has, or is ever taken to have had. */
  private final byte[] idleKey;

  /** For each program, a position up to which no entry after its checkpoint concerns its part. */
  record Idle(long position, SortedMap<Long, Long> through) {}

  private final Works works;
  private final Alarm alarm;
  private final Map<Long, Long> idle = new HashMap<>();

  /** With when each is due if it sleeps on, in that order. */
  private final LinkedHashMap<StatefulPart, Long> unsaved = new LinkedHashMap<>();

  private final LinkedHashSet<StatefulPart> due = new LinkedHashSet<>();
  private final Map<StatefulPart, Long> savedAt = new HashMap<>();

  private long recordAt;
  private long recorded;
  private long quietUntil;

  Savings(Works works, Runnable again) {
    this.works = works;
    idleKey = works.keyOf(Long.MAX_VALUE).toBytes();
    alarm = new Alarm(works.host().clock(), again);
    recordAt = works.now() + CHECKPOINT_MILLIS;
    if (works.host().disk().get(idleKey) instanceof byte[] bytes) {
      var in = new In(bytes);
      recorded = in.natural();
      Invariant.check(recorded <= works.log().length(), "what was committed stays in the log");
      for (int left = in.index(); left > 0; left--) {
        idle.put(in.natural(), recorded - in.natural());
      }
    }
  }

  /** As an earlier life left it. */
  Optional<Long> idleThrough(StatefulPart part) {
    return Optional.ofNullable(idle.remove(part.program()));
  }

  /** The part has started, or worked. One that keeps working is saved as it does. */
  void note(StatefulPart part) {
    long now = works.now();
    long last = savedAt.computeIfAbsent(part, _ -> now);
    if (part.isUnsaved() && now - last >= CHECKPOINT_MILLIS) {
      due.add(part);
    } else if (part.isUnsaved()) {
      unsaved.putIfAbsent(part, now + 2 * CHECKPOINT_MILLIS);
    }
  }

  /** The part's checkpoint is about to be erased, so nothing may be said to follow from it. */
  void forget(StatefulPart part) {
    if (works.host().disk().get(idleKey) instanceof byte[] bytes) {
      var in = new In(bytes);
      var out = new Out().natural(in.natural());
      List<long[]> others =
          in.list(_ -> new long[] {in.natural(), in.natural()}).stream()
              .filter(one -> one[0] != part.program())
              .toList();
      out.list(others, (one, o) -> o.natural(one[0]).natural(one[1]));
      works.host().disk().write(new Batch().put(idleKey, out.toBytes()));
    }
  }

  void remove(StatefulPart part) {
    unsaved.remove(part);
    due.remove(part);
    savedAt.remove(part);
  }

  /** Closes that follow each other closely do not put checkpoints off for ever. */
  void closed() {
    if (works.now() > quietUntil + AFTER_CLOSE_MILLIS) {
      quietUntil = works.now() + AFTER_CLOSE_MILLIS;
    }
  }

  void stop() {
    alarm.stop();
  }

  /** Says whether there is more to do at once. {@code state} is null while it cannot be told. */
  boolean work(Fuel fuel, @Nullable Supplier<Idle> state) {
    long now = works.now();
    if (state == null) {
      return false;
    }
    while (!unsaved.isEmpty() && unsaved.firstEntry().getValue() <= now) {
      due.add(unsaved.pollFirstEntry().getKey());
    }
    if (!unsaved.isEmpty()) {
      alarm.by(unsaved.firstEntry().getValue());
    }
    if (now < quietUntil) {
      if (!due.isEmpty() || now >= recordAt) {
        alarm.by(quietUntil);
      }
      return false;
    }
    while (!due.isEmpty()) {
      StatefulPart part = due.removeFirst();
      // One that is in the middle of an entry is noted again when it goes on.
      if (part.save(fuel)) {
        unsaved.remove(part);
        savedAt.put(part, now);
      }
      if (!fuel.isLeft()) {
        return true;
      }
    }
    if (now >= recordAt) {
      recordAt = now + CHECKPOINT_MILLIS;
      record(state.get());
    }
    return false;
  }

  private void record(Idle state) {
    if (state.position != recorded && !state.through.isEmpty()) {
      recorded = state.position;
      var out = new Out().natural(recorded);
      out.list(
          state.through.entrySet(),
          (one, o) -> o.natural(one.getKey()).natural(recorded - one.getValue()));
      works.host().disk().write(new Batch().put(idleKey, out.toBytes()));
    }
  }
}
