package dev.tallymark.tally.answers;

import static java.util.Objects.requireNonNull;

import dev.tallymark.engine.Tuple;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.StateOutput;
import dev.tallymark.node.Alarm;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.WriteOff;
import dev.tallymark.node.fleet.WrittenOffSites;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.answers.StateChanges.Change;
import dev.tallymark.tally.replace.Overrun;
import dev.tallymark.tally.replace.RunCoverage;
import dev.tallymark.tally.replace.VersionAnalyses;
import it.unimi.dsi.fastutil.longs.Long2LongArrayMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One program's answers at one node: each once, in the order in which they came. */
final class AnswerLog {
  /** {@code sum} is the {@linkplain #sumOfFirst sum} of the log up to and including it. */
  record Stored(
      long position, Relation relation, Tuple tuple, int version, boolean catchUp, long sum) {}

  /** The same, without a need for the plan. */
  record Entry(long position, int output, Tuple tuple, int version, boolean catchUp, long sum) {
    /** For one that has no place in a log yet. */
    Entry(int output, Tuple tuple, int version, boolean catchUp) {
      this(0, output, tuple, version, catchUp, NO_SUM);
    }

    Entry placed(long at, long sumSoFar) {
      return new Entry(at, output, tuple, version, catchUp, sumSoFar);
    }

    byte[] toBytes() {
      var out = new Out().natural(output);
      tuple.write(out);
      out.natural(version).fixed(sum);
      return (catchUp ? out.flag(true) : out).toBytes();
    }

    static Entry read(long position, byte[] stored) {
      var in = new In(stored);
      int output = in.index();
      Tuple tuple = Tuple.read(in);
      int version = in.hasMore() ? in.index() : 1;
      long sum = in.hasMore() ? in.fixed() : NO_SUM;
      return new Entry(position, output, tuple, version, in.hasMore() && in.flag(), sum);
    }

    /** Without its place. */
    void writeCopy(Out out) {
      tuple.write(out.natural(version).natural(output));
      out.flag(catchUp);
    }

    static Entry readCopy(In in) {
      int version = in.index();
      return new Entry(in.index(), Tuple.read(in), version, in.hasMore() && in.flag());
    }
  }

  /** What a sync makes durable, and who waits for that. */
  private record Sync(long length, long progress, List<Runnable> waiting) {}

  static final long NO_SUM = 0;

  private static final int BYTES_A_READ = 256 << 10;
  private static final int SKIPS_A_STEP = 256;

  // The kinds of key.
  static final int LENGTH = 0;
  static final int BY_POSITION = 1;
  static final int BY_IDENTITY = 2;
  private static final int EXPIRED = 3;

  /** Lists the identities that outlive their answers, because those could be derived again. */
  private static final int TOMBSTONES = 4;

  static final int MILESTONES = 5;
  static final int COPIES = 6;
  private static final int EARLY = 16;
  private static final int INTACT = 25;

  private final Disk disk;
  private final long origin;
  private Supplier<Planned> plan;
  private Supplier<List<Planned>> earlierPlans = List::of;
  private final long name;

  private final Tail tail;
  private final LogClaim.Prefix whenOpened;

  /** The answers that follow from tables alone, and whose versions have not begun. */
  private final ParkedAnswers early;

  private final VersionGate gate;
  private final StateDifferences differences;
  private final StateExpiry stateExpiry = new StateExpiry(this);

  /** For each version that still runs. They are made when they are first needed. */
  private List<LastChance> chances = List.of();

  private final Alarm releasing;
  private final Alarm recounting;
  private final Alarm syncingAhead;

  private final AnswerWriter writer;

  /** The subscribers that have read it all, and those whose turn has not come yet. */
  private final Set<DeliveryQueue.Task> sleepers = new LinkedHashSet<>();

  private Lane lane = Lane.founding(Priority.NORMAL);

  private int subscribers;
  private long expiredThrough = Time.NEVER;

  /** Formats 10 erased the answers up to this time, also those that a change can meet. */
  private long forgottenThrough = Time.NEVER;

  private boolean removed;
  private Function<Need, List<String>> lostSites = _ -> List.of();
  private long lastWriteOffRound;
  private Optional<RunCoverage> coverage = Optional.empty();
  private Optional<Deployment> program = Optional.empty();
  private List<Overrun> overruns = List.of();

  /** It has the rows of each {@link Overrun} that a version up to this one has stopped, or will. */
  private int intact;

  /** The earliest date of a row that has had to wait for the index. */
  private long wantedDate = Time.FOR_EVER;

