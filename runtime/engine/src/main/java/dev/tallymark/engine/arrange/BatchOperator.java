package dev.tallymark.engine.arrange;

import dev.tallymark.engine.arrange.RowBatch.Selection;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.storage.row.Segment;
import dev.tallymark.storage.row.Symbols;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;

/** Removes slots from a selection. It removes one only when it is certain that the row fails. */
sealed interface BatchOperator {
  void apply(RowBatch batch, Selection selection);

  /** Keeps the rows for which an equality or an order of signed integers holds. */
  record Filter(Operator operator, BatchExpression left, BatchExpression right)
      implements BatchOperator {
    /** It passes every row, but has to evaluate the term. */
    static Filter hasValue(BatchExpression term) {
      return new Filter(
          Operator.GREATER_OR_EQUAL, term, new BatchExpression.Constant(Long.MIN_VALUE));
    }

    @Override
    public void apply(RowBatch batch, Selection selection) {
      long[] a = left.evaluate(batch, selection, 0);
      long[] b = right.evaluate(batch, selection, 1);
      batch.work += selection.size;
      if (left.isSymbol()) {
        tellHashesApart(batch, selection, a, b);
      }
      int passing = passingOutcomes();
      int[] slots = selection.slots;
      int kept = 0;
      for (int i = 0; i < selection.size; i++) {
        slots[kept] = slots[i];
        kept += passing >> (Integer.signum(Long.compare(a[i], b[i])) + 1) & 1;
      }
      selection.size = kept;
    }

    boolean passes(Segment segment, int row) {
      long a = left.valueAt(segment, row);
      int order = Long.compare(a, right.valueAt(segment, row));
      if (order == 0 && Symbols.isHash(a) && left.isSymbol()) {
        order = Arrays.compare(left.textAt(segment, row), right.textAt(segment, row));
      }
      return (passingOutcomes() >> (Integer.signum(order) + 1) & 1) != 0;
    }

    /** One bit for each outcome of the comparison that passes: less, equal and greater. */
    private int passingOutcomes() {
      return switch (operator) {
        case LESS -> 0b001;
        case LESS_OR_EQUAL -> 0b011;
        case EQUAL -> 0b010;
        case NOT_EQUAL -> 0b101;
        case GREATER_OR_EQUAL -> 0b110;
        case GREATER -> 0b100;
        default -> throw new IllegalStateException("not a batch comparison: " + operator);
      };
    }

    /** Makes equal hashes unequal where their texts differ. */
    private void tellHashesApart(RowBatch batch, Selection selection, long[] a, long[] b) {
      for (int i = 0; i < selection.size; i++) {
        int slot = selection.slots[i];
        if (Symbols.isHash(a[i])
            && a[i] == b[i]
            && !Arrays.equals(left.text(batch, slot), right.text(batch, slot))) {
          a[i] = 0;
        }
      }
    }
  }

  /** Keeps the rows in which a symbol has one of some words. */
  record Membership(BatchExpression symbol, LongSet members) implements BatchOperator {
    @Override
    public void apply(RowBatch batch, Selection selection) {
      long[] ids = symbol.evaluate(batch, selection, 0);
      batch.work += selection.size;
      int[] slots = selection.slots;
      int kept = 0;
      for (int i = 0; i < selection.size; i++) {
        slots[kept] = slots[i];
        kept += members.contains(ids[i]) ? 1 : 0;
      }
      selection.size = kept;
    }
  }

  /** Keeps the rows whose keys' hashes pass a test. */
  record KeyTest(Arrangement own, LongPredicate test) implements BatchOperator {
    @Override
    public void apply(RowBatch batch, Selection selection) {
      long[] ids =
          new BatchExpression.OwnColumn(own, own.keyColumn()).evaluate(batch, selection, 0);
      batch.work += selection.size;
      int[] slots = selection.slots;
      int kept = 0;
      for (int i = 0; i < selection.size; i++) {
        slots[kept] = slots[i];
        kept += test.test(Arrangement.hashOfKey(ids[i])) ? 1 : 0;
      }
      selection.size = kept;
    }
  }

