package dev.tallymark.tally.share;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.share.Extract;
import dev.tallymark.analyzer.share.SharedStage;
import dev.tallymark.analyzer.share.Silence;
import dev.tallymark.engine.Due;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Tuple;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Type;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The engine of one stage of one program, behind its filter. To the twin it is an engine like any
 * other. It passes a cut on only when it has handed over all that it owes under that cut.
 */
final class Reader implements Engine {
  /** What lasts of it, beside its engine. {@code from} is empty unless it is in a sieve. */
  record Saved(Choice choice, Optional<Long> from, long latestWitness) {}

  /** Handing a row over costs about as much as so many steps of an engine. */
  private static final int FUEL_A_ROW = 8;

  final Sharing.Owner owner;
  final long program;
  final int number;
  final long since;
  final SharedStage stage;
  final Map<String, Door> doors = new LinkedHashMap<>();
  final SemiJoin semiJoin;
  final Optional<Sieve.Kind> sieveKind;

  private final Schema schema;
  private final Tuning tuning;
  private final Engine engine;

  private final List<Inlet> inlets = new ArrayList<>();
  private @Nullable Member member;
  private @Nullable Cut next;
  private @Nullable Cut passed;

  // A cut that the engine is given in parts, and the last that it had finished before those.
  private @Nullable Cut inParts;
  private Optional<Cut> finishedWhole = Optional.empty();

  private boolean owes;
  private long handed;
  private long handedAtSweep;

  private long work;

  Reader(
      Planned planned,
      int number,
      SharedStage stage,
      Engine engine,
      Sharing.Owner owner,
      Stock stock,
      Tuning tuning) {
    this.tuning = tuning;
    this.number = number;
    this.stage = stage;
    this.engine = engine;
    this.owner = owner;
    program = planned.id();
    since = planned.program().since();
    schema = planned.genesis().schema();
    for (Table table : stage.stage().tables()) {
      if (table.received()) {
        doors.put(table.relation().name(), new Door(table.relation()));
      }
    }
    for (Extract extract : planned.extracts()) {
      Send send = planned.send(0, extract.send());
      if (SharedStage.reaches(send, number)) {
        Door door = door(send.relation());
        addInlet(door, stock.feed(extract.id()), door.types, List.of());
      }
    }
    semiJoin = new SemiJoin(stage, doors, stock::shelf);
    sieveKind =
        stage
            .silence()
            .map(
                one ->
                    new Sieve.Kind(
                        extractOf(one.candidates()), extractOf(one.witnesses()), one.pattern()));
  }

  private long extractOf(String relation) {
    return door(relation).inlets.getFirst().feed.extract;
  }

  Door door(String relation) {
    return requireNonNull(doors.get(relation), relation);
  }

  boolean isSieved() {
    return member != null;
  }

  void filter(Choice choice) {
    semiJoin.apply(choice, engine);
    handedAtSweep = handed;
    owe();
  }

  /** No witness that it was offered is later than this. */
  long latestWitness() {
    return stage
        .silence()
        .map(
            one ->
                Math.max(
                    door(one.candidates()).latestOffered(), door(one.witnesses()).latestOffered()))
        .orElse(Time.NEVER);
  }

  /** The same, of the witnesses that came for it alone or before a restart. */
  long latestPrivateWitness() {
    return stage
        .silence()
        .map(one -> Math.max(door(one.candidates()).latestStamp, door(one.witnesses()).latestStamp))
        .orElse(Time.NEVER);
  }

  void join(Sieve sieve, Silence silence, long from) {
    Door survivors = door(silence.survivors());
    member = new Member(sieve, silence, from, schema, tuple -> hand(survivors, tuple));
    Inlet candidates = door(silence.candidates()).inlets.getFirst();
    candidates.upTo = from;
    candidates.door.handed = 0;
    // Its engine no longer sees the candidates that are witnesses to earlier ones.
    if (!silence.pattern().alsoWitness().isEmpty()) {
      addInlet(
          door(silence.witnesses()),
          candidates.feed,
          candidates.types,
          silence.pattern().alsoWitness());
    }
    passed = null;
    shutOutWitnesses();
    filter(semiJoin.choice());
  }

  /** Says whether it has just done so, which is once its engine can have no use for any more. */
  private boolean shutOutWitnesses() {
    if (member == null || (since <= member.from && member.closed < member.from)) {
      return false;
    }
    Silence silence = stage.silence().orElseThrow();
    Door witnesses = door(silence.witnesses());
    // Only the engine can say: after a restart it may have candidates that have yet to come again.
    if (witnesses.shut || !silence.onlyUse() || engine.held(silence.candidates()).hasNext()) {
      return false;
    }
    witnesses.shut = true;
    return true;
  }

  /** Every tuple reaches the engine by this, so that its keys are wanted. */
  void hand(Door door, Tuple tuple) {
    owner.handed(tuple.values());

    door.handed++;
    handed++;
    for (Door.Spring spring : door.springs) {
      if (spring.way().want(Interest.key(tuple.values(), spring.column()))) {
        owe();
      }
    }
    engine.receive(door.relation, tuple);
  }

  @Override
  public void receive(String relation, Tuple tuple) {
    Door door = door(relation);
    if (!(stage.extracted().get(relation) instanceof Long extract)) {
      hand(door, tuple);
      return;
    }
    door.latestStamp = Math.max(door.latestStamp, tuple.stamp());
    Inlet own = door.inlets.getFirst();
    own.offerPrivately(tuple);
    for (Inlet inlet : inlets) {
      if (inlet.isCopy() && inlet.feed.equals(own.feed)) {
        inlet.offerPrivately(tuple);
      }
    }
    if (member != null) {
      member.sieve.offer(extract, tuple);
    }
  }