  private long resumedFrom = Time.NEVER;
  private long savedResumption = Time.NEVER;
  private long durableLength;
  private @Nullable Sync syncing;
  private long durableProgress = Time.NEVER;

  /** The progress that it will have once the answers at its gate have come in. */
  private long offered = Time.NEVER;

  private VersionStarts starts = VersionStarts.NONE;

  /** How far each run has come, by its id. */
  private final Long2LongMap reachedByRun = new Long2LongArrayMap();

  private @Nullable Planned planned;
  private Optional<String> suspended = Optional.empty();

  /** A power cut may have shortened the log, so each start of the node gives it a new name. */
  AnswerLog(AnswerWriter writer, long origin, Supplier<Planned> plan, long name) {
    this.writer = writer;
    disk = writer.disk;
    this.origin = origin;
    this.plan = plan;
    this.name = name;
    tail = new Tail(writer, this::keyOf, name);
    whenOpened = new LogClaim.Prefix(tail.length(), tail.sum());
    early = new ParkedAnswers(disk, keyOf(EARLY).toBytes());
    gate = new VersionGate(this, disk, this::keyOf);
    differences = new StateDifferences(this, disk, this::keyOf);
    releasing = writer.alarm(this::giveParkedAnswers);
    recounting = writer.alarm(this::recount);
    syncingAhead = writer.alarm(this::syncAhead);

    if (disk.get(keyOf(EXPIRED).toBytes()) instanceof byte[] stored) {
      var times = new In(stored);
      expiredThrough = times.signed();
      forgottenThrough = times.hasMore() ? times.signed() : expiredThrough;
    }
    intact =
        disk.get(keyOf(INTACT).toBytes()) instanceof byte[] version ? new In(version).index() : 0;
    if (!isIndexed()) {
      writer.laterIndex.add(this);
    }
  }

  /** Starts the keys of all programs; a program's id comes next. */
  static Out prefix() {
    return Space.ANSWERS.key().octet(1);
  }

  long program() {
    return origin;
  }

  long name() {
    return name;
  }

  long length() {
    return tail.length();
  }

  /**
   * The sum of the hashes of so many rows, or {@link #NO_SUM} if that is not known. Two logs with
   * equal sums begin with the same rows, in whatever order they got them.
   */
  long sumOfFirst(long rows) {
    if (rows == length()) {
      return tail.sum();
    }
    return rows < 1 || rows > length()
        ? NO_SUM
        : entries(rows - 1, rows, 1).stream().mapToLong(Entry::sum).findFirst().orElse(NO_SUM);
  }

  /** The next progress that a subscriber which is far behind can be told on its way. */
  Optional<Tail.Milestone> milestoneAfter(long position) {
    return tail.milestoneAfter(position);
  }

  /** The log has every answer with a derivation stamped up to this time. */
  long progress() {
    return tail.progress();
  }

  /** {@code id} is the one under which the lane's twins run the program now. */
  void follow(WrittenOffSites lost, Lane lane, long id) {
    lastWriteOffRound = lost.newest().map(WriteOff::round).orElse(0L);
    lostSites = need -> lost.namedBy(need, lane, id);
  }

  /** The lost sites whose write-off a progress through this time rests on. */
  List<String> writtenOff(long through) {
    if (lastWriteOffRound == 0) {
      return List.of();
    }
    List<Integer> read = planned().streams();
    Stream<Integer> streams =
        read.isEmpty()
            ? IntStream.range(0, planned().genesis().schema().streams().size()).boxed()
            : read.stream();
    return lostSites.apply(
        Need.of(streams.map(stream -> new Need.Part(stream, through, Depots.ALL)).toList()));
  }

  boolean isRemoved() {
    return removed;
  }

  /** The program has been added, or has started again, perhaps with another plan. */
  void runsAs(Deployment program, Supplier<Planned> itsPlan, Supplier<VersionAnalyses> analyses) {
    plan = itsPlan;
    planned = null;
    chances = List.of();
    starts = VersionStarts.of(program);
    this.program = Optional.of(program);
    overruns = Overrun.allOf(program);
    findGaps();
    gate.follow(program, analyses);
    differences.follow(program);
    offered = Time.NEVER; // a new version may have begun before it
    reachedByRun.keySet().retainAll(program.runs().map(Deployment::id).toList());
    saveIfResumed();
  }

  private void findGaps() {
    coverage = program.map(it -> new RunCoverage(it, intact));
    resumedFrom = coverage.map(RunCoverage::endOfLastGap).orElse(Time.NEVER);
    recounting.within(0);
  }

