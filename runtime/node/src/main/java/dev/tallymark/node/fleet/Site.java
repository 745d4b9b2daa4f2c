package dev.tallymark.node.fleet;

import dev.tallymark.node.Permit;
import dev.tallymark.seal.Time;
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
 */
public record Site(
    String depot,
    long epoch,
    String owner,
    String replica,
    List<String> spares,
    OptionalLong log,
    OptionalLong joinedAt,
    SiteStatus status) {
  public static final int MAX_SPARES = 4;

  public Site(
      String depot,
      long epoch,
      String owner,
      String replica,
      List<String> spares,
      OptionalLong log,
      OptionalLong joinedAt) {
    this(depot, epoch, owner, replica, spares, log, joinedAt, SiteStatus.ORDINARY);
  }

  Site withNextPair(String newOwner, String newReplica, List<String> newSpares) {
    return new Site(depot, epoch + 1, newOwner, newReplica, newSpares, log, joinedAt, status);
  }

  /** The new epoch makes void any request for a pair, which might name a spare that has gone. */
  Site withOtherSpares(List<String> others) {
    return withNextPair(owner, replica, others).with(status.withSparesSince(epoch + 1));
  }

  Site with(SiteStatus newStatus) {
    return new Site(depot, epoch, owner, replica, spares, log, joinedAt, newStatus);
  }

  Site with(OptionalLong newLog, OptionalLong newJoinedAt) {
    return new Site(depot, epoch, owner, replica, spares, newLog, newJoinedAt, status);
  }

  /** From the moment that a write-off begins, since it cannot be undone. */
  public boolean isWrittenOff() {
    return status.writeOff().isPresent();
  }

  /** Whether it is written off, but does not count as closed until another depot has joined. */
  public boolean awaitsSuccessor() {
    return status.writeOff().filter(WriteOff::awaitsSuccessor).isPresent();
  }

  /** Whether the catalog knows that it has closed every stream for ever. */
  public boolean hasLeft() {
    return status.closes().through() == Time.FOR_EVER
        || status.closedAhead().filter(ahead -> ahead.through() == Time.FOR_EVER).isPresent();
  }

  /**
   * The office holds the references. It counts in no "every depot", and in no share of the depots.
   */
  public boolean isOffice() {
    return status.isOffice();
  }

  /** Whether it is a depot that {@link #takesFacts}. */
  public boolean isOpen() {
    return takesFacts() && !isOffice();
  }

  /** Whether it has joined, and may still take facts. */
  public boolean takesFacts() {
    return joinedAt.isPresent() && !isWrittenOff() && !hasLeft();
  }

  /** How far it is closed from the moment at which it joins, even while its log is still empty. */
  public long firstClose(int stream) {
    return status.closes().endedStreams().contains(stream)
        ? Time.FOR_EVER
        : Math.max(
            joinedAt.orElse(Time.NEVER),
            takenOffer()
                .filter(offer -> offer.streams().contains(stream))
                .map(JoinOffer::at)
                .orElse(Time.NEVER));
  }

  /** Whether the catalog, which knows no log of the site, can be sure enough that it had none. */
  public boolean mayBeginLog(Permit permit, Fleet fleet) {
    Stream<VersionGap> losses =
        fleet.membership().gaps().stream().filter(gap -> gap.after() >= status.history().addedIn());
    return switch (permit) {
      case NONE, REFERENCES_LOST -> false;
      case LOSS_ACCEPTED -> true;
      // Voters' disks are in doubt after every reboot, which must not stop a new site.
      case FOUNDING -> losses.noneMatch(VersionGap::followsALostLog);
      // A fleet that is founded again lists its first sites too, and shows no loss.
      case MOVED -> wasAdded() && losses.noneMatch(VersionGap::mayHideChanges);
    };
  }

  /** Of a site that formats 8 have added, only its joining shows that. */
  private boolean wasAdded() {
    return status.history().addedIn() > 0 || !joinedAt.equals(OptionalLong.of(Time.NEVER));
  }

  /** The offer on which it was admitted. */
  public Optional<JoinOffer> takenOffer() {
    return status.history().offer().filter(_ -> joinedAt.isPresent());
  }

  /** Twins may pass an offer's time without its news, once its carrier is written off (I7). */
  public Optional<JoinOffer> standingOffer(Fleet fleet) {
    return status
        .history()
        .offer()
        .filter(
            offer ->
                fleet.sites().get(offer.carrier()) instanceof Site carrier
                    && !carrier.isWrittenOff());
  }

  public List<String> nodes() {
    return Stream.concat(Stream.of(owner, replica), spares.stream()).toList();
  }

  /** Whether it has closed every stream ahead of this time of day, and so may be switched off. */
  public boolean isClosedAheadOf(long wallMillis) {
    return status.closedAhead().filter(ahead -> ahead.through() > wallMillis).isPresent();
  }
}
