package dev.tallymark.depot;

import dev.tallymark.depot.log.FactBatch;
import dev.tallymark.depot.log.FactKeys;
import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.Receipts;
import dev.tallymark.depot.log.Streams;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Time;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Decides what a call adds to the log, and what its reply is. It goes by the whole log, committed
 * or not, so a reply holds only once the log is committed up to its present end (I2).
 */
final class Intake {
  record Decision(List<Entry> entries, Depot.Reply reply) {}

  /** Says how early a salvaged fact with this clock may be recorded. */
  interface LateStamps {
    long earliest(int stream, long clock);
  }

  /** A late fact is recorded as of at most this much later, since its stamp holds up its expiry. */
  private static final long LONGEST_DELAY_MILLIS = Duration.ofDays(31).toMillis();

  private final LateStamps lateStamps;
  private final Log log;
  private final Streams streams;
  private final RandomGenerator secrets;
  private final LoggedSources sources;

  /** Present at the office. */
  private final Optional<ReferenceIntake> references;

  Intake(Log log, RandomGenerator secrets) {
    this(log, secrets, Optional.empty(), (_, _) -> Time.NEVER);
  }

  Intake(
      Log log,
      RandomGenerator secrets,
      Optional<ReferenceIntake> references,
      LateStamps lateStamps) {
    this.lateStamps = lateStamps;
    this.references = references;
    this.log = log;
    streams = log.streams();
    this.secrets = secrets;
    sources = new LoggedSources(log);
  }

  /**
   * @param now the time of day, or {@link Time#NEVER} where closes do not follow it
   * @param latest no new fact may have a later clock
   */
  Decision append(Request.Append call, long now, long latest) {
    return append(call, false, now, latest);
  }

  Decision append(Request.Append call, boolean isFromSource, long now, long latest) {
    int stream = call.stream();
    if (references.isPresent()) {
      String name = streams.known().newest().streams().get(stream).name();
      if (sources.state().claims().containsKey(SnapshotClaims.ofLoss(name))) {
        // That snapshot may have been made before this change, and would supersede it.
        return new Decision(
            List.of(),
            new Depot.Unavailable(
                "the office has lost its rows, and takes no change of `%s` before it has had a snapshot"
                    .formatted(name)));
      }
      return references.get().append(call, isFromSource, now, latest, secrets.nextLong());
    } else if (streams.isReference(stream)) {
      return new Decision(List.of(), new Depot.Refused("only the office takes references"));
    }
    long closed = Mark.of(log.marks(), stream).through();
    // Taken for a late one, the retry of an expired fact would be kept, and counted twice.
    long forgotten = log.base().forgotten(stream);
    FactBatch rows = FactBatch.of(streams.stored(stream, call.rows()));
    FactKeys keys = log.index().keys(stream, rows);
    BitSet held = log.index().held(keys);
    BitSet unanswered =
        unanswered(
            call,
            rows,
            held,
            () -> {
              BitSet telling = keys.after(latest);
              telling.or(keys.through(Math.max(closed, forgotten)));
              return telling;
            });
    // Only a scanner's replies ever hide what the depot holds, so only it needs receipts.
    Optional<Receipts.Call> keyed =
        call.origin().scanner().isPresent() && streams.hasPrivateColumn(stream)
            ? log.receipts()
                .of(call.origin(), stream, rows, line -> streams.clock(stream, rows.get(line)))
            : Optional.empty();
    Optional<Receipts.Told> told = keyed.flatMap(it -> it.recall(unanswered));
    told.ifPresent(first -> unanswered.and(first.late()));
    var admitted = (BitSet) held.clone();
    admitted.andNot(unanswered);
    BitSet expired = forgotten == Time.NEVER ? new BitSet() : keys.through(forgotten);
    for (int line : call.keepLate() ? numbers(expired) : List.<Integer>of()) {
      expired.set(line, unanswered.get(line) || !log.index().keptLate(stream, rows.get(line)));
    }
    if (!expired.isEmpty()) {
      return new Decision(List.of(), new Depot.Expired(numbers(expired), forgotten));
    }
    BitSet farAhead = keys.after(latest);
    farAhead.andNot(admitted);
    if (!farAhead.isEmpty()) {
      return new Decision(List.of(), new Depot.FarAhead(numbers(farAhead), latest));
    }
    var salvaged = new BitSet();
    call.origin().salvaged().stream().filter(line -> line < rows.size()).forEach(salvaged::set);
    BitSet late = keys.through(closed);
    late.or(salvaged);
    late.andNot(admitted);
    var fresh = new BitSet();
    fresh.set(0, rows.size());
    fresh.andNot(held);
    fresh.andNot(late);
    fresh.andNot(keys.repeats());
    List<Integer> lateLines = numbers(late);
    var freshLate = new ArrayList<Integer>();
    for (int line : call.keepLate() ? lateLines : List.<Integer>of()) {
      if (!held.get(line)
          && !keys.repeats().get(line)
          && !log.index().keptLate(stream, rows.get(line))) {
        freshLate.add(line);
      }
    }

    int companion = Streams.companionOf(stream);
    long floor = Math.max(closed, Mark.of(log.marks(), companion).through());
    boolean canKeep =
        call.keepLate()
            && ((freshLate.isEmpty() && unanswered.isEmpty()) || floor != Time.FOR_EVER);
    if (!lateLines.isEmpty() && !canKeep) {
      return new Decision(List.of(), new Depot.Late(lateLines));
    }
    var entries = new ArrayList<Entry>();
    if (!fresh.isEmpty()) {
      add(stream, rows.select(fresh), entries);
    }
    long recorded = floor == Time.FOR_EVER ? floor : Math.max(now, floor + 1);
    IntToLongFunction clock = line -> streams.clock(stream, rows.get(line));
    IntToLongFunction stamp =
        line ->
            salvaged.get(line)
                ? Math.max(recorded, lateStamps.earliest(stream, clock.applyAsLong(line)))
                : recorded;
    for (int line : freshLate) {
      long from = stamp.applyAsLong(line) - LONGEST_DELAY_MILLIS;
      if (salvaged.get(line) && from > Math.max(recorded, clock.applyAsLong(line))) {
        return new Decision(
            List.of(),
            new Depot.Refused(
                "these are facts of a site that is written off, which a program with a long lateness would count twice. Give it a shorter one, or send them after "
                    + Instant.ofEpochMilli(from)));
      }
    }
    if (!freshLate.isEmpty()) {
      add(
          companion,
          FactBatch.of(
              freshLate.stream()
                  .map(line -> streams.stamped(companion, rows.get(line), stamp.applyAsLong(line)))
                  .toList()),
          entries);
    }
    List<Integer> tooLate =
        lateLines.stream()
            .filter(
                line ->
                    told.isPresent() && unanswered.get(line)
                        ? told.get().tooLate().get(line)
                        : isTooLate(
                            stream, rows.get(line), stamp.applyAsLong(line), unanswered.get(line)))
            .toList();
    var reply = new Depot.Acked(call.rows().size(), lateLines, tooLate);
    // A hidden line gets one even if it was held, or else a retry would show that it was.
    boolean isNews = !entries.isEmpty() || (told.isEmpty() && !unanswered.isEmpty());
    if (keyed.isPresent() && isNews) {
      entries.add(keyed.get().receipt(reply, secrets.nextLong()));
    }
    return new Decision(entries, reply);
  }