  /**
   * What a run has reached may count only now, as a successor's does, and it says that only once.
   */
  private void recount() {
    if (!removed && !reachedByRun.isEmpty()) {
      progressed(progress());
    }
  }

  /** The one whose rows this run gives again, if any. */
  Optional<Overrun> overrunOf(Deployment run) {
    return Overrun.of(run, overruns);
  }

  /** A log that is intact only up to that version may lack rows that are stamped after this. */
  long firstOverrunAfter(int version) {
    return overruns.stream()
        .filter(one -> one.stoppedBy() > version)
        .mapToLong(Overrun::after)
        .min()
        .orElse(Time.FOR_EVER);
  }

  int intact() {
    return intact;
  }

  /** A change may be about to stop its program, and it has the rows which that cuts off. */
  void expectChange() {
    if (overruns.stream()
        .allMatch(one -> one.stoppedBy() <= intact || progress() >= one.tenure().until())) {
      program.ifPresent(it -> noteIntact(it.tenure().version() + 1));
    }
  }

  /** Its answers are written first, since this vouches for them. */
  void noteIntact(int version) {
    if (version > intact) {
      intact = version;
      tail.write();
      disk.write(new Batch().put(keyOf(INTACT).toBytes(), new Out().natural(intact).toBytes()));
      findGaps();
    }
  }

  /** For a row of a rerun. Says whether it was new. To be followed by {@link #wake()}. */
  boolean addAgain(Entry answer, Overrun overrun) {
    Relation output = outputs().get(answer.output);
    return !StateOutput.is(output)
        && !overrun.isReport(output.name())
        && !hasExpired(answer.tuple.stamp())
        && append(answer);
  }

  /** The earlier versions that still run, and so could derive an expired answer again. */
  void runsBeside(Supplier<List<Planned>> theirPlans) {
    earlierPlans = theirPlans;
    chances = List.of();
  }

  /** Says whether the answer was new. To be followed by {@link #wake()}. */
  boolean add(Entry answer) {
    // A copy that broke off may have told it of an expiry beyond the changes that it has.
    boolean isPast =
        hasExpired(answer.tuple.stamp())
            && (changesOf(answer.output).isEmpty() || stateExpiry.hasHad(answer));
    return !isPast && !isSecondGuess(answer.tuple) && offer(answer);
  }

  /** Whether it has that row, or remembers it. */
  boolean hasHad(int output, byte[] row) {
    return tail.has(output, row, outputs().get(output));
  }

  VersionGate gate() {
    return gate;
  }

  StateDifferences differences() {
    return differences;
  }

  StateExpiry stateExpiry() {
    return stateExpiry;
  }

  /** Empty unless that output is a state. */
  Optional<StateChanges> changesOf(int output) {
    return Optional.of(outputs().get(output))
        .filter(StateOutput::is)
        .map(state -> new StateChanges(disk, keyOf(BY_IDENTITY).natural(output).toBytes(), state));
  }

  /** Empty if no run of that version is left. */
  Optional<Planned> planOf(int version) {
    return Stream.concat(Stream.of(planned()), earlierPlans.get().stream())
        .filter(one -> one.program().tenure().version() == version && !one.program().isCatchUp())
        .findFirst();
  }

  /** The latest stamp that any version which still runs could give that row. */
  long lastChanceOf(int output, byte[] row) {
    if (chances.isEmpty() || planned().unusable().isPresent()) {
      chances =
          Stream.concat(Stream.of(planned()), earlierPlans.get().stream())
              .map(one -> new LastChance(one.plan()))
              .toList();
    }
    return chances.stream().mapToLong(one -> one.of(output, row)).max().orElseThrow();
  }

  /** The insertion of a state's tuple does not expire while that holds. */
  boolean hasExpired(Stored answer) {
    return hasExpired(answer.tuple.stamp())
        && !stillHolds(outputs().indexOf(answer.relation), answer.tuple);
  }

  private boolean stillHolds(int output, Tuple change) {
    Optional<StateChanges> changes = changesOf(output);
    changes.ifPresent(_ -> tail.index()); // they are read from the identities
    return changes.filter(all -> all.stillHolds(all.of(change.values()))).isPresent();
  }

  boolean readsAReference() {
    return planned().program().firstRead() != Time.FOR_EVER;
  }

  List<Relation> outputs() {
    return planned().plan().outputs();
  }

