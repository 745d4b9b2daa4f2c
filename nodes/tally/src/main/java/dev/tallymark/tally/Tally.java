package dev.tallymark.tally;

import static java.util.Objects.requireNonNull;

import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term;
import dev.tallymark.node.Health;
import dev.tallymark.node.estimate.FleetProfile;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.SchemaChanges;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.disclose.DisclosureResult;
import dev.tallymark.tally.question.Questions;
import dev.tallymark.tally.replace.LostAdditions;
import dev.tallymark.tally.replace.ReplaceOutcome;
import dev.tallymark.tally.replace.Replacements;
import dev.tallymark.tally.replace.RetentionForChanges;
import dev.tallymark.tally.replace.SwitchedOffSites;
import dev.tallymark.tally.view.SiteTrouble;
import dev.tallymark.tally.view.View;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What clients can ask of any tally node. Programs come and go through the catalog. */
public interface Tally {
  /** Ends the reason of a node that still takes calls, although its health is bad. */
  String ISOLATED = ", so its subscribers may be getting nothing";

  /** Is in the warning of a node whose answers have stopped. */
  String STANDS_STILL = " has stood still for ";

  /** What a subscriber is told. {@code cursor} resumes after it, at any tally node. */
  sealed interface Event {
    /** Empty if the last one that was not is to be used. */
    String cursor();
  }

  /** {@code seal} names the evidence, and is empty if the answer needed nothing. */
  record Answer(
      Relation relation,
      byte[] values,
      long stamp,
      Need need,
      Optional<String> seal,
      String cursor,
      int version,
      boolean catchUp)
      implements Event {}

  /** Answers that several subscribers may be given, so that their text is made only once. */
  final class SharedAnswers {
    private final List<Answer> answers;
    private @Nullable Object style;
    private @Nullable Object form;

    public SharedAnswers(List<Answer> answers) {
      this.answers = answers;
    }

    public List<Answer> answers() {
      return answers;
    }

    /** What a reader has made of them. {@code wanted} is all else that this depends on. */
    public <T> T form(Object wanted, Class<T> type, Function<List<Answer>, T> make) {
      if (!wanted.equals(style)) {
        form = make.apply(answers);
        style = wanted;
      }
      return type.cast(requireNonNull(form));
    }
  }

  /** {@code writtenOff} are the lost depots whose write-off it rests on. */
  record Progress(long through, List<String> writtenOff, String cursor) implements Event {}

  /** The program has been suspended for this reason, or, with none, resumed. */
  record Status(Optional<String> suspended, String cursor) implements Event {}

  /**
   * Answers stamped up to this time are no longer kept, and the subscriber may lack some of them.
   */
  record Expired(long through, String cursor) implements Event {}

  /** A twin that has stopped evaluating a program. While its twin goes on, so do the answers. */
  record Stop(int shard, String node, String reason) {}

  /** {@code meters} is empty if some shard could not be asked. */
  record Usage(long answers, List<Stop> stops, Optional<Meters> meters) {}

  /**
   * A place in a program's answers. It holds no backlog: a slow subscriber reads the disk later.
   */
  interface Subscription {
    /** How many events to ask for at once. The node shares its time out on that assumption. */
    int EVENTS_A_POLL = 256;

    /**
     * The next events, about {@code max} at most. The subscriber is woken when there may be more.
     */
    List<Event> poll(int max);

    /** The first events of the last poll, if other subscribers may get the same. Once a poll. */
    default Optional<SharedAnswers> takeShared() {
      return Optional.empty();
    }

    /**
     * Says, before the first poll, that only the answers of this output that begin with this value
     * are wanted. That only saves reading, so the caller must still {@link #select} them.
     */
    default void narrow(String relation, Term firstValue) {}

    /**
     * Says, before the first poll, which rows of which outputs are wanted. The others are left out
     * here, so that they take none of the few cursors with them.
     */
    default void select(BiPredicate<Relation, byte[]> isWanted) {}

