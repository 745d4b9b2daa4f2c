package dev.tallymark.simulator;

import static dev.tallymark.node.fleet.ProgramVersion.Cause.REPLACED_WITHOUT_HANDOVER;
import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.engine.Values;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.oracle.change.Beginning;
import dev.tallymark.oracle.naive.WaitBounds;
import dev.tallymark.seal.Time;
import dev.tallymark.simulator.Judge.Row;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a program means over all its versions. Of the catalog it takes the sources and tables that
 * were put, and their times.
 */
final class VersionModels {
  private static final Pattern WINDOW = Pattern.compile("(?:tick\\(|bucket\\([^,]*, |[/%] )(\\d+)");

  private record Meaning(
      String source, int schemaRevision, Map<String, List<List<Object>>> statics) {}

  private final Cluster cluster;
  private final Map<String, List<List<Object>>> foundingTables;
  private final Deployment program;
  private final Map<Meaning, ProgramModel> models = new HashMap<>();
  private @Nullable List<VersionShare> shares;

  VersionModels(
      Cluster cluster, Map<String, List<List<Object>>> foundingTables, Deployment program) {
    this.cluster = cluster;
    this.foundingTables = foundingTables;
    this.program = program;
  }

  ProgramModel of(int number) {
    ProgramVersion version = version(number);
    // A table that began before the program's start makes no version of it.
    return model(
        version, number == 1 ? program.requestedStart().start() : version.from(), lastFleet());
  }

  /**
   * The rows that are final by what has been heard, under the versions that there are now, for one
   * who has been told of that progress. Nobody knows which totals rested on a lost site.
   */
  Set<Row> dueFrom(Heard heard, long progress) {
    long ended = cluster.hasLostSite() ? Time.NEVER : progress;
    var due = new LinkedHashSet<Row>();
    sharesNow().forEach(one -> due.addAll(one.dueFrom(heard, ended)));
    return due;
  }

  /** The latest time up to this one at which a version began. */
  long lastBeginningBy(long progress) {
    return history().stream()
        .mapToLong(one -> beginningOf(one.number()))
        .filter(time -> time <= progress)
        .reduce(Time.NEVER, Math::max);
  }

  /** It changes whenever a version or a table is added. */
  List<Integer> revision() {
    return List.of(history().getLast().number(), lastFleet().revisions().tables().size());
  }

  /**
   * The rows that must come. This and all that follows only when every depot has closed for ever.
   */
  Set<Row> owed() {
    var owed = new LinkedHashSet<Row>();
    shares().forEach(one -> one.owed().forEach(owed::add));
    return owed;
  }

  boolean isOwedBy(Row row, long progress) {
    return shares().stream().anyMatch(one -> one.owes(row, progress));
  }

  /** Whether it follows from the facts up to that time, in some version. */
  boolean followsFrom(Row row, long through) {
    return shares().stream().anyMatch(one -> one.model().followingFrom(through).contains(row));
  }

  /** No version is in force before the program's start. */
  long beginningOf(int number) {
    return Math.max(version(number).from(), start());
  }

  /**
   * The plans of the versions whose closes take the program's progress to where that one begins.
   */
  List<Plan> plansLeadingTo(int number) {
    long begins = beginningOf(number);
    boolean isFirst = begins == beginningOf(history().getFirst().number());
    return history().stream()
        .filter(one -> one.number() < number || (isFirst && one.number() == number))
        .map(one -> of(one.number()).planInOneProcess())
        .toList();
  }

  boolean isInModel(Row row, int number) {
    return of(number).followingFrom(Time.FOR_EVER).contains(row);
  }

  /** Whether that version gives it from facts of its own time, though some depot never closes. */
  boolean isStreamed(Row row, int number) {
    ProgramModel model = of(number);
    return !model.mayBeAReport(row.relation())
        && isInModel(row, number)
        && model
            .givenFrom(Heard.besideASilentDepot(cluster), beginningOf(number), Time.FOR_EVER)
            .contains(row);
  }

  /** Whether some version, or its edit, may at that time still need a fact with such a clock. */
  boolean mayNeedFactsThrough(long clock, long time, Optional<String> edit) {
    long from = Math.clamp(time, WaitBounds.LONG_AGO / 2, -WaitBounds.LONG_AGO);
    long firstKept = Math.clamp(clock, WaitBounds.LONG_AGO, -WaitBounds.LONG_AGO) + 1;
    return Stream.concat(
            history().stream().map(one -> of(one.number())),
            edit
                .map(text -> model(history().getLast().withSource(text), time, lastFleet()))
                .stream())
        .anyMatch(model -> model.mayLookBack(from, firstKept));
  }

  /** Whether that version may give it. One that was overridden before it began gives nothing. */
  boolean mayGive(Row row, int number, boolean asCatchUp) {
    return shares().stream()
        .anyMatch(one -> one.version().number() == number && one.mayGive(row, asCatchUp));
  }

  /**
   * Whether some version shows a total there without all of its group, and that text may wait
   * longer for it.
   */
  boolean mayPutOffATotal(String source, String output) {
    return history().stream()
        .anyMatch(
            one -> {
              ProgramModel old = of(one.number());
              return old.outputs().contains(output)
                  && old.mayBeAReport(output)
                  && !old.showsItsGroups(output)
                  && model(one.withSource(source), one.from(), lastFleet())
                      .mayWaitLongerThan(old, output);
            });
  }

