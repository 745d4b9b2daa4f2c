package dev.tallymark.tally.twin;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.arrange.ArrangedEngine;
import dev.tallymark.engine.arrange.ArrangedInput;
import dev.tallymark.node.Clock;
import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.TwinName;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.exchange.Finished;
import dev.tallymark.tally.exchange.PerProgram;
import dev.tallymark.tally.exchange.StageCuts;
import dev.tallymark.tally.links.CutMeets;
import dev.tallymark.tally.links.LinkGate;
import dev.tallymark.tally.links.LinkOwners;
import dev.tallymark.tally.links.LinkReceipt;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * A twin's part in the plans that have a {@linkplain Plan#linkStage link stage}. Every twin gives
 * receipts for the requests that it has answered. On a plan's home shard, a {@link LinkGate} holds
 * the cuts back until it has those.
 */
final class LinkFetches {
  /** A drain that has not been asked about for so long has ended, or begun again. */
  private static final long DRAIN_MILLIS = 60_000;

  /** {@code firstStage} is the first that requests links. */
  private record Fetching(int linkStage, int firstStage) {}

  /**
   * A drain whose depots' logs the twin has.
   *
   * @param inputs the stages for which it has had the other shards' tuples too
   */
  private record KnownDrain(long program, long greatestClock, Set<Integer> inputs, long until) {}

  private final int shard;
  private final Clock clock;
  private final RandomGenerator random;
  private final Evaluations evaluations;
  private final LinkOwners owners;
  private final SortedMap<Long, Fetching> programs = new TreeMap<>();

  /** Of the programs whose home this shard is. */
  private final SortedMap<Long, LinkGate> gates = new TreeMap<>();

  private final SortedMap<Long, KnownDrain> drains = new TreeMap<>();
  private ProgramSet followed = ProgramSet.NONE;
  private ProgramSet ids = ProgramSet.NONE;
  private ProgramSet statedAwake = ProgramSet.NONE;
  private LinkReceipt.Mark sent;
  private boolean owesReceipt;
  private boolean owesCuts;

  LinkFetches(Host host, int shard, int shards, Evaluations evaluations) {
    this.shard = shard;
    this.evaluations = evaluations;
    clock = host.clock();
    owners = new LinkOwners(shards);
    sent = new LinkReceipt.Mark(0, 0);
    random = host.random();
  }

  void follow(ProgramSet running) {
    ProgramSet gone = ids.without(running);
    gone.forEach(programs::remove);
    gone.forEach(gates::remove);
    running.without(followed).forEach(id -> add(evaluations.get(id).orElseThrow()));
    followed = running;
    ids = ProgramSet.of(programs.keySet());
    statedAwake = statedAwake.intersection(ids);
  }

  private void add(Evaluation evaluation) {
    Planned planned = evaluation.planned();
    List<Integer> stages = planned.plan().fetchingStages();
    if (stages.isEmpty()) {
      return;
    }
    programs.put(
        planned.id(), new Fetching(planned.plan().linkStage().orElseThrow(), stages.getFirst()));
    // The outboxes may hold requests of an earlier run, which this mark follows.
    LinkReceipt.Mark mark = nextMark();
    var back = (Send.ByKey) planned.plan().stages().getLast().sends().getFirst();
    if (back.home() % planned.shards() == shard) {
      gates.put(
          planned.id(),
          new LinkGate(
              planned.id(), planned.plan(), new Running(evaluation, stages), owners, mark));
    }
  }

  /** Takes note of a tuple for another stage, and returns it as it must be sent. */
  Item.Derived sending(Planned planned, Item.Derived item) {
    if (!(programs.get(item.program()) instanceof Fetching fetching)
        || !planned.send(item.stage(), item.send()).reaches(fetching.linkStage)) {
      return item;
    }
    if (gates.get(item.program()) instanceof LinkGate gate) {
      gate.requested(nextMark());
    }
    return new Item.Derived(
        item.program(), item.stage(), item.send(), item.tuple().withoutOrigin());
  }

  private LinkReceipt.Mark nextMark() {
    long run = sent.requests() == 0 ? random.nextLong() : sent.run();
    sent = new LinkReceipt.Mark(run, sent.requests() + 1);
    owesReceipt = true;
    return sent;
  }

