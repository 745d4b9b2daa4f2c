package dev.tallymark.simulator;

import dev.tallymark.depot.Depot;
import dev.tallymark.depot.DepotNode;
import dev.tallymark.depot.Entry;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.World;
import dev.tallymark.oracle.Fact;
import dev.tallymark.seal.Time;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A depot's client. It repeats each call, at any node of the site, until it has a definite reply.
 */
final class Scanner {
  static final List<Integer> ALL_STREAMS =
      IntStream.range(0, Workload.SCHEMA.streams().size()).boxed().toList();

  private static final long PATIENCE_MILLIS = 6_000;

  /** Longer than a run, and within what a depot on the wall clock takes. */
  private static final long PROBE_AHEAD_MILLIS = 3_600_000;

  private interface Call {
    void make(DepotNode depot, Consumer<Depot.Reply> done);
  }

  private final World world;
  private final Dice dice;
  private final DepotRecord depot;
  private final Set<Fact> sent = new HashSet<>();
  private int underWay;
  private int probes;

  Scanner(World world, Dice dice, DepotRecord depot) {
    this.world = world;
    this.dice = dice;
    this.depot = depot;
  }

  DepotRecord depot() {
    return depot;
  }

  boolean isIdle() {
    return underWay == 0 || depot.isLost();
  }

  /** The facts are of one stream. */
  void append(List<Fact> facts, boolean keepLate, Consumer<Depot.Reply> then) {
    untilDefinite(appending(facts, keepLate), then);
  }

  void close(long through, List<Integer> streams, Runnable then) {
    untilDefinite(
        (node, done) ->
            node.close(
                through,
                streams.equals(ALL_STREAMS) ? Depot.ALL_STREAMS : streams,
                reply -> {
                  depot.follow(node.log());
                  if (reply instanceof Depot.Closed) {
                    streams.forEach(
                        stream ->
                            Violation.check(
                                depot.closed(stream) >= through,
                                "an acknowledged close is committed",
                                depot.name()));
                  }
                  done.accept(reply);
                }),
        _ -> then.run());
  }

  /** Asks until the depot says that it may be switched off. */
  void closeAhead(long through, Runnable mayBeSwitchedOff) {
    untilDefinite(
        (node, done) ->
            node.closeAhead(
                through,
                Depot.ALL_STREAMS,
                reply -> {
                  depot.follow(node.log());
                  done.accept(reply);
                }),
        reply -> {
          Violation.check(
              reply instanceof Depot.ClosedAheadReply
                  && ALL_STREAMS.stream().allMatch(stream -> depot.closed(stream) >= through),
              "a close ahead is committed",
              depot.name(),
              reply);
          if (((Depot.ClosedAheadReply) reply).saved()) {
            mayBeSwitchedOff.run();
          } else {
            closeAhead(through, mayBeSwitchedOff);
          }
        });
  }

  void setClock(long delay, OptionalLong allowanceMillis, Runnable then) {
    after(delay, () -> untilDefinite(settingClock(allowanceMillis), _ -> then.run()));
  }

  /** It is not idle until then. */
  void after(long delay, Runnable call) {
    underWay++;
    world.after(
        delay,
        () -> {
          call.run();
          underWay--;
        });
  }

  private Call settingClock(OptionalLong allowanceMillis) {
    return (node, done) ->
        node.setClock(
            allowanceMillis,
            reply -> {
              depot.follow(node.log());
              if (reply instanceof Depot.ClockState(Entry.ClockSetting set, _)) {
                Violation.check(
                    set.allowanceMillis().equals(allowanceMillis)
                        && depot
                            .clockSetting()
                            .filter(last -> last.revision() >= set.revision())
                            .isPresent(),
                    "an acknowledged clock setting is committed",
                    depot.name());
                depot.checkDurable();
              }
              done.accept(reply);
            });
  }

  /** Checks that the depot has kept its last clock setting, through all faults and expiries. */
  void checkClock() {
    depot
        .clockSetting()
        .ifPresent(
            last ->
                untilDefinite(
                    DepotNode::readClock,
                    reply ->
                        Violation.check(
                            reply instanceof Depot.ClockState(Entry.ClockSetting set, _)
                                && set.equals(last),
                            "a depot keeps its clock setting",
                            depot.name(),
                            reply)));
  }

  /** Runs the task when a new fact has been committed, which is never if the depot has left. */
  void probe(Runnable committed) {
    append(
        List.of(newProbe()),
        false,
        reply -> {
          if (reply instanceof Depot.Acked) {
            committed.run();
          } else if (depot.closed(Revisions.NEWEST.streamNumber(Workload.PROBE)) != Time.FOR_EVER) {
            probe(committed); // Both its clocks have jumped past the probe.
          }
        });
  }

