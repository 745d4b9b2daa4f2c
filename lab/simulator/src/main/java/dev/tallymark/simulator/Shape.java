package dev.tallymark.simulator;

import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * What a seed decides before it starts.
 *
 * @param newcomers depots that join while it runs
 * @param newTallies tally nodes that join while it runs, and are each given a twin
 * @param wallClock whether depots also close by their clocks
 * @param bulky whether some values are so long that flows run out of credit
 * @param answersKept how long, if the operator asks that they expire
 * @param millis how long facts flow and faults strike
 * @param strikes the kinds of fault that are on. Each run has only some, so that one kind does not
 *     always hide another ("swarm testing").
 */
public record Shape(
    int depots,
    int newcomers,
    int spares,
    int tallies,
    int newTallies,
    int shards,
    boolean wallClock,
    boolean bulky,
    int programs,
    OptionalLong answersKept,
    int millis,
    List<Strike> strikes) {

  static Shape draw(Dice dice, OptionalInt depots) {
    int drawn = dice.among(List.of(1, 2, 3, 3, 3, 4, 6));
    int share = dice.among(List.of(0, 15, 15, 35, 35, 35, 60, 100));
    return new Shape(
        depots.orElse(drawn),
        dice.among(List.of(0, 0, 1, 2)),
        dice.among(List.of(0, 1, 1, 2)),
        dice.between(1, 6),
        dice.among(List.of(0, 0, 1, 2)),
        dice.between(1, 3),
        dice.percent(20),
        dice.percent(10),
        dice.between(1, 4),
        dice.percent(30) ? OptionalLong.of(1 + dice.upToOneOf(3, 12, 5_000)) : OptionalLong.empty(),
        dice.among(List.of(3_000, 10_000, 20_000, 40_000, 90_000)),
        Stream.of(Strike.values()).filter(_ -> dice.percent(share)).toList());
  }
}
