package dev.tallymark.engine.arrange;

import dev.tallymark.analyzer.arrange.ArrangedRead;
import dev.tallymark.analyzer.arrange.ArrangedRead.Delay;
import dev.tallymark.analyzer.arrange.ArrangedRead.KeySource;
import dev.tallymark.analyzer.arrange.ArrangedRead.Trigger;
import dev.tallymark.engine.Due;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Pages;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.query.Saturating;
import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Time;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * An arranged table whose rows reach the engine if they pass the batch operators.
 *
 * <p>Candidates are sifted as late as their needs allow, since by then nearly all have met a
 * witness. Where each row names the depot that it waits for, they fall due by the most advanced
 * depot, so that none waits for a depot that it does not need (I5). A depot that has closed ahead
 * or for ever does not set that pace. The rows that name it are picked out by a second cursor.
 *
 * <p>Under a variable wait each row falls due by its own deadline: see {@link SiftOrder}.
 */
final class SiftedInput extends ArrangedInput {
  /** Candidates are sifted up to this fraction of their delay early, so that batches are full. */
  private static final int LOOKAHEAD_DIVISOR = 16;

  /**
   * But by no more than this, since a new program does that work before it is live. It is about the
   * span of a backfill's segment, which is read again at each such step.
   */
  private static final long MOST_LOOKAHEAD_MILLIS = 1_200_000;

  /** So many are sifted in some tenths of a second. */
  private static final long MOST_HELD_ROWS = 1_000_000;

  /** How far rows fall due under a cut, and the depots whose own rows are all due. */
  private record DueRows(long dueThrough, List<String> ahead) {}

  private final ArrangedRead read;
  private final Map<String, ArrangedTable> tables;
  private final Map<String, List<byte[]>> statics;
  private final ArrangedTable table;
  private final Engine engine;
  private final Pages pages;
  private final int watchedKeys;
  private final HistorySkip history;
  private final LongSupplier wallMillis;
  private final @Nullable Delay delay;
  private @Nullable TriggerCursor cursor;

  /**
   * All its rows are due: those that name a depot which is ahead, are overdue, or have joined keys.
   */
  private @Nullable TriggerCursor eagerCursor;

  private @Nullable JoinedKeys joinedKeys;
  private @Nullable SummarySift summary;
  private DueRows dueRows;
  private Runnable leaveNextRows = () -> {};

  /** The time of day affects only how early rows are sifted. */
  SiftedInput(
      Schema schema,
      ArrangedRead read,
      Map<String, ArrangedTable> tables,
      Map<String, List<byte[]>> statics,
      Engine engine,
      Pages pages,
      ArrangementLimits limits,
      HistorySkip history,
      LongSupplier wallMillis) {
    super(schema, read, Optional.ofNullable(tables.get(read.relation())).orElseThrow());
    this.engine = engine;
    this.pages = pages;
    watchedKeys = limits.watchedKeys();
    this.history = history;

    this.read = read;
    this.tables = tables;
    this.statics = statics;
    this.wallMillis = wallMillis;
    table = table();
    delay = read.delay().orElse(null);
    dueRows = new DueRows(delay == null ? Time.FOR_EVER : Time.NEVER, List.of());
  }

  @Override
  public long floor() {
    return retainedFrom(firstUnsifted());
  }

  @Override
  public boolean hasNewRows() {
    return (cursor != null && !canPutOffNewRows(cursor) && cursor.hasNewRows())
        || (joinedKeys != null && joinedKeys.hasNewRows());
  }

  @Override
  boolean showHeldRows(long first, long progress, RowBatch batch, Consumer<Tuple> shown) {
    if (cursor == null || Saturating.add(first - 1, delayMillis()) <= progress) {
      return true;
    }
    queueNewRows();
    TriggerCursor.Preview rows = cursor.new Preview(MOST_HELD_ROWS);
    while (rows.hasRowsBefore(first)) {
      if (!rows.showNext(batch, at -> shown.accept(tupleAt(at)))) {
        return false;
      }
    }
    return true;
  }

  /** A candidate that is later than those it waits for can be queued when one of those is due. */
  private boolean canPutOffNewRows(TriggerCursor candidates) {
    return delay != null && eagerCursor == null && candidates.canPutOffNewRows();
  }

  @Override
  @Nullable ConstantGuards guardsOfNewRows() {
    return cursor == null || joinedKeys != null ? null : cursor.filter().guards();
  }

  @Override
  public void offerNextRows(long mostRows, Consumer<RowsAhead> helpers) {
    if (cursor != null && hasRowsDue()) {
      cursor.offerNextRows(mostRows, helpers);
    }
  }

  @Override
  long bytes() {
    return (joinedKeys == null ? 0 : joinedKeys.bytes())
        + (summary == null ? 0 : summary.bytes())
        + (cursor == null ? 0 : cursor.bytes())
        + (eagerCursor == null ? 0 : eagerCursor.bytes());
  }

  @Override
  long pagedBytes() {
    return joinedKeys == null ? 0 : joinedKeys.pagedBytes();
  }

