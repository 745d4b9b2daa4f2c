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
 * from a time that has not been rounded. So does whatever is computed from one of those, unless it
 * is known to be coarse.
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

  /** Those of them that no rounding hides, as a time that has been multiplied. */
  private final Map<String, BitSet> magnified = new HashMap<>();

  /** The same two for the variables of a body. */
  record Tellers(Set<Variable> all, Set<Variable> magnified) {}

  private final long leastRounding;

  /**
   * A bucket that may be narrower than {@code leastRounding} milliseconds does not count as
   * rounded. With 1 it is the lenient check, which every deployed program has passed.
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
      Tellers tellers = tellingIn(body);
      BitSet large = magnified.computeIfAbsent(step.head().relation(), _ -> new BitSet());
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
        if (!large.get(i) && magnifies(head.get(i), tellers)) {
          large.set(i);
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

  Tellers tellingIn(List<Literal> body) {
    return tellingIn(body, new Tellers(Set.of(), Set.of()));
  }

  private Tellers tellingIn(List<Literal> body, Tellers outer) {
    var found = new Tellers(new HashSet<>(outer.all), new HashSet<>(outer.magnified));
    for (int before = -1; before != found.all.size() + found.magnified.size(); ) {
      before = found.all.size() + found.magnified.size();
      for (Literal literal : body) {
        if (literal instanceof Atom atom) {
          addColumns(atom, telling, found.all);
          addColumns(atom, magnified, found.magnified);
        } else if (literal instanceof Literal.Range range) {
          define(range.value(), range.from(), found, found);
          if (isStrict()) {
            define(range.value(), range.to(), found, found);
            range.step().ifPresent(step -> define(range.value(), step, found, found));
          }
        } else if (literal instanceof Literal.Aggregate fold && fold.target().isPresent()) {
          if (isStrict() && fold.fold() != Literal.Fold.COUNT) {
            define(fold.result(), fold.target().get(), tellingIn(fold.body(), found), found);
          } else if (Points.isExtreme(fold)) {
            define(fold.result(), fold.target().get(), tellingIn(fold.body()), found);
          }
        } else if (literal instanceof Comparison test && test.operator() == Operator.EQUAL) {
          define(test.left(), test.right(), found, found);
          define(test.right(), test.left(), found, found);
        }
      }
    }
    return found;
  }

  private static void addColumns(Atom atom, Map<String, BitSet> columns, Set<Variable> found) {
    columns.getOrDefault(atom.relation(), new BitSet()).stream()
        .forEach(column -> found.addAll(Variables.of(atom.arguments().get(column))));
  }

  private void define(Term name, Term value, Tellers ofValue, Tellers found) {
    if (name instanceof Variable variable && tells(value, ofValue)) {
      found.all.add(variable);
      if (magnifies(value, ofValue)) {
        found.magnified.add(variable);
      }
    }
  }

  private boolean isStrict() {
    return leastRounding > 1;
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
        && (!isStrict()
            || Order.atMost(Linear.of(leastRounding), Linear.of(call.arguments().get(1))));
  }

  boolean tells(Term term, Tellers tellers) {
    if (!(term instanceof Term.Call call)) {
      return term instanceof Variable variable && tellers.all.contains(variable);
    }
    return rounds(call)
        ? magnifies(call.arguments().getFirst(), tellers)
        : !tellingArguments(call, tellers).isEmpty();
  }

  /** A condition gives only one of two values. */
  private List<Term> tellingArguments(Term.Call call, Tellers tellers) {
    Functor functor = call.functor();
    return functor == Functor.SHARD_OF || (isStrict() && functor.comparison().isPresent())
        ? List.of()
        : call.arguments().stream()
            .skip(isStrict() && functor == Functor.IF ? 1 : 0)
            .filter(argument -> tells(argument, tellers))
            .toList();
  }

  private boolean magnifies(Term term, Tellers tellers) {
    if (!(term instanceof Term.Call call)) {
      return term instanceof Variable variable && tellers.magnified.contains(variable);
    }
    if (!isStrict() || rounds(call)) {
      return isStrict() && magnifies(call.arguments().getFirst(), tellers);
    }
    List<Term> parts = tellingArguments(call, tellers);
    boolean keepsScale =
        switch (call.functor()) {
          case SUBTRACT, MIN, MAX, IF, ABS, WRAPPING, AT_PERCENTILE, TO_NUMBER, TO_FLOAT -> true;
          case ADD -> parts.size() == 1;
          default -> false;
        };
    return parts.stream().anyMatch(part -> !keepsScale || magnifies(part, tellers));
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
