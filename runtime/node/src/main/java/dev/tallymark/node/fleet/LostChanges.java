package dev.tallymark.node.fleet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The changes that only a backup has, because its version lies in a gap of the catalog. The gap
 * says where the two histories parted, so what the fleet has done since is never undone.
 */
public final class LostChanges {
  private final Fleet genesis;
  private final Fleet backup;
  private final Fleet current;
  private final VersionGap gap;

  /** This gap, and any that only one of the two histories has. They parted at the earliest. */
  private final List<VersionGap> partings;

  private LostChanges(Fleet genesis, Fleet backup, Fleet current, VersionGap gap) {
    this.genesis = genesis;
    this.backup = backup;
    this.current = current;
    this.gap = gap;
    Stream<VersionGap> earlier =
        gapsOnlyIn(current, backup).filter(one -> one.resumedAt() <= gap.after());
    partings =
        Stream.of(Stream.of(gap), earlier, gapsOnlyIn(backup, current)).flatMap(it -> it).toList();
  }

  private static Stream<VersionGap> gapsOnlyIn(Fleet one, Fleet other) {
    return one.membership().gaps().stream()
        .filter(gap -> other.membership().gaps().stream().noneMatch(gap::isOfTheSameSkipAs))
        .filter(gap -> !other.membership().mayHaveDropped(gap));
  }

  /** The fleet after a change, with a note for any merge under way of what it took away. */
  public static Fleet notingWhatIsUndone(Fleet before, Change change, Fleet after) {
    if (after.membership().gaps().stream().allMatch(gap -> gap.undone().isEmpty())) {
      return after;
    }
    return switch (change) {
      case Change.RevokeToken(String hash) -> after.withUndone(hash);
      case Change.RemoveProgram(long origin) ->
          before.programs().values().stream()
              .filter(one -> one.origin() == origin && !QuestionName.isQuestion(one.name()))
              .findFirst()
              .map(removed -> after.withUndone(removed.name()))
              .orElse(after);
      default -> after;
    };
  }

  /** Empty if the catalog has had every change of the backup. */
  public static Optional<LostChanges> of(Fleet genesis, Fleet backup, Fleet current) {
    return current.membership().gaps().stream()
        .filter(gap -> gap.contains(backup.version()))
        .findFirst()
        .map(gap -> new LostChanges(genesis, backup, current, gap));
  }

  /** What makes them again, in order. The last change records that, so it is done only once. */
  public List<Change> changes() {
    var changes = new ArrayList<Change>();
    if (gap.undone().isEmpty()) {
      changes.add(new Change.BeginMerge(backup.version()));
    }
    addTokenChanges(changes);
    backup
        .membership()
        .certifiedSince()
        .forEach((node, since) -> changes.add(new Change.RevokeCertificates(node, since)));
    addSchemaChanges(changes);
    addRestrictions(changes);
    addProgramChanges(changes);
    changes.add(
        new Change.NarrowGap(VersionGap.between(genesis, backup, gap.resumedAt(), gap.reign())));
    return changes;
  }

  /** Whether the end of a merge, by any node, has put its changes out of date. */
  public boolean isOutOfDateIn(Fleet fleet) {
    return gapIn(fleet).isEmpty();
  }

  /** Whether one of its changes would bring back what has been taken away during the merge. */
  public boolean wouldUndoARemoval(Change change, Fleet fleet) {
    return switch (change) {
      case Change.IssueToken issue -> !admits(fleet, issue.hash());
      case Change.AddProgram add -> !admits(fleet, add.name());
      default -> false;
    };
  }

  private boolean admits(Fleet fleet, String hashOrName) {
    return gapIn(fleet).filter(now -> now.admits(hashOrName)).isPresent();
  }

  private Optional<VersionGap> gapIn(Fleet fleet) {
    return fleet.membership().gaps().stream()
        .filter(now -> now.isOfTheSameSkipAs(gap) && now.after() == gap.after())
        .findFirst();
  }