  @Override
  OptionalLong awaitedClose() {
    return delay == null ? OptionalLong.empty() : nextDue();
  }

  @Override
  void open() {
    close();
    summary = read.summary().map(wanted -> new SummarySift(wanted, table)).orElse(null);
    List<Trigger> plain = triggers(false);
    if (read.variableWait().isPresent()) {
      cursor = cursorByDeadline(false, lookaheadMillis() / 4);
      eagerCursor = cursorByDeadline(true, 0);
      queueNewRows();
    } else if (!plain.isEmpty()) {
      cursor = new TriggerCursor(table.arrangement(), newFilter(plain), lookaheadMillis() / 4);
      if (history.spares(read)) {
        cursor.consult(history);
      }
      queueFrom(firstUnsifted(), cursor);
      openAheadCursor();
    }
    if (cursor != null) {
      cursor.filter().sketchedColumns().ifPresent(this::useNextRows);
    }
    List<Trigger> joined = triggers(true);
    if (!joined.isEmpty()) {
      eagerCursor = new TriggerCursor(table.arrangement(), newFilter(joined), 0);
      List<KeySource> sources =
          joined.stream().flatMap(one -> one.keySource().stream()).distinct().toList();
      joinedKeys =
          new JoinedKeys(table, sources, eagerCursor, engine, pages, watchedKeys, firstUnsifted());
    }
  }

  private void useNextRows(Set<Integer> columns) {
    NextRows sketches = table.arrangement().nextRows();
    var user = new NextRows.User(this::firstUnsifted, columns);
    sketches.addUser(user);
    leaveNextRows = () -> sketches.removeUser(user);
  }

  @Override
  void close() {
    leaveNextRows.run();
    leaveNextRows = () -> {};
    if (cursor != null) {
      cursor.close();
      cursor = null;
    }
    if (joinedKeys != null) {
      joinedKeys.close();
      joinedKeys = null;
    }
    closeEagerCursor();
  }

  @Override
  void aimAt(Cut cut) {
    DueRows before = dueRows;
    dueRows = dueUnder(cut);
    if (delay != null
        && delay.depotColumn().isPresent()
        && (!before.ahead.containsAll(dueRows.ahead) || dueRows.ahead.isEmpty())) {
      openAheadCursor();
    }
  }

  @Override
  void readStatics() {
    if (cursor != null && eagerCursor != null) {
      cursor.filter().readStatics(engine);
      eagerCursor.filter().readStatics(engine);
    }
  }

  @Override
  void queueNewRows() {
    long from = read.variableWait().isPresent() ? firstUndueTime() : firstIncomplete();
    if (cursor != null) {
      queueFrom(from, cursor);
    }
    if (joinedKeys != null) {
      joinedKeys.queueNewRows(from);
    } else if (eagerCursor != null) {
      eagerCursor.queueNewRows(from);
    }
  }

  @Override
  OptionalLong nextDue() {
    OptionalLong earliest = cursor == null ? OptionalLong.empty() : cursor.earliest();
    if (eagerCursor != null) {
      earliest = LongStream.concat(earliest.stream(), eagerCursor.earliest().stream()).min();
    }
    return earliest.isEmpty() || delay == null
        ? earliest
        : OptionalLong.of(Saturating.add(earliest.getAsLong(), delay.millis()));
  }

  @Override
  boolean hasRowsDue() {
    return hasRowsDueThrough(Time.FOR_EVER);
  }

  @Override
  boolean hasRowsDueUnderCeiling() {
    return hasRowsDueThrough(lastClockUnderCeiling());
  }

  private long lastClockUnderCeiling() {
    return ceiling() == Time.FOR_EVER
        ? Time.FOR_EVER
        : before(ceiling(), delayMillis() - settledWaitMillis());
  }

  @Override
  long settledWaitMillis() {
    if (delay == null || !(engine.settled().orElse(null) instanceof Cut settled)) {
      return 0;
    }
    long closed =
        delay.depotColumn().isPresent()
            ? settled.furthest(delayStream)
            : settled.through(delayStream, delay.owners());
    return closed >= nextDue().orElse(Time.FOR_EVER) ? delay.millis() : 0;
  }

  private boolean hasRowsDueThrough(long limit) {
    if (cursor != null && !cursor.filter().isReady()) {
      return false;
    }
    return (cursor != null
            && dueRows.dueThrough != Time.NEVER
            && cursor.hasRowsThrough(Math.min(dueRows.dueThrough, limit)))
        || (eagerCursor != null && eagerCursor.hasRowsThrough(limit));
  }

  @Override
  boolean holdsCutBack() {
    return hasRowsDue()
        && (delay == null
            || (eagerCursor != null && eagerCursor.hasRowsThrough(Time.FOR_EVER))
            || (cursor != null && cursor.mustSiftThrough(dueRows.dueThrough)));
  }

