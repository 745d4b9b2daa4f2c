package dev.tallymark.tally.answers;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.lookback.Respellings;
import dev.tallymark.engine.Values;
import dev.tallymark.engine.query.Saturating;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import dev.tallymark.node.Disk;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.answers.AnswerLog.Entry;
import dev.tallymark.tally.answers.FirstTotals.Report;
import dev.tallymark.tally.replace.ReportKey;
import dev.tallymark.tally.replace.ReportKey.Given;
import dev.tallymark.tally.replace.Timeline;
import dev.tallymark.tally.replace.VersionAnalyses;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps some answers of a version out of the log until the earlier versions have given all of
 * theirs. So the order of messages picks neither a key's total, nor the version that a row bears.
 *
 * <p>Totals wait, and so do rows that catch up. So does a row that has waited for every depot to
 * close past the change, unless its times show that no earlier version can give it. All others pass
 * at once: they must not wait for a silent depot (I5).
 */
final class VersionGate {
  private static final int WAITING = 17;

  private final AnswerLog log;
  private final ParkedAnswers waiting;
  private final FirstTotals totals;

  /** By their numbers, the versions that follow another after the program's start. */
  private final Map<Integer, Timeline.Period> successors = new HashMap<>();

  /** By version. Those of formats 10 take an analysis, so none is found before it is needed. */
  private final Map<Integer, Map<String, ReportKey>> keys = new HashMap<>();

  /** By version, as {@link VersionAnalyses#formerSpellings} gives them. */
  private final Map<Integer, Map<Respellings.Label, Set<String>>> spellings = new HashMap<>();

  /** By text, as {@link VersionAnalyses#leastStamps} gives them. */
  private final Map<List<Object>, Optional<Map<String, Map<Integer, Long>>>> leastStamps =
      new HashMap<>();

  private @Nullable Supplier<VersionAnalyses> analyses;
  private List<Timeline.Period> periods = List.of();
  private List<ProgramVersion> history = List.of();
  private int newest;
  private boolean isPreparing;

  VersionGate(AnswerLog log, Disk disk, IntFunction<Out> keyOf) {
    this.log = log;
    waiting = new ParkedAnswers(disk, keyOf.apply(WAITING).toBytes());
    totals = new FirstTotals(disk, keyOf);
  }

  void follow(Deployment program, Supplier<VersionAnalyses> itsAnalyses) {
    analyses = itsAnalyses;
    periods = new Timeline(program.history()).periods();
    history = periods.stream().map(Timeline.Period::version).toList();
    leastStamps.clear();
    spellings.clear();
    successors.clear();
    keys.clear();
    periods.stream()
        .filter(period -> period.tenure().from() > program.requestedStart().start())
        .forEach(period -> successors.put(period.version().number(), period));
    newest = program.tenure().version();
  }

  ParkedAnswers waiting() {
    return waiting;
  }

  FirstTotals totals() {
    return totals;
  }

  /**
   * Whether the answer may enter the log now. If not, it is kept for later, or is a second total.
   */
  boolean admits(Entry answer) {
    if (!(successors.get(answer.version()) instanceof Timeline.Period period)) {
      return true;
    }
    long from = period.tenure().from();
    Report report = reportOf(period, answer.output());
    boolean waits =
        log.progress() < from
            ? report != null
                || answer.catchUp()
                || (hasWaitedForAll(answer, from) && mayComeFromAnElder(answer))
            : report != null && !totals.isReady(report, answer.version());
    if (waits) {
      waiting.add(answer);
    }
    return !waits && !hasCome(answer, period);
  }

  /**
   * Hands on the answers that have waited for a progress through this time, with a bounded effort.
   *
   * @param isFenced whether a change is being agreed on, so that no answer may come out
   * @return the progress that the log then has.
   */
  long release(long through, boolean isFenced, Consumer<List<Entry>> taker) {
    isPreparing = false;
    for (int version : waiting.versions()) {
      if (!(successors.get(version) instanceof Timeline.Period period)) {
        if (wasOverridden(version)) {
          waiting.remove(version);
        }
        continue;
      }
      if (period.tenure().from() > through) {
        break;
      }
      isPreparing = !isFenced && !(prepare(period) && releaseSome(period, taker));
      if (isFenced || isPreparing) {
        return period.tenure().from();
      }
    }
    return through;
  }

  /** Says whether those were the last. */
  private boolean releaseSome(Timeline.Period period, Consumer<List<Entry>> taker) {
    return waiting.takeSome(
        period.version().number(),
        entries ->
            taker.accept(
                entries.stream()
                    .filter(one -> one.tuple().stamp() <= period.replacedAt())
                    .filter(one -> !hasCome(one, period))
                    .toList()));
  }

  /** For a version whose answers wait here or at a peer: whether it gave way before it began. */
  boolean wasOverridden(int version) {
    return version <= newest && !successors.containsKey(version);
  }

