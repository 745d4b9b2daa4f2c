package dev.tallymark.catalog;

import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.Optional;

/** What is said on {@link Topic#CATALOG}. Every version named here is committed. */
sealed interface Message {
  /** From a tally node: say what you have. */
  record Notice() implements Message {}

  /**
   * To a tally node, at a start, now and then, and in reply to a notice or news.
   *
   * @param history the reign of the last gap in its copy's versions, or 0
   * @param refusedIds the runs for whose sake it has refused news
   * @param addedIn the reign that added the sender as a tally node, by its own copy, or 0
   * @param showsBuild whether it shows that its sender is not of an older build. The receipt for
   *     news does not, to keep it short.
   */
  record Have(long version, long history, List<Long> refusedIds, long addedIn, boolean showsBuild)
      implements Message {
    Have(long version, long history, List<Long> refusedIds, long addedIn) {
      this(version, history, refusedIds, addedIn, true);
    }

    Have(long version) {
      this(version, 0, List.of(), 0, false);
    }

    Have asReceipt() {
      return new Have(version, history, refusedIds, addedIn, false);
    }
  }

  record News(Delta delta) implements Message {}

  /** From a voter that is behind the receiver: send news. */
  record Pull(long version) implements Message {}

  /** To any voter, which passes it on to the leader. With no proposal it only reads. */
  record Request(String origin, long id, long version, Optional<Proposal> proposal)
      implements Message {}

  /** From the leader to a request's origin, with the news that goes with the outcome. */
  record Reply(long id, Catalog.Outcome outcome, Delta delta) implements Message {}

  default byte[] encode() {
    var out = new Out();
    switch (this) {
      case Notice _ -> out.octet(0);
      case Have(long version, long history, var refusedIds, long addedIn, boolean showsBuild) -> {
        out.octet(1).natural(version);
        if (history != 0 || !refusedIds.isEmpty() || addedIn != 0 || showsBuild) {
          out.fixed(history)
              .list(refusedIds, (id, o) -> o.natural(id))
              .fixed(addedIn)
              .flag(showsBuild);
        }
      }
      case News(Delta delta) -> delta.write(out.octet(2));
      case Pull(long version) -> out.octet(3).natural(version);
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
      case 0 -> new Notice();
      case 1 -> {
        long version = in.natural();
        yield in.hasMore()
            ? new Have(
                version, in.fixed(), in.list(In::natural), in.fixed(), in.hasMore() && in.flag())
            : new Have(version);
      }
      case 2 -> new News(Delta.read(in));
      case 3 -> new Pull(in.natural());
      case 4 ->
          new Request(
              in.text(),
              in.fixed(),
              in.natural(),
              in.flag() ? Optional.of(Proposal.read(in)) : Optional.empty());
      case 5 -> new Reply(in.fixed(), Forms.readOutcome(in), Delta.read(in));
      default -> throw new In.Malformed("not a catalog message");
    };
  }
}