  /** One try, with no second. */
  void probeAt(Machine<Node.AtDepot> machine) {
    underWay++;
    machine.call(
        node ->
            appending(List.of(newProbe()), false)
                .make(
                    node.depot(),
                    reply -> {
                      underWay--;
                      Violation.check(
                          reply instanceof Depot.Acked || reply instanceof Depot.Late,
                          "a healed depot takes every call",
                          machine.name(),
                          reply);
                    }));
  }

  void checkNothingMadeUp() {
    for (Fact fact : depot.facts()) {
      Violation.check(
          sent.contains(fact) || sent.stream().anyMatch(late -> isKept(late, fact)),
          "every fact was sent",
          fact);
    }
  }

  private Fact newProbe() {
    long clock = Math.max(0, depot.horizon()) + PROBE_AHEAD_MILLIS + probes++;
    return new Fact(Workload.PROBE, depot.name(), clock, List.of(depot.name(), clock));
  }

  private Call appending(List<Fact> facts, boolean keepLate) {
    sent.addAll(facts);
    facts.forEach(depot::wasSent);
    int stream = Revisions.NEWEST.streamNumber(facts.getFirst().stream());
    return (node, done) -> {
      if (!facts.stream().allMatch(fact -> Revisions.allows(node.schema(), fact))) {
        done.accept(new Depot.Unavailable("it has not heard of the schema"));
        return;
      }
      OptionalLong lateness = node.schema().latenessOf(stream);
      // As over HTTP, a row has every column that the node knows of.
      node.append(
          stream,
          facts.stream()
              .map(
                  fact ->
                      Values.encode(Revisions.seenIn(node.schema(), fact.stream(), fact.values())))
              .toList(),
          keepLate,
          reply -> {
            // An owner replies before it tells those who watch its log.
            depot.follow(node.log());
            check(facts, stream, reply);
            if (reply instanceof Depot.Acked acked && lateness.isPresent()) {
              checkTooLate(facts, acked, lateness.getAsLong());
            }
            done.accept(reply);
          });
    };
  }

  private void check(List<Fact> facts, int stream, Depot.Reply reply) {
    Violation.check(
        !(reply instanceof Depot.Refused || reply instanceof Depot.FarAhead),
        "good facts are not refused",
        reply);
    if (reply instanceof Depot.Expired(List<Integer> lines, long through)) {
      Violation.check(
          through <= depot.closed(stream)
              && lines.stream().allMatch(line -> facts.get(line).clock() <= through),
          "only a closed fact is too old to be known",
          reply);
    }
    List<Integer> late =
        switch (reply) {
          case Depot.Acked acked -> acked.late();
          case Depot.Late refused -> refused.late();
          default -> List.of();
        };
    for (int line = 0; line < facts.size(); line++) {
      Fact fact = facts.get(line);
      if (late.contains(line)) {
        Violation.check(
            fact.clock() <= depot.closed(stream) && !depot.facts().contains(fact),
            "only a new fact below a committed close is late",
            fact);
      }
      if (reply instanceof Depot.Acked) {
        Violation.check(
            late.contains(line)
                ? depot.facts().stream().anyMatch(held -> isKept(fact, held))
                : depot.facts().contains(fact),
            "an acknowledged fact is committed",
            fact);
      }
    }
    if (reply instanceof Depot.Acked) {
      depot.checkDurable();
    }
  }

  private void checkTooLate(List<Fact> facts, Depot.Acked reply, long lateness) {
    for (int line : reply.late()) {
      Fact fact = facts.get(line);
      boolean isTooLate =
          depot.facts().stream()
              .anyMatch(held -> isKept(fact, held) && held.clock() > fact.clock() + lateness);
      Violation.check(
          isTooLate == reply.tooLate().contains(line),
          "a fact is too late by the stamp that it has",
          fact,
          reply);
    }
  }

  private static boolean isKept(Fact late, Fact held) {
    return held.stream().equals(late.stream() + "_late")
        && Revisions.withoutRecorded(held).equals(late.values());
  }

  private void untilDefinite(Call call, Consumer<Depot.Reply> then) {
    underWay++;
    attempt(
        call,
        reply -> {
          then.accept(reply);
          underWay--;
        });
  }

  private void attempt(Call call, Consumer<Depot.Reply> then) {
    if (depot.isLost()) {
      return;
    }
    boolean[] over = {false};
    boolean[] answered = {false};
    Consumer<Runnable> once =
        next -> {
          if (!over[0]) {
            over[0] = true;
            world.after(dice.upToOneOf(5, 5, 200), next);
          }
        };
    Runnable again = () -> world.after(100, () -> attempt(call, then));
    Machine<Node.AtDepot> machine = dice.among(depot.machines());
    world.after(machine.isUp() ? PATIENCE_MILLIS : 0, () -> once.accept(again));
    machine.call(
        node ->
            call.make(
                node.depot(),
                reply -> {
                  Violation.check(!answered[0], "a call is answered once", machine.name());
                  answered[0] = true;
                  once.accept(
                      reply instanceof Depot.Unavailable || reply instanceof Depot.Overloaded
                          ? again
                          : () -> then.accept(reply));
                }));
  }
}
