package dev.tallymark.depot.feed;

import static java.util.Objects.requireNonNull;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Entry;
import dev.tallymark.node.Leash;
import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.DepotClaim;
import dev.tallymark.node.link.Order;
import dev.tallymark.node.link.Outlink;
import dev.tallymark.node.link.Pace;
import dev.tallymark.node.link.Packer;
import dev.tallymark.node.link.Reach;
import dev.tallymark.node.link.Squeeze;
import dev.tallymark.node.link.Suspended;
import dev.tallymark.seal.flow.Outflow;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One twin's place in the log, program by program. A program that is behind, or that the depot
 * cannot run, stays at its own position and is sealed only that far; the others go on without it.
 */
final class LogReader implements Outlink.Cursor {
  private static final int ENTRIES_A_TURN = 512;

  /** Counts an entry once for each program that is at it. */
  private static final int VISITS_A_TURN = 8_192;

  /** Programs further than this behind the log are a backfill, which gives way to the others. */
  private static final int BACKFILL_ENTRIES = 64;

  /** Without closes, a seal still tells the twin how much it need not ask for again. */
  private static final long POSITION_SEAL_MILLIS = 2_000;

  /**
   * A seal costs both ends by the program, so one that no live answer waits for is spaced by this.
   */
  private static final int PROGRAMS_A_MILLI = 8;

  private final CommittedLog log;
  private final Map<Long, Part> parts;
  private final int shard;
  private final LongConsumer again;
  private final List<Long> programs;
  private final TreeMap<Long, List<Long>> programsAt = new TreeMap<>();
  private @Nullable DepotClaim sealed;
  private long sealedAt;
  private boolean moved;
  private boolean passedPromise;
  private boolean pressing;
  private long lookDue = Long.MIN_VALUE;

  /** {@code again} asks for another turn within so many milliseconds. */
  LogReader(CommittedLog log, Map<Long, Part> parts, int shard, Order order, LongConsumer again) {
    this.log = log;
    this.parts = parts;
    this.shard = shard;
    this.again = again;
    programs = order.programs();
    programs.forEach(program -> place(program, order.have().of(program).position()));
  }

  @Override
  public void fill(Outflow flow, long now) {
    var packer = new Packer(body -> flow.send(Squeeze.pack(body), now));
    Pace pace = Pace.decode(flow.terms());
    int entries = 0;
    int visits = 0;
    Long position = programsAt.lowerKey(log.length());
    while (position != null && entries < ENTRIES_A_TURN && visits < VISITS_A_TURN) {
      boolean room =
          isBackfill(position) && position < programsAt.lastKey()
              ? flow.hasRoomToSpare()
              : flow.hasRoom();
      if (room && step(position, flow, pace, packer)) {
        entries++;
        visits += programsAt.getOrDefault(position + 1, List.of()).size();
        position = programsAt.lowerKey(Math.min(position + 2, log.length()));
      } else {
        position = programsAt.lowerKey(position);
      }
    }
    packer.flush();
    if (pressing || now >= lookDue) {
      pressing = false;
      lookDue = now + programs.size() / PROGRAMS_A_MILLI;
      seal(flow, now);
    } else {
      again.accept(lookDue - now);
    }
    if (entries == ENTRIES_A_TURN || visits >= VISITS_A_TURN) {
      again.accept(0);
    }
  }

  /** Takes the programs at a position past its entry, as many as can go. */
  private boolean step(long position, Outflow flow, Pace pace, Packer packer) {
    boolean any = false;
    for (long program : requireNonNull(programsAt.remove(position))) {
      Part part = parts.get(program);
      Optional<Derivation> derived =
          part != null && flow.hasRoom() && allows(pace, program, position)
              ? part.at(position)
              : Optional.empty();
      derived.ifPresent(derivation -> derivation.toShard(shard).forEach(packer::addAll));
      place(program, derived.isPresent() ? position + 1 : position);
      any |= derived.isPresent();
    }
    moved |= any;
    if (any && !(log.read(position) instanceof Entry.Facts)) {
      passedPromise = true;
      pressing |= !isBackfill(position);
    }
    return any;
  }

  private boolean isBackfill(long position) {
    return log.length() - position > BACKFILL_ENTRIES;
  }

  private boolean allows(Pace pace, long program, long position) {
    Long limit = pace.limits().get(program);
    Long stop = pace.stops().get(program);
    return !pace.held().contains(program)
        && (stop == null || log.prefix(position).horizon() < stop)
        && (limit == null || !isBackfill(position) || log.prefix(position).horizon() < limit);
  }

  private void place(long program, long position) {
    programsAt.computeIfAbsent(position, _ -> new ArrayList<>()).add(program);
  }

  private void seal(Outflow flow, long now) {
    var holding = new ArrayList<DepotClaim.Holding>();
    var suspended = new ArrayList<Suspended>();
    var undefined = new ArrayList<DepotClaim.Undefined>();
    for (long program : programs) {
      if (parts.get(program) instanceof Part part) {
        holding.addAll(part.holding());
        part.leash().stopped().ifPresent(reason -> suspended.add(new Suspended(program, reason)));
        if (part.undefinedResults() > 0) {
          undefined.add(new DepotClaim.Undefined(program, part.undefinedResults()));
        }
      }
    }
    boolean current = runningBefore(log.length()).isEmpty();
    List<Long> backfilling = runningBefore(log.length() - BACKFILL_ENTRIES);
    if (sealed == null
        || passedPromise
        || (moved && now - sealedAt >= POSITION_SEAL_MILLIS)
        || (current && !sealed.current())
        || !backfilling.equals(sealed.backfilling())
        || !holding.equals(sealed.holding())
        || !suspended.equals(sealed.suspended())) {
      sealed = new DepotClaim(coverage(), current, backfilling, holding, suspended, undefined);
      sealedAt = now;
      moved = false;
      passedPromise = false;
      flow.seal(sealed.encode(), now);
    }
  }

  private List<Long> runningBefore(long position) {
    return programsAt.headMap(position).values().stream()
        .flatMap(List::stream)
        .filter(program -> parts.get(program) instanceof Part part && isAwaited(part.leash()))
        .sorted()
        .toList();
  }

  private static boolean isAwaited(Leash leash) {
    return leash.stopped().isEmpty() && !leash.strains();
  }

  private Coverage coverage() {
    long usual =
        programsAt.entrySet().stream()
            .max(Comparator.comparingInt(group -> group.getValue().size()))
            .map(Map.Entry::getKey)
            .orElse(log.length());
    var coverage = new Coverage(reach(usual), new TreeMap<>());
    programsAt.forEach(
        (position, group) -> {
          if (position != usual) {
            Reach reach = reach(position);
            group.forEach(program -> coverage.exceptions().put(program, reach));
          }
        });
    return coverage;
  }

  private Reach reach(long position) {
    CommittedLog.Prefix prefix = log.prefix(position);
    List<String> joined = prefix.joins().stream().map(Entry.Join::depot).distinct().toList();
    return new Reach(position, prefix.digest(), prefix.marks(), prefix.horizon(), joined);
  }
}