  /** Whether the twin should state again, though no cut may have been finished. */
  boolean owesReceipt() {
    return !ids.isEmpty() && (owesReceipt || statedAwake.stream().anyMatch(this::isAtRest));
  }

  /** To be stated with the cuts that are finished now. All that has been derived must have left. */
  Optional<LinkReceipt> receipt() {
    forgetOldDrains();
    owesReceipt = false;
    ProgramSet resting = ids.filter(this::isAtRest);
    statedAwake = ids.without(resting);
    var clocks = new TreeMap<Long, Long>();
    drains.forEach((identity, drain) -> clocks.put(identity, drain.greatestClock));
    return ids.isEmpty()
        ? Optional.empty()
        : Optional.of(new LinkReceipt(sent, owners.marks(), resting, clocks));
  }

  /** Takes what follows a twin's finished cuts in its statement. */
  void heard(TwinName twin, Finished finished, In rest) {
    if (rest.hasMore()) {
      owesReceipt |= owners.hear(twin, finished, LinkReceipt.read(rest));
      owesCuts |= gates.values().stream().anyMatch(LinkGate::awaitsLaterCuts);
    }
  }

  /** Whether {@link #admit} might let more through than it last did. */
  boolean owesCuts() {
    return owesCuts || gates.values().stream().anyMatch(LinkGate::isDue);
  }

  /** The part of these cuts under which each stage has all its links. */
  PerProgram<StageCuts> admit(PerProgram<StageCuts> offered) {
    owesCuts = false;
    // One may have been suspended just now.
    gates.keySet().removeIf(program -> evaluations.get(program).isEmpty());
    var meets = new CutMeets();
    var heldBack = new HashMap<Long, StageCuts>();
    gates.forEach(
        (program, gate) -> {
          StageCuts all = offered.of(program);
          StageCuts admitted = gate.admit(all, clock.wallMillis(), meets);
          if (!admitted.equals(all)) {
            heldBack.put(program, admitted);
          }
        });
    return offered.with(heldBack);
  }

  /** Given that the twin meets a check in all else: whether it has the links for it too. */
  boolean meets(DrainCheck check) {
    if (!(programs.get(check.program()) instanceof Fetching fetching)) {
      return true;
    }
    long identity = check.identity();
    KnownDrain known = drains.get(identity);
    owesReceipt |= known == null;
    var drain =
        new KnownDrain(
            check.program(),
            known == null ? greatestClock(check.program(), fetching) : known.greatestClock,
            known == null ? new HashSet<>() : known.inputs,
            clock.steadyMillis() + DRAIN_MILLIS);
    drains.put(identity, drain);
    if (check.stage() < fetching.firstStage
        || !(gates.get(check.program()) instanceof LinkGate gate)) {
      return true;
    }
    if (drain.inputs.add(check.stage())) {
      gate.forget(identity);
    }
    boolean hasLinks = gate.hasLinksOf(identity);
    owesCuts |= !hasLinks;
    return hasLinks;
  }

  private long greatestClock(long program, Fetching fetching) {
    var engine = (ArrangedEngine) evaluations.get(program).orElseThrow().engine(fetching.linkStage);
    return engine.inputs().stream()
        .mapToLong(ArrangedInput::greatestClock)
        .reduce(Time.NEVER, Math::max);
  }

  private void forgetOldDrains() {
    for (long identity : List.copyOf(drains.keySet())) {
      KnownDrain drain = requireNonNull(drains.get(identity));
      if (drain.until < clock.steadyMillis()) {
        drains.remove(identity);
        Optional.ofNullable(gates.get(drain.program)).ifPresent(gate -> gate.forget(identity));
      }
    }
  }

  private boolean isAtRest(long program) {
    return evaluations.atRest(program).isPresent();
  }

  private record Running(Evaluation evaluation, List<Integer> stages) implements LinkGate.Program {
    @Override
    public boolean isAtRest() {
      return evaluation.isAtRest();
    }

    @Override
    public List<Engine> engines() {
      return stages.stream().map(evaluation::engine).toList();
    }

    @Override
    public void wake() {
      evaluation.wake();
    }
  }
}