    /**
     * Runs the task, perhaps at once, when all that has been polled would outlive a power cut. Only
     * then may it be passed on.
     */
    default void whenDurable(Runnable task) {
      task.run();
    }

    /** Whether it gives no answers just now, since this node has yet to learn which tuples hold. */
    default boolean awaitsACopy() {
      return false;
    }

    /** Whether it has gone beyond the cursor that it began with. */
    default boolean hasPassedItsStart() {
      return true;
    }

    /** How many of the answers that this node has now are still to be polled, at most. */
    default long unread() {
      return 0;
    }

    /** How many answers this node has had, with those that have expired. */
    default long logLength() {
      return 0;
    }

    /** Names all the answers that this node has now, for {@link #hasHad} at any node. */
    default String summary() {
      return "";
    }

    /** Whether it is sure to have come past all the answers of some node's summary. */
    default boolean hasHad(String summary) {
      return false;
    }

    /** The progress that it would be told of after all that this node has now, if there is any. */
    default OptionalLong progressAtEnd() {
      return OptionalLong.empty();
    }

    /** Resumes after all that has been polled, at any tally node. */
    default String cursor() {
      return "";
    }

    /** Why the program's answers have stopped, however far this subscriber has read. */
    default Optional<String> suspension() {
      return Optional.empty();
    }

    /** Whether the program has been removed. */
    boolean ended();

    void cancel();
  }

  /** {@code through} is how far the depot has closed, and {@code needed} how far it has to next. */
  record Waiting(String depot, String stream, long through, long needed) {
    /**
     * In place of a stream: the depot has been asked to disclose values, and none has. {@code
     * through} is then the progress that this holds the program at.
     */
    public static final String DISCLOSURE = "(disclosure)";

    /**
     * In place of a stream: {@code depot} names a tally node whose disk takes no more rows. {@code
     * through} is then the progress that this holds the program at.
     */
    public static final String ROOM = "(room)";
  }

  /** A row that would be an answer, but for the closes of the depots that it {@code awaits}. */
  record HeldRow(Relation relation, byte[] values, List<String> awaits) {}

  /**
   * @param complete false if there may be more than could be worked out
   * @param supposed the progress that the closes which it supposes would bring
   */
  record Held(List<HeldRow> rows, boolean complete, long supposed, Optional<String> capped) {
    public Held(List<HeldRow> rows, boolean complete, long supposed) {
      this(rows, complete, supposed, Optional.empty());
    }

    /** For when a cap on disclosures does not allow the rows to be shown. */
    static Held capped(String reason) {
      return new Held(List.of(), false, Time.NEVER, Optional.of(reason));
    }
  }

  /** A row that a version of a program derives, with no tokens in it. */
  record Total(String relation, byte[] values, int version) {}

  record Witness(String depot, String stream, Mark mark) {}

  sealed interface Evidence {}

  /** The depots in {@code writtenOff} never made the closes that were needed, and have no marks. */
  record Marks(List<Witness> marks, List<String> writtenOff) implements Evidence {
    public Marks(List<Witness> marks) {
      this(marks, List.of());
    }
  }

  /** No node made this id. */
  record NoSuchSeal() implements Evidence {}

  /** Its program has been removed, or its answer has expired. */
  record Gone() implements Evidence {}

  /** This node has not received it yet. Ask again. */
  record NotHereYet() implements Evidence {}

  /** A cursor is of another program than the one that now has the name. */
  final class OtherProgram extends RuntimeException {
    private final boolean notHeardOf;

    public OtherProgram(boolean notHeardOf) {
      super("the cursor is of another program");
      this.notHeardOf = notHeardOf;
    }

    /** Whether that program is newer than this node's copy of the catalog. */
    public boolean notHeardOf() {
      return notHeardOf;
    }
  }

  /**
   * All answers so far and then live ones, or those after a cursor.
   *
   * @param wake called, later, when another poll is worth making
   * @throws IllegalArgumentException if no node of this fleet made the cursor
   * @throws OtherProgram if the cursor is of another program
   */
  Subscription subscribe(Deployment program, Optional<String> cursor, Runnable wake);

