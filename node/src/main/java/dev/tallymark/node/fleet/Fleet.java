package dev.tallymark.node.fleet;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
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
    Blinding blinding) {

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
        Blinding.NONE);
  }

  Fleet withSchema(SchemaChanges changes) {
    return new Fleet(
        version + 1, sites, tallies, shards, programs, tokens, retention, changes, blinding);
  }

  public Fleet with(long newVersion, Blinding newer) {
    return new Fleet(
        newVersion, sites, tallies, shards, programs, tokens, retention, schema, newer);
  }

  Fleet withTokens(SortedMap<String, Bearer> held) {
    return new Fleet(
        version + 1, sites, tallies, shards, programs, held, retention, schema, blinding);
  }

  public Fleet with(long newVersion, Retention kept) {
    return new Fleet(newVersion, sites, tallies, shards, programs, tokens, kept, schema, blinding);
  }

  /** The next version. */
  Fleet withPlacement(List<String> nodes, List<List<String>> twins) {
    return new Fleet(
        version + 1, sites, nodes, twins, programs, tokens, retention, schema, blinding);
  }

  /** The fleet as one lane sees it. The programs of the other lanes count as removed. */
  public Fleet inLane(Lane lane) {
    var own = new TreeMap<>(programs);
    own.replaceAll(
        (_, program) ->
            program
                .previousRun()
                .filter(run -> run.priority() == lane)
                .orElseGet(program::currentRun));
    own.values().removeIf(program -> program.priority() != lane);
    return new Fleet(version, sites, tallies, shards, own, tokens, retention, schema, blinding);
  }

  /** Whether the depots can send everything again, so that a lost state costs only time. */
  public boolean isReplayable() {
    return retention.isReplayable() && sites.values().stream().noneMatch(Site::isWrittenOff);
  }

  /** All that runs. A program whose priority is being changed runs twice, under two ids. */
  public Stream<Deployment> runs() {
    return programs.values().stream().flatMap(Deployment::runs);
  }

  /** Its programs that the other lacks. One quick pass, since versions share most of them. */
  public List<Deployment> programsNotIn(Fleet other) {
    var lacking = new ArrayList<Deployment>();
    Iterator<Deployment> others = other.programs.values().iterator();
    Deployment theirs = others.hasNext() ? others.next() : null;
    for (Deployment own : programs.values()) {
      while (theirs != null && !own.equals(theirs) && theirs.name().compareTo(own.name()) <= 0) {
        theirs = others.hasNext() ? others.next() : null;
      }
      if (own.equals(theirs)) {
        theirs = others.hasNext() ? others.next() : null;
      } else {
        lacking.add(own);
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
