package dev.tallymark.node.fleet;

import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * The nodes of one depot.
 *
 * @param epoch rises whenever the pair changes
 * @param log the name of its log once that has been created, which happens only once (I2)
 * @param joinedAt the depot has no facts up to this time: {@code Time.NEVER} for a founding depot,
 *     and empty for a new one until another depot's log carries the news (I7)
 */
public record Site(
    String depot,
    long epoch,
    String owner,
    String replica,
    List<String> spares,
    OptionalLong log,
    OptionalLong joinedAt) {

  Site with(OptionalLong newLog, OptionalLong newJoinedAt) {
    return new Site(depot, epoch, owner, replica, spares, newLog, newJoinedAt);
  }

  public List<String> nodes() {
    return Stream.concat(Stream.of(owner, replica), spares.stream()).toList();
  }
}
