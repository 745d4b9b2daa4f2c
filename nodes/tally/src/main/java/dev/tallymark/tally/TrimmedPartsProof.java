package dev.tallymark.tally;

import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.tally.exchange.Place;
import dev.tallymark.tally.exchange.TrimmedParts;
import dev.tallymark.tally.question.DepotLogs;
import dev.tallymark.tally.question.Questions;
import dev.tallymark.tally.twin.DrainCheck;
import dev.tallymark.tally.twin.Lacks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Shows that a twin on this node has had from other senders all that was in the trimmed part of an
 * outbox, so that it may go on from the end of that part (I4).
 *
 * <p>Whatever was trimmed follows from the depots' logs as they are at any later moment. So every
 * depot is asked where its log ends, and the twin must then have all that follows from those logs,
 * at each stage of each program. A cut alone would not do, since tuples stream ahead of the closes.
 */
final class TrimmedPartsProof {
  /** Each check repeats the closes of all depots to every twin. */
  private static final int PROGRAMS_AT_ONCE = 32;

  private record StageAt(int stage, int shard) {}

  private final Host host;
  private final LaneShard place;
  private final Questions questions;
  private final TrimmedParts parts;
  private final long attempt;
  private final Runnable stopListening;
  private final Set<Long> proved = new HashSet<>();

  /** By program, and then by node: where a twin's outboxes ended once it had finished a stage. */
  private final Map<Long, Map<StageAt, Map<String, List<Place>>>> ends = new HashMap<>();

  private @Nullable DepotLogs logs;
  private boolean polling;

  TrimmedPartsProof(Host host, LaneShard place, Questions questions, TrimmedParts parts) {
    this.host = host;
    this.place = place;
    this.questions = questions;
    this.parts = parts;
    attempt = host.random().nextLong(1L << 60);
    stopListening = questions.listenForChecks(attempt, this::met);
  }

  boolean isAbout(TrimmedParts some) {
    return parts.equals(some);
  }

  void stop() {
    stopListening.run();
  }

  /** To be called now and then. Asks for what is missing, and says whether the proof is whole. */
  boolean step(Lacks.Lasting refusal, Fleet fleet) {
    if (!(logs instanceof DepotLogs polled)) {
      pollDepots();
      return false;
    }
    List<Long> open =
        refusal.lastStages().keySet().stream()
            .filter(program -> !proved.contains(program))
            .limit(PROGRAMS_AT_ONCE)
            .toList();
    ends.keySet().retainAll(open);
    for (long program : open) {
      ends.putIfAbsent(program, new HashMap<>());
      int last = refusal.lastStages().getOrDefault(program, 0);
      if (IntStream.rangeClosed(1, last).allMatch(stage -> isMetHere(program, stage))) {
        proved.add(program);
      } else {
        ask(program, last, polled, fleet);
      }
    }
    return proved.containsAll(refusal.lastStages().keySet());
  }

  private void pollDepots() {
    if (!polling) {
      polling = true;
      questions.pollSites(
          true,
          polled -> {
            polling = false;
            logs = polled.silent().isEmpty() ? polled : null;
          });
    }
  }

  private void ask(long program, int last, DepotLogs polled, Fleet fleet) {
    List<List<String>> placed = fleet.shardsOf(place.lane().generation());
    int shards = placed.size();
    for (int stage = 1; stage <= last; stage++) {
      for (int shard = 0; shard < shards; shard++) {
        if (!(sentTo(shard, program, stage, shards).orElse(null) instanceof List<Place> sent)) {
          return;
        }
        var check = new DrainCheck(program, stage, polled.closes(), polled.lengths(), sent);
        for (String node : placed.get(shard)) {
          questions.check(node, new LaneShard(place.lane(), shard), attempt, check);
        }
      }
    }
  }

  /**
   * The inputs of a stage, by one twin of each shard. A receiver may be refused by either, so each
   * try draws them anew. Empty until every shard has finished the stage before.
   */
  private Optional<List<Place>> sentTo(int receiver, long program, int stage, int shards) {
    var sent = new ArrayList<Place>();
    for (int sender = 0; stage > 1 && sender < shards; sender++) {
      List<List<Place>> twins = List.copyOf(endsOf(program, stage - 1, sender).values());
      if (twins.isEmpty()) {
        return Optional.empty();
      }
      List<Place> drawn = twins.get(host.random().nextInt(twins.size()));
      if (drawn.size() <= shards) {
        return Optional.empty();
      }
      sent.add(drawn.get(receiver));
    }
    return Optional.of(sent);
  }

  private boolean isMetHere(long program, int stage) {
    return endsOf(program, stage, place.shard()).containsKey(host.name());
  }

  private Map<String, List<Place>> endsOf(long program, int stage, int shard) {
    return ends.getOrDefault(program, Map.of()).getOrDefault(new StageAt(stage, shard), Map.of());
  }

  /** The last reply counts, since a sender that has restarted no longer serves its earlier end. */
  private void met(String node, long program, int stage, int shard, List<Place> itsEnds) {
    if (ends.get(program) instanceof Map<StageAt, Map<String, List<Place>>> known) {
      known.computeIfAbsent(new StageAt(stage, shard), _ -> new TreeMap<>()).put(node, itsEnds);
    }
  }
}