  /**
   * Keeps the rows that, with those of their keys which came before them, are so many from a clock
   * on. It also keeps those of keys with many other rows, since it looks only so far.
   */
  record EarlierRows(Arrangement own, long count, BatchExpression leastClock)
      implements BatchOperator {
    @Override
    public void apply(RowBatch batch, Selection selection) {
      long[] least = leastClock.evaluate(batch, selection, 0);
      long[] leastBySlot = batch.vector(1);
      long[] lacking = batch.vector(2);
      Selection walking = batch.searching;
      walking.copy(selection);
      long earliest = Long.MAX_VALUE;
      for (int i = 0; i < walking.size; i++) {
        int slot = walking.slots[i];
        earliest = Math.min(earliest, least[i]);
        leastBySlot[slot] = least[i];
        lacking[slot] = count;
        batch.partners[slot] = batch.positions[slot];
      }
      long first = own.firstPositionOf(earliest);
      for (int step = 0; step <= batch.limits.probeSteps() && walking.size > 0; step++) {
        long[] clocks = batch.vector(3);
        batch.readPartners(own, own.clockColumn(), walking, clocks);
        batch.stepBack(own, walking);
        int kept = 0;
        for (int i = 0; i < walking.size; i++) {
          int slot = walking.slots[i];
          lacking[slot] -= clocks[i] >= leastBySlot[slot] ? 1 : 0;
          boolean goesOn = lacking[slot] > 0 && batch.partners[slot] >= first;
          batch.settled[slot] = goesOn || lacking[slot] <= 0;
          walking.slots[kept] = slot;
          kept += goesOn ? 1 : 0;
        }
        batch.work += walking.size;
        walking.size = kept;
      }
      selection.keepWhere(batch.settled, true);
    }
  }

