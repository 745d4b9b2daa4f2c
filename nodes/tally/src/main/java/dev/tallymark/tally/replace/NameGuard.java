package dev.tallymark.tally.replace;

import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.link.RevisionReport;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Keeps a tally node that has no quorum from serving a removed program under a name that another
 * program has taken.
 *
 * <p>A name is used again only once its removal is on the disk of every tally node, or else of all
 * the open sites but a few. A node with no quorum goes by its own copy only when more than those
 * few have just replied, and none has seen the program removed. So no tally node is needed for the
 * first, and in a small fleet any one site will do for the second. While nearly all depots are
 * closed ahead, and may be off, the first needs every tally node and the second needs nobody.
 *
 * <p>What a node has saved says nothing once it is on an old disk, or has been removed. So only a
 * node whose disk is known to be current is heeded, and a tally node that is not such a voter first
 * needs the word of one. A voter cannot be removed. A node that does not vote may go by the word of
 * every node of every open site instead. So a name waits for some site's member while such a node
 * may have been removed or moved behind the sites' backs.
 *
 * <p>A voter can be moved, and its old machine never hears of a removal. So a moved voter counts as
 * away until that machine is shut out: the sites refuse it once they have heard the new one.
 */
final class NameGuard {
  private static final long ROUND_MILLIS = 100;
  private static final long SAVE_PATIENCE_MILLIS = 3_000;
  private static final long CHECK_PATIENCE_MILLIS = 1_500;

  /** Of so many sites of the founding, one may have missed a removal. */
  private static final int SITES_FOR_EACH_EXCEPTION = 10;

  private static final long SHUT_OUT_ROUND_MILLIS = 2_000;

  /** The clock of the node that uses a name again may be a little ahead. */
  private static final long CLOCK_MARGIN_MILLIS = 300_000;

  private static final int MAX_VOTERS = 3;

  private record Check(Deployment program, Consumer<Boolean> done) {}

  private final Host host;
  private final Catalog catalog;
  private final Witnesses witnesses;

  /** It goes by the founding, so that all copies of the catalog agree on it. */
  private final int exceptions;

  private final List<String> foundingDepots;
  private final List<String> voters;
  private final Departures departures;
  private final RemovedTallies removedTallies;

  /** A fleet's only voter is always waited for, and so need ask nobody. */
  private final List<String> indispensable;

  /** Every removal up to this version is on enough disks. */
  private long savedThrough;

  private final List<Check> nextChecks = new ArrayList<>();
  private boolean checking;

  NameGuard(Host host, Fleet founding, Catalog catalog, Witnesses witnesses) {
    this.host = host;
    this.catalog = catalog;
    this.witnesses = witnesses;
    foundingDepots = List.copyOf(founding.sites().keySet());
    voters = founding.tallies().stream().limit(MAX_VOTERS).toList();
    departures = new Departures(host, catalog, witnesses);
    removedTallies = new RemovedTallies(host, founding, catalog, witnesses);
    exceptions = foundingDepots.size() / SITES_FOR_EACH_EXCEPTION;
    indispensable = voters.size() == 1 ? voters : List.of();
    host.clock().after(0, this::follow);
    if (witnesses.hasOldMachine()) {
      host.clock().after(0, () -> shutOutOldMachine(new HashSet<>()));
    }
  }

  /** A node saves this one's move before it hears anything from it, so any reply will do. */
  private void shutOutOldMachine(Set<String> replied) {
    witnesses.poll(
        nodesOfSites(catalog.current()).filter(node -> !replied.contains(node)).toList(),
        false,
        SHUT_OUT_ROUND_MILLIS,
        SHUT_OUT_ROUND_MILLIS,
        (from, _) -> replied.add(from),
        () -> isOldMachineShutOutBy(replied),
        shutOut -> {
          if (shutOut) {
            witnesses.oldMachineIsShutOut();
          } else {
            shutOutOldMachine(replied);
          }
        });
  }

