package dev.tallymark.simulator;

import dev.tallymark.node.fleet.Site;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Checks that answers wait for their needs, and that their evidence is what the depots hold. */
final class Seals {
  private record Reliance(Need.Part part, List<String> writtenOff) {}

  private final Cluster cluster;

  /** The step of the world at which an answer first relied on each. */
  private final Map<Reliance, Long> reliedOn = new LinkedHashMap<>();

  private final Map<String, Need> named = new LinkedHashMap<>();

  /** How far answers have relied on there being no depot but the founders and these newcomers. */
  private final Map<Set<String>, Long> reliedOnNoOthers = new LinkedHashMap<>();

  Seals(Cluster cluster) {
    this.cluster = cluster;
  }

  int count() {
    return named.size();
  }

  void answered(Judge.Row row, Tally.Answer answer, Tally at) {
    long step = cluster.world().steps();
    List<String> writtenOff = answer.need().writtenOff();
    for (String depot : writtenOff) {
      Violation.check(
          cluster.isWrittenOff(depot)
              && answer.need().parts().stream()
                  .flatMap(part -> depotsOf(part).stream())
                  .anyMatch(needed -> needed.name().equals(depot)),
          "a label names a site that is written off, and that the answer needed",
          row,
          answer.need());
    }
    for (Need.Part part : answer.need().parts()) {
      if (reliedOn.putIfAbsent(new Reliance(part, writtenOff), step) == null) {
        if (namesAnUnlistedDepot(part)) {
          checkNoQuorumIsBehind(row, part.through());
        }
        for (DepotRecord depot : depotsOf(part, writtenOff)) {
          Violation.check(
              !isFounder(depot) || depot.hadClosed(part.stream(), part.through(), step),
              "an answer comes after the closes that it needs",
              row,
              part,
              depot.name());
        }
      }
    }
    Violation.check(
        answer.seal().isPresent() != answer.need().parts().isEmpty(),
        "an answer with a need names its seal",
        row);
    answer
        .seal()
        .ifPresent(
            seal -> {
              named.put(seal, answer.need());
              Tally.Evidence evidence = at.evidence(seal);
              Violation.check(
                  !(evidence instanceof Tally.NoSuchSeal),
                  "a seal is known where it was named",
                  row);
              if (evidence instanceof Tally.Marks(var marks, _)) {
                check(answer.need(), marks);
              }
            });
  }

  private static boolean namesAnUnlistedDepot(Need.Part part) {
    return part.depots() instanceof Depots.Named(var names) && names.contains(Depots.UNLISTED);
  }

  /** Those that have not closed so far must be too few to admit a depot among themselves (I7). */
  private void checkNoQuorumIsBehind(Judge.Row row, long time) {
    List<DepotRecord> behind =
        cluster.depots().values().stream()
            .filter(depot -> isFounder(depot) || depot.horizon() != Time.NEVER)
            .filter(depot -> depot.horizon() < time)
            .toList();
    List<DepotRecord> open =
        behind.stream()
            .filter(depot -> !depot.hasLeft() && !cluster.isWrittenOff(depot.name()))
            .toList();
    for (DepotRecord sponsor : open) {
      Violation.check(
          open.size() < sponsor.promised().sponsors()
              && behind.size() < sponsor.promised().depots(),
          "an answer passes no depots that could admit a newcomer beneath it",
          row,
          time,
          behind.stream().map(DepotRecord::name).toList());
    }
    var announced = new TreeSet<String>();
    cluster.depots().values().forEach(depot -> announced.addAll(depot.announced()));
    cluster.depots().keySet().stream().filter(cluster::isAdmitted).forEach(announced::add);
    reliedOnNoOthers.merge(announced, time, Math::max);
  }

  private boolean isFounder(DepotRecord depot) {
    return cluster.genesis().fleet().sites().containsKey(depot.name());
  }

  /**
   * Whether the operator has asked, and every founder has closed some stream so long after that
   * time.
   */
  boolean mayHaveExpired(long time) {
    long horizon =
        cluster.depots().values().stream().mapToLong(DepotRecord::horizon).max().orElseThrow();
    long closed =
        cluster.genesis().fleet().sites().keySet().stream()
            .map(cluster.depots()::get)
            .filter(depot -> !cluster.isWrittenOff(depot.name()))
            .mapToLong(
                depot ->
                    IntStream.range(0, Revisions.NEWEST.streams().size())
                        .mapToLong(depot::closed)
                        .max()
                        .orElseThrow())
            .reduce(horizon, Math::min);
    return cluster.genesis().fleet().retention().answersMillis().stream()
        .anyMatch(kept -> closed != Time.NEVER && time <= closed - kept);
  }

