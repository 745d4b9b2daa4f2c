package dev.tallymark.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Erasure;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.MissingFacts;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.node.fleet.VersionGap;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's newest committed fleet. On disk it is the items that differ from the genesis. Nothing
 * waits for its sync: it can be learned again, and whatever the node writes because of it comes
 * after it.
 */
final class Copy {
  private static final Logger LOG = LoggerFactory.getLogger(Copy.class);
  private static final byte[] VERSION = Space.CATALOG.key().octet(0).toBytes();
  private static final byte[] ITEMS = Space.CATALOG.key().octet(1).toBytes();

  /**
   * Present until a depot's next start, which drops all that it keeps by programs' ids. It is then
   * like a member that has just copied the log. While it runs, its feeds would write more.
   */
  private static final byte[] DERIVED_IS_VOID = Space.CATALOG.key().octet(3).toBytes();

  private final Disk disk;
  private final Fleet genesis;
  private final int deltasKept;

  /** The name of its node, if that is a tally node. */
  private final Optional<String> tally;

  private final Deque<Delta> recent = new ArrayDeque<>();
  private final Map<String, Delta> recentByItem = new HashMap<>();
  private final List<Consumer<Fleet>> watchers = new ArrayList<>();
  private final SourceItems sources;
  private Fleet fleet;
  private long refused;

  /** Since its last erasure. It cannot tell for the time before its start. */
  private boolean mayHaveHadAQuestion = true;

  private List<Long> refusedIds = List.of();
  private Optional<String> trouble = Optional.empty();

  Copy(Disk disk, Fleet genesis, int deltasKept) {
    this(disk, genesis, deltasKept, Optional.empty());
  }

  Copy(Disk disk, Fleet genesis, int deltasKept, Optional<String> tally) {
    this.tally = tally;
    this.disk = disk;
    this.genesis = genesis;
    this.deltasKept = deltasKept;
    if (disk.get(DERIVED_IS_VOID) != null) {
      disk.write(Space.FEED.deleteInEveryLane(new Batch()).delete(DERIVED_IS_VOID));
    }
    byte[] version = disk.get(VERSION);
    SortedMap<String, byte[]> items = storedItems(disk);
    fleet =
        version == null
            ? genesis
            : new Delta(Delta.WHOLE, new In(version).natural(), items).over(genesis);
    sources = new SourceItems(items.keySet(), fleet.version());
  }

  private static SortedMap<String, byte[]> storedItems(Disk disk) {
    var items = new TreeMap<String, byte[]>();
    for (Disk.Item item :
        disk.scan(ITEMS, Space.after(ITEMS), Integer.MAX_VALUE, Integer.MAX_VALUE)) {
      items.put(
          new String(item.key(), ITEMS.length, item.key().length - ITEMS.length, UTF_8),
          item.value());
    }
    return items;
  }

  boolean isOfADepot() {
    return tally.isEmpty();
  }

  Fleet genesis() {
    return genesis;
  }

  Fleet fleet() {
    return fleet;
  }

  long version() {
    return fleet.version();
  }

  /** Why it refuses the newest news that it was sent, if it does. */
  Optional<String> trouble() {
    return trouble;
  }

  Message.Have have() {
    return have(Long.MAX_VALUE);
  }

  /** For a node that is at that version. */
  Message.Have have(long theirs) {
    List<VersionGap> gaps = fleet.membership().gaps();
    return new Message.Have(
        version(),
        gaps.isEmpty() ? 0 : gaps.getLast().reign(),
        refusedIds,
        addedIn(),
        isOfADepot() && version() < theirs);
  }

  private long addedIn() {
    return tally.map(fleet.membership()::reignThatAdded).orElse(0L);
  }

  void watch(Consumer<Fleet> watcher) {
    watchers.add(watcher);
  }

  void learn(Fleet committed) {
    if (committed.directlyFollows(fleet)) {
      advance(Delta.step(fleet, committed), committed);
    } else if (committed.version() > version()) {
      advance(Delta.whole(genesis, committed).withPlansFrom(fleet), committed);
    }
  }

  /** Ignores a delta that is old, or that starts from a version which is still to come. */
  void learn(Delta delta) {
    if (delta.from() <= version() && version() < delta.to()) {
      // It may come from a depot, and a twin cannot run a program from the digest of its plan.
      Delta full = delta.withPlansFrom(fleet);
      // A plan equals its digest, so a tally node could lose a body by sharing.
      Map<String, Deployment> held = isOfADepot() ? fleet.programs() : Map.of();
      advance(full, full.over(full.isWhole() ? genesis : fleet, held));
    }
  }

  /** What a node at that version lacks. */
  Delta since(long version) {
    var items = new TreeMap<String, byte[]>();
    long reached = version();
    for (Iterator<Delta> older = recent.descendingIterator();
        reached > version && older.hasNext(); ) {
      Delta delta = older.next();
      delta.items().forEach(items::putIfAbsent);
      reached = delta.from();
    }
    return reached <= version ? new Delta(Math.min(version, version()), version(), items) : whole();
  }

  /** The same, as that node is to have it. */
  Delta since(long version, String node) {
    Delta news = since(version);
    return isTally(node) ? news : sources.split(news, fleet, version).forDepots();
  }

  /** The size of the items that it keeps for nodes that are behind. */
  long recentBytes() {
    return recent.stream()
        .flatMap(delta -> delta.items().values().stream())
        .mapToLong(value -> value.length)
        .sum();
  }

  boolean isTally(String node) {
    return fleet.tallies().contains(node);
  }