  /**
   * @param relation an output that is a state
   * @param firstValues only the tuples that begin with these, as {@code Values.encode} takes them
   * @param after the {@code next} of the step before
   */
  record CurrentQuery(
      String relation, List<Object> firstValues, Optional<String> after, int most) {}

  /** Each tuple has the state's own columns, and the stamp and seal of its insertion. */
  record Current(
      List<Answer> tuples,
      long through,
      List<String> writtenOff,
      Optional<String> suspended,
      boolean more,
      String next) {}

  /**
   * One step in reading the tuples that hold at the progress that the first step found. It calls
   * back once that is durable, with nothing if this node has not come so far.
   *
   * @throws IllegalArgumentException if the cursor is not of such a reading
   */
  default void current(Deployment program, CurrentQuery query, Consumer<Optional<Current>> done) {
    done.accept(Optional.empty());
  }

  /** Furthest behind first. Calls back once, with nothing if some shard could not be asked. */
  void waiting(Deployment program, Consumer<Optional<List<Waiting>>> done);

  /** Calls back once, with nothing if some shard could not be asked. */
  default void held(Deployment program, Consumer<Optional<Held>> done) {
    done.accept(Optional.empty());
  }

  /** The same, with what it discloses charged to the person who asks. */
  default void held(Deployment program, String asker, Consumer<Optional<Held>> done) {
    held(program, done);
  }

  /**
   * Calls back once, with the indexes of the rows that will be no answers, because an earlier
   * version has a total for their key: among this node's answers so far, or among these rows.
   */
  default void findSecondTotals(Deployment program, List<Total> rows, Consumer<BitSet> done) {
    done.accept(new BitSet());
  }

  /** That of the program's answers at this node. */
  default long progress(Deployment program) {
    return Time.NEVER;
  }

  /** The lost sites whose write-off the program's progress here rests on. */
  default List<String> writtenOff(Deployment program) {
    return List.of();
  }

  Evidence evidence(String seal);

  /** Calls back once. */
  void usage(Deployment program, Consumer<Usage> done);

  /**
   * Calls back once, with a count that covers all the program's answers at this node, or with none
   * if no twin of some shard is that far.
   */
  default void undefinedResults(Deployment program, Consumer<OptionalLong> done) {
    done.accept(OptionalLong.empty());
  }

  /**
   * Calls back once, with a progress whose answers two tally nodes have saved, or {@link
   * Time#NEVER}. A new run of the program may start there.
   */
  default void savedProgress(Deployment program, Consumer<Long> done) {
    done.accept(Time.NEVER);
  }

  /** Adds a program, with a version for each table that is in force after its start. */
  default void add(Catalog asCaller, Change.AddProgram add, Consumer<Replacements.Added> done) {
    asCaller.propose(
        add, outcome -> done.accept(new Replacements.Added(outcome, Optional.empty())));
  }

  /** Calls back once, and says whether the schema may gain its last addition. */
  default void checkAddition(SchemaChanges next, Consumer<LostAdditions.Objections> done) {
    done.accept(LostAdditions.Objections.NONE);
  }

  /**
   * Calls back once, with the sites that may be off and that these runs of a program might need.
   */
  default void findSwitchedOff(
      Deployment program, List<Deployment> runs, Consumer<SwitchedOffSites> done) {
    done.accept(SwitchedOffSites.NONE);
  }

  /** See {@link Replacements#restart}. A node that only serves answers can make no version. */
  default void restartAsANewVersion(
      Catalog asCaller,
      Deployment program,
      Optional<Priority> priority,
      Consumer<ReplaceOutcome> done) {
    done.accept(new ReplaceOutcome.CannotStart(new TreeMap<>()));
  }