  private boolean isOldMachineShutOutBy(Set<String> nodes) {
    Fleet fleet = catalog.current();
    List<Site> open = Witnesses.openSites(fleet);
    long lacking = open.stream().filter(site -> !nodes.containsAll(site.nodes())).count();
    return (open.isEmpty() || lacking < sitesToAsk(open))
        && !isHoliday(fleet, host.clock().wallMillis());
  }

  /** To be called when the catalog has changed. */
  void follow() {
    departures.follow();
    removedTallies.follow();
  }

  /**
   * Calls back once, with the nodes that keep the name from being used again. Mostly there are
   * none, and then it calls back at once.
   */
  void awaitFree(String name, Consumer<List<String>> done) {
    Fleet fleet = catalog.current();
    long version = fleet.revisions().removed().freeSince(name);
    if (version <= savedThrough || QuestionName.isQuestion(name)) {
      done.accept(List.of());
      return;
    }
    var saved = new TreeMap<String, Long>();
    List<String> nodes = Stream.concat(fleet.tallies().stream(), nodesOfSites(fleet)).toList();
    var silent = new HashSet<>(nodes);
    var atLarge = new TreeSet<>(removedTallies.atLarge(fleet));
    BooleanSupplier noneAtLarge = () -> atLarge.isEmpty() || shutAllOut(saved.keySet(), fleet);
    witnesses.poll(
        nodes,
        false,
        ROUND_MILLIS,
        SAVE_PATIENCE_MILLIS,
        (from, report) -> {
          silent.remove(from);
          if (report.hasOldMachine() && !voters.contains(from)) {
            atLarge.add(from);
          }
          if (report.version() >= version && !(report.hasOldMachine() && voters.contains(from))) {
            saved.putIfAbsent(from, report.version());
          }
          return saved.containsKey(from);
        },
        () -> areEnough(saved.keySet(), fleet) && noneAtLarge.getAsBoolean(),
        inTime -> {
          boolean enough =
              inTime
                  || (lackOnlySilentSites(saved.keySet(), silent, fleet)
                      && noneAtLarge.getAsBoolean());
          if (enough) {
            savedThrough =
                Math.max(savedThrough, saved.values().stream().reduce(fleet.version(), Math::min));
          }
          done.accept(
              enough
                  ? List.of()
                  : Stream.concat(
                          nodes.stream().filter(node -> !saved.containsKey(node)),
                          atLarge.stream().filter(_ -> !noneAtLarge.getAsBoolean()))
                      .toList());
        });
  }

  /** Whether no node that has missed what these have saved can get the word of all its sites. */
  private static boolean shutAllOut(Set<String> saved, Fleet fleet) {
    return RemovedTallies.members(fleet).anyMatch(saved::contains)
        || fleet.sites().values().stream().noneMatch(site -> site.isOpen() || site.isWrittenOff());
  }

  /**
   * Half of the sites are waited for in any case, for a tally node that goes back to an old disk
   * (see {@link Witnesses}). A spare counts too, since it may believe that it is still a member.
   */
  private boolean areEnough(Set<String> saved, Fleet fleet) {
    List<Site> open = Witnesses.openSites(fleet);
    long lacking =
        open.stream().filter(site -> !saved.containsAll(site.nodes())).count()
            + departures.unknownToOthersThan(saved, fleet);
    return Witnesses.isHalf(open, saved)
        && saved.containsAll(indispensable)
        && (saved.containsAll(fleet.tallies())
            || (lacking < sitesToAsk(open) && !mayDepotsBeOff(fleet, host.clock().wallMillis())));
  }

  /** Depots that are switched off do not keep an analyst from using a name. */
  private static boolean lackOnlySilentSites(Set<String> saved, Set<String> silent, Fleet fleet) {
    var excused = new HashSet<>(silent);
    excused.addAll(saved);
    return saved.containsAll(fleet.tallies())
        && Witnesses.isHalf(Witnesses.openSites(fleet), excused);
  }

  /**
   * Whether too few depots to ask will have reopened by then. If a copy of the catalog says so, all
   * later copies do, since no close goes back.
   */
  private boolean mayDepotsBeOff(Fleet fleet, long wallMillis) {
    return foundingDepots.stream()
            .filter(
                depot ->
                    fleet.sites().get(depot) instanceof Site site
                        && site.isOpen()
                        && !site.isClosedAheadOf(wallMillis))
            .count()
        <= exceptions;
  }