  /**
   * Progress has promised that the answers of its time are all here. One that was derived again
   * without the facts of a lost site is one of those, or false.
   */
  private boolean isSecondGuess(Tuple tuple) {
    return !tuple.need().writtenOff().isEmpty()
        && tuple.stamp() != Time.NEVER
        && tuple.stamp() <= progress();
  }

  /** The least progress that promises a subscriber has had this answer. */
  long coveredAt(Stored answer) {
    return coveredAt(answer.tuple.stamp(), answer.version);
  }

  long coveredAt(Entry answer) {
    return coveredAt(answer.tuple.stamp(), answer.version);
  }

  private long coveredAt(long stamp, int version) {
    return stamp == Time.NEVER ? starts.firstInstant(version) : stamp;
  }

  /** Passes some whole stretches that a progress covers, and returns the position after them. */
  long skipCovered(long from, long had) {
    long position = from;
    for (int i = 0; i < SKIPS_A_STEP; i++) {
      if (had == Time.NEVER
          || !(milestoneAfter(position).orElse(null) instanceof Tail.Milestone next)
          || next.from() > position
          || next.coveredAt() > had) {
        break;
      }
      position = next.length();
    }
    return position;
  }

  /** No subscriber of this log has had an answer or a progress past this time. */
  long highWater() {
    return Math.max(progress(), tail.latestStamp());
  }

  /** The time that a version must reach, once it has given an answer from its tables alone. */
  long heldThrough(int ofVersion) {
    return starts.heldThrough(ofVersion);
  }

  /** The most that {@link #highWater} can have been, with no fact or close after a time. */
  long highWaterFrom(long newest) {
    return Math.max(newest, starts.heldThroughBy(Math.max(newest, writer.latestPresentTime())));
  }

  /** Gives the answers that need wait no longer. */
  void giveParkedAnswers() {
    if (!removed) {
      giveEarlyAnswers(progress());
      advance(offered);
    }
  }

  /**
   * For a copy of this log: the next answers that wait, after a key that it gave or an empty one.
   */
  List<Disk.Item> parkedAfter(byte[] key) {
    List<Disk.Item> items = early.itemsAfter(key);
    items = items.isEmpty() ? gate.waiting().itemsAfter(key) : items;
    return items.isEmpty() ? differences.backdated().itemsAfter(key) : items;
  }

  private void giveEarlyAnswers(long through) {
    for (int waiting : early.versions()) {
      if (hasBegun(waiting, through)) {
        early.read(waiting, this::appendAll);
        early.remove(waiting);
      } else if (starts.overridden().contains(waiting)) {
        early.remove(waiting);
      }
    }
  }

  /** Behind a fence, the time of day begins no version. */
  private boolean hasBegun(int ofVersion, long through) {
    return starts.hasBegun(ofVersion, through)
        || (!writer.isFenced(origin) && starts.hasBegun(ofVersion, writer.presentTime()));
  }

  /** Whether the twins of that run may have had different facts of a lost site by this time. */
  boolean twinsMayDiffer(long run, long through) {
    return run <= lastWriteOffRound && !writtenOff(through).isEmpty();
  }

  /**
   * From another node's log, in its order. One that has expired is taken too, for its identity.
   *
   * @param before the answer that precedes them there
   * @return false if it cannot take them yet
   */
  boolean addCopies(Optional<Entry> before, List<Entry> copies) {
    if (copies.isEmpty() || beginsLike(copies.getLast())) {
      return true;
    }
    int known = 0;
    while (known < copies.size() && copies.get(known).position < length()) {
      known++;
    }
    Optional<Entry> last = known == 0 ? before : Optional.of(copies.get(known - 1));
    List<Entry> rest = copies.subList(known, copies.size());
    if (last.map(one -> one.position + 1 == length() && beginsLike(one)).orElse(length() == 0)
        && mayAdopt(rest)) {

      tail.adopt(rest, copy -> dateOf(copy.output, copy.tuple), this::timeOf);
      writer.laterIndex.add(this);
      wake();
      return true;
    }
    return merge(copies);
  }

  /** Whether it has had all the rows that another log has had, up to that answer. */
  private boolean beginsLike(Entry theirs) {
    return beginsWith(theirs.position + 1, theirs.sum);
  }

  /** Whether its first so many rows are those that add up to this in another log. */
  boolean beginsWith(long rows, long sum) {
    return sum != NO_SUM && sumOfFirst(rows) == sum && !hasState();
  }

  /** All of it, and what it had when this node started. The twins may have added some since. */
  List<LogClaim.Prefix> prefixes() {
    return Stream.of(new LogClaim.Prefix(length(), tail.sum()), whenOpened).distinct().toList();
  }

