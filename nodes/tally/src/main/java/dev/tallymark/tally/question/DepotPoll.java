package dev.tallymark.tally.question;

import static java.util.Objects.requireNonNull;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.link.LogEnd;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Asks every depot where its log ends. What the twins have heard would not do: it can be older than
 * a close or a fact that the caller has just had acknowledged.
 */
final class DepotPoll {
  /** All who ask within this time share one round of messages. */
  private static final long SPACING_MILLIS = 25;

  private static final long RETRY_MILLIS = 200;
  private static final long PATIENCE_MILLIS = 3_000;

  /** For depots that let the last round pass, so that a silent site does not slow each question. */
  private static final long SHORT_PATIENCE_MILLIS = 800;

  private record Round(
      long startedAt,
      SortedMap<String, Site> missing,
      Map<String, LogEnd> replies,
      List<Site> sites,
      List<Consumer<DepotLogs>> askers) {}

  private final Host host;
  private final Genesis genesis;
  private final Catalog catalog;
  private final Alarm start;
  private final List<Consumer<DepotLogs>> queued = new ArrayList<>();
  private final Map<Long, Round> rounds = new LinkedHashMap<>();
  private final Map<String, String> depotOfOwner = new HashMap<>();
  private final Set<String> silentBefore = new HashSet<>();
  private long nextStart = Long.MIN_VALUE;

  DepotPoll(Host host, Genesis genesis, Catalog catalog) {
    this.host = host;
    this.genesis = genesis;
    this.catalog = catalog;
    start = new Alarm(host.clock(), this::start);
    host.network().listen(Topic.LOG_END, this::receive);
  }

  /** Calls back once, within a few seconds. */
  void ask(Consumer<DepotLogs> done) {
    queued.add(done);
    start.by(Math.max(now(), nextStart));
  }

  private void start() {
    nextStart = now() + SPACING_MILLIS;
    List<Site> sites =
        catalog.current().sites().values().stream()
            .filter(site -> site.joinedAt().isPresent())
            .toList();
    var round = new Round(now(), new TreeMap<>(), new HashMap<>(), sites, List.copyOf(queued));
    queued.clear();
    sites.stream()
        .filter(site -> !site.isWrittenOff())
        .forEach(site -> round.missing.put(site.depot(), site));
    long name = host.random().nextLong();
    rounds.put(name, round);
    send(name);
  }

  private void send(long name) {
    if (!(rounds.get(name) instanceof Round round)) {
      return;
    }
    long patience =
        silentBefore.containsAll(round.missing.keySet()) ? SHORT_PATIENCE_MILLIS : PATIENCE_MILLIS;
    if (round.missing.isEmpty() || now() - round.startedAt >= patience) {
      finish(name, round);
      return;
    }
    for (Site asked : round.missing.values()) {
      // Only the owner of the newest pair is believed, since an earlier one may lack entries.
      String owner = catalog.current().sites().getOrDefault(asked.depot(), asked).owner();
      depotOfOwner.put(owner, asked.depot());
      host.network().send(owner, Topic.LOG_END, LogEnd.encodeRequest(name));
    }
    host.clock().after(RETRY_MILLIS, () -> send(name));
  }

  private void receive(String from, byte[] body) {
    LogEnd end = LogEnd.decode(body);
    if (depotOfOwner.get(from) instanceof String depot) {
      silentBefore.remove(depot);
      if (rounds.get(end.round()) instanceof Round round && round.missing.remove(depot) != null) {
        round.replies.put(depot, end);
        if (round.missing.isEmpty()) {
          finish(end.round(), round);
        }
      }
    }
  }

  private void finish(long name, Round round) {
    rounds.remove(name);
    silentBefore.addAll(round.missing.keySet());
    var roster = new Roster(round.sites.stream().map(Site::depot).toList());
    var sites = new HashMap<String, Site>();
    round.sites.forEach(site -> sites.put(site.depot(), site));
    var lengths = new TreeMap<String, Long>();
    round.replies.forEach((depot, end) -> lengths.put(depot, end.position()));
    long horizon =
        round.replies.values().stream().mapToLong(LogEnd::horizon).max().orElse(Time.NEVER);
    var closes =
        new Cut(
            roster,
            genesis.schema().streams().size(),
            horizon,
            (stream, depot) ->
                closeOf(round, requireNonNull(sites.get(roster.names().get(depot))), stream));
    var logs =
        new DepotLogs(
            closes, lengths, List.copyOf(round.missing.keySet()), new TreeMap<>(round.replies));
    round.askers.forEach(asker -> asker.accept(logs));
  }

  private static long closeOf(Round round, Site site, int stream) {
    if (round.replies.get(site.depot()) instanceof LogEnd end) {
      // A newcomer may reply before its first closes are committed.
      return Math.max(end.closeOf(stream), site.firstClose(stream));
    }
    boolean writtenOff = !round.missing.containsKey(site.depot());
    return writtenOff ? Time.FOR_EVER : Time.NEVER;
  }

  private long now() {
    return host.clock().steadyMillis();
  }
}
