package dev.tallymark.node.fleet;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * The nodes of one depot.
 *
 * @param epoch rises whenever the pair changes
 * @param log the name of its log once that has been created, which happens only once (I2)
 * @param joinedAt the depot has no facts up to this time: {@code Time.NEVER} for a founding depot,
 *     and empty for a new one until another depot's log carries the news (I7)
 * @param lacks a part of the log that a tally node has seen and the site's disks do not have, so
 *     they are old copies. No pair serves until its log passes through this point.
 */
public record Site(
    String depot,
    long epoch,
    String owner,
    String replica,
    List<String> spares,
    OptionalLong log,
    OptionalLong joinedAt,
    Optional<LogPoint> lacks) {
  public Site(
      String depot,
      long epoch,
      String owner,
      String replica,
      List<String> spares,
      OptionalLong log,
      OptionalLong joinedAt) {
    this(depot, epoch, owner, replica, spares, log, joinedAt, Optional.empty());
  }

  Site withNextPair(String newOwner, String newReplica, List<String> newSpares) {
    return new Site(depot, epoch + 1, newOwner, newReplica, newSpares, log, joinedAt, lacks);
  }

  Site lacking(Optional<LogPoint> point) {
    return new Site(depot, epoch, owner, replica, spares, log, joinedAt, point);
  }

  Site with(OptionalLong newLog, OptionalLong newJoinedAt) {
    return new Site(depot, epoch, owner, replica, spares, newLog, newJoinedAt, lacks);
  }

  public List<String> nodes() {
    return Stream.concat(Stream.of(owner, replica), spares.stream()).toList();
  }
}