  /** Whether a voter with this copy serves by name with no word from any site. */
  private boolean isHoliday(Fleet fleet, long wallMillis) {
    return mayDepotsBeOff(fleet, wallMillis)
        && Witnesses.openSites(fleet).stream().anyMatch(site -> site.isClosedAheadOf(wallMillis));
  }

  /**
   * For a node with no quorum. Calls back once, and says whether no other program can have been
   * added under this one's name before the call.
   */
  void check(Deployment program, Consumer<Boolean> done) {
    if (isCurrentVoter() && isAlwaysWaitedFor()) {
      done.accept(!witnesses.haveSeenRemoved(program.origin()));
      return;
    }
    nextChecks.add(new Check(program, done));
    if (!checking) {
      askSites();
    }
  }

  /** One poll serves all the calls that came before it began. */
  private void askSites() {
    List<Check> checks = List.copyOf(nextChecks);
    nextChecks.clear();
    checking = !checks.isEmpty();
    if (!checking) {
      return;
    }
    Fleet fleet = catalog.current();
    List<Site> open = Witnesses.openSites(fleet);
    var heard = new HashSet<String>();
    var knowNoMore = new HashSet<String>();
    boolean needsVoter = !isCurrentVoter();
    int sitesNeeded = isAlwaysWaitedFor() ? 0 : sitesToAsk(open);
    witnesses.poll(
        Stream.concat(nodesOfSites(fleet), voters.stream().filter(_ -> needsVoter)).toList(),
        true,
        CHECK_PATIENCE_MILLIS / 3,
        CHECK_PATIENCE_MILLIS,
        (from, report) -> {
          if (counts(from, report, fleet)) {
            heard.add(from);
            if (report.version() <= fleet.version()) {
              knowNoMore.add(from);
            }
          }
          return true;
        },
        () ->
            (!needsVoter
                    || voters.stream().anyMatch(heard::contains)
                    || standInForAVoter(knowNoMore, fleet))
                && open.stream()
                        .filter(site -> site.nodes().stream().anyMatch(heard::contains))
                        .count()
                    >= sitesNeeded,
        enough -> {
          checks.forEach(check -> check.done.accept(enough && isStillThere(check.program)));
          host.clock().after(ROUND_MILLIS, this::askSites);
        });
  }

  /** A voter's word counts only for a copy that has all of that voter's own. */
  private boolean counts(String from, RevisionReport report, Fleet fleet) {
    return report.contents().orElse(null) instanceof RevisionReport.Contents contents
        && contents.current()
        && (voters.contains(from) ? report.version() <= fleet.version() : contents.atOpenSite());
  }

  /**
   * A new member or site comes only through a node that has heard of it. So these nodes, which know
   * no more than this one, include every member that a name may have waited for.
   */
  private boolean standInForAVoter(Set<String> nodes, Fleet fleet) {
    return host.disk().isKnownToBeCurrent()
        && !nodes.isEmpty()
        && removedTallies.wouldList(host.name(), fleet)
        && fleet.sites().values().stream()
            .filter(site -> !site.isWrittenOff() && !site.hasLeft())
            .allMatch(site -> nodes.containsAll(site.nodes()));
  }

  private boolean isCurrentVoter() {
    return voters.contains(host.name()) && host.disk().isKnownToBeCurrent();
  }

  private boolean isAlwaysWaitedFor() {
    return indispensable.contains(host.name())
        || isHoliday(catalog.current(), host.clock().wallMillis() + CLOCK_MARGIN_MILLIS);
  }

  private boolean isStillThere(Deployment program) {
    return catalog.current().programs().get(program.name()) instanceof Deployment held
        && held.origin() == program.origin()
        && !witnesses.haveSeenRemoved(program.origin());
  }

  private int sitesToAsk(List<Site> open) {
    return Math.min(exceptions + 1, open.size());
  }

  private static Stream<String> nodesOfSites(Fleet fleet) {
    return Witnesses.openSites(fleet).stream().flatMap(site -> site.nodes().stream());
  }
}