  /** Calls back once, with the retention that a change would need now. */
  default void findRetentionForChanges(Deployment program, Consumer<RetentionForChanges> done) {
    done.accept(
        new RetentionForChanges(OptionalLong.empty(), RetentionForChanges.Expiry.BARS_CHANGES));
  }

  /** Gives programs and static relations new versions. */
  default Replacements replacements() {
    throw new UnsupportedOperationException("this node only serves answers");
  }

  default List<Relation> outputs(Deployment program) {
    return List.of();
  }

  default Questions questions() {
    throw new UnsupportedOperationException("this node runs no questions");
  }

  /** Why the program's answers have stopped, if they have. */
  Optional<String> suspended(Deployment program);

  /** Whether a sum of the run's stored plan counts otherwise than a new plan's would. */
  default boolean countsOtherwise(Deployment run) {
    return false;
  }

  /** Calls back once, with what could be learned in a second or two. */
  void look(Consumer<View> done);

  /** The fleet's traffic and room, for a new program in this lane. */
  default FleetProfile profile(Priority priority) {
    return FleetProfile.UNKNOWN;
  }

  /**
   * What "now" is for a start or a table, given the time by this node's own clock, which may be
   * fast. It is empty while sites have served, and none has told this node its time.
   */
  default OptionalLong timeOfDay(long own) {
    return OptionalLong.of(own);
  }

  /**
   * Names the programs that could never leave the current shards, and so bar a resharding, or the
   * turning of one that could end as it is.
   */
  default void findImmovable(Consumer<List<String>> done) {
    done.accept(List.of());
  }

  /** The runs that a resharding has yet to move, as this node sees them. */
  default List<RunToMove> runsToMove() {
    return List.of();
  }

  /** Those that keep a reference's keys for ever, so that no purge is done while they run. */
  default List<String> programsKeepingKeys() {
    return List.of();
  }

  /** The sites that need an operator, as far as this node knows without asking. */
  default List<SiteTrouble> troubles() {
    return List.of();
  }

  /**
   * Whether this node counts as a copy: of the answers, and of each shard that it runs. It may
   * serve long before that. Another node's disk may be taken away only once it does (I8).
   */
  boolean isWhole();

  /** For people: what each part that keeps it from being whole is waiting for. */
  default List<String> awaited() {
    return List.of();
  }

  /** Whether this node and the depots could now give again all that other tally nodes store. */
  default boolean isReplayable() {
    return false;
  }

  /**
   * The changes that let a node go which has been silent for long, and runs shards that are moving.
   * They are to be made in this order. A move ends only once every depot is heard, and a site that
   * is lost cannot be written off while a tally node is silent.
   */
  List<Change> releasesOf(String node);

  /**
   * Has the tokens in these rows disclosed, on the account of somebody who asks about a program.
   */
  default void disclose(
      Deployment program, String asker, List<byte[]> rows, Consumer<DisclosureResult> done) {
    done.accept(new DisclosureResult.Unavailable());
  }

  /** Whether it is {@linkplain #readiness ready}, and gets what answers the other nodes get. */
  Health health();

  /** What holds answers back at most nodes, although this one is well. */
  default Optional<String> warning() {
    return Optional.empty();
  }

  /**
   * Whether it has caught up with the critical and the normal lane. A node that is cut off later
   * still serves what it has.
   */
  default Health readiness() {
    return health();
  }

  /** Whether it can serve the programs of one lane, however far behind the others are. */
  default Health health(Priority priority) {
    return health();
  }

  /** Whether it can list, add and remove programs, however far behind their answers are. */
  default Health catalogHealth() {
    return health();
  }

  /** Whether a node with a newer copy of the catalog has shown that this program is gone. */
  default boolean isKnownToBeRemoved(Deployment program) {
    return false;
  }

  /**
   * For a node with no quorum. Calls back once, and says whether it is sure that no other program
   * has taken this one's name.
   */
  default void checkName(Deployment program, Consumer<Boolean> done) {
    done.accept(!isKnownToBeRemoved(program));
  }
}