  /** What the backup has otherwise than a fleet, among the things that only a person changes. */
  public List<String> differencesFrom(Fleet fleet) {
    var differences = new ArrayList<String>();
    for (Deployment program : backup.programs().values()) {
      Deployment held = fleet.programs().get(program.name());
      boolean differs = held == null ? mayBeLost(program) : !held.source().equals(program.source());
      if (differs) {
        differences.add("the program " + program.name());
      }
    }
    backup.revisions().tables().values().stream()
        .filter(table -> !fleet.revisions().tables().containsKey(table.key()))
        .forEach(table -> differences.add("a table of " + table.relation()));
    backup
        .revisions()
        .modules()
        .byName()
        .forEach(
            (name, module) -> {
              if (!module.equals(fleet.revisions().modules().byName().get(name))) {
                differences.add("the module " + name);
              }
            });
    backup.blinding().caps().keySet().stream()
        .filter(scope -> DisclosureCap.questionedOf(scope).isEmpty())
        .filter(scope -> !fleet.blinding().caps().containsKey(scope))
        .forEach(scope -> differences.add("the cap on " + scope));
    if (backup.schema().revision() > gap.schemaRevision()
        && !backup.schema().equals(fleet.schema())) {
      differences.add("the schema");
    }
    if (!backup.retention().factsMillis().equals(fleet.retention().factsMillis())
        || !backup.retention().answersMillis().equals(fleet.retention().answersMillis())) {
      differences.add("the retention");
    }
    addDifferentNodes(fleet, differences);
    return differences;
  }

  private void addDifferentNodes(Fleet fleet, List<String> differences) {
    for (Site site : backup.sites().values()) {
      Site held = fleet.sites().get(site.depot());
      if (held == null) {
        differences.add("the depot " + site.depot());
      } else if (site.isWrittenOff() && !held.isWrittenOff()) {
        differences.add("the write-off of " + site.depot());
      } else {
        addMissing(site.nodes(), fleet, differences);
      }
    }
    addMissing(backup.tallies(), fleet, differences);
    backup.membership().removed().stream()
        .filter(node -> MembershipChanges.isTaken(fleet, node))
        .filter(node -> !fleet.membership().removed().contains(node))
        .forEach(node -> differences.add("the removal of " + node));
  }

  private static void addMissing(List<String> nodes, Fleet fleet, List<String> differences) {
    nodes.stream()
        .filter(node -> !MembershipChanges.isTaken(fleet, node))
        .forEach(node -> differences.add("the node " + node));
  }

  private void addTokenChanges(List<Change> changes) {
    Set<Long> issuedBefore = new HashSet<>(parting().tokens());
    Set<Long> everKnown =
        partings.stream().flatMap(one -> one.tokens().stream()).collect(Collectors.toSet());
    backup.tokens().entrySet().stream()
        .filter(token -> !existedBefore(token.getKey(), everKnown))
        .forEach(token -> changes.add(new Change.IssueToken(token.getKey(), token.getValue(), 0)));
    current.tokens().keySet().stream()
        .filter(hash -> existedBefore(hash, issuedBefore) && !backup.tokens().containsKey(hash))
        .forEach(hash -> changes.add(new Change.RevokeToken(hash)));
  }

  private VersionGap parting() {
    return Collections.min(partings, Comparator.comparingLong(VersionGap::after));
  }

  private boolean existedBefore(String hash, Set<Long> issuedBefore) {
    return genesis.tokens().containsKey(hash) || issuedBefore.contains(VersionGap.digestOf(hash));
  }

  private void addSchemaChanges(List<Change> changes) {
    SchemaChanges schema = backup.schema();
    if (leadsToTheBackupsSchema()) {
      for (int next = current.schema().revision() + 1; next <= schema.revision(); next++) {
        var revision = new SchemaChanges(schema.source(), schema.additions().subList(0, next));
        changes.add(new Change.ExtendSchema(revision));
      }
    }
  }