  /** Whether every close that the need asks for had been committed by a step of the world. */
  boolean wasMet(Need need, long step) {
    return need.parts().stream()
        .allMatch(
            part ->
                // Only the closes of all are sure to show that a name is no depot.
                (namesAnUnlistedDepot(part) ? cluster.depots().values() : depotsOf(part))
                    .stream()
                        .allMatch(depot -> depot.hadClosed(part.stream(), part.through(), step)));
  }

  /** A newcomer had closed too, or else it joined after every time that was relied on (I7). */
  void checkNewcomers() {
    reliedOnNoOthers.forEach(
        (announced, time) ->
            cluster.depots().values().stream()
                .filter(depot -> !isFounder(depot) && !announced.contains(depot.name()))
                .forEach(
                    depot ->
                        Violation.check(
                            !cluster.isAdmitted(depot.name()) || joinedAt(depot) >= time,
                            "a depot joins above the answers that took it for unlisted",
                            time,
                            depot.name())));
    reliedOn.forEach(
        (reliance, step) -> {
          Need.Part part = reliance.part();
          for (DepotRecord depot : depotsOf(part, reliance.writtenOff())) {
            Violation.check(
                depot.hadClosed(part.stream(), part.through(), step)
                    || joinedAt(depot) >= part.through(),
                "no answer overlooks a new depot",
                part,
                depot.name());
          }
        });
  }

  /** The evidence of the seals so far may be lost, so only that of later answers is demanded. */
  void forget() {
    named.clear();
  }

  /** Whether the node has the evidence of every seal. It fails if any that it has is wrong. */
  boolean areAllAt(Tally tally) {
    boolean all = true;
    for (var seal : named.entrySet()) {
      switch (tally.evidence(seal.getKey())) {
        case Tally.Marks(var marks, _) -> check(seal.getValue(), marks);
        case Tally.Gone _ ->
            Violation.check(
                seal.getValue().parts().stream().allMatch(part -> mayHaveExpired(part.through())),
                "a seal works as long as its answer is kept",
                seal.getValue());
        default -> all = false;
      }
    }
    return all;
  }

  private void check(Need need, List<Tally.Witness> marks) {
    var through = new HashMap<List<Object>, Long>();
    for (Tally.Witness witness : marks) {
      DepotRecord depot = cluster.depots().get(witness.depot());
      int stream = Revisions.NEWEST.streamNumber(witness.stream());
      Mark mark = witness.mark();
      if (depot == null) {
        throw new Violation("evidence is of depots that exist", witness);
      }
      Violation.check(
          mark.through() <= Math.max(depot.closed(stream), joinedAt(depot)),
          "evidence is of committed closes",
          witness);
      Violation.check(
          mark.count() == depot.count(stream, mark.through()),
          "the counts in evidence are exact",
          witness);
      through.put(List.of(depot.name(), stream), mark.through());
    }
    for (Need.Part part : need.parts()) {
      for (DepotRecord depot : depotsOf(part, need.writtenOff())) {
        boolean admitted = site(depot).filter(site -> site.joinedAt().isPresent()).isPresent();
        Violation.check(
            !admitted
                || joinedAt(depot) >= part.through()
                || through.getOrDefault(List.of(depot.name(), part.stream()), Time.NEVER)
                    >= part.through(),
            "evidence covers the need",
            part,
            depot.name(),
            marks);
      }
    }
  }

  private List<DepotRecord> depotsOf(Need.Part part, List<String> writtenOff) {
    return depotsOf(part).stream().filter(depot -> !writtenOff.contains(depot.name())).toList();
  }

  private List<DepotRecord> depotsOf(Need.Part part) {
    return cluster.depots().values().stream()
        .filter(
            depot ->
                !(part.depots() instanceof Depots.Named(var names)) || names.contains(depot.name()))
        .toList();
  }

  private Optional<Site> site(DepotRecord depot) {
    return Optional.ofNullable(cluster.newestFleet().sites().get(depot.name()));
  }

  private long joinedAt(DepotRecord depot) {
    return site(depot).map(site -> site.joinedAt().orElse(Time.NEVER)).orElse(Time.NEVER);
  }
}
