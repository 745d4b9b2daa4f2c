package dev.tallymark.analyzer.offsite;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.bound.Order;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.rules.LateUnions;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Follows the facts of one stream through a plan. A table has rows for single facts if a column
 * tells facts apart: it comes from a blinded column, from the stream's first ordinary symbol, or
 * from a time that has not been rounded. Of aggregates, only a minimum or a maximum hands that on.
 */
final class FactColumns {
  /** A recursion whose bounds still grow after so many rounds has none. */
  private static final int MOST_ROUNDS = 4;

  private static final Pattern SECONDS = Pattern.compile("%[ST]");

  /** For each table that has rows for single facts, the columns that tell them apart. */
  private final Map<String, BitSet> telling = new HashMap<>();

  /**
   * For each table that the facts feed, and each column: how far at most its value lies after the
   * clock of the latest fact behind the row, or {@link Order#UNBOUNDED}.
   */
  private final Map<String, long[]> leads = new HashMap<>();

  private final long leastRounding;

  /**
   * A bucket that may be narrower than {@code leastRounding} milliseconds does not count as
   * rounded.
   */
  FactColumns(Plan plan, Relation stream, long leastRounding) {
    this.leastRounding = leastRounding;
    var columns = new BitSet();
    long[] lead = unbounded(stream.columns().size());
    lead[stream.indexOf(Column.Role.CLOCK)] = 0;
    boolean hasSubject = false;
    for (int i = 0; i < lead.length; i++) {
      Column column = stream.columns().get(i);
      boolean isSubject = !hasSubject && column.isOrdinary() && column.type() == Type.SYMBOL;
      hasSubject |= isSubject;
      columns.set(
          i, isSubject || column.role() == Column.Role.BLINDED || column.type() == Type.TIME);
    }
    telling.put(stream.name(), columns);
    leads.put(stream.name(), lead);
    for (Relation other : readAsOneWith(stream, plan)) {
      long[] ofOther = unbounded(other.columns().size());
      ofOther[other.indexOf(Column.Role.CLOCK)] = 0;
      leads.put(other.name(), ofOther);
    }
    plan.linkStage().ifPresent(last -> follow(plan.stages().get(last)));
    plan.stages().forEach(this::follow);
  }

  private void follow(Stage stage) {
    for (List<Step> stratum : stage.strata()) {
      for (int round = 0; follow(stratum, round >= MOST_ROUNDS); round++) {
        // Each round after the last ordinary one gives up a bound, so this ends.
      }
    }
  }

  /** Under a lateness, the latest fact behind a row may be a punctual or a late one. */
  private static List<Relation> readAsOneWith(Relation stream, Plan plan) {
    Schema schema = plan.schema();
    Relation source = schema.sourceOf(stream.name()).orElse(stream);
    String companion = Schema.companionOf(source.name());
    boolean hasLateness =
        plan.streams().contains(companion)
            && plan.stages().stream()
                .flatMap(stage -> stage.strata().stream())
                .flatMap(List::stream)
                .flatMap(step -> Steps.atoms(step).stream())
                .flatMap(atom -> atom.arguments().stream())
                .anyMatch(LateUnions::isRecorded);
    return hasLateness ? List.of(source, schema.find(companion).orElseThrow()) : List.of();
  }

  boolean hasSingleFacts(String table) {
    return telling.get(table) instanceof BitSet columns && !columns.isEmpty();
  }

  boolean tells(String table, int column) {
    return telling.get(table) instanceof BitSet columns && columns.get(column);
  }

  /** How long after its latest fact's clock all these waits of a row are met, at most. */
  long lag(Atom row, List<Wait> waits) {
    return lag(waits, leadsIn(List.of(row)));
  }

  /** The same after any time, given how far after it some variables can lie. */
  static long lag(List<Wait> waits, Map<Variable, Long> known) {
    long longest = 0;
    for (Wait wait : waits) {
      long own =
          wait.through().stream()
              .mapToLong(time -> lead(time, known))
              .min()
              .orElse(Order.UNBOUNDED);
      longest = Math.max(longest, own);
    }
    return longest;
  }

