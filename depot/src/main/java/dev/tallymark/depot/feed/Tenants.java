package dev.tallymark.depot.feed;

import dev.tallymark.depot.Readers;
import dev.tallymark.node.link.Outlink;
import dev.tallymark.node.link.Saved;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/** The twins and the parts, as those whom an expiry must not leave without their facts. */
final class Tenants implements Readers {
  private final Collection<Outlink> links;

  /** {@code links} changes as the twins do. */
  Tenants(Collection<Outlink> links) {
    this.links = links;
  }

  @Override
  public void inquire() {
    links.forEach(Outlink::inquire);
  }

  @Override
  public Saved saved() {
    List<Saved> all = links.stream().map(link -> Saved.decode(link.saved())).toList();
    return new Saved(
        all.stream().mapToLong(Saved::version).min().orElse(0),
        all.stream().mapToLong(Saved::position).min().orElse(0));
  }

  /** The parts cannot yet start anywhere else, so nothing expires. */
  @Override
  public long position() {
    return 0;
  }

  @Override
  public boolean keepsState(long program) {
    return false;
  }

  @Override
  public Optional<Snapshot> snapshot(long program) {
    return Optional.empty();
  }
}