  private boolean mayAdopt(List<Entry> copies) {
    for (Entry copy : copies) {
      if (copy.sum == NO_SUM
          || (copy.tuple.stamp() == Time.NEVER && !hasBegun(copy.version, progress()))) {
        return false;
      }
    }
    return !hasState();
  }

  /** The tuples of a state are read from the identities, so those cannot wait. */
  boolean hasState() {
    return outputs().stream().anyMatch(StateOutput::is);
  }

  /**
   * Whether it can tell at once if that row is a repeat. If not, it hastens to index the copies
   * among which the row may be.
   */
  boolean canTell(int output, Tuple row) {
    if (!hasUnindexedCopies()) {
      return true;
    }
    long date = dateOf(output, row);
    if (tail.copies().mayHave(date)) {
      tail.indexNewestCopies();
    }
    if (tail.copies().mayHave(date)) {
      wantedDate = Math.min(wantedDate, date);
      writer.laterIndex.hasten(this);
      return false;
    }
    return true;
  }

  boolean hasUnindexedCopies() {
    return tail.copies().newest().isPresent();
  }

  /** Whether answers wait for its index. */
  boolean isIndexWanted() {
    return tail.copies().mayHave(wantedDate);
  }

  private long dateOf(int output, Tuple row) {
    return Sightings.dateOf(outputs().get(output), row.values());
  }

  private long timeOf(Entry answer) {
    return answer.tuple.stamp() == Time.NEVER ? heldThrough(answer.version) : answer.tuple.stamp();
  }

  /** The same, one by one. */
  boolean merge(List<Entry> copies) {
    if (!copies.stream().allMatch(copy -> canTell(copy.output, copy.tuple))) {
      return false;
    }
    for (Entry copy : copies) {
      // That node has held its totals against all the earlier ones.
      var _ =
          copy.tuple.stamp() == Time.NEVER
              ? offer(copy)
              : !stateExpiry.hasHad(copy) && append(copy);
    }
    tail.write();
    writer.keepUp();
    wake();
    return true;
  }

  /**
   * Those that wait at another node, which may not have heard of the newest version. The gate knows
   * only of successors, so an answer from tables alone is left to {@link #giveEarlyAnswers}.
   */
  void addParkedCopies(List<Entry> copies) {
    copies.stream()
        .filter(copy -> copy.tuple.stamp() == Time.NEVER || !gate.wasOverridden(copy.version()))
        .forEach(this::offer);
    tail.write();
    wake();
  }

  /** They have passed all tests but that for repeats. */
  void appendAll(List<Entry> answers) {
    answers.forEach(this::append);
    tail.write();
    writer.keepUp();
    wake();
  }

  /** From another node's log, after its answers. */
  void addCopiedTombstones(List<byte[]> rows) {
    if (!rows.isEmpty()) {
      tail.index();
      addTombstones(rows.stream().filter(row -> !isForgotten(new In(row))).toList());
    }
  }

  private boolean isForgotten(In tombstone) {
    return stateExpiry.isForgotten(tombstone.index(), tombstone.rest());
  }

  void addTombstones(List<byte[]> rows) {
    if (rows.isEmpty()) {
      return;
    }
    tail.index();
    var batch = new Batch();
    for (byte[] row : rows) {
      var in = new In(row);
      tail.passOver(Sightings.dateOf(outputs().get(in.index()), in.rest()));
      byte[] identity = keyOf(BY_IDENTITY).raw(row).toBytes();
      // This node may keep the answer for longer, and must still find it.
      if (disk.get(identity) == null) {
        batch.put(identity, new byte[0]);
      }
      batch.put(keyOf(TOMBSTONES).raw(row).toBytes(), new byte[0]);
    }
    tail.write(); // the dates that it has passed over
    disk.write(batch);
  }

  long expiredThrough() {
    return expiredThrough;
  }

  /** An answer that follows from no fact has no age. */
  boolean hasExpired(long stamp) {
    return stamp <= expiredThrough && stamp != Time.NEVER;
  }

  /**
   * Only to a time that the program's progress has passed at some node. It takes effect at once.
   */
  void expireThrough(long time) {
    if (time > expiredThrough) {
      expiredThrough = time;
      tail.expireThrough(time);
      saveExpiry();
      wake();
    }
  }

  long forgottenThrough() {
    return forgottenThrough;
  }

  /** For a log that copies one which has forgotten so much. */
  void forgetThrough(long time) {
    if (time > forgottenThrough) {
      forgottenThrough = time;
      saveExpiry();
    }
  }