  /**
   * The lines that get the reply of a new fact, since their scanner has guessed too often.
   *
   * @param telling those whose reply would show whether the depot has them
   */
  private BitSet unanswered(
      Request.Append call, FactBatch rows, BitSet held, Supplier<BitSet> telling) {
    return call.origin()
        .scanner()
        .map(
            name ->
                log.index()
                    .guesses()
                    .make(name, call.stream(), rows, telling.get(), held, call.keepLate()))
        .orElseGet(BitSet::new);
  }

  /** A retry is judged by the stamp that its fact got at first. */
  private boolean isTooLate(int stream, byte[] row, long nextStamp, boolean asIfNew) {
    OptionalLong lateness = streams.lateness(stream);
    return lateness.isPresent()
        && (asIfNew ? nextStamp : log.index().recorded(stream, row).orElse(nextStamp))
            > streams.clock(stream, row) + lateness.getAsLong();
  }

  private void add(int stream, FactBatch fresh, List<Entry> entries) {
    FactBatch marked = log.index().withRepeatsMarked(stream, fresh, log.length() + entries.size());
    entries.add(new Entry.Facts(stream, marked.salted(secrets.nextLong())));
  }

  private static List<Integer> numbers(BitSet lines) {
    return lines.isEmpty() ? List.of() : lines.stream().boxed().toList();
  }

  /**
   * A source's append or close. It is refused if the log has less than the source takes it to have,
   * as after a restore. So no offset skips a record, and no close overtakes one.
   */
  Decision fromSource(SourceStep step, Supplier<Decision> call) {
    if (!sources.allows(step)) {
      return new Decision(List.of(), new Depot.BehindSource());
    }
    Optional<List<Entry>> offsets = sources.entriesFor(sources.advancesOf(step));
    if (offsets.isEmpty()) {
      return noRoomForSources();
    }
    Decision decision = call.get();
    if (!(decision.reply() instanceof Depot.Acked)) {
      return decision;
    }
    var entries = new ArrayList<>(decision.entries());
    entries.addAll(offsets.get());
    return new Decision(entries, decision.reply());
  }

