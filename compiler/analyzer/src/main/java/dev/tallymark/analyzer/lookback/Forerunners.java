package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.lookback.Derivations.Way;
import dev.tallymark.analyzer.lookback.Forerunner.Report;
import dev.tallymark.analyzer.lookback.Forerunner.Setting;
import dev.tallymark.analyzer.lookback.SameRules.Version;
import dev.tallymark.analyzer.lookback.TotalGroup.Form;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.rules.LateUnions;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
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
  private final long at;

  private Forerunners(Version old, Version next, TableReader tables, long at) {
    both = SameRules.of(old, next);
    this.tables = tables;
    this.at = at;
    oldKeys = new ReportKeys(old.rules(), tables, at);
    keys = new ReportKeys(next.rules(), tables, at);
  }

  /**
   * @param guard empty if the later version needs none against the earlier one, or can have none
   * @param lacksOne whether an edited output needs one, and can have none
   */
  public record Finding(Optional<Forerunner> guard, boolean lacksOne) {}

  /** {@code awaitsBounds} is as the layout says. */
  public static Finding of(
      VersionRules.Ended ended, VersionRules later, TableReader tables, boolean awaitsBounds) {
    Program rules = later.rules();
    VersionRules old = ended.version();
    if (!(pairOf(old, later, ended.until(), tables).orElse(null) instanceof Forerunners pair)) {
      return new Finding(Optional.empty(), false);
    }
    List<String> same =
        rules.outputs().stream().filter(one -> haveSameRules(old, rules, one)).toList();
    List<String> moved =
        rules.outputs().stream()
            .filter(one -> !same.contains(one) && old.rules().outputs().contains(one))
            .filter(_ -> !old.tables().equals(later.tables()))
            .filter(one -> !(awaitsBounds && pair.hasAnEarliest(one)))
            .filter(one -> pair.mayNeedAGuard(one, false))
            .filter(one -> pair.movesAWindow(one, pair.reportOf(one)))
            .toList();
    List<String> edited = moved.stream().filter(one -> pair.hasKeptTheWindows(old, one)).toList();
    // No guard can pair other windows. But a table that only the edit began to read moves none.
    boolean hasOtherWindows =
        edited.size() < moved.size()
            && atRisk(old, new VersionRules(old.rules(), later.tables()), ended.until(), tables)
                .stream()
                .anyMatch(one -> moved.contains(one) && !edited.contains(one));
    List<String> all = Stream.concat(same.stream(), edited.stream()).toList();
    Optional<Forerunner> ofItsText =
        edited.isEmpty()
            ? Optional.empty()
            : new Forerunners(
                    Version.of(old.rules(), old.tables()), pair.both.next(), tables, ended.until())
                .guard(ended, later, all, true, awaitsBounds)
                .filter(one -> edited.stream().allMatch(one::guards));
    return new Finding(
        ofItsText.or(() -> pair.guard(ended, later, same, false, awaitsBounds)),
        hasOtherWindows || (!edited.isEmpty() && ofItsText.isEmpty()));
  }

  /** Whether the edit has changed only what the windows count. If not, the groups are others. */
  private boolean hasKeptTheWindows(VersionRules old, String output) {
    var asItWas = new ReportKeys(Version.of(old.rules(), old.tables()).rules(), tables, at);
    return EditedReports.waitAlike(asItWas, oldKeys, output);
  }

  private Optional<Forerunner> guard(
      VersionRules.Ended ended,
      VersionRules later,
      List<String> outputs,
      boolean isOfItsText,
      boolean awaitsBounds) {
    Setting earlier = settingOf(ended.version());
    Setting own = settingOf(later);
    List<Report> reports =
        outputs.stream()
            .filter(output -> !(awaitsBounds && hasAnEarliest(output)))
            .flatMap(output -> guardOf(output, own, earlier).stream())
            .toList();
    if (reports.isEmpty()) {
      return Optional.empty();
    }
    Program rules = isOfItsText ? ended.version().rules() : later.rules();
    Optional<Setting> predecessor =
        ended
            .predecessor()
            .filter(one -> reports.stream().allMatch(it -> haveSameRules(one, rules, it.output())))
            .map(Forerunners::settingOf)
            .filter(
                one ->
                    new Forerunners(
                            Version.of(rules, one, Time.NEVER), both.old(), tables, ended.from())
                        .haveThe(reports));
    return Optional.of(
        new Forerunner(
            ended.from(),
            ended.until(),
            earlier,
            predecessor,
            reports,
            Optional.of(ended.source()).filter(_ -> isOfItsText)));
  }

  /**
   * Whether two versions have the same rows in all the windows that the next one moves, so that one
   * guard with these reports serves for both.
   */
  public static boolean agreeOnMovedWindows(
      VersionRules.Ended one,
      VersionRules.Ended other,
      VersionRules next,
      List<Report> reports,
      TableReader tables) {
    Setting own = settingOf(next);
    return one.source().equals(other.source())
        && Stream.of(one, other)
            .allMatch(it -> settingOf(it.version()).lateness().equals(own.lateness()))
        && pairOf(one.version(), other.version(), one.until(), tables).stream()
            .allMatch(pair -> reports.stream().allMatch(pair::differOnlyInWindows))
        && pairOf(one.version(), next, one.until(), tables).orElse(null)
            instanceof Forerunners first
        && pairOf(other.version(), next, one.until(), tables).orElse(null)
            instanceof Forerunners second
        && reports.stream()
            .allMatch(
                report ->
                    first
                        .movedWindows(report)
                        .filter(it -> second.movedWindows(report).equals(Optional.of(it)))
                        .isPresent());
  }

  private boolean differOnlyInWindows(Report report) {
    return both.groupsOf(both.next(), report.output()).stream()
        .allMatch(group -> group.readsOnlyAsMovers(both.changed()));
  }

  /** For each way, the earlier windows of the groups that now have others. Empty if unknown. */
  private Optional<List<Map<List<Object>, Set<List<Object>>>>> movedWindows(Report report) {
    List<TotalGroup> before = both.groupsOf(both.old(), report.output());
    List<TotalGroup> after = both.groupsOf(both.next(), report.output());
    var ofEach = new ArrayList<Map<List<Object>, Set<List<Object>>>>();
    for (int i = 0; i < after.size(); i++) {
      var had = before.get(i).windows(before.get(i).terms(report), Time.FOR_EVER, tables);
      var has = after.get(i).windows(after.get(i).terms(report), Time.FOR_EVER, tables);
      if (had.isEmpty() || has.isEmpty()) {
        return Optional.empty();
      }
      var moved = new HashMap<>(had.get());
      moved
          .entrySet()
          .removeIf(it -> it.getValue().equals(has.get().getOrDefault(it.getKey(), it.getValue())));
      ofEach.add(moved);
    }
    return Optional.of(ofEach);
  }

  /** The outputs in which other tables from this time on could give some group a second total. */
  public static List<String> atRisk(
      VersionRules earlier, VersionRules later, long at, TableReader tables) {
    return pairOf(earlier, later, at, tables).stream()
        .flatMap(
            pair ->
                later.rules().outputs().stream()
                    .filter(output -> pair.mayNeedAGuard(output, false))
                    .filter(output -> pair.movesAWindow(output, pair.reportOf(output))))
        .toList();
  }

  private static Optional<Forerunners> pairOf(
      VersionRules earlier, VersionRules later, long at, TableReader tables) {
    Program rules = later.rules();
    Setting old = settingOf(earlier);
    Setting own = settingOf(later);
    if (!SameRules.mayHaveTotals(rules)
        || old.equals(own)
        || rules.outputs().stream()
            .anyMatch(it -> rules.relation(it).kind() instanceof Relation.Static)) {
      return Optional.empty();
    }
    return Optional.of(
        new Forerunners(
            Version.of(rules, old, Time.NEVER), Version.of(rules, own.tables()), tables, at));
  }

  /** How far from its own a day may lie that a guard against other tables reads, or 0. */
  public static long lookBackOfGuards(VersionRules version, long at, TableReader tables) {
    if (!SameRules.mayHaveTotals(version.rules())) {
      return 0;
    }
    var own = Version.of(version.rules(), version.tables());
    Set<String> all = own.read();
    Program scoped = own.rules().program();
    all.removeIf(
        name ->
            own.rules().needs().dependencies().beneath(List.of(name), _ -> false).stream()
                .noneMatch(one -> scoped.relation(one).kind() instanceof Relation.Static));
    var keys = new ReportKeys(own.rules(), tables, at);
    long furthest = 0;
    for (String output : version.rules().outputs()) {
      for (TotalGroup group : new SameRules(own, own, all).groupsOf(own, output)) {
        if (!group.movers().isEmpty()
            && group.dated(Form.DATE).orElse(null) instanceof TotalGroup.Dated day
            && (group.showsAMovedDay()
                || keys.keyOf(output).isEmpty()
                || keys.hasATotalInItsKey(output))) {
          furthest = Math.max(furthest, day.spread());
        }
      }
    }
    return furthest;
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

  private Optional<Report> guardOf(String output, Setting own, Setting earlier) {
    boolean byLateness =
        catchUpOutlastsTotals(output)
            ? !own.lateness().equals(earlier.lateness())
            : isLater(own, earlier);
    if (altersAKey(output)) {
      return reportOf(output);
    }
    if (!mayNeedAGuard(output, byLateness)) {
      return Optional.empty();
    }
    return reportOf(output)
        .filter(report -> byLateness || movesAWindow(output, Optional.of(report)));
  }

  /** The log cannot withhold a row that catches up with another total in its key. */
  private boolean altersAKey(String output) {
    return both.groupsOf(both.next(), output).stream()
            .anyMatch(group -> group.foldsAnyOf(both.changed()))
        && keys.hasATotalInItsKey(output);
  }

  private Optional<Report> reportOf(String output) {
    return Stream.of(Form.values()).flatMap(form -> reportOf(output, form).stream()).findFirst();
  }

  /** It goes by a minimum's bound, and by any further wait, so even a shorter lateness counts. */
  private boolean catchUpOutlastsTotals(String output) {
    Needs needs = both.next().rules().needs();
    return hasAnEarliest(output)
        || both.next().waysOf(output).stream()
            .anyMatch(way -> way.body().stream().filter(one -> !needs.timeless(one)).count() > 2);
  }

  private boolean hasAnEarliest(String output) {
    return both.next().waysOf(output).stream()
        .flatMap(way -> way.body().stream())
        .anyMatch(one -> one instanceof Literal.Aggregate fold && ReportKeys.isEarliest(fold));
  }

  /** It needs none if its totals are final as soon as before, or if the log knows their keys. */
  private boolean mayNeedAGuard(String output, boolean byLateness) {
    List<TotalGroup> after = both.groupsOf(both.next(), output);
    if (after.isEmpty() || !(byLateness || movesAValue(both.groupsOf(both.old(), output), after))) {
      return false;
    }
    Optional<ReportKeys.Key> key = keys.keyOf(output);
    return key.isEmpty()
        || !key.equals(oldKeys.keyOf(output))
        || keys.hasATotalInItsKey(output)
        || after.stream().anyMatch(TotalGroup::showsAMovedDay);
  }

  /**
   * Whether some group may have had a total for a window that the later tables lack, and has one
   * there that the earlier lacked. With no report, it goes by all that could tell groups apart.
   */
  private boolean movesAWindow(String output, Optional<Report> report) {
    List<TotalGroup> before = both.groupsOf(both.old(), output);
    List<TotalGroup> after = both.groupsOf(both.next(), output);
    for (int i = 0; i < after.size() && before.size() == after.size(); i++) {
      TotalGroup own = after.get(i);
      Set<Integer> totals = keys.anyTotalsOf(both.next().waysOf(output).get(i));
      boolean mayAlter =
          report.isPresent()
              ? !hasAnEarliest(output) || own.mayAlterATotal()
              : (!totals.isEmpty() || own.picksWinners())
                  && own.mayAlterATotal()
                  && !own.showsAMovedValue();
      Report group = report.orElse(new Report(output, Form.BY_START, List.copyOf(totals)));
      if (mayAlter && !own.movers().isEmpty() && swapsAWindow(before.get(i), own, group)) {
        return true;
      }
    }
    return false;
  }

  private boolean swapsAWindow(TotalGroup before, TotalGroup after, Report report) {
    var ended = before.windows(before.terms(report), at, tables);
    var had = before.windows(before.terms(report), Time.FOR_EVER, tables);
    var has = after.windows(after.terms(report), Time.FOR_EVER, tables);
    if (ended.isEmpty() || had.isEmpty() || has.isEmpty()) {
      return true;
    }
    return ended.get().entrySet().stream()
        .anyMatch(
            group -> {
              Set<List<Object>> now = has.get().getOrDefault(group.getKey(), Set.of());
              return !now.containsAll(group.getValue())
                  && !had.get().getOrDefault(group.getKey(), Set.of()).containsAll(now);
            });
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
  private boolean haveThe(List<Report> reports) {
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
        .flatMap(_ -> totalsOf(after, form, keys, both.next()))
        .filter(totals -> totalsOf(before, form, oldKeys, both.old()).equals(Optional.of(totals)))
        .map(totals -> new Report(output, form, totals));
  }

  /** The columns that the others and the rest of the group fix, if there are such. */
  private static Optional<List<Integer>> totalsOf(
      List<TotalGroup> ways, Form form, ReportKeys keys, Version version) {
    List<Way> extended = ways.stream().map(one -> one.extended(form)).toList();
    if (extended.stream().anyMatch(way -> version.asRun(way).waits().contains(List.of()))) {
      return Optional.empty();
    }
    if (!form.isByWay()) {
      return Set.copyOf(shapesOf(ways, form)).size() == 1
          ? keys.totalsOfGroups(extended, form)
          : Optional.empty();
    }
    List<Optional<List<Integer>>> ofEach =
        extended.stream().map(way -> keys.totalsOfGroups(List.of(way), form)).distinct().toList();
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