  /** It may have been extended part of the way before a restart. */
  private boolean leadsToTheBackupsSchema() {
    SchemaChanges held = current.schema();
    SchemaChanges wanted = backup.schema();
    return held.revision() <= wanted.revision()
        && held.additions().equals(wanted.additions().subList(0, held.revision()))
        && (held.revision() == gap.schemaRevision() || held.source().equals(wanted.source()));
  }

  /** What was opened in the gap is not opened again: that is safe, and its owner will notice. */
  private void addRestrictions(List<Change> changes) {
    Restrictions lost = backup.revisions().restrictions();
    Restrictions held = current.revisions().restrictions();
    lost.grants()
        .forEach(
            (relation, groups) -> {
              if (isRestrictionLost(Resource.grant(relation), held.grantOn(relation))) {
                changes.add(new Change.SetGrant(relation, Optional.of(groups)));
              }
            });
    lost.readers()
        .forEach(
            (name, groups) -> {
              if (current.programs().get(name) instanceof Deployment program
                  && program.origin() <= gap.after()
                  && backup.withOrigin(program.origin()).anyMatch(same -> same.name().equals(name))
                  && isRestrictionLost(Resource.program(name), held.readersOf(name))) {
                changes.add(new Change.SetReaders(program.origin(), Optional.of(groups)));
              }
            });
  }

  private boolean isRestrictionLost(Resource resource, Optional<Groups> now) {
    return changedSinceParting(backup, resource)
        && (now.isEmpty() || !changedSinceParting(current, resource));
  }

  private boolean changedSinceParting(Fleet fleet, Resource resource) {
    return fleet
        .revisions()
        .stamps()
        .of(resource)
        .filter(stamp -> stamp.version() > parting().after())
        .isPresent();
  }

  private void addProgramChanges(List<Change> changes) {
    for (Deployment held : current.programs().values()) {
      Deployment kept = backup.programs().get(held.name());
      if (isFromBeforeTheGap(held) && (kept == null || kept.origin() != held.origin())) {
        changes.add(new Change.RemoveProgram(held.origin()));
      }
    }
    backup.programs().values().stream()
        .filter(program -> isLost(program) && meansTheSameNow(program))
        .forEach(program -> changes.add(adding(program)));
  }

  /** A new id alone says little, since the fleet resumes programs by itself. */
  private boolean isFromBeforeTheGap(Deployment program) {
    boolean mayBeReplacedSince =
        program.id() > parting().after()
            && program.history().stream().anyMatch(it -> it.cause().isReplacement());
    return program.origin() <= parting().after() && !mayBeReplacedSince;
  }

  private boolean isLost(Deployment program) {
    return program.origin() > gap.after() && mayBeLost(program);
  }

  private boolean mayBeLost(Deployment program) {
    return program.origin() > parting().after() && !QuestionName.isQuestion(program.name());
  }

  /** Its plans name a schema, tables and shards, which may be others in this history. */
  private boolean meansTheSameNow(Deployment program) {
    boolean sameSchema =
        leadsToTheBackupsSchema()
            || program.runs().allMatch(run -> run.schemaRevision() <= parting().schemaRevision());
    boolean sameTables =
        backup.revisions().tables().equals(current.revisions().tables())
            || program
                .runs()
                .map(Deployment::source)
                .noneMatch(
                    source ->
                        backup.revisions().mayConcern(source)
                            || current.revisions().mayConcern(source));
    boolean sameShards =
        program.versionRuns().stream()
            .map(Deployment::generation)
            .allMatch(current.generations()::has);
    return sameSchema && sameTables && sameShards;
  }

  /** The depots have passed its ids, so each run gets a new one. */
  private Change adding(Deployment program) {
    List<Deployment> earlier =
        program.earlierRuns().stream()
            .map(
                run ->
                    run.with(run.options().withPrevious(Optional.empty()))
                        .withId(Deployment.NO_ID, 0))
            .toList();
    ProgramOptions options =
        program.withEarlierRuns(earlier).options().withPrevious(Optional.empty());
    return new Change.AddProgram(
        program.name(),
        program.source(),
        program.since(),
        false,
        program.author(),
        options,
        backup.revisions().restrictions().readersOf(program.name()));
  }
}
