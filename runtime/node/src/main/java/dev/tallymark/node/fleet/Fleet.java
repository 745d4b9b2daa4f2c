package dev.tallymark.node.fleet;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One version of the catalog: what a prefix of its changes makes of the {@link Genesis}.
 *
 * @param sites by depot, those that have left too
 * @param tallies the tally nodes' names
 * @param shards for each shard, the tally nodes that run its twins. Any after the first two are
 *     handing it over. The number of shards is fixed.
 * @param programs by name
 * @param tokens by the SHA-256 of the token, in lower-case hexadecimal
 */
public record Fleet(
    long version,
    SortedMap<String, Site> sites,
    List<String> tallies,
    List<List<String>> shards,
    SortedMap<String, Deployment> programs,
    SortedMap<String, Bearer> tokens,
    Retention retention,
    SchemaChanges schema,
    Blinding blinding,
    Revisions revisions,
    Membership membership) {

  /** With the founding schema, and no blinding key. */
  public Fleet(
      long version,
      SortedMap<String, Site> sites,
      List<String> tallies,
      List<List<String>> shards,
      SortedMap<String, Deployment> programs,
      SortedMap<String, Bearer> tokens,
      Retention retention) {
    this(
        version,
        sites,
        tallies,
        shards,
        programs,
        tokens,
        retention,
        SchemaChanges.NONE,
        Blinding.NONE,
        Revisions.NONE,
        Membership.NONE);
  }

  Fleet withSchema(SchemaChanges changes) {
    return new Fleet(
        version + 1,
        sites,
        tallies,
        shards,
        programs,
        tokens,
        retention,
        changes,
        blinding,
        revisions,
        membership);
  }

  public Fleet with(long newVersion, Blinding newer) {
    return new Fleet(
        newVersion,
        sites,
        tallies,
        shards,
        programs,
        tokens,
        retention,
        schema,
        newer,
        revisions,
        membership);
  }

  public Fleet with(long newVersion, SortedMap<String, Deployment> running, Revisions revised) {
    return new Fleet(
        newVersion,
        sites,
        tallies,
        shards,
        running,
        tokens,
        retention,
        schema,
        blinding,
        revised,
        membership);
  }

  /** At the same version. */
  Fleet with(Membership changed) {
    return new Fleet(
        version, sites, tallies, shards, programs, tokens, retention, schema, blinding, revisions,
        changed);
  }

  /** At the same version. */
  public Fleet withGap(VersionGap gap) {
    return with(membership.withGap(gap));
  }

  /** At the same version. A merge that is under way will not bring this token or program back. */
  @SuppressWarnings("ReferenceEquality") // nearly always there is no merge
  public Fleet withUndone(String hashOrName) {
    Membership next = membership.withEachGap(gap -> gap.noting(hashOrName));
    return next == membership ? this : with(next);
  }

  /** At the same version. */
  public Fleet withTallyAddedIn(String tally, long reign) {
    return with(membership.adding(tally, reign));
  }

  Fleet withTokens(SortedMap<String, Bearer> held) {
    return new Fleet(
        version + 1,
        sites,
        tallies,
        shards,
        programs,
        held,
        retention,
        schema,
        blinding,
        revisions,
        membership);
  }

  public Fleet with(long newVersion, Retention kept) {
    return new Fleet(
        newVersion,
        sites,
        tallies,
        shards,
        programs,
        tokens,
        kept,
        schema,
        blinding,
        revisions,
        membership);
  }

  /** The next version. */
  Fleet withPlacement(List<String> nodes, List<List<String>> twins) {
    return new Fleet(
        version + 1,
        sites,
        nodes,
        twins,
        programs,
        tokens,
        retention,
        schema,
        blinding,
        revisions,
        membership);
  }

  /**
   * The fleet as one lane sees it. The programs of the other lanes count as removed, and each run
   * of an earlier version counts as a program.
   */
  public Fleet inLane(Lane lane) {
    var own = new TreeMap<>(programs);
    own.replaceAll(
        (_, program) ->
            program
                .previousRun()
                .filter(run -> run.priority() == lane)
                .orElseGet(program::currentRun));
    for (Deployment program : programs.values()) {
      program.earlierRuns().forEach(run -> own.put(run.name() + "#" + run.id(), run));
    }
    own.values().removeIf(program -> program.priority() != lane);
    return new Fleet(
        version,
        sites,
        tallies,
        shards,
        own,
        tokens,
        retention,
        schema,
        blinding,
        revisions,
        membership);
  }

  /** Whether the depots can send everything again, so that a lost state costs only time. */
  public boolean isReplayable() {
    return retention.isReplayable() && sites.values().stream().noneMatch(Site::isWrittenOff);
  }

  /** All that runs. A program whose priority is being changed runs twice, under two ids. */
  public Stream<Deployment> runs() {
    return programs.values().stream().flatMap(Deployment::runs);
  }

  /** What can be evaluated afresh by its id: each program, and each run of an earlier version. */
  public Stream<Deployment> restartable() {
    return programs.values().stream()
        .flatMap(program -> Stream.concat(Stream.of(program), program.earlierRuns().stream()));
  }

  /** Whether no item can have come and gone since then. One change may take several versions. */
  public boolean directlyFollows(Fleet older) {
    long gap = version - older.version;
    return gap == 1 || (gap > 1 && runs().filter(run -> run.id() > older.version).count() == gap);
  }

  /** Its programs that the other lacks. One quick pass, since versions share most of them. */
  public List<Deployment> programsNotIn(Fleet other) {
    var lacking = new ArrayList<Deployment>();
    Iterator<Map.Entry<String, Deployment>> others = other.programs.entrySet().iterator();
    Map.Entry<String, Deployment> theirs = others.hasNext() ? others.next() : null;
    for (Map.Entry<String, Deployment> own : programs.entrySet()) {
      while (theirs != null
          && !own.equals(theirs)
          && theirs.getKey().compareTo(own.getKey()) <= 0) {
        theirs = others.hasNext() ? others.next() : null;
      }
      if (own.equals(theirs)) {
        theirs = others.hasNext() ? others.next() : null;
      } else {
        lacking.add(own.getValue());
      }
    }
    return lacking;
  }

  /** Tests whether the program with an id is gone, rather than running or not yet heard of. */
  public LongPredicate removed() {
    return gone(Deployment::id);
  }

  /** The same for an origin, which a resumed program keeps. */
  public LongPredicate removedOrigins() {
    return gone(Deployment::origin);
  }

  /** Whether there have been changes since then, and each has added a program. */
  public boolean onlyAddsProgramsTo(Fleet older) {
    return version > older.version
        && version - older.version == programs.size() - older.programs.size();
  }

  private LongPredicate gone(Function<Deployment, Long> name) {
    Set<Long> held = runs().map(name).collect(Collectors.toSet());
    return program -> program <= version && !held.contains(program);
  }
}
