package dev.tallymark.engine;

import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.Cut;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/**
 * Evaluates one stage of a plan, incrementally. Facts, tuples and cuts go in, in any order and any
 * number of times; what it sends is in the model for good. It has no thread, clock or I/O.
 */
public interface Engine {

  /** Takes what leaves the stage, during {@link #run}. {@code send} is a position in its sends. */
  @FunctionalInterface
  interface Sink {
    void accept(int send, Tuple tuple);
  }

  /** A depot that has yet to close a stream, and the earliest time that a candidate needs of it. */
  record Holdup(String depot, int stream, long needed) {}

  /** Finds holdups a slice at a time. */
  interface HoldupSearch {
    /** Says whether it has looked at all that it will. */
    default boolean run(long fuel) {
      return true;
    }

    /** It may be asked before it is done, and then can miss those of later candidates. */
    List<Holdup> holdups(Cut cut);
  }

  /**
   * What an engine is made from.
   *
   * @param statics the tuples of each static or input relation, in the form of {@link Values}
   * @param since facts with an earlier clock are ignored, and ticks start here. If no fact is
   *     ignored, they start at 0.
   */
  record Setup(
      Schema schema, Stage stage, Map<String, List<byte[]>> statics, long since, InPlace inPlace) {
    /**
     * A stage sees a static relation with the columns that it was planned for. A later table may
     * have more than its schema knows of.
     */
    public Setup {
      Map<String, List<byte[]>> given = statics;
      statics = new HashMap<>(given);
      for (Table table : stage.tables()) {
        Relation relation = table.relation();
        // A later table is found by its name, though the map does not list it.
        if (relation.kind() instanceof Relation.Static
            && given.get(relation.name()) instanceof List<byte[]> rows) {
          statics.put(relation.name(), AddedColumns.fit(rows, relation, schema));
        }
      }
    }

    /** For an engine that keeps all its tables itself. */
    public Setup(Schema schema, Stage stage, Map<String, List<byte[]>> statics, long since) {
      this(schema, stage, statics, since, InPlace.NONE);
    }

    /** {@code changed} is the stage without the steps that are done outside. */
    public Setup reading(Stage changed, InPlace outside) {
      return new Setup(schema, changed, statics, since, outside);
    }
  }

  /**
   * The tables that are kept outside the engine. A tuple of one that the engine receives starts the
   * derivations in which it takes part, and is then forgotten. Its sender keeps repeats away.
   *
   * @param delayed tables of candidates that may be derived long after they are complete, though
   *     before their needs are met
   * @param cancelling tables of witnesses that may forget a row before the candidates that it
   *     refutes are decided. The engine receives each new row that has a pending candidate's key.
   */
  record InPlace(Map<String, RowSource> tables, Set<String> delayed, Set<String> cancelling) {
    public static final InPlace NONE = new InPlace(Map.of(), Set.of(), Set.of());
  }

  /** The state as it was at one moment, to be written while the engine goes on. */
  interface Saving {
    /** Writes about so many more rows, and says whether that was all. Not during a run. */
    boolean write(OutputStream out, int rows) throws IOException;

    /** Whether nothing can be written until the engine has run to the end of its present row. */
    default boolean awaitsRow() {
      return false;
    }

    /** Until it has ended or been abandoned, the engine holds on to rows for it. */
    void abandon();

    /** On how many of the last save's layers, from the oldest on, this one lies. */
    default int olderLayers() {
      return 0;
    }
  }

  /** A fact of the stream with that number. Ignored if the stage does not read the stream. */
  void fact(int stream, byte[] values);

  /** A tuple from an earlier stage. Dropped as a repeat if what it follows from is forgotten. */
  void receive(String relation, Tuple tuple);

  /**
   * From now on it sets aside the tuples with a later stamp, and can come to rest without them. It
   * first takes up those that it has set aside so far. So does an engine that is restored.
   */
  default void postponeAfter(long stamp) {}

  default boolean hasPostponed() {
    return false;
  }

  /**
   * The engine has now been given every fact and tuple that follows from this cut. Cuts need not
   * grow, since twins overtake each other: a need is met only by one cut that covers all of it, and
   * state is forgotten only along a chain of growing cuts. Before the first cut no {@code Decide}
   * step decides anything, unless all that it reads follows from the static relations.
   */
  void advance(Cut cut);