  /**
   * A semi-join or an anti-join with the rows of the same key. All slots walk their keys' links
   * together, newest row first, and each stops at its first match. A slot whose key has too many
   * rows stays selected, since the engine can search such a key by time.
   *
   * @param own the arrangement of the batch's rows
   * @param searched the arrangement of their partners
   * @param unless anti-joins that a row and its partner must pass together
   */
  record KeyLookup(
      boolean negated,
      Arrangement own,
      Arrangement searched,
      List<Filter> conditions,
      Walk walk,
      List<KeyLookup> unless)
      implements BatchOperator {
    /** Which rows of a key it tries, where they are in the row's own arrangement. */
    enum Walk {
      NEWEST_FIRST,
      /**
       * It may overlook those that came after the row, because they are sifted too, and find it.
       */
      ONLY_BACK,
      /** A few that came just before the row, which need no search for its key, and then all. */
      PREVIOUS_FIRST,
      /** The next one, as far as {@link NextRows} has a sketch of it, and then all. */
      NEXT_FIRST
    }

    private static final int NEIGHBOUR_STEPS = 4;

    /** So many partners are tried against so many witnesses each. */
    static final int NESTED_STEPS = 12;

    KeyLookup with(List<Filter> others, List<KeyLookup> nested) {
      return new KeyLookup(negated, own, searched, others, walk, nested);
    }

    KeyLookup lookingBack() {
      return new KeyLookup(
          negated, own, searched, conditions, negated ? walk : Walk.ONLY_BACK, unless);
    }

    @Override
    public void apply(RowBatch batch, Selection selection) {
      search(batch, selection, batch.limits.probeSteps());
    }

    private void search(RowBatch batch, Selection selection, int steps) {
      Selection searching = batch.searching;
      selection.mark(batch.settled, false);
      searching.copy(selection);
      batch.firstPartner =
          searched.firstPositionOf(PartnerClocks.least(conditions, batch, selection));
      if (batch.firstPartner == searched.head()) {
        selection.keepWhere(batch.settled, !negated);
        return;
      }
      if (own == searched && walk == Walk.NEXT_FIRST && !own.nextRows().isEmpty()) {
        SketchTests.of(conditions).ifPresent(tests -> trySketches(batch, tests));
      } else if (own == searched && walk == Walk.PREVIOUS_FIRST) {
        startAtOwnRows(batch);
        stepBack(batch);
        tryPartners(batch, Math.min(steps, NEIGHBOUR_STEPS));
        searching.copy(selection);
        searching.keepWhere(batch.settled, false);
      }
      if (own == searched && walk == Walk.ONLY_BACK) {
        startAtOwnRows(batch);
      } else if (searching.size > 0) {
        recallLastRows(batch, searching);
        dropExhausted(batch, searching);
      }
      tryPartners(batch, steps);
      if (!negated) {
        searching.mark(batch.settled, true);
      }
      selection.keepWhere(batch.settled, !negated);
    }

    private static void startAtOwnRows(RowBatch batch) {
      int end = batch.searching.slots[batch.searching.size - 1] + 1;
      System.arraycopy(batch.positions, 0, batch.partners, 0, end);
    }

    /** Settles the searching slots whose next rows are certain to match. */
    private void trySketches(RowBatch batch, SketchTests tests) {
      Selection matching = batch.matching;
      matching.copy(batch.searching);
      batch.work += matching.size;
      own.nextRows().select(batch, matching, tests.columns());
      keepMatching(batch, tests.filters());
      matching.mark(batch.settled, true);
      batch.searching.keepWhere(batch.settled, false);
      if (batch.searching.size > 0) {
        giveUpHopeless(batch, tests.deadlines());
      }
    }

    /**
     * Ends the search for the rows whose previous row is too early, and whose next one is too late
     * or has yet to come. Hardly any has a witness, and the engine looks for that anyway.
     */
    private void giveUpHopeless(RowBatch batch, List<Filter> deadlines) {
      Selection searching = batch.searching;
      own.nextRows().guessClocks(batch, searching);
      batch.matching.copy(searching);
      keepMatching(batch, deadlines);
      long[] back =
          new BatchExpression.OwnColumn(own, own.linkColumn()).evaluate(batch, searching, 0);
      int kept = 0;
      for (int i = 0, inTime = 0; i < searching.size; i++) {
        int slot = searching.slots[i];
        boolean mayBeInTime = inTime < batch.matching.size && batch.matching.slots[inTime] == slot;
        inTime += mayBeInTime ? 1 : 0;
        boolean hasRecentRow =
            back[i] != 0 && batch.positions[slot] - back[i] >= batch.firstPartner;
        searching.slots[kept] = slot;
        kept += mayBeInTime || hasRecentRow ? 1 : 0;
      }
      searching.size = kept;
    }

    private static void keepMatching(RowBatch batch, List<Filter> tests) {
      for (int i = 0; i < tests.size() && batch.matching.size > 0; i++) {
        tests.get(i).apply(batch, batch.matching);
      }
    }

    /** Settles the searching slots that find a match within so many steps. */
    private void tryPartners(RowBatch batch, int steps) {
      Selection searching = batch.searching;
      Selection matching = batch.matching;
      for (int step = 0; step < steps && searching.size > 0; step++) {
        matching.copy(searching);
        keepMatching(batch, conditions);
        if (step < NESTED_STEPS) {
          dropRefuted(batch, matching, Math.min(steps, NESTED_STEPS));
        }
        matching.mark(batch.settled, true);
        searching.keepWhere(batch.settled, false);
        stepBack(batch);
      }
    }

    private void stepBack(RowBatch batch) {
      batch.stepBack(searched, batch.searching);
      dropExhausted(batch, batch.searching);
    }

    private void dropRefuted(RowBatch batch, Selection matching, int steps) {
      for (int i = 0; i < unless.size() && matching.size > 0; i++) {
        RowBatch pairs = batch.nest(matching);
        unless.get(i).search(pairs, pairs.rows, steps);
        matching.copy(pairs.rows);
        batch.work += pairs.work;
      }
    }

    private void recallLastRows(RowBatch batch, Selection selection) {
      Selection unknown = batch.matching;
      unknown.size = 0;
      for (int i = 0; i < selection.size; i++) {
        int slot = selection.slots[i];
        batch.partners[slot] = batch.lookups.get(own, batch.positions[slot], searched);
        unknown.slots[unknown.size] = slot;
        unknown.size += batch.partners[slot] == LookupCache.UNKNOWN ? 1 : 0;
      }
      findLastRows(batch, unknown);
      for (int i = 0; i < unknown.size; i++) {
        int slot = unknown.slots[i];
        batch.lookups.put(own, batch.positions[slot], searched, batch.partners[slot]);
      }
    }

    private void findLastRows(RowBatch batch, Selection selection) {
      long[] keys =
          new BatchExpression.OwnColumn(own, own.keyColumn()).evaluate(batch, selection, 0);
      searched.findLastRows(own, keys, selection.size, batch.probe);
      for (int i = 0; i < selection.size; i++) {
        batch.partners[selection.slots[i]] = keys[i];
      }
    }

    private void dropExhausted(RowBatch batch, Selection selection) {
      batch.work += selection.size;
      int[] slots = selection.slots;
      int kept = 0;
      for (int i = 0; i < selection.size; i++) {
        slots[kept] = slots[i];
        kept += batch.partners[slots[i]] >= batch.firstPartner ? 1 : 0;
      }
      selection.size = kept;
    }
  }
}
