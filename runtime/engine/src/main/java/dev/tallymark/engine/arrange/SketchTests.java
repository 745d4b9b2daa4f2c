package dev.tallymark.engine.arrange;

import dev.tallymark.engine.arrange.BatchExpression.Arithmetic;
import dev.tallymark.engine.arrange.BatchExpression.Calendar;
import dev.tallymark.engine.arrange.BatchExpression.IsListed;
import dev.tallymark.engine.arrange.BatchExpression.IsPaired;
import dev.tallymark.engine.arrange.BatchExpression.NextClock;
import dev.tallymark.engine.arrange.BatchExpression.NextSymbol;
import dev.tallymark.engine.arrange.BatchExpression.PartnerColumn;
import dev.tallymark.engine.arrange.BatchExpression.PartnerOf;
import dev.tallymark.engine.arrange.BatchExpression.Translation;
import dev.tallymark.engine.arrange.BatchOperator.Filter;
import dev.tallymark.language.core.Functor;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The conditions of a lookup, as tests of the sketches in {@link NextRows}. A sketch passes only if
 * its row certainly meets the conditions: of the clocks that the row may have, each comparison
 * takes the one that is worst for it.
 */
final class SketchTests {
  private final List<Filter> filters = new ArrayList<>();
  private final SortedSet<Integer> columns = new TreeSet<>();
  private final List<Filter> deadlines = new ArrayList<>();
  private boolean isWhole = true;

  // What the condition that is being added has read of the partner.
  private boolean readsLatest;
  private boolean readsMore;

  private SketchTests() {}

  /** Empty if the conditions need more of a partner than a sketch can tell. */
  static Optional<SketchTests> of(List<Filter> conditions) {
    var tests = new SketchTests();
    conditions.forEach(tests::add);
    return Optional.of(tests).filter(one -> one.isWhole && one.columns.size() <= NextRows.SYMBOLS);
  }

  List<Filter> filters() {
    return filters;
  }

  /** Tests of the clock alone, which a sketch fails only if its row is certainly too late. */
  List<Filter> deadlines() {
    return deadlines;
  }

  /** The columns whose symbols a sketch must have. */
  SortedSet<Integer> columns() {
    return columns;
  }

  private void add(Filter condition) {
    int worstOfLeft =
        switch (condition.operator()) {
          case LESS, LESS_OR_EQUAL -> 1;
          case GREATER, GREATER_OR_EQUAL -> -1;
          default -> 0;
        };
    readsLatest = false;
    readsMore = false;
    filters.add(bound(condition, worstOfLeft));
    if (readsLatest && !readsMore) {
      deadlines.add(bound(condition, -worstOfLeft));
    }
  }

  private Filter bound(Filter condition, int endOfLeft) {
    return new Filter(
        condition.operator(),
        bound(condition.left(), endOfLeft),
        bound(condition.right(), -endOfLeft));
  }

  /**
   * The most that the term can be for an {@code end} of 1, the least for -1, and else its value.
   */
  private BatchExpression bound(BatchExpression term, int end) {
    return switch (term) {
      case PartnerColumn(Arrangement rows, int column) -> {
        readsLatest |= end > 0;
        readsMore |= end <= 0 || column != rows.clockColumn();
        if (rows.hasSymbols(column)) {
          columns.add(column);
          yield new NextSymbol(rows.nextRows(), column);
        }
        isWhole &= column == rows.clockColumn() && end != 0;
        yield new NextClock(end > 0);
      }
      case Arithmetic(Functor functor, var left, var right) -> {
        // Such a term cannot overflow, and rises with its arguments but for a subtrahend.
        int ofLeft = Thresholds.isSmall(term) ? end : 0;
        int ofRight = functor == Functor.SUBTRACT ? -ofLeft : ofLeft;
        yield new Arithmetic(functor, bound(left, ofLeft), bound(right, ofRight));
      }
      case Calendar(var function, var time) -> new Calendar(function, bound(time, 0));
      case IsListed(var symbol, var set) -> new IsListed(bound(symbol, 0), set);
      case IsPaired(var symbol, var partner, var pairs) ->
          new IsPaired(bound(symbol, 0), partner.map(one -> bound(one, 0)), pairs);
      case PartnerOf(var symbol, var pairs) -> new PartnerOf(bound(symbol, 0), pairs);
      case Translation(var symbol, var values) -> new Translation(bound(symbol, 0), values);
      case BatchExpression.Constant _,
          BatchExpression.SymbolConstant _,
          BatchExpression.OwnColumn _,
          BatchExpression.Joined _,
          NextClock _,
          NextSymbol _ ->
          term;
    };
  }
}
