package dev.tallymark.catalog;

import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.Optional;

/** What is said on {@link Topic#CATALOG}. Every version named here is committed. */
sealed interface Message {
  /** From a tally node at this version, or at an unknown one if it is 0: say what you have. */
  record Notice(long version) implements Message {}

  /**
   * To a tally node, at a start, now and then, and in reply to a notice or news.
   *
   * @param history the reign of the last gap in its copy's versions, or 0
   * @param refusedIds the runs for whose sake it has refused news
   * @param addedIn the reign that added the sender as a tally node, by its own copy, or 0
   * @param takesPages whether it understands an {@link Offer}. Only a depot says so, and not when
   *     it is up to date.
   */
  record Have(
      long version,
      long history,
      List<Long> refusedIds,
      long addedIn,
      boolean takesPages,
      Shape shape)
      implements Message {
    /** How it is written. */
    enum Shape {
      /** With one byte in place of the fields after the version, if they say nothing. */
      BRIEF,
      FULL
    }

    Have(long version, long history, List<Long> refusedIds, long addedIn, boolean takesPages) {
      this(version, history, refusedIds, addedIn, takesPages, Shape.FULL);
    }

    Have(long version) {
      this(version, 0, List.of(), 0, false, Shape.BRIEF);
    }

    /** Every change brings one from every node. */
    Have asReceipt() {
      return new Have(version, history, refusedIds, addedIn, takesPages, Shape.BRIEF);
    }

    private void write(Out out) {
      out.natural(version);
      if (history != 0
          || !refusedIds.isEmpty()
          || addedIn != 0
          || takesPages
          || shape == Shape.FULL) {
        out.fixed(history).list(refusedIds, (id, o) -> o.natural(id)).fixed(addedIn);
      }
      out.flag(takesPages);
    }

    private static Have read(In message) {
      long version = message.natural();
      byte[] rest = message.rest();
      if (rest.length <= 1) {
        return new Have(version);
      }
      var in = new In(rest);
      long history = in.fixed();
      List<Long> refusedIds = in.list(In::natural);
      long addedIn = in.fixed();
      return new Have(version, history, refusedIds, addedIn, in.flag());
    }
  }

  record News(Delta delta) implements Message {}

  /** From a voter that is behind the receiver: send news. */
  record Pull(long version, boolean takesPages) implements Message {}

  /** In place of large news: the receiver may fetch it, under this name, in so many pages. */
  record Offer(long name, long from, long to, int pages) implements Message {}

  record PullPage(long name, int number) implements Message {}

  /** Some of the items of the news that was offered. */
  record Page(long name, int number, Delta part) implements Message {}

  /** To any voter, which passes it on to the leader. With no proposal it only reads. */
  record Request(String origin, long id, long version, Optional<Proposal> proposal)
      implements Message {}

  /** From the leader to a request's origin, with the news that goes with the outcome. */
  record Reply(long id, Catalog.Outcome outcome, Delta delta) implements Message {}

  /** From the leader to the origin of a request that was repeated: it is working on it. */
  record Working(long id) implements Message {}

  default byte[] encode() {
    var out = new Out();
    switch (this) {
      case Notice(long version) -> out.octet(0).natural(version);
      case Working(long id) -> out.octet(9).fixed(id);
      case Have have -> have.write(out.octet(1));
      case News(Delta delta) -> delta.write(out.octet(2));
      case Pull(long version, boolean takesPages) -> out.octet(3).natural(version).flag(takesPages);
      case Offer(long name, long from, long to, int pages) ->
          out.octet(6).fixed(name).signed(from).natural(to).natural(pages);
      case PullPage(long name, int number) -> out.octet(7).fixed(name).natural(number);
      case Page(long name, int number, Delta part) ->
          part.write(out.octet(8).fixed(name).natural(number));
      case Request(String origin, long id, long version, var proposal) -> {
        out.octet(4).text(origin).fixed(id).natural(version).flag(proposal.isPresent());
        proposal.ifPresent(present -> present.write(out));
      }
      case Reply(long id, var outcome, Delta delta) ->
          delta.write(out.octet(5).fixed(id).octet(outcome.ordinal()));
    }
    return out.toBytes();
  }

  static Message decode(byte[] body) {
    var in = new In(body);
    return switch (in.octet()) {
      case 0 -> new Notice(in.hasMore() ? in.natural() : 0);
      case 1 -> Have.read(in);
      case 2 -> new News(Delta.read(in));
      case 3 -> new Pull(in.natural(), in.hasMore() && in.flag());
      case 4 ->
          new Request(
              in.text(),
              in.fixed(),
              in.natural(),
              in.flag() ? Optional.of(Proposal.read(in)) : Optional.empty());
      case 5 -> new Reply(in.fixed(), Forms.readOutcome(in), Delta.read(in));
      case 6 -> new Offer(in.fixed(), in.signed(), in.natural(), in.index());
      case 7 -> new PullPage(in.fixed(), in.index());
      case 8 -> new Page(in.fixed(), in.index(), Delta.read(in));
      case 9 -> new Working(in.fixed());
      default -> throw new In.Malformed("not a catalog message");
    };
  }
}
