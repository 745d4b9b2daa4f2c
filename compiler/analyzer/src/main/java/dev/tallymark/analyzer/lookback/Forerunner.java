package dev.tallymark.analyzer.lookback;

import dev.tallymark.language.Language;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * An earlier version with a run's own windows, whose tables or lateness let some totals be final
 * sooner. The run gives those groups no second total ({@link GivenTotals}).
 *
 * @param from it has given the rows that became final after this time
 * @param until and by this one
 * @param predecessor present if it has caught up on the groups that this one had open
 * @param reports the outputs whose rows do not tell the log which group they are
 * @param source its text, if an edit has changed the rules of such an output since
 */
public record Forerunner(
    long from,
    long until,
    Setting own,
    Optional<Setting> predecessor,
    List<Report> reports,
    Optional<String> source) {
  /**
   * @param tables as in {@link RunScope}
   * @param lateness in milliseconds, for each stream
   */
  public record Setting(SortedMap<String, String> tables, SortedMap<String, Long> lateness) {
    private void write(Out out) {
      out.list(tables.values(), (table, o) -> o.text(table))
          .list(lateness.entrySet(), (one, o) -> o.text(one.getKey()).natural(one.getValue()));
    }

    private static Setting read(In in) {
      SortedMap<String, String> tables = RunScope.byRelation(in.list(In::text));
      var lateness = new TreeMap<String, Long>();
      in.list(one -> Map.entry(one.text(), one.natural()))
          .forEach(one -> lateness.put(one.getKey(), one.getValue()));
      return new Setting(tables, Collections.unmodifiableSortedMap(lateness));
    }
  }

  /**
   * @param totals the columns that are no part of a group
   */
  public record Report(String output, TotalGroup.Form form, List<Integer> totals) {
    private void write(Out out) {
      out.text(output).text(form.name()).list(totals, (column, o) -> o.natural(column));
    }

    private static Report read(In in) {
      String output = in.text();
      String name = in.text();
      TotalGroup.Form form =
          Stream.of(TotalGroup.Form.values())
              .filter(one -> one.name().equals(name))
              .findAny()
              .orElseThrow(() -> new In.Malformed("no such form of a group"));
      return new Report(output, form, List.copyOf(in.list(In::index)));
    }
  }

  /** Nobody was waiting on a group whose total was final for it, whoever gave that. */
  public Forerunner withAllItHadFinished() {
    return new Forerunner(Time.NEVER, until, own, Optional.empty(), reports, source);
  }

  /** Whether it began where the other ended, and has the same guards. */
  public boolean follows(Forerunner other) {
    return from == other.until && reports.equals(other.reports) && source.equals(other.source);
  }

  /** Stands for an earlier one too, whose windows it has kept. */
  public Forerunner since(Forerunner earlier) {
    return new Forerunner(earlier.from, until, own, earlier.predecessor, reports, source);
  }

  /** For a run with these rules. */
  Program rulesBeside(Program written) {
    return source
        .map(text -> Language.check(written.schema(), new Source("program", text)).orElseThrow())
        .orElse(written);
  }

  public boolean guards(String output) {
    return reports.stream().anyMatch(one -> one.output.equals(output));
  }

  Stream<String> tables() {
    return Stream.concat(Stream.of(own), predecessor.stream())
        .flatMap(one -> one.tables.values().stream());
  }

  void write(Out out) {
    own.write(out.signed(from).signed(until));
    out.flag(predecessor.isPresent());
    predecessor.ifPresent(one -> one.write(out));
    out.list(reports, Report::write).flag(source.isPresent());
    source.ifPresent(out::text);
  }

  static Forerunner read(In in) {
    return new Forerunner(
        in.signed(),
        in.signed(),
        Setting.read(in),
        in.flag() ? Optional.of(Setting.read(in)) : Optional.empty(),
        List.copyOf(in.list(Report::read)),
        in.flag() ? Optional.of(in.text()) : Optional.empty());
  }
}
