package dev.tallymark.node.fleet;

import dev.tallymark.analyzer.arrange.ArrangedRead;
import dev.tallymark.analyzer.arrange.ArrangedReads;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.share.Extract;
import dev.tallymark.analyzer.share.Outline;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.Values;
import dev.tallymark.seal.Time;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * A running program with the plan that the catalog holds for it.
 *
 * @param onEveryShard for each stage after the depots', the sends whose tuples every shard derives
 * @param unusable present if this node must not run it. Its plan then has nothing but outputs.
 */
public record Planned(
    Deployment program,
    Plan plan,
    Genesis genesis,
    List<BitSet> onEveryShard,
    Outline outline,
    Optional<Unusable> unusable) {

  /**
   * Why a node cannot run the stored plan.
   *
   * @param replacement this node's own plan, unless its compiler refuses the program
   * @param outputsBySend of the stored plan, once a node that can run it has told them
   * @param shardStages how many stages the stored plan has on the shards, if it can be decoded
   */
  public record Unusable(
      String reason,
      Optional<CompiledProgram> replacement,
      Optional<List<List<Integer>>> outputsBySend,
      OptionalInt shardStages) {
    public static final String OTHER_VERSION =
        "another version of Tallymark planned it, so it must start again";
    public static final String LOST =
        "the plan of its catch-up was lost with every tally disk. Unless it goes on by itself, facts that it needs are gone: add it again with a `since`";
    static final String REFUSED = "this version of Tallymark refuses it";

    /** A run of the same version could give a second total for a key that has had a short one. */
    public boolean needsANewVersion() {
      return reason.startsWith(OTHER_VERSION + EarlierFaults.AS_A_NEW_VERSION);
    }
  }

  private static final int RECENT_KEPT = 8;

  /**
   * Nodes that share a thread, as in the simulator, would spend much of their time loading plans.
   */
  private static final ThreadLocal<Deque<Planned>> RECENT =
      ThreadLocal.withInitial(ArrayDeque::new);

  public static Planned of(Deployment program, Genesis genesis) {
    Deque<Planned> recent = RECENT.get();
    for (Planned planned : recent) {
      if (planned.genesis.fleet() == genesis.fleet()
          && planned.genesis.schemas().founding() == genesis.schemas().founding()
          && planned.genesis.schema().revision() <= genesis.schema().revision()
          && planned.program.equals(program)
          && planned.program.planBytes() == program.planBytes()) {
        return planned.readingTablesOf(genesis);
      }
    }
    recent.add(new PlanLoader(program, genesis).load());
    if (recent.size() > RECENT_KEPT) {
      recent.removeFirst();
    }
    return recent.getLast();
  }

  @SuppressWarnings("ReferenceEquality") // Each node learns of later tables by itself.
  private Planned readingTablesOf(Genesis own) {
    return genesis.statics() == own.statics()
        ? this
        : new Planned(
            program,
            plan,
            own.atRevision(program.schemaRevision()),
            onEveryShard,
            outline,
            unusable);
  }

  /** Whether a sum of its stored plan counts otherwise than a new plan's would. */
  public boolean countsOtherwise() {
    return unusable.isPresent() && EarlierFaults.in(program, genesis.schema()).isPresent();
  }

  /** No checkpoint says which rows were sifted, so a run keeps the delays that it began with. */
  public List<ArrangedRead> reads(Stage stage) {
    return EarlierFaults.isOfAnEarlierBuild(program)
        ? ArrangedReads.asOfFormats10(plan.schema(), stage)
        : ArrangedReads.of(plan.schema(), stage);
  }

  /** Whether it holds rows back for a wait that may have no value, as only earlier builds do. */
  public boolean isDelayedWrongly() {
    return EarlierFaults.isOfAnEarlierBuild(program)
        && plan.stages().stream()
            .anyMatch(stage -> ArrangedReads.wereDelayedOtherwise(plan.schema(), stage));
  }

  /** How many its plan was made for. */
  public int shards() {
    return program.generation().shards(genesis);
  }

  public long id() {
    return program.id();
  }

  /** The sends of the depots' stage that may arrive as {@code Item.Shared}. */
  public List<Extract> extracts() {
    return outline.extracts();
  }

  public Engine.Setup setup(int stage) {
    return new Engine.Setup(
        genesis.schema(), plan.stages().get(stage), genesis.statics(), program.since());
  }

  /** The least stamp of the extract's tuples that it takes. A reference's rows have any age. */
  public long sinceOf(Extract extract) {
    boolean ofReference =
        plan.readsAReference()
            && extract.form().stage(plan.schema()).tables().stream()
                .anyMatch(table -> table.relation().isReference());
    return ofReference ? Time.NEVER : program.since();
  }

  public Send send(int stage, int send) {
    return plan.stages().get(stage).sends().get(send);
  }

  /** For each stage and each of its sends, the number of its output, or -1 if it is no answer. */
  public List<List<Integer>> outputsBySend() {
    return plan.stages().stream()
        .map(
            stage ->
                stage.sends().stream()
                    .map(send -> send instanceof Send.Answer answer ? answer.output() : -1)
                    .toList())
        .toList();
  }

  /** Whether {@link #outputOf} may be asked. */
  public boolean knowsOutputs() {
    return unusable.isEmpty() || unusable.get().outputsBySend.isPresent();
  }

  /** The number of the output that an answer belongs to. */
  public int outputOf(int stage, int send) {
    return unusable.isEmpty()
        ? ((Send.Answer) send(stage, send)).output()
        : unusable.get().outputsBySend.orElseThrow().get(stage).get(send);
  }

  /** The same with another node's {@link #outputsBySend}, if it needs them and has such outputs. */
  public Planned knowing(List<List<Integer>> outputs) {
    if (knowsOutputs()
        || outputs.stream().flatMap(List::stream).anyMatch(one -> one >= plan.outputs().size())) {
      return this;
    }
    return new Planned(
        program,
        plan,
        genesis,
        onEveryShard,
        outline,
        unusable.map(
            it -> new Unusable(it.reason, it.replacement, Optional.of(outputs), it.shardStages)));
  }

  /** The numbers of the streams that it reads. */
  public List<Integer> streams() {
    return plan.streams().stream().map(genesis.schema()::streamNumber).toList();
  }

  /** Calls back with each shard that the tuple goes to; with none, if it is an answer. */
  public void route(Send send, Tuple tuple, IntConsumer shard) {
    route(send, tuple, shards(), shard);
  }

  public static void route(Send send, Tuple tuple, int shards, IntConsumer shard) {
    switch (send) {
      case Send.ByKey byKey -> shard.accept(Values.shardOf(tuple.values(), byKey, shards));
      case Send.Broadcast _ -> IntStream.range(0, shards).forEach(shard);
      case Send.Answer _ -> {}
    }
  }
}