  /**
   * At rest: the tables that are kept outside have every row under this cut, which it may be given
   * only much later. A search that covers a candidate's need then does not have to be repeated.
   */
  default void outsideHasReached(Cut cut) {}

  /**
   * Works for about this many probes and tuples at most.
   *
   * @return whether nothing is left to do
   */
  boolean run(long fuel);

  /** The last cut given for which everything that follows from it has been sent. */
  Optional<Cut> finished();

  /** The cut under which it forgets state. Whatever is complete under it is dropped as a repeat. */
  Optional<Cut> settled();

  /**
   * At rest: whether it would tick, decide or forget anything under this cut. If not, it has as
   * good as finished the cut, and need not be given it. Ask again after each fact or tuple.
   */
  boolean awaits(Cut cut);

  /** At rest: a bound on {@link #awaits}, which holds until it is next given something. */
  Due due();

  /**
   * Like {@link #awaits}, but false if it would only forget. It has then sent all that follows from
   * the cut, and its owner may choose when to give it one.
   */
  boolean awaitsToDerive(Cut cut);

  /** The same bound on {@link #awaitsToDerive}. */
  Due dueToDerive();

  /** Who holds the pending candidates back, as seen from a cut. */
  List<Holdup> holdups(Cut cut);

  /** The same, for an owner whose thread has other work. The engine may run meanwhile. */
  default HoldupSearch beginHoldups() {
    return this::holdups;
  }

  /**
   * At rest: shows each candidate of a step that no witness has refuted, in the form of {@link
   * Values} and with the latest time that it waits for, if it is from before a time. That goes by
   * the given column, or else by its stamp.
   */
  void showPending(
      Step.Decide step, OptionalInt column, long before, ObjLongConsumer<byte[]> shown);

  /** Only when nothing is left to do, and one at a time. */
  Saving beginSave();

  /**
   * The same, but it may leave out rows that earlier layers have. An engine is restored from the
   * new layer, followed by {@linkplain Saving#olderLayers those that it lies on}, newest first.
   *
   * <p>An engine that takes no facts need not be at rest. It saves the work that it has left, and
   * must be given again only the cuts that it has not finished.
   *
   * @param hasLastSave whether the caller has all the layers that the last call led to, or before
   *     any call those that the engine was restored from
   */
  default Saving beginLayer(boolean hasLastSave) {
    return beginSave();
  }

  /** Writes all state, so that an equal engine can be made. Only when nothing is left to do. */
  default void save(OutputStream out) throws IOException {
    beginSave().write(out, Integer.MAX_VALUE);
  }

  /** The fuel that its runs have used. */
  long work();

  /** About how many tuples it holds of a relation, with candidates that await cancelling rows. */
  long size(String relation);

  /** Shows one column of each of them, in the form of {@link Values}. Not during a run. */
  void forEachValue(String relation, int column, Consumer<byte[]> reader);

  /** No row that it can find in a table has a later stamp. Not during a run. */
  long latestStamp(String relation);

  /**
   * Of the changes of references that it has worked through, those up to this time have taken the
   * rows that they end out of its own tables. Not during a run.
   */
  long endedRowsGoneThrough();

  /** About how many candidates wait for their needs. */
  long pendingCandidates();

  /** About how much memory the state takes. */
  long stateBytes();

  /** About how much of that is on the heap, wherever its {@link Pages} are. */
  long unpagedBytes();

  /** How much input it has yet to look at, however that is kept. */
  long queuedBytes();

  /** The part of {@link #unpagedBytes} that is such input. */
  long unpagedQueuedBytes();

  /** The part of its compiled rules that any engine may have, and that is not counted as state. */
  long basicCodeBytes();

  /** How often a functor had no value, as in division by zero. */
  long undefinedResults();

  /** Adds those that arose in front of the engine, so that they are saved with it. */
  void countUndefined(long results);

  /** An engine that has been made, and has yet to read its saved rows. */
  @FunctionalInterface
  interface Restoring {
    /** It takes nearly all the time, and may run on any thread that the engine may run on. */
    Engine finish() throws IOException;
  }
}
