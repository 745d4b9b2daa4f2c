package dev.tallymark.depot.feed;

import dev.tallymark.node.link.Outlink;
import dev.tallymark.node.link.Saved;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** One lane's twins and parts, as those whom an expiry must not leave without their facts. */
final class Tenants {
  /**
   * What the lane knows in answer to one inquiry.
   *
   * @param saved the least of the twins' answers, each of which is nothing until it has come
   * @param position the depot's own parts have read the entries before this one
   * @param stateless the programs that are known to keep no state at this depot
   */
  record Report(Saved saved, long position, Set<Long> stateless) {
    static final Report NOTHING = new Report(Saved.NOTHING, 0, Set.of());
  }

  private final Collection<Outlink> links;
  private final Parts parts;
  private final Set<Long> stateless;
  private final Consumer<Report> listener;

  /** Asks every twin what it has saved. The parts must all have been started. */
  Tenants(Collection<Outlink> links, Parts parts, Consumer<Report> listener) {
    this.links = links;
    this.parts = parts;
    this.listener = listener;
    stateless = parts.stateless();
    links.forEach(Outlink::inquire);
  }

  /** Tells the listener what is known by now. */
  void report() {
    // A twin that is not served may mean other programs by the same ids.
    List<Saved> all =
        links.stream()
            .map(link -> link.isUnheard() ? Saved.NOTHING : Saved.decode(link.saved()))
            .toList();
    var saved =
        new Saved(
            all.stream().mapToLong(Saved::version).min().orElse(0),
            all.stream().mapToLong(Saved::position).min().orElse(0),
            new Saved.Ahead(
                all.stream().mapToLong(one -> one.ahead().lastProgram()).min().orElse(0),
                all.stream().mapToLong(one -> one.ahead().position()).min().orElse(0)));
    listener.accept(new Report(saved, parts.dispatcher().slowest(), stateless));
  }
}
