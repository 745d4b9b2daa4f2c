package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.lookback.Derivations.Way;
import dev.tallymark.analyzer.lookback.SameRules.Version;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Finds the windows whose length a table gives, and which a new table makes longer. */
public final class ListedLengths {
  private static final int MOST_PAIRS = 64;

  private final Way way;
  private final Version version;
  private final ReportKeys keys;
  private final List<Literal> lookups;
  private final List<Variable> lengths;
  private final List<Variable> names;

  private ListedLengths(TotalGroup group, Version version, ReportKeys keys) {
    this.version = version;
    this.keys = keys;
    way = group.extended(TotalGroup.Form.HIDDEN);
    lookups = group.movers().stream().filter(Literal.Atom.class::isInstance).toList();
    Set<Variable> looked = Variables.of(lookups);
    lengths =
        looked.stream().filter(one -> group.isMoved(one) && Linear.isInteger(one.type())).toList();
    names = looked.stream().filter(one -> !group.isMoved(one)).toList();
  }

  /** For a change of tables alone, at about that time. */
  public static List<LongerWindow> longerIn(
      VersionRules earlier, VersionRules later, long at, TableReader tables) {
    if (!SameRules.mayHaveTotals(later.rules())) {
      return List.of();
    }
    var both =
        SameRules.of(
            Version.of(later.rules(), earlier.tables()), Version.of(later.rules(), later.tables()));
    var oldKeys = new ReportKeys(both.old().rules(), tables, at);
    var keys = new ReportKeys(both.next().rules(), tables, at);
    var found = new ArrayList<LongerWindow>();
    for (String output : later.rules().outputs()) {
      List<TotalGroup> before = both.groupsOf(both.old(), output);
      List<TotalGroup> after = both.groupsOf(both.next(), output);
      for (int i = 0; i < before.size() && before.size() == after.size(); i++) {
        var old = new ListedLengths(before.get(i), both.old(), oldKeys);
        found.addAll(
            new ListedLengths(after.get(i), both.next(), keys).longerThan(old, output, tables));
      }
    }
    return found;
  }

  private List<LongerWindow> longerThan(ListedLengths old, String output, TableReader tables) {
    if (lengths.isEmpty() || lengths.size() != old.lengths.size()) {
      return List.of();
    }
    Map<List<Object>, List<Object>> were = old.byName(tables);
    var pairs = new LinkedHashSet<List<List<Object>>>();
    byName(tables)
        .forEach(
            (name, now) -> {
              List<Object> before = were.getOrDefault(name, now);
              if (!before.equals(now) && pairs.size() < MOST_PAIRS) {
                pairs.add(List.of(before, now));
              }
            });
    var found = new ArrayList<LongerWindow>();
    for (List<List<Object>> pair : pairs) {
      if (old.startsWith(pair.getFirst()).orElse(null) instanceof LongerWindow.Starts before
          && startsWith(pair.getLast()).orElse(null) instanceof LongerWindow.Starts after
          && before.length() < after.length()) {
        found.add(new LongerWindow(output, before, after));
      }
    }
    return found;
  }

  /** Names with several lengths are left out, since their totals have no key. */
  private Map<List<Object>, List<Object>> byName(TableReader tables) {
    var terms = new ArrayList<Term>(names);
    terms.addAll(lengths);
    var found = new LinkedHashMap<List<Object>, List<Object>>();
    var several = new ArrayList<List<Object>>();
    for (List<Object> row : version.rowsOf(terms, lookups, tables).orElse(List.of())) {
      List<Object> name = row.subList(0, names.size());
      if (found.put(name, row.subList(names.size(), row.size())) != null) {
        several.add(name);
      }
    }
    several.forEach(found::remove);
    return found;
  }

  private Optional<LongerWindow.Starts> startsWith(List<Object> values) {
    var constants = new HashMap<Variable, Term>();
    IntStream.range(0, lengths.size())
        .forEach(
            i ->
                constants.put(
                    lengths.get(i), new Term.Numeric((Long) values.get(i), lengths.get(i).type())));
    Substitution fixed = Substitution.of(constants);
    return keys.startsOf(
            new Way(
                fixed.terms(way.row()),
                fixed.body(way.body()),
                way.waits().stream()
                    .map(wait -> fixed.terms(wait).stream().map(ListedLengths::folded).toList())
                    .toList()))
        .filter(starts -> starts.floor().isPresent());
  }

  /** A window on a tick has a least length, as in {@code max(length, 1h)}. */
  private static Term folded(Term term) {
    if (!(term instanceof Term.Call(Functor functor, List<Term> arguments, Type type))) {
      return term;
    }
    List<Term> parts = arguments.stream().map(ListedLengths::folded).toList();
    return functor == Functor.MAX
            && Linear.isInteger(type)
            && parts.stream().allMatch(one -> Linear.of(one).isConstant())
        ? new Term.Numeric(
            parts.stream().mapToLong(one -> Linear.of(one).constant()).max().orElseThrow(), type)
        : new Term.Call(functor, parts, type);
  }
}