  Delta whole() {
    return Delta.whole(genesis, fleet);
  }

  /** The whole as the disk has it, where no long history is one item. */
  Delta asStored() {
    return new Delta(Delta.WHOLE, version(), storedItems(disk));
  }

  private void advance(Delta delta, Fleet next) {
    if (tally.filter(name -> next.membership().wasAddedAgain(name, addedIn())).isPresent()) {
      trouble =
          Optional.of(
              "the catalog had lost this node and has added it again, so its data is of another history: stop it, empty its data directory, and start it");
      return;
    }
    if (givesAnOldIdANewMeaning(next)) {
      if (isOfADepot() && hasNoCureByNewIds(next)) {
        disk.write(new Batch().put(DERIVED_IS_VOID, new byte[0]));
        save(sources.advance(delta, fleet, next));
        throw new Disk.Failure(
            Disk.Failure.Kind.FORGOTTEN,
            "the catalog has lost changes to its programs, so it derives all again from its log");
      }
      return;
    }
    if (next.version() >= refused) {
      trouble = Optional.empty();
      refusedIds = List.of();
    }
    save(sources.advance(delta, fleet, next));
    if (delta.isWhole()) {
      recent.clear();
      recentByItem.clear();
    } else {
      // Only an item's last value is ever sent, and a program with a long history is megabytes.
      // The part that overlaps what came before is kept too, which does no harm.
      recent.add(new Delta(version(), delta.to(), new TreeMap<>(delta.items())));
      for (String item : delta.items().keySet()) {
        if (recentByItem.put(item, recent.getLast()) instanceof Delta older) {
          older.items().remove(item);
        }
      }
      if (recent.size() > deltasKept) {
        recent.removeFirst().items().keySet().forEach(recentByItem::remove);
      }
    }
    eraseQuestions(next);
    fleet = next;
    List.copyOf(watchers).forEach(watcher -> watcher.accept(next));
  }

  /** A question may name a customer who is erased. A tally node's own erasures cover that. */
  private void eraseQuestions(Fleet next) {
    if (isOfADepot()
        && mayHaveHadAQuestion
        && next.retention().erasableThrough() > fleet.retention().erasableThrough()) {
      disk.eraseDeleted(Erasure.CATALOG);
      mayHaveHadAQuestion = !QuestionName.among(next).isEmpty();
    }
  }

  /**
   * Only a catalog that has lost changes can. What this node keeps or has dropped under that id is
   * another program's, so it stays as it is until the newcomer has gone or has another id.
   */
  private boolean givesAnOldIdANewMeaning(Fleet next) {
    for (Deployment program : next.programsNotIn(fleet)) {
      List<Deployment> known = runsNamed(program.name());
      if (program.runs().anyMatch(run -> run.id() <= version() && !isAmong(known, run))
          || hasAnswersOfAnother(program)) {
        if (refused != next.version()) {
          refused = next.version();
          refusedIds = idsWithANewMeaning(next);
          trouble =
              Optional.of(
                  "the catalog has lost changes, and this node takes no news of it: remove the program %s and add it again"
                      .formatted(program.name()));
          LOG.error("{}", trouble.get());
        }
        return true;
      }
    }
    return false;
  }

  private boolean hasNoCureByNewIds(Fleet next) {
    return next.restartable()
        .anyMatch(
            run ->
                refusedIds.contains(run.id())
                    && (run.isStranded() || MissingFacts.ofRun(next, run).isPresent()));
  }

  /** A program keeps its origin under a new id, and answers are filed by that. */
  private boolean hasAnswersOfAnother(Deployment program) {
    boolean knownByThatName =
        fleet.programs().get(program.name()) instanceof Deployment held
            && held.origin() == program.origin();
    return tally.isPresent()
        && program.origin() <= version()
        && !knownByThatName
        && withOriginOf(program).findAny().isPresent();
  }

  private Stream<Deployment> withOriginOf(Deployment program) {
    return fleet.withOrigin(program.origin());
  }

  /** Those for which a new id would be a cure. */
  private List<Long> idsWithANewMeaning(Fleet next) {
    List<Deployment> changed = next.programsNotIn(fleet);
    return changed.stream()
        .filter(program -> tally.isEmpty() || withOriginOf(program).findAny().isEmpty())
        .flatMap(Deployment::runs)
        .filter(run -> run.id() <= version() && !isAmong(runsNamed(run.name()), run))
        .map(Deployment::id)
        .toList();
  }

  private List<Deployment> runsNamed(String name) {
    return Stream.ofNullable(fleet.programs().get(name)).flatMap(Deployment::runs).toList();
  }

  /** No id is given twice in one reign. */
  private static boolean isAmong(List<Deployment> known, Deployment run) {
    return known.stream().anyMatch(one -> one.id() == run.id() && one.reign() == run.reign());
  }

  private void save(Delta delta) {
    mayHaveHadAQuestion |= delta.programNames().stream().anyMatch(QuestionName::isQuestion);
    var batch = new Batch();
    if (delta.isWhole()) {
      batch.deletePrefix(ITEMS);
    }
    delta
        .items()
        .forEach(
            (item, value) -> {
              byte[] key = new Out().raw(ITEMS).raw(item.getBytes(UTF_8)).toBytes();
              if (value.length > 0 || Delta.isOfTheFounding(genesis, item)) {
                batch.put(key, value);
              } else {
                batch.delete(key);
              }
            });
    disk.write(batch.put(VERSION, new Out().natural(delta.to()).toBytes()));
  }
}
