package dev.tallymark.depot.feed;

import dev.tallymark.depot.Readers;
import dev.tallymark.node.link.Outlink;
import dev.tallymark.node.link.Saved;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** The twins and the parts, as those whom an expiry must not leave without their facts. */
final class Tenants implements Readers {
  private final Collection<Outlink> links;
  private final Supplier<Optional<Parts>> parts;

  /** {@code links} changes as the twins do. There are parts once all have been started. */
  Tenants(Collection<Outlink> links, Supplier<Optional<Parts>> parts) {
    this.links = links;
    this.parts = parts;
  }

  @Override
  public void inquire() {
    links.forEach(Outlink::inquire);
  }

  @Override
  public Saved saved() {
    // A twin that is not served may mean other programs by the same ids.
    List<Saved> all =
        links.stream()
            .map(link -> link.isUnheard() ? Saved.NOTHING : Saved.decode(link.saved()))
            .toList();
    return new Saved(
        all.stream().mapToLong(Saved::version).min().orElse(0),
        all.stream().mapToLong(Saved::position).min().orElse(0));
  }

  @Override
  public long position() {
    return parts.get().map(all -> all.dispatcher().slowest()).orElse(0L);
  }

  @Override
  public boolean keepsState(long program) {
    return parts
        .get()
        .map(
            all ->
                all.running(program) instanceof Program one
                    ? one.stateful() != null
                    : !all.isSuspended(program))
        .orElse(true);
  }

  @Override
  public Optional<Snapshot> snapshot(long program) {
    return parts
        .get()
        .flatMap(
            all ->
                Optional.ofNullable(all.running(program))
                    .filter(one -> one.stopped().isEmpty())
                    .map(Program::stateful)
                    .flatMap(all.dispatcher()::snapshot));
  }
}
