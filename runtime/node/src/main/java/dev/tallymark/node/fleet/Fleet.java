package dev.tallymark.node.fleet;

import static java.util.Objects.requireNonNull;

import dev.tallymark.language.core.Reference;
import dev.tallymark.seal.Invariant;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * One version of the catalog: what a prefix of its changes makes of the {@link Genesis}.
 *
 * @param sites by depot, those that have left too
 * @param tallies the tally nodes' names
 * @param shards for each shard, the tally nodes that run its twins. Any after the first two are
 *     handing it over. During a resharding these are the shards that the fleet is going to have.
 * @param programs by name
 * @param tokens by the SHA-256 of the token, in lower-case hexadecimal
 */
public record Fleet(
    long version,
    SortedMap<String, Site> sites,
    List<String> tallies,
    List<List<String>> shards,
    PagedMap<Deployment> programs,
    SortedMap<String, Bearer> tokens,
    Retention retention,
    SchemaChanges schema,
    Blinding blinding,
    Revisions revisions,
    Membership membership,
    Generations generations) {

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
        PagedMap.of(programs),
        tokens,
        retention,
        SchemaChanges.NONE,
        Blinding.NONE,
        Revisions.NONE,
        Membership.NONE,
        Generations.FOUNDING);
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
        membership,
        generations);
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
        membership,
        generations);
  }

  public Fleet with(long newVersion, SortedMap<String, Deployment> running, Revisions revised) {
    return new Fleet(
        newVersion,
        sites,
        tallies,
        shards,
        PagedMap.of(running),
        tokens,
        retention,
        schema,
        blinding,
        revised,
        membership,
        generations);
  }

  /** At the same version. */
  Fleet with(Membership changed) {
    return new Fleet(
        version,
        sites,
        tallies,
        shards,
        programs,
        tokens,
        retention,
        schema,
        blinding,
        revisions,
        changed,
        generations);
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
        membership,
        generations);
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
        membership,
        generations);
  }

  /** The next version. */
  Fleet withTallies(List<String> nodes) {
    return new Fleet(
        version + 1,
        sites,
        nodes,
        shards,
        programs,
        tokens,
        retention,
        schema,
        blinding,
        revisions,
        membership,
        generations);
  }

  Fleet with(long newVersion, List<List<String>> twins, Generations other) {
    return new Fleet(
        newVersion,
        sites,
        tallies,
        twins,
        programs,
        tokens,
        retention,
        schema,
        blinding,
        revisions,
        membership,
        other);
  }

  /** With another run in the place of one that is {@link #restartable}. */
  Fleet withRun(long newVersion, Deployment held, Deployment run) {
    Deployment whole = requireNonNull(programs.get(held.name()));
    List<Deployment> earlier =
        whole.earlierWithMoves().stream().map(one -> one.id() == held.id() ? run : one).toList();
    return with(
        newVersion,
        programs.with(held.name(), whole.id() == held.id() ? run : whole.withEarlierRuns(earlier)),
        revisions);
  }

  /** The one that new runs are planned for. */
  public Generation generation() {
    return generations.current();
  }

  /** The fleet as if that generation, which it must have, were the current one. */
  public Fleet inGeneration(Generation wanted) {
    if (wanted.equals(generation())) {
      return this;
    }
    Invariant.check(generations.has(wanted), "a generation is used only while the fleet has it");
    return with(version, generations.leavingShards(), generations.turningTo(wanted, shards));
  }

  /** None if the fleet does not have that generation. */
  public List<List<String>> shardsOf(Generation wanted) {
    return generations.has(wanted) ? inGeneration(wanted).shards : List.of();
  }

  /** Those of the current generation, and then those of any that is leaving. */
  public List<PlacedShard> everyShard() {
    var all = new ArrayList<PlacedShard>();
    for (Generation one : generations.all()) {
      List<List<String>> placed = shardsOf(one);
      for (int shard = 0; shard < placed.size(); shard++) {
        all.add(new PlacedShard(one, shard, placed.get(shard)));
      }
    }
    return all;
  }

  /** Whether the generation has ended, rather than running or not yet heard of. */
  public boolean hasEnded(Generation one) {
    return one.id() <= version && !generations.has(one);
  }

  /** Of every generation. */
  public List<Lane> lanes() {
    return generations.all().stream().flatMap(one -> one.lanes().stream()).toList();
  }

  /**
   * The fleet as one of its lanes sees it. The programs of the other lanes count as removed, each
   * run of an earlier version counts as a program, and the shards are those of its generation.
   */
  public Fleet inLane(Lane lane) {
    return inGeneration(lane.generation())
        .with(version, ProgramIndex.inLane(programs, lane), revisions);
  }

  /** All sites but the office. */
  public List<Site> depots() {
    return sites.values().stream().filter(site -> !site.isOffice()).toList();
  }

  public Optional<Site> office() {
    return Optional.ofNullable(sites.get(Reference.OFFICE)).filter(Site::isOffice);
  }

  public boolean hasRunsIn(Lane lane) {
    return ProgramIndex.hasRunsIn(programs, lane);
  }

  /** Whether the depots can send everything again, so that a lost state costs only time. */
  public boolean isReplayable() {
    return retention.isReplayable() && sites.values().stream().noneMatch(Site::isWrittenOff);
  }

  /** All that runs. A program that is on its way to another lane runs twice, under two ids. */
  public Stream<Deployment> runs() {
    return programs.values().stream().flatMap(Deployment::runs);
  }

  /** What can be evaluated afresh by its id: each program, and each run of an earlier version. */
  public Stream<Deployment> restartable() {
    return programs.values().stream().flatMap(Deployment::restartable);
  }

  /** Whether no item can have come and gone since then. One change may take several versions. */
  public boolean directlyFollows(Fleet older) {
    long gap = version - older.version;
    return gap == 1
        || (gap > 1
            && programsNotIn(older).stream()
                    .flatMap(Deployment::runs)
                    .filter(run -> run.id() > older.version)
                    .count()
                == gap);
  }

  /** The program with this id, or the run of an earlier version. */
  Optional<Deployment> withId(long id) {
    return ProgramIndex.near(programs, ProgramIndex.IDS, id)
        .flatMap(Deployment::restartable)
        .filter(held -> held.id() == id)
        .findFirst();
  }

  public Stream<Deployment> withOrigin(long origin) {
    return ProgramIndex.near(programs, ProgramIndex.ORIGINS, origin)
        .filter(held -> held.origin() == origin);
  }

  /** Its programs that the other lacks. It visits few of those that the two versions share. */
  public List<Deployment> programsNotIn(Fleet other) {
    var lacking = new ArrayList<Deployment>();
    programs.forEachChangeSince(
        other.programs, (_, _, own) -> Optional.ofNullable(own).ifPresent(lacking::add));
    return lacking;
  }

  /** Like {@link #removed}, and quicker for a few ids. */
  public boolean hasRemoved(long id) {
    return id <= version && ProgramIndex.near(programs, ProgramIndex.IDS, id).findAny().isEmpty();
  }

  /** Tests whether the program with an id is gone, rather than running or not yet heard of. */
  public LongPredicate removed() {
    return gone(ProgramIndex.IDS);
  }

  /** The same for an origin, which a resumed program keeps. */
  public LongPredicate removedOrigins() {
    return gone(ProgramIndex.ORIGINS);
  }

  /** Whether there have been changes since then, and each has added a program. */
  public boolean onlyAddsProgramsTo(Fleet older) {
    return version > older.version
        && version - older.version == programs.size() - older.programs.size();
  }

  /** The same for changes that have each removed one. */
  public boolean onlyRemovesProgramsOf(Fleet older) {
    return version > older.version
        && version - older.version == older.programs.size() - programs.size();
  }

  private LongPredicate gone(PagedMap.Summary<Deployment, long[]> numbers) {
    LongSet held = ProgramIndex.all(programs, numbers);
    return program -> program <= version && !held.contains(program);
  }
}
