package dev.tallymark.node.link;

import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.AnswerFence;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * What a node has on its disk of the replacements of programs, as it tells a tally node that asks.
 *
 * @param round as the tally node gave it
 * @param version of the node's copy of the catalog
 * @param lastRevision a copy of this version has every fence and replacement that the node's has
 * @param sure whether it is a tally node that is known to have missed no fence
 * @param hasOldMachine whether it is a tally node that was moved, whose old machine may still serve
 * @param contents of that copy, if they were asked for
 */
public record RevisionReport(
    long round,
    long version,
    long lastRevision,
    boolean sure,
    boolean hasOldMachine,
    Optional<Contents> contents) {
  /**
   * @param origins of the programs
   * @param openSites how many sites may still take facts
   * @param atOpenSite whether the node is at one of those
   * @param current whether the node's disk is known not to be an old one
   * @param schemaDigests of the additions to the schema that the node knows, from its log too
   */
  public record Contents(
      ProgramSet origins,
      long openSites,
      boolean atOpenSite,
      boolean current,
      List<Long> schemaDigests) {
    private static Contents of(Fleet fleet, Host host, List<Long> schemaDigests) {
      List<Site> open = fleet.sites().values().stream().filter(Site::isOpen).toList();
      return new Contents(
          ProgramSet.of(fleet.programs().values().stream().map(Deployment::origin).toList()),
          open.size(),
          open.stream().anyMatch(site -> site.nodes().contains(host.name())),
          host.disk().isKnownToBeCurrent(),
          schemaDigests);
    }

    private void write(Out out) {
      origins.write(out).natural(openSites).flag(atOpenSite).flag(current);
      out.list(schemaDigests, (digest, o) -> o.fixed(digest));
    }

    private static Contents read(In in) {
      return new Contents(
          ProgramSet.read(in),
          in.natural(),
          in.flag(),
          in.hasMore() && in.flag(),
          in.hasMore() ? in.list(In::fixed) : List.of());
    }
  }

  public static byte[] encodeRequest(long round, boolean withContents) {
    return new Out().flag(true).fixed(round).flag(withContents).toBytes();
  }

  /** Replies to the tally nodes' requests, each time after a sync, and hands on the replies. */
  public static void serve(
      Host host,
      Catalog catalog,
      BooleanSupplier sure,
      BooleanSupplier hasOldMachine,
      Supplier<List<Long>> schemaDigests,
      BiConsumer<String, RevisionReport> replies) {
    host.network()
        .listen(
            Topic.REVISIONS,
            (from, body) -> {
              var in = new In(body);
              boolean isRequest = in.flag();
              long round = in.fixed();
              Fleet fleet = catalog.current();
              if (!isRequest) {
                replies.accept(
                    from,
                    new RevisionReport(
                        round,
                        in.natural(),
                        in.natural(),
                        in.flag(),
                        in.flag(),
                        in.hasMore() ? Optional.of(Contents.read(in)) : Optional.empty()));
              } else if (fleet.tallies().contains(from)) {
                Optional<Contents> contents =
                    in.hasMore() && in.flag()
                        ? Optional.of(Contents.of(fleet, host, schemaDigests.get()))
                        : Optional.empty();
                byte[] reply =
                    new RevisionReport(
                            round,
                            fleet.version(),
                            lastRevision(fleet),
                            sure.getAsBoolean(),
                            hasOldMachine.getAsBoolean(),
                            contents)
                        .encode();
                host.disk().sync(() -> host.network().send(from, Topic.REVISIONS, reply));
              }
            });
  }

  /** A fence has its version for an id, and the newest run that takes its place has a later one. */
  private static long lastRevision(Fleet fleet) {
    return LongStream.concat(
            fleet.revisions().fences().values().stream().mapToLong(AnswerFence::id),
            fleet.programs().values().stream()
                .filter(program -> program.tenure().version() > 1)
                .mapToLong(Deployment::id))
        .max()
        .orElse(0);
  }

  private byte[] encode() {
    Out out =
        new Out()
            .flag(false)
            .fixed(round)
            .natural(version)
            .natural(lastRevision)
            .flag(sure)
            .flag(hasOldMachine);
    contents.ifPresent(it -> it.write(out));
    return out.toBytes();
  }
}
