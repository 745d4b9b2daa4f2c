package dev.tallymark.engine.arrange;

import dev.tallymark.engine.arrange.RowBatch.Selection;
import dev.tallymark.language.core.Literal.Operator;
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
      // One bit for each outcome of the comparison that passes: less, equal and greater.
      int passing =
          switch (operator) {
            case LESS -> 0b001;
            case LESS_OR_EQUAL -> 0b011;
            case EQUAL -> 0b010;
            case NOT_EQUAL -> 0b101;
            case GREATER_OR_EQUAL -> 0b110;
            case GREATER -> 0b100;
            default -> throw new IllegalStateException("not a batch comparison: " + operator);
          };
      int[] slots = selection.slots;
      int kept = 0;
      for (int i = 0; i < selection.size; i++) {
        slots[kept] = slots[i];
        kept += passing >> (Integer.signum(Long.compare(a[i], b[i])) + 1) & 1;
      }
      selection.size = kept;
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
   * A semi-join or an anti-join with the rows of the same key. All slots walk their keys' links
   * together, newest row first, and each stops at its first match. A slot whose key has too many
   * rows stays selected, since the engine can search such a key by time.
   *
   * @param own the arrangement of the batch's rows
   * @param searched the arrangement of their partners
   * @param looksBack whether it may overlook the partners that came after a row, because those are
   *     sifted too, and find it
   */
  record KeyLookup(
      boolean negated,
      Arrangement own,
      Arrangement searched,
      List<Filter> conditions,
      boolean looksBack)
      implements BatchOperator {
    KeyLookup withConditions(List<Filter> others) {
      return new KeyLookup(negated, own, searched, others, looksBack);
    }

    KeyLookup lookingBack() {
      return new KeyLookup(negated, own, searched, conditions, !negated);
    }

    @Override
    public void apply(RowBatch batch, Selection selection) {
      Selection searching = batch.searching;
      Selection matching = batch.matching;
      selection.mark(batch.settled, false);
      searching.copy(selection);
      if (looksBack && own == searched) {
        System.arraycopy(
            batch.positions, 0, batch.partners, 0, searching.slots[searching.size - 1] + 1);
      } else {
        recallLastRows(batch, searching);
      }
      dropExhausted(batch, searching);
      for (int step = 0; step < batch.limits.probeSteps() && searching.size > 0; step++) {
        matching.copy(searching);
        for (int i = 0; i < conditions.size() && matching.size > 0; i++) {
          conditions.get(i).apply(batch, matching);
        }
        matching.mark(batch.settled, true);
        searching.keepWhere(batch.settled, false);
        for (int i = 0; i < searching.size; i++) {
          int slot = searching.slots[i];
          batch.partners[slot] = searched.previous(batch.partners[slot]);
        }
        dropExhausted(batch, searching);
      }
      if (!negated) {
        searching.mark(batch.settled, true);
      }
      selection.keepWhere(batch.settled, !negated);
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
        kept += batch.partners[slots[i]] >= searched.tail() ? 1 : 0;
      }
      selection.size = kept;
      for (int i = 0; i < kept; i++) {
        batch.prefetched += searched.touch(batch.partners[slots[i]]);
      }
    }
  }
}