  private void saveExpiry() {
    byte[] times = new Out().signed(expiredThrough).signed(forgottenThrough).toBytes();
    disk.write(new Batch().put(keyOf(EXPIRED).toBytes(), times));
  }

  /**
   * Looks for an answer that would expire with this time, among so many at each call. It says
   * whether the search goes on.
   */
  BooleanSupplier findAnswerThrough(long time, int step, Runnable ifFound) {
    long end = length();
    long[] next = {0};
    return () -> {
      List<Entry> entries = removed ? List.of() : entries(next[0], end, step);
      for (Entry entry : entries) {
        if (entry.tuple.stamp() <= time && entry.tuple.stamp() != Time.NEVER) {
          ifFound.run();
          return false;
        }
        next[0] = entry.position + 1;
      }
      return !entries.isEmpty();
    };
  }

  /**
   * Frees the disk of expired answers, so many at each call. It says whether there are more.
   *
   * @param isSpared is not asked about the changes of a state, which no catch-up gives again
   */
  BooleanSupplier sweep(int step, Predicate<Entry> isSpared) {
    long end = length();
    long[] next = {0};
    return () -> {
      List<Entry> entries = removed ? List.of() : entries(next[0], end, step);
      if (!entries.isEmpty()) {
        next[0] = entries.getLast().position + 1;
        erase(
            entries.stream()
                .filter(entry -> hasExpired(entry.tuple.stamp()))
                .filter(entry -> changesOf(entry.output).isPresent() || !isSpared.test(entry))
                .toList());
      }
      return !entries.isEmpty();
    };
  }

  private void erase(List<Entry> expired) {
    tail.index();
    var batch = new Batch();
    var erased = new TreeMap<Long, Entry>();
    var ofStates = new TreeMap<Integer, List<Entry>>();
    for (Entry entry : expired) {
      long last = lastChanceOf(entry.output, entry.tuple.values());
      if (last != Time.FOR_EVER && changesOf(entry.output).isPresent()) {
        ofStates.computeIfAbsent(entry.output, _ -> new ArrayList<>()).add(entry);
      } else if (last == Time.FOR_EVER || last < entry.tuple.stamp()) {
        if (!stillHolds(entry.output, entry.tuple)) {
          Out tombstone = keyOf(TOMBSTONES).natural(entry.output).raw(entry.tuple.values());
          erased.put(entry.position, entry);
          batch.put(tombstone.toBytes(), new byte[0]).put(tail.identityOf(entry), new byte[0]);
        }
      } else if (last <= expiredThrough) {
        erased.put(entry.position, entry);
        batch.delete(tail.identityOf(entry));
        gate.totals().forget(entry, batch);
      }
    }
    ofStates.forEach(
        (output, entries) ->
            forget(
                output,
                stateExpiry.forgettable(output, changesOf(output).orElseThrow(), entries),
                erased,
                batch));
    tail.stored().erase(List.copyOf(erased.values()), batch);
    disk.write(batch);
  }

  /** Leaves no trace of these changes of a state. All of the log must be indexed. */
  void forget(int output, List<Change> changes) {
    var batch = new Batch();
    var erased = new TreeMap<Long, Entry>();
    forget(output, changes, erased, batch);
    tail.stored().erase(List.copyOf(erased.values()), batch);
    disk.write(batch);
  }

  private void forget(int output, List<Change> changes, Map<Long, Entry> erased, Batch batch) {
    for (Change change : changes) {
      batch.delete(keyOf(BY_IDENTITY).natural(output).raw(change.row()).toBytes());
      batch.delete(keyOf(TOMBSTONES).natural(output).raw(change.row()).toBytes());
      change
          .position()
          .ifPresent(at -> erased.computeIfAbsent(at, _ -> tail.stored().at(at).orElse(null)));
    }
  }

  private boolean offer(Entry answer) {
    if (answer.tuple.stamp() != Time.NEVER) {
      boolean isAdmitted = !differences.holdsBack(answer) && gate.admits(answer);
      if (!isAdmitted) {
        releasing.within(0);
      }
      return isAdmitted && append(answer);
    }
    if (!hasBegun(answer.version, progress())) {
      early.add(answer);
      return false;
    }
    giveEarlyAnswers(progress()); // A row bears the first version that gives it.
    return append(answer);
  }

  private boolean append(Entry answer) {
    return tail.offer(answer, outputs().get(answer.output), timeOf(answer));
  }