  @Override
  public void advance(Cut cut) {
    next = cut;
  }

  @Override
  public boolean run(long fuel) {
    int rows = Math.clamp(fuel / FUEL_A_ROW, 2, 1 << 20);
    boolean ready = handOver(rows);
    if (ready && member != null && next != null) {
      if (inParts != null && !engine.run(fuel)) {
        return false;
      }
      ready = takeSurvivors(member, next, rows);
    }
    if (ready && next != null) {
      engine.advance(next);
      passed = next;
      next = null;
    }
    return !semiJoin.isSweeping() && engine.run(fuel) && ready;
  }

  /** Says whether it owes no more rows from the shelves. */
  private boolean handOver(int rows) {
    if (owes) {
      int left = semiJoin.work(rows, () -> handed);
      work += rows - left;
      if (left > 0) {
        owes = false;
        engine.resume();
      }
    }
    return !owes;
  }

  /**
   * Says whether it owes nothing more under the cut. Very many survivors are decided a part of the
   * cut at a time, so that the engine never has them all.
   */
  private boolean takeSurvivors(Member member, Cut cut, int rows) {
    long before = member.handedThrough;
    int left = member.work(cut, rows);
    owner.sifted(member.sieve.claimTuples());
    work += rows - left;
    if (handOver(rows) && left == 0 && member.handedThrough > before) {
      finishedWhole = finished();
      inParts = cut;
      engine.advance(member.partOf(cut, finishedWhole));
    }
    return left > 0 && !owes;
  }

  /** Lets go of what it no longer needs. */
  void tidy() {
    if (semiJoin.ways().isEmpty() && member == null) {
      return;
    }
    // A survivor may bring a key, so in a sieve only the cuts that it has worked through count.
    Cut cut = member == null ? owner.cut(number) : passed;
    if (!owes && shutOutWitnesses()) {
      filter(semiJoin.choice());
    }

    for (Way way : semiJoin.ways()) {
      if (!owes && cut != null) {
        way.pass(cut, schema);
      }
    }
    if (handed - handedAtSweep >= Math.max(tuning.fewestASweep(), semiJoin.rowsSwept())
        && !semiJoin.ways().isEmpty()
        && !semiJoin.isSweeping()) {
      handedAtSweep = handed;
      semiJoin.sweep(engine);
      owe();
    }
  }

  Share share() {
    Share share = member == null ? Share.NONE : member.share;
    for (Way way : semiJoin.ways()) {
      share = share.plus(way.share);
    }
    return share;
  }

  /** Makes the rates of late count for more than older ones. */
  void age() {
    doors.values().forEach(door -> door.handed /= 2);
    inlets.forEach(inlet -> inlet.privateRate /= 2);
  }

  long sharedBytes() {
    return inlets.stream().mapToLong(Inlet::sharedBytes).sum();
  }

  Saved saved() {
    return new Saved(
        semiJoin.choice(), Optional.ofNullable(member).map(one -> one.from), latestWitness());
  }

  void close() {
    inlets.forEach(Inlet::close);
    if (member != null) {
      member.sieve.members.remove(member);
    }
  }

  /** The engine's last cut may cover the rows that are owed, so it must not decide without them. */
  private void owe() {
    if (!owes) {
      owes = true;
      engine.pause();
      owner.wake();
    }
  }

  private void addInlet(Door door, Feed feed, List<Type> types, List<Integer> columns) {
    inlets.add(new Inlet(this, door, feed, types, columns));
    door.inlets.add(inlets.getLast());
  }

  @Override
  public boolean awaits(Cut cut) {
    return engine.awaits(cut) || (member != null && member.awaits(cut));
  }

  @Override
  public Due due() {
    Due due = engine.due();
    if (member != null) {
      member.addTo(due);
    }
    return due;
  }

  @Override
  public List<Holdup> holdups(Cut cut) {
    return member == null ? engine.holdups(cut) : Holdups.of(member, cut, engine.holdups(cut));
  }

  @Override
  public Saving beginSave() {
    Invariant.check(!owes && next == null, "a reader is saved at rest");
    return engine.beginSave();
  }

  @Override
  public long stateBytes() {
    // A survivor is not charged twice on its way out of the sieve.
    return Math.max(0, engine.stateBytes() - (member == null ? 0 : member.movedBytes));
  }

  @Override
  public long queuedBytes() {
    return engine.queuedBytes();
  }

  @Override
  public long unpagedBytes() {
    return engine.unpagedBytes();
  }

  @Override
  public long work() {
    return engine.work() + work;
  }

  @Override
  public void fact(int stream, byte[] values) {
    engine.fact(stream, values);
  }

  @Override
  public Iterator<byte[]> held(String relation) {
    return engine.held(relation);
  }

  @Override
  public void pause() {
    throw new UnsupportedOperationException("a reader pauses its engine itself");
  }

  @Override
  public void resume() {
    pause();
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // A part may equal the whole.
  public Optional<Cut> finished() {
    inParts = engine.finished().orElse(null) == inParts ? null : inParts;
    return inParts == null ? engine.finished() : finishedWhole;
  }

  @Override
  public long undefinedResults() {
    return engine.undefinedResults();
  }
}
