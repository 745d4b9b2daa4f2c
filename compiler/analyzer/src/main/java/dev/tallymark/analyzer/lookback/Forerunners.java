package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.lookback.Derivations.Way;
import dev.tallymark.analyzer.lookback.Forerunner.Report;
import dev.tallymark.analyzer.lookback.Forerunner.Setting;
import dev.tallymark.analyzer.lookback.SameRules.Version;
import dev.tallymark.analyzer.lookback.TotalGroup.Form;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.rules.LateUnions;
import dev.tallymark.seal.Time;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the reports that need a guard against an earlier version. A guard takes the same rules in
 * both, and a proof that each gives all rows of a {@linkplain TotalGroup group} at once.
 */
public final class Forerunners {
  private final SameRules both;
  private final TableReader tables;
  private final ReportKeys oldKeys;
  private final ReportKeys keys;

  private Forerunners(Version old, Version next, TableReader tables, long at) {
    both = SameRules.of(old, next);
    this.tables = tables;
    oldKeys = new ReportKeys(old.rules(), tables, at);
    keys = new ReportKeys(next.rules(), tables, at);
  }

  /** Empty if the later version needs no guard against the earlier one, or can have none. */
  public static Optional<Forerunner> of(
      VersionRules.Ended ended, VersionRules later, TableReader tables) {
    Program rules = later.rules();
    Setting earlier = settingOf(ended.version());
    Setting own = settingOf(later);
    if (!SameRules.mayHaveTotals(rules)
        || earlier.equals(own)
        || rules.outputs().stream()
            .anyMatch(it -> rules.relation(it).kind() instanceof Relation.Static)) {
      return Optional.empty();
    }
    var old = Version.of(rules, earlier, Time.NEVER);
    var pair = new Forerunners(old, Version.of(rules, own.tables()), tables, ended.until());
    List<Report> reports =
        rules.outputs().stream()
            .filter(output -> haveSameRules(ended.version(), rules, output))
            .filter(output -> pair.needsAGuard(output, isLater(own, earlier)))
            .flatMap(
                output ->
                    Stream.of(Form.values())
                        .flatMap(form -> pair.reportOf(output, form).stream())
                        .limit(1))
            .toList();
    if (reports.isEmpty()) {
      return Optional.empty();
    }
    Optional<Setting> predecessor =
        ended
            .predecessor()
            .filter(one -> reports.stream().allMatch(it -> haveSameRules(one, rules, it.output())))
            .map(Forerunners::settingOf)
            .filter(
                one ->
                    new Forerunners(Version.of(rules, one, Time.NEVER), old, tables, ended.from())
                        .haveThe(reports, ended.from()));
    return Optional.of(new Forerunner(ended.from(), ended.until(), earlier, predecessor, reports));
  }

  /** Whether the guards in a run's rules wait for nothing after its version began. */
  public static boolean delayNothing(Analysis guarded, long began) {
    return GivenTotals.endBy(began, guarded);
  }

  private static Setting settingOf(VersionRules version) {
    var lateness = new TreeMap<>(LateUnions.latenessIn(version.rules()));
    lateness.values().removeIf(millis -> millis == 0);
    return new Setting(version.tables(), Collections.unmodifiableSortedMap(lateness));
  }

  private static boolean isLater(Setting one, Setting other) {
    return one.lateness().entrySet().stream()
        .anyMatch(it -> it.getValue() > other.lateness().getOrDefault(it.getKey(), 0L));
  }

  private static boolean haveSameRules(VersionRules old, Program rules, String output) {
    return RuleTexts.areSame(
        LateUnions.asWritten(old.rules()), LateUnions.asWritten(rules), output);
  }

  /** It needs none if its totals are final as soon as before, or if the log knows their keys. */
  private boolean needsAGuard(String output, boolean isLater) {
    List<TotalGroup> after = both.groupsOf(both.next(), output);
    if (after.isEmpty() || !(isLater || movesAValue(both.groupsOf(both.old(), output), after))) {
      return false;
    }
    Optional<ReportKeys.Key> key = keys.keyOf(output);
    return key.isEmpty()
        || !key.equals(oldKeys.keyOf(output))
        || after.stream().anyMatch(TotalGroup::showsAMovedDay);
  }

  /** A table that only gains rows, as for a new depot, moves no wait. */
  private boolean movesAValue(List<TotalGroup> before, List<TotalGroup> after) {
    List<Literal> were = before.stream().flatMap(one -> one.movers().stream()).toList();
    List<Literal> are = after.stream().flatMap(one -> one.movers().stream()).toList();
    return were.size() != are.size()
        || !IntStream.range(0, are.size()).allMatch(i -> keepsItsRows(were.get(i), are.get(i)));
  }

  private boolean keepsItsRows(Literal before, Literal after) {
    return before instanceof Literal.Atom old
        && after instanceof Literal.Atom next
        && both.old().rowsOf(old.arguments(), List.of(old), tables).orElse(null)
            instanceof List<List<Object>> had
        && both.next()
            .rowsOf(next.arguments(), List.of(next), tables)
            .filter(has -> new HashSet<>(has).containsAll(had))
            .isPresent();
  }

  /** The earlier version's groups must be told from facts and tables, with no wait. */
  private boolean haveThe(List<Report> reports, long at) {
    return reports.stream()
        .allMatch(
            one ->
                reportOf(one.output(), one.form()).equals(Optional.of(one))
                    && both.groupsOf(both.old(), one.output()).stream()
                        .allMatch(group -> group.candidates(one, at).isPresent()));
  }

  private Optional<Report> reportOf(String output, Form form) {
    List<TotalGroup> before = both.groupsOf(both.old(), output);
    List<TotalGroup> after = both.groupsOf(both.next(), output);
    return Optional.of(after)
        .filter(_ -> shapesOf(before, form).equals(shapesOf(after, form)))
        .flatMap(_ -> totalsOf(after, form, keys))
        .filter(totals -> totalsOf(before, form, oldKeys).equals(Optional.of(totals)))
        .map(totals -> new Report(output, form, totals));
  }

  /** The columns that the others and the rest of the group fix, if there are such. */
  private static Optional<List<Integer>> totalsOf(
      List<TotalGroup> ways, Form form, ReportKeys keys) {
    List<Way> extended = ways.stream().map(one -> one.extended(form)).toList();
    if (extended.stream().anyMatch(way -> !keys.waitsAsWritten(way))) {
      return Optional.empty();
    }
    if (form != Form.HIDDEN_BY_WAY) {
      return Set.copyOf(shapesOf(ways, form)).size() == 1
          ? keys.totalsOfGroups(extended)
          : Optional.empty();
    }
    List<Optional<List<Integer>>> ofEach =
        extended.stream().map(way -> keys.totalsOfGroups(List.of(way))).distinct().toList();
    return ofEach.size() == 1 ? ofEach.getFirst() : Optional.empty();
  }

  private static List<List<Object>> shapesOf(List<TotalGroup> ways, Form form) {
    return ways.stream()
        .map(
            one ->
                List.<Object>of(
                    one.extended(form).row().stream().map(Term::type).toList(),
                    one.dated(form).map(TotalGroup.Dated::spread)))
        .toList();
  }
}