  /** The log has all that this run gives up to a time. */
  void runReached(long run, long through) {
    reachedByRun.put(run, through);
    progressed(progress());
  }

  /** The log has every answer that a progress through this time covers, or they are at its gate. */
  void progressed(long through) {
    long before = Math.max(through, Math.max(offered, progress()));
    advance(coverage.isPresent() ? coverage.get().progress(before, reachedByRun) : before);
  }

  private void advance(long through) {
    offered = Math.max(through, progress());
    if (offered > progress()) {
      giveEarlyAnswers(offered);
    }
    boolean isFenced = writer.isFenced(origin);
    if (owesChanges(isFenced)) {
      return;
    }
    long reached = gate.release(offered, isFenced, this::appendReleased);
    if (gate.isPreparing()) {
      releasing.within(1);
    }
    if (reached > progress()) {
      tail.progressed(reached);
      saveIfResumed();
      wake();
    }
  }

  /** Takes a step with those that a version's states begin with. The progress waits for them. */
  private boolean owesChanges(boolean isFenced) {
    OptionalLong start = differences.owingBy(offered);
    if (start.isEmpty() || isFenced) {
      return start.isPresent();
    }
    var _ = gate.release(start.getAsLong(), false, this::appendReleased);
    if (!gate.isPreparing()) {
      differences.step(offered);
    }
    releasing.within(1);
    return differences.owingBy(offered).isPresent();
  }

  /** In formats 10, the insertions of a state's difference waited at the gate. */
  private void appendReleased(List<Entry> answers) {
    appendAll(answers.stream().filter(answer -> !differences.holdsBack(answer)).toList());
  }

  /** Whether it lacks answers of earlier runs, which the present run will not give again. */
  boolean hasGap() {
    return progress() < resumedFrom && progress() < endOfGap();
  }

  /** Nothing can give the answers of its gap again, so it tells subscribers that they are gone. */
  void expireGap() {
    long end = endOfGap();
    expireThrough(end);
    progressed(end);
  }

  /** The progress that it needs for its runs to take it further. */
  long endOfGap() {
    return coverage.map(runs -> runs.endOfGapAt(progress())).orElse(progress());
  }

  /** The same, beside the answers of a log that is intact up to that version. */
  long endOfGapWith(int version) {
    return program
        .map(it -> new RunCoverage(it, Math.max(intact, version)).endOfGapAt(progress()))
        .orElse(progress());
  }

  /** Whether its gap is only that of versions which the catalog has had no room to keep. */
  boolean lacksOnlyForgottenVersions() {
    return coverage.filter(runs -> endOfGap() <= runs.forgottenUntil()).isPresent();
  }

  /** Writes and indexes its answers, and writes its progress. The next sync makes that durable. */
  void save() {
    tail.index();
    tail.write();
  }

  /** Runs the task once so many answers, and a progress through that time, are durable. */
  void whenDurable(long answers, long through, Runnable task) {
    if (removed || (answers <= durableLength && through <= durableProgress)) {
      task.run();
      return;
    }
    if (!(syncing instanceof Sync under && answers <= under.length && through <= under.progress)) {
      var sync = new Sync(length(), progress(), new ArrayList<>());
      syncing = sync;
      writer.whenDurable(tail, lane.priority(), () -> synced(sync));
    }
    requireNonNull(syncing).waiting.add(task);
  }

  private void synced(Sync sync) {
    durableLength = Math.max(durableLength, sync.length);
    durableProgress = Math.max(durableProgress, sync.progress);
    checkInvariants();
    sync.waiting.forEach(Runnable::run);
    sync.waiting.clear();
  }

  /** Sets the disk to work, so that the subscribers' events are made while it syncs. */
  private void syncAhead() {
    whenDurable(length(), progress(), () -> {});
  }

  /** After a restart, no twin would state the progress of an earlier run again. */
  private void saveIfResumed() {
    if (resumedFrom > savedResumption && progress() >= resumedFrom) {
      savedResumption = resumedFrom;
      save();
    }
  }

  Optional<String> suspended() {
    return suspended;
  }

  void setSuspended(Optional<String> reason) {
    suspended = reason;
    if (reason.isPresent()) {
      writer.suspended.add(origin);
      save();
    } else {
      writer.suspended.remove(origin);
    }
    wake();
  }

  void remove() {
    removed = true;
    writer.suspended.remove(origin);
    tail.discard();
    wake();
  }