  /** The same, where the offsets in the log may be those that this very call has stored. */
  Decision againFromSource(SourceStep step, Supplier<Decision> call) {
    if (sources.allows(step)
        || !sources.allows(new SourceStep(step.after(), step.reached()))
        || !sources.advancesOf(step).offsets().isEmpty()) {
      return fromSource(step, call);
    }
    Decision decision = call.get();
    return decision.entries().isEmpty() && decision.reply() instanceof Depot.Acked
        ? decision
        : new Decision(
            List.of(),
            new Depot.Unavailable("it has these offsets, from this call or from another"));
  }

  /** Each stream is closed only as far as all that feed it have asked for. */
  Decision closeFromSource(SourceStep step, long through, List<Integer> named) {
    Optional<List<Entry>> claims =
        sources.entriesFor(
            sources.heldBack(
                step, through, named.equals(Depot.ALL_STREAMS) ? streams.all() : named));
    if (claims.isEmpty()) {
      return noRoomForSources();
    }
    Decision close = close(through, named, stream -> sources.latestClose(step, stream));
    var entries = new ArrayList<>(claims.get());
    entries.addAll(close.entries());
    return new Decision(entries, close.reply());
  }

  /** Makes the closes that a claim has held back, now that it is gone. */
  Decision closeAsClaimed() {
    return close(Time.FOR_EVER, Depot.ALL_STREAMS, sources::askedByAll);
  }

  /** Sets notes and offsets, unless the call names a revision that is not the next. */
  Decision changeSources(SourceState asked) {
    long next = sources.state().revision() + 1;
    if (asked.equals(SourceState.NONE) || (asked.revision() != 0 && asked.revision() != next)) {
      return new Decision(List.of(), new Depot.Sources(sources.state()));
    }
    SourceState change = asked.atRevision(next);
    var reply = new Depot.Sources(sources.state().with(List.of(change)));
    return sources
        .entriesFor(change)
        .map(entries -> new Decision(entries, reply))
        .orElseGet(Intake::noRoomForSources);
  }

  static Decision noRoomForSources() {
    return new Decision(
        List.of(),
        new Depot.Refused(
            "a depot keeps %d MiB of its sources' offsets and notes, which is about 8,000 partitions. Remove those that are no longer used, with PUT /v1/sources"
                .formatted(LoggedSources.MAX_WEIGHT >> 20)));
  }

  Decision close(long through, List<Integer> named) {
    return close(through, named, _ -> Time.FOR_EVER);
  }

  private Decision close(long through, List<Integer> named, IntToLongFunction latest) {
    if (references.orElse(null) instanceof ReferenceIntake office) {
      return closeReferences(office, through, office.closable(named, through), latest);
    }
    return closeStreams(through, named, latest);
  }

  /** A reference with open changes up to that time is frozen, which is as good a promise. */
  private Decision closeReferences(
      ReferenceIntake office, long through, List<Integer> named, IntToLongFunction latest) {
    var freezes = new ArrayList<Entry>();
    var atOnce = new HashMap<Integer, Long>();
    long standing = named.isEmpty() ? through : Time.FOR_EVER;
    for (int stream : named) {
      long closed = office.closedThrough(stream);
      long allowed =
          office.isHeld(stream, sources.state())
              ? Time.NEVER
              : Math.min(through, latest.applyAsLong(stream));
      if (allowed > closed) {
        office
            .freezeFor(stream, allowed)
            .ifPresentOrElse(freezes::add, () -> atOnce.put(stream, allowed));
      }
      standing = Math.min(standing, Math.max(closed, allowed));
    }
    freezes.addAll(
        closeStreams(through, named, stream -> atOnce.getOrDefault(stream, Time.NEVER)).entries());
    return new Decision(freezes, new Depot.Closed(through, standing));
  }

  /** It runs cold once a second, and answers wait for it, so it uses no streams. */
  private Decision closeStreams(long through, List<Integer> named, IntToLongFunction latest) {
    boolean closesAll = named.equals(Depot.ALL_STREAMS);
    Mark[] marks = Mark.ofStreams(log.marks(), streams.count()).toArray(new Mark[0]);
    int count = closesAll ? streams.count() : named.size();
    long standing = count == 0 ? through : Time.FOR_EVER;
    boolean moved = false;
    for (int i = 0; i < count; i++) {
      int stream = closesAll ? i : named.get(i);
      long allowed = Math.min(through, latest.applyAsLong(stream));
      moved |= advance(marks, stream, allowed);
      if (!closesAll && streams.lateness(stream).isPresent()) {
        moved |= advance(marks, Streams.companionOf(stream), allowed);
      }
      standing = Math.min(standing, marks[stream].through());
    }
    List<Entry> entries = moved ? List.of(new Entry.Close(List.of(marks))) : List.of();
    return new Decision(entries, new Depot.Closed(through, standing));
  }

  private boolean advance(Mark[] marks, int stream, long through) {
    boolean moves = through > marks[stream].through();
    if (moves) {
      marks[stream] = log.index().advance(stream, marks[stream], through);
    }
    return moves;
  }
}