  /** Says whether it learned anything. */
  private boolean follow(List<Step> steps, boolean givingUp) {
    boolean changed = false;
    for (Step step : steps) {
      List<Literal> body = Steps.asRule(step).body();
      if (body.stream()
          .noneMatch(l -> l instanceof Atom atom && leads.containsKey(atom.relation()))) {
        continue;
      }
      Set<Variable> tellers = tellingIn(body);
      Map<Variable, Long> known = leadsIn(body);
      List<Term> head = step.head().arguments();
      BitSet columns = telling.computeIfAbsent(step.head().relation(), _ -> new BitSet());
      long[] before = leads.get(step.head().relation());
      long[] after = new long[head.size()];
      for (int i = 0; i < after.length; i++) {
        if (!columns.get(i) && tells(head.get(i), tellers)) {
          columns.set(i);
          changed = true;
        }
        long lead = lead(head.get(i), known);
        long earlier = before == null ? lead : before[i];
        after[i] = givingUp && lead > earlier ? Order.UNBOUNDED : Math.max(lead, earlier);
      }
      leads.put(step.head().relation(), after);
      changed |= !Arrays.equals(before, after);
    }
    return changed;
  }

  Set<Variable> tellingIn(List<Literal> body) {
    var found = new HashSet<Variable>();
    for (int before = -1; before != found.size(); ) {
      before = found.size();
      for (Literal literal : body) {
        if (literal instanceof Atom atom && telling.get(atom.relation()) instanceof BitSet some) {
          some.stream().forEach(column -> found.addAll(Variables.of(atom.arguments().get(column))));
        } else if (literal instanceof Literal.Range range && tells(range.from(), found)) {
          found.add(range.value());
        } else if (literal instanceof Literal.Aggregate extreme && Points.isExtreme(extreme)) {
          if (tells(extreme.target().orElseThrow(), tellingIn(extreme.body()))) {
            found.add(extreme.result());
          }
        } else if (literal instanceof Comparison test && test.operator() == Operator.EQUAL) {
          if (test.left() instanceof Variable left && tells(test.right(), found)) {
            found.add(left);
          } else if (test.right() instanceof Variable right && tells(test.left(), found)) {
            found.add(right);
          }
        }
      }
    }
    return found;
  }

  private static boolean showsSeconds(Term.Call call) {
    return !(call.arguments().get(1) instanceof Term.Symbol(String text))
        || (call.functor() == Functor.FORMAT_TIME
            ? SECONDS.matcher(text.replace("%%", "")).find()
            : text.equals("second"));
  }

  private boolean rounds(Term.Call call) {
    if (call.functor().readsCalendar()) {
      return !showsSeconds(call);
    }
    return call.functor() == Functor.BUCKET
        && (leastRounding == 1
            || Order.atMost(Linear.of(leastRounding), Linear.of(call.arguments().get(1))));
  }

  boolean tells(Term term, Set<Variable> tellers) {
    return term instanceof Term.Call call
        ? !rounds(call)
            && call.functor() != Functor.SHARD_OF
            && call.arguments().stream().anyMatch(argument -> tells(argument, tellers))
        : term instanceof Variable variable && tellers.contains(variable);
  }

  private Map<Variable, Long> leadsIn(List<Literal> body) {
    var known = new LinkedHashMap<Variable, Long>();
    for (Literal literal : body) {
      if (literal instanceof Atom atom && leads.get(atom.relation()) instanceof long[] own) {
        for (int i = 0; i < own.length; i++) {
          limit(atom.arguments().get(i), own[i], known);
        }
      }
    }
    for (int round = 0; round < MOST_ROUNDS; round++) {
      for (Literal literal : body) {
        if (literal instanceof Comparison(Operator operator, Term left, Term right, _)) {
          if (isAtMost(operator)) {
            limit(left, lead(right, known), known);
          }
          if (isAtMost(operator.turned())) {
            limit(right, lead(left, known), known);
          }
        }
      }
    }
    return known;
  }

  static boolean isAtMost(Operator operator) {
    return operator == Operator.EQUAL
        || operator == Operator.LESS
        || operator == Operator.LESS_OR_EQUAL;
  }

  static void limit(Term term, long lead, Map<Variable, Long> known) {
    if (term instanceof Variable variable && lead != Order.UNBOUNDED) {
      known.merge(variable, lead, Math::min);
    }
  }

  static long lead(Term term, Map<Variable, Long> known) {
    long least = Order.UNBOUNDED;
    if (Linear.isInteger(term.type())) {
      for (Variable variable : Variables.of(term)) {
        if (known.get(variable) instanceof Long lead) {
          long excess = Order.excess(Linear.of(term), Linear.of(variable));
          least = Math.min(least, sum(excess, lead));
        }
      }
    }
    return least;
  }

  static long sum(long some, long more) {
    long half = Order.UNBOUNDED / 2;
    return some >= half || more >= half
        ? Order.UNBOUNDED
        : Math.max(some, -half) + Math.max(more, -half);
  }

  private static long[] unbounded(int columns) {
    long[] leads = new long[columns];
    Arrays.fill(leads, Order.UNBOUNDED);
    return leads;
  }
}