  /**
   * Reads answers for a subscriber. Expiry leaves holes among the positions.
   *
   * <p>They are written first, so that they outlive this process. The twins could usually send them
   * again, but not if a site that they rest on has been put back to an old copy meanwhile.
   */
  List<Stored> read(long from, long to, int max) {
    return writtenEntries(from, to, max).stream().map(this::stored).toList();
  }

  List<Entry> writtenEntries(long from, long to, int max) {
    List<Entry> entries = entries(from, to, max);
    if (!entries.isEmpty() && entries.getLast().position >= tail.written()) {
      tail.write();
    }
    return entries;
  }

  /** The same, for a subscriber that would pass them all on. Others may be given them too. */
  Stretches.Stretch readShared(long from, long to, int max) {
    return subscribers > 1 && max >= Tally.Subscription.EVENTS_A_POLL
        ? writer.stretches.shared(this, from, to, max)
        : unshared(read(from, to, max));
  }

  Stretches.Stretch unshared(List<Stored> answers) {
    return writer.stretches.own(answers);
  }

  long rewrites() {
    return tail.rewrites();
  }

  /** So many subscribers have come, or, if it is negative, left. */
  void countSubscribers(int more) {
    subscribers += more;
  }

  private Stored stored(Entry entry) {
    Relation output = planned().plan().outputs().get(entry.output);
    return new Stored(entry.position, output, entry.tuple, entry.version, entry.catchUp, entry.sum);
  }

  /** The answer at a position that is written, unless it has been erased. */
  Optional<Stored> at(long position) {
    return tail.stored().at(position).map(this::stored);
  }

  /** Begins to look for an output's answers with this first value, from a position on. */
  IndexSearch search(String relation, byte[] firstValue, long from) {
    tail.index();
    int output = planned().plan().outputs().stream().map(Relation::name).toList().indexOf(relation);
    byte[] prefix = keyOf(BY_IDENTITY).natural(output).raw(firstValue).toBytes();
    return new IndexSearch(disk, this, prefix, from);
  }

  /** Whether the identity of each answer has its position. */
  boolean isIndexed() {
    return tail.unindexedFrom() == tail.unindexedTo() && !hasUnindexedCopies();
  }

  void indexOlderAnswers(int max) {
    if (hasUnindexedCopies()) {
      tail.indexNewestCopies();
    } else {
      tail.indexOlder(entries(tail.unindexedFrom(), tail.unindexedTo(), max));
    }
  }

  List<Entry> entries(long from, long to, int max) {
    return tail.entries(from, to, max, BYTES_A_READ);
  }

  /** Writes some of the answers between two positions for a copy, and says where the rest begin. */
  long lend(long from, long to, int maxBytes, Out out) {
    if (tail.written() < to) {
      tail.write();
    }
    return tail.stored().lend(from, to, maxBytes, out);
  }

  /** The next rows that have tombstones, in the order of their bytes. */
  List<byte[]> tombstonesAfter(byte[] row, int max) {
    byte[] prefix = keyOf(TOMBSTONES).toBytes();
    byte[] from = row.length == 0 ? prefix : keyOf(TOMBSTONES).raw(row).octet(0).toBytes();
    return disk.scan(from, Space.after(prefix), max, BYTES_A_READ).stream()
        .map(item -> Arrays.copyOfRange(item.key(), prefix.length, item.key().length))
        .toList();
  }

  void setLane(Lane newer) {
    lane = newer;
  }

  /** Runs the task when its lane's turn comes. */
  void wake(DeliveryQueue.Task subscriber) {
    writer.deliveries.wake(lane.priority(), subscriber);
  }

  /** The same, each time that there is something new, until it is forgotten. */
  void await(DeliveryQueue.Task sleeper) {
    sleepers.add(sleeper);
  }

  void forget(DeliveryQueue.Task sleeper) {
    sleepers.remove(sleeper);
  }

  /** A twin's thread has mostly loaded it by the time that it is needed. */
  private Planned planned() {
    if (planned == null) {
      planned = plan.get();
    }
    return planned;
  }

  /** To be called after each step that subscribers may hear of. */
  void wake() {
    checkInvariants();
    if (lane.isCritical() && !sleepers.isEmpty()) {
      syncingAhead.within(0);
    }
    sleepers.forEach(this::wake);
  }

  private void checkInvariants() {
    tail.checkInvariants();
    Invariant.check(durableLength <= tail.written(), "only written answers are durable (I4)");
    Invariant.check(
        durableProgress <= tail.writtenProgress(), "only a written progress is durable (I4)");
  }

  private Out keyOf(int kind) {
    return prefix().fixed(origin).octet(kind);
  }
}