  /** Whether some version shows a total there, and that text has a longer bucket or tick. */
  boolean mayLengthenWindows(String source, String output) {
    List<Long> lengths = windowsIn(source);
    return history().stream()
        .filter(
            one ->
                of(one.number()).outputs().contains(output)
                    && of(one.number()).mayBeAReport(output))
        .map(one -> windowsIn(one.source()))
        .anyMatch(
            old ->
                IntStream.range(0, Math.min(old.size(), lengths.size()))
                    .anyMatch(i -> old.get(i) < lengths.get(i)));
  }

  private static List<Long> windowsIn(String source) {
    return WINDOW.matcher(source).results().map(one -> Long.parseLong(one.group(1))).toList();
  }

  /** The part of a row that its version takes for a report's key, or else the whole row. */
  Row keyOf(Row row, int number) {
    return version(number).handover().keys().get(row.relation()) instanceof List<Integer> key
        ? new Row(row.relation(), key.stream().map(row.values()::get).toList())
        : row;
  }

  /** All else takes the catalog's list of versions on trust. */
  void checkVersions() {
    for (VersionShare share : shares()) {
      ProgramVersion version = share.version();
      Violation.check(
          version.handover().catchesUp()
              || version.from() <= start()
              || history().stream()
                  .anyMatch(
                      one ->
                          one.from() == version.from() && one.cause() == REPLACED_WITHOUT_HANDOVER),
          "open candidates are given up only on request",
          version);
      checkTablesWithin(share);
    }
  }

  private void checkTablesWithin(VersionShare share) {
    ProgramVersion version = share.version();
    long begins = beginningOf(version.number());
    for (long time : tableTimes().subSet(begins, false, share.replacedAt(), false)) {
      Violation.check(
          haveTheSameRows(share.model(), model(version, time, lastFleet())),
          "a table that changes a program's rows begins a version",
          time,
          version);
    }
  }

  private static boolean haveTheSameRows(ProgramModel one, ProgramModel other) {
    return one.followingFrom(Time.FOR_EVER).equals(other.followingFrom(Time.FOR_EVER));
  }

  /** When each table began, the founding ones too. */
  private NavigableSet<Long> tableTimes() {
    var times = new TreeSet<>(Set.of(Time.NEVER));
    lastFleet().revisions().tables().values().forEach(table -> times.add(table.from()));
    return times;
  }

  private List<VersionShare> shares() {
    if (shares == null) {
      shares = sharesNow();
    }
    return shares;
  }

  private List<VersionShare> sharesNow() {
    var byTime = new TreeMap<Long, ProgramVersion>();
    for (ProgramVersion version : history()) {
      byTime.tailMap(version.from()).clear();
      byTime.put(version.from(), version);
    }
    List<ProgramVersion> versions = List.copyOf(byTime.values());
    var beginnings = new ArrayList<Beginning>();
    long next = Time.FOR_EVER;
    for (ProgramVersion version : versions.reversed()) {
      next = Math.max(start(), Math.min(next, version.stoppedAt()));
      long orderedAt = Math.max(start(), version.from());
      boolean catchesUp = version.handover().catchesUp() && version.from() > start();
      boolean isWide = cluster.wideCatchUpsOf(program.name()).contains(version.from());
      beginnings.addFirst(new Beginning(next, orderedAt, catchesUp, keptFrom(version), isWide));
    }
    List<ProgramModel> meanings = versions.stream().map(one -> of(one.number())).toList();
    var chain = new VersionShare.Chain(versions, meanings, beginnings);
    return IntStream.range(0, versions.size()).mapToObj(i -> new VersionShare(chain, i)).toList();
  }

  /** From where on its runs have kept to the facts that had not expired. */
  private long keptFrom(ProgramVersion version) {
    long first =
        cluster.fleets().values().stream()
            .flatMap(Fleet::restartable)
            .filter(run -> run.origin() == program.origin())
            .filter(run -> run.tenure().version() == version.number())
            .mapToLong(run -> run.startPoint().scope().keptFrom())
            .reduce(Time.NEVER, Math::max);
    Violation.check(
        first == Time.NEVER
            || cluster.newestFleet().retention().expiredThrough() != Time.NEVER
            || cluster.hasLostSite(),
        "a run leaves out no fact while all are kept",
        first,
        version);
    return first;
  }

  private long start() {
    return requireNonNull(lastFleet().programs().get(program.name())).requestedStart().start();
  }

  private ProgramModel model(ProgramVersion version, long after, Fleet fleet) {
    var statics = new TreeMap<>(foundingTables);
    for (StaticTable table : fleet.revisions().tables().values()) {
      if (table.from() <= after) {
        statics.put(table.relation(), table.rows().unpack().stream().map(Values::decode).toList());
      }
    }
    long since = program.requestedStart().since().orElse(0);
    return models.computeIfAbsent(
        new Meaning(version.source(), version.schemaRevision(), statics),
        _ -> new ProgramModel(cluster, version, since, statics));
  }

  private ProgramVersion version(int number) {
    return history().stream()
        .filter(one -> one.number() == number)
        .findFirst()
        .orElseThrow(
            () -> new Violation("an answer has a version of its program", number, program));
  }

  private List<ProgramVersion> history() {
    return requireNonNull(lastFleet().programs().get(program.name())).history();
  }

  /** The newest version of the catalog that has the program. */
  private Fleet lastFleet() {
    return cluster.fleets().descendingMap().values().stream()
        .filter(
            fleet ->
                fleet.programs().get(program.name()) instanceof Deployment now
                    && now.origin() == program.origin())
        .findFirst()
        .orElseThrow();
  }
}