  /** Whether {@link #release} has more to do at once. */
  boolean isPreparing() {
    return isPreparing;
  }

  /** Takes a step, and says whether the earlier totals of all the version's reports are known. */
  private boolean prepare(Timeline.Period period) {
    int version = period.version().number();
    for (int output = 0; output < log.outputs().size(); output++) {
      if (reportOf(period, output) instanceof Report report && !totals.isReady(report, version)) {
        totals.prepare(report, version, log);
        if (!totals.isReady(report, version)) {
          return false;
        }
      }
    }
    return true;
  }

  /** The report that a version's row belongs to, unless no earlier version can have its key. */
  @Nullable Report reportOf(int version, String relation) {
    int output = log.outputs().stream().map(Relation::name).toList().indexOf(relation);
    return output >= 0 && successors.get(version) instanceof Timeline.Period period
        ? reportOf(period, output)
        : null;
  }

  /** See {@link ReportKey#givesWay}. */
  boolean givesWay(int version, long stamp, Report report, Given given) {
    return successors.get(version) instanceof Timeline.Period period
        && keyOf(period, report.output()) instanceof ReportKey key
        && key.givesWay(version, stamp, given);
  }

  private boolean hasCome(Entry answer, Timeline.Period period) {
    return isSecondTotal(answer, period) || (answer.catchUp() && cameWithAnotherSpelling(answer));
  }

  private boolean cameWithAnotherSpelling(Entry answer) {
    Map<Respellings.Label, Set<String>> former =
        spellings.computeIfAbsent(
            answer.version(),
            version ->
                requireNonNull(analyses)
                    .get()
                    .formerSpellings(
                        history.stream().filter(one -> one.number() <= version).toList()));
    return !former.isEmpty()
        && spellingsOf(log.outputs().get(answer.output()).name(), answer.tuple().values(), former)
            .stream()
            .skip(1)
            .anyMatch(row -> log.hasHad(answer.output(), row));
  }

  /** The row itself comes first. */
  private static List<byte[]> spellingsOf(
      String output, byte[] row, Map<Respellings.Label, Set<String>> former) {
    List<Object> values = Values.decode(row);
    var rows = new ArrayList<List<Object>>(List.of(values));
    for (int column = 0; column < values.size(); column++) {
      if (values.get(column) instanceof String symbol) {
        for (List<Object> one : List.copyOf(rows)) {
          for (String spelling :
              former.getOrDefault(new Respellings.Label(output, column, symbol), Set.of())) {
            var other = new ArrayList<>(one);
            other.set(column, spelling);
            rows.add(other);
          }
        }
      }
    }
    return rows.stream().map(Values::encode).toList();
  }

  private boolean isSecondTotal(Entry answer, Timeline.Period period) {
    return reportOf(period, answer.output()) instanceof Report report
        && givesWay(
            answer.version(),
            answer.tuple().stamp(),
            report,
            totals.givenFor(report, answer.tuple().values()));
  }

  private @Nullable Report reportOf(Timeline.Period period, int output) {
    return keyOf(period, output) instanceof ReportKey key
        ? new Report(output, key.columns())
        : null;
  }

  private @Nullable ReportKey keyOf(Timeline.Period period, int output) {
    return keys.computeIfAbsent(
            period.version().number(), _ -> requireNonNull(analyses).get().keysOf(period.version()))
        .get(log.outputs().get(output).name());
  }

  /** They may have to wait for streams that this row does not need. */
  private boolean mayComeFromAnElder(Entry answer) {
    return periods.stream()
        .filter(elder -> elder.version().number() < answer.version())
        .filter(elder -> log.progress() < endOf(elder))
        .anyMatch(elder -> leastStamp(answer, elder.version()) <= endOf(elder));
  }

  private static long endOf(Timeline.Period period) {
    return Math.max(period.tenure().until(), period.replacedAt());
  }

  private long leastStamp(Entry answer, ProgramVersion version) {
    Relation output = log.outputs().get(answer.output());
    Optional<Map<String, Map<Integer, Long>>> byOutput =
        leastStamps.computeIfAbsent(
            List.of(version.source(), version.schemaRevision()),
            _ -> requireNonNull(analyses).get().leastStamps(version));
    if (byOutput.isEmpty() || output.indexOf(Column.Role.CHANGE) >= 0) {
      return Time.NEVER;
    }
    if (!(byOutput.get().get(output.name()) instanceof Map<Integer, Long> offsets)) {
      return Time.FOR_EVER;
    }
    List<Object> row = Values.decode(answer.tuple().values());
    return offsets.entrySet().stream()
        .mapToLong(one -> Saturating.add((Long) row.get(one.getKey()), one.getValue()))
        .reduce(Time.NEVER, Math::max);
  }

  private static boolean hasWaitedForAll(Entry answer, long time) {
    return answer.tuple().need().parts().stream()
        .anyMatch(part -> part.through() >= time && !(part.depots() instanceof Depots.Named));
  }
}