  @Override
  int siftNext(RowBatch batch, Receiver survivors) {
    long limit = lastClockUnderCeiling();
    boolean eager = eagerCursor != null && eagerCursor.hasRowsThrough(limit);
    TriggerCursor next = eager ? eagerCursor : cursor;
    long through =
        eager ? limit : Saturating.add(Math.min(dueRows.dueThrough, limit), lookaheadMillis());
    if (next == null) {
      return 0;
    }
    var positions = new LongArrayList(0);
    int sifted =
        next.siftNext(
            batch,
            through,
            table,
            summary == null ? positions::add : summary.before(positions::add, batch));
    boolean wantsMore = true;
    for (Tuple row : table.tuples(positions, batch)) {
      wantsMore = survivors.take(read.relation(), row);
    }
    if (!wantsMore) {
      next.requeueRest();
    }
    return sifted;
  }

  @Override
  Optional<CandidateTrial.Preview> previewCandidates(long mostRows) {
    if (cursor == null || delay == null) {
      return Optional.empty();
    }
    if (canPutOffNewRows(cursor)) {
      queueNewRows();
    }
    TriggerCursor.Preview rows = cursor.new Preview(mostRows);
    return Optional.of(
        (batch, survivors) -> rows.showNext(batch, at -> survivors.accept(tupleAt(at))));
  }

  @Override
  boolean awaits(Cut cut) {
    DueRows then = dueUnder(cut);
    return (cursor != null && cursor.hasRowsThrough(then.dueThrough))
        || (eagerCursor != null && eagerCursor.hasRowsThrough(Time.FOR_EVER))
        || !dueRows.ahead.containsAll(then.ahead);
  }

  @Override
  void addTo(Due due) {
    if (delay != null && nextDue().isPresent()) {
      Depots owners = delay.depotColumn().isPresent() ? SOME_DEPOT : delay.owners();
      due.awaitClose(delayStream, owners, nextDue().getAsLong());
    }
  }

  private DueRows dueUnder(Cut cut) {
    if (delay == null) {
      return dueRows;
    }

    if (delay.depotColumn().isEmpty()) {
      return new DueRows(
          before(cut.through(delayStream, delay.owners()), delay.millis()), List.of());
    }
    long present =
        Math.max(
            wallMillis.getAsLong(),
            Saturating.add(cut.through(delayStream), delayMillis() / LOOKAHEAD_DIVISOR));
    if (cut.furthest(delayStream) <= present) {
      return new DueRows(before(cut.furthest(delayStream), delay.millis()), List.of());
    }
    List<String> depots = cut.roster().names();
    long leading =
        depots.stream()
            .mapToLong(depot -> cut.through(delayStream, depot))
            .filter(close -> close <= present)
            .max()
            .orElseThrow();
    return new DueRows(
        before(Math.max(leading, cut.unlistedThrough(delayStream)), delay.millis()),
        depots.stream().filter(depot -> cut.through(delayStream, depot) > present).toList());
  }

  private TriggerCursor cursorByDeadline(boolean overdue, long spreadMillis) {
    TriggerFilter filter = newFilter(read.triggers());
    return new TriggerCursor(
        table.arrangement(), filter, spreadMillis, filter.order(delayMillis(), overdue));
  }

  /** Every row with an earlier time in the {@link SiftOrder} was due under the settled cut. */
  private long firstUndueTime() {
    long due = before(settledClose(stream), delayMillis());
    return Math.max(SiftOrder.NOT_TAKEN + 1, after(due));
  }

  private void openAheadCursor() {
    closeEagerCursor();
    if (delay != null && !dueRows.ahead.isEmpty()) {
      TriggerFilter filter = newFilter(read.triggers());
      filter.restrict(delay.depotColumn().orElseThrow(), dueRows.ahead);
      eagerCursor = new TriggerCursor(table.arrangement(), filter, 0);
      eagerCursor.queueNewRows(firstUnsifted());
    }
  }

  private void closeEagerCursor() {
    if (eagerCursor != null) {
      eagerCursor.close();
      eagerCursor = null;
    }
  }

  private void queueFrom(long clock, TriggerCursor target) {
    if (history.spares(read)) {
      history.queueNewRows(target, joinsRows, clock);
    } else {
      target.queueNewRows(clock);
    }
  }

  private List<Trigger> triggers(boolean withKeySource) {
    return read.triggers().stream()
        .filter(one -> one.keySource().isPresent() == withKeySource)
        .toList();
  }

  private TriggerFilter newFilter(List<Trigger> triggers) {
    return new TriggerFilter(read, triggers, tables, statics);
  }

  private long lookaheadMillis() {
    return Math.min(delayMillis() / LOOKAHEAD_DIVISOR, MOST_LOOKAHEAD_MILLIS);
  }

  private long delayMillis() {
    return delay == null ? 0 : delay.millis();
  }

  /** Every row with an earlier clock was sifted before the settled cut reached the engine. */
  private long firstUnsifted() {
    if (delay == null) {
      return firstIncomplete();
    }
    long due = before(settledClose(delayStream), delay.millis());
    return Math.max(table.since(), Math.min(firstIncomplete(), after(due)));
  }

  private Tuple tupleAt(long position) {
    Arrangement rows = table.arrangement();
    return new Tuple(table.row(position), rows.get(position, rows.clockColumn()), Need.NOTHING);
  }
}
