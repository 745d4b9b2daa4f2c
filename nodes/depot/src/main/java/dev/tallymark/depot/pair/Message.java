package dev.tallymark.depot.pair;

import dev.tallymark.depot.Entry;
import dev.tallymark.depot.MissedCall;
import dev.tallymark.depot.log.Base;
import dev.tallymark.depot.log.Point;
import dev.tallymark.node.Permit;
import dev.tallymark.node.fleet.LogPoint;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** What the nodes of a site say to each other. Any of it may be lost, repeated or very old. */
sealed interface Message {
  /** The name of no session. */
  long NO_SESSION = 0;

  /**
   * Says that the sender is there, and what it knows.
   *
   * @param echo the receiver's incarnation, which shows that this was sent since it started
   * @param serving the sender owns a pair that is in step
   * @param leaving the sender has been told to stop
   * @param unfit see {@link Fitness}
   * @param hearsYou the sender has had the receiver's last beat, or a word since
   * @param termId the last of its {@link Ancestry}
   * @param hadLog the sender's disk shows that the depot is not a new one. Only a node with no
   *     entries is told so.
   */
  record Beat(
      long incarnation,
      long echo,
      Pair pair,
      boolean fenced,
      boolean serving,
      boolean leaving,
      boolean unfit,
      boolean hearsYou,
      Speed speed,
      long log,
      long length,
      Point committed,
      long termId,
      boolean hadLog,
      Permit permit,
      String build)
      implements Message {}

  /**
   * Opens a session: from an owner to its replica, or from a survivor to a spare.
   *
   * @param end of the sender's log
   * @param lastCommit the furthest point of that log that the sender knows to be committed
   */
  record Hello(
      Invitation invitation,
      Pair pair,
      Optional<LogPoint> required,
      Point end,
      Optional<Point> lastCommit)
      implements Message {}

  /** Attempts are numbered, so that a slow one cannot break up the session of a later one. */
  record Invitation(long incarnation, long attempt) {}

  /**
   * Answers a hello and names the session. The sender's log stands still until an adopt.
   *
   * @param lacking a committed point that the sender's log does not pass through
   * @param restored its log may be an old copy, which the tally nodes have yet to confirm
   * @param justStarted its process has not been in step with a partner yet
   * @param mayBeRolledBack nor can its host vouch for its store, as after a reboot
   * @param holdsEnd its digests show that its log passes through the end that the hello named
   * @param lacksLastCommit its log does not pass through the commit that the hello named
   * @param start the entries of its log before this one have expired
   * @param lastCommit the furthest point of its log that it knows to be committed
   */
  record State(
      Invitation invitation,
      long session,
      long term,
      Claim claim,
      Optional<LogPoint> lacking,
      boolean restored,
      boolean justStarted,
      boolean mayBeRolledBack,
      boolean holdsEnd,
      boolean lacksLastCommit,
      long start,
      Optional<Point> lastCommit)
      implements Message {}

  /** The receiver of a message is not in its session, or no longer. */
  record Gone(long session) implements Message {}

  /**
   * From a member that is {@link Mending} its log: have you no whole one either?
   *
   * @param entries whether it needs those that follow the point
   */
  record Want(long log, Point from, boolean entries) implements Message {}

  /**
   * Answers a want with whatever the sender has.
   *
   * @param claim that of a backup which was restored into a spare
   */
  record Offer(Point from, List<Entry> entries, Optional<Base> base, Optional<Claim> claim)
      implements Message {}

  /** Comes with a spare's offer, if the operator has asked it to restore from damaged stores. */
  record Consent() implements Message {}

  /** No node can fill a hole at this position, so each is to search its damaged stores beyond. */
  record Search(long log, long from) implements Message {}

  /** The sender will see that search through. */
  record Searches(long from) implements Message {}

  /** A call of this weight is about to occupy the members, so silence means less for a while. */
  record Heavy(long weight) implements Message {}

  /** To the owner: the age of the sender's oldest call whose facts are still on their way. */
  record FactsUnderWay(OptionalLong ageMillis) implements Message {}

  /** To the owner: the sender has told a call to try again, or has had it for too long. */
  record FactsMissed(MissedCall call) implements Message {}

  /** One call has kept the sender silent for so long, and may do the same to any owner. */
  record WasBusy(long millis) implements Message {}

  /**
   * Asks whether the receiver runs. The sender misses a word of its partner's, or of the owner's.
   */
  record Ping() implements Message {}

  /** The answer. At a site with a spare, the replica also says it unasked between two closes. */
  record Pong() implements Message {}

  /** A client's call, forwarded to the owner. */
  record Call(long id, byte[] request) implements Message {}

  record Answer(long id, byte[] result) implements Message {}

  /** Means nothing outside its session. */
  sealed interface InSession extends Message {
    long session();
  }

  /** Make your log the same as mine, and your claim this one. */
  record Adopt(long session, Claim claim) implements InSession {}

  /** Asks for entries. With no session it is from a spare, for committed ones. */
  record Fetch(long session, long from, long to) implements InSession {}

  record Chunk(long session, Point from, List<Entry> entries) implements InSession {}

  /** Answers a fetch of entries that have expired: go on from here. */
  record Rebase(long session, Base base) implements InSession {}

  /** More entries, or with none a question: are you still there? */
  record Append(
      long session, Point from, List<Entry> entries, long committed, long probe, long wallMillis)
      implements InSession {}

  /** How much the sender holds, how much of that is durable, and the newest probe that it saw. */
  record Ack(long session, long held, long durable, long probe, long wallMillis)
      implements InSession {}
}
