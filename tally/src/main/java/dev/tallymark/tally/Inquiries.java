package dev.tallymark.tally;

import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Asks a twin of each shard who holds a program back, and answers such questions. */
final class Inquiries {
  /** Asks a twin on this node, which replies only if it is there and knows the program. */
  interface Twins {
    void ask(int shard, long program, Consumer<List<Tally.Waiting>> reply);
  }

  private record Inquiry(
      long program,
      Map<Integer, List<Tally.Waiting>> byShard,
      Consumer<Optional<List<Tally.Waiting>>> done) {}

  private static final long RETRY_MILLIS = 250;
  private static final int TRIES = 12;
  private static final Comparator<Tally.Waiting> FURTHEST_BEHIND_FIRST =
      Comparator.comparingLong(Tally.Waiting::through)
          .thenComparing(Tally.Waiting::depot)
          .thenComparing(Tally.Waiting::stream);

  private final Host host;
  private final Catalog catalog;
  private final Twins twins;
  private final Map<Long, Inquiry> open = new HashMap<>();

  Inquiries(Host host, Catalog catalog, Twins twins) {
    this.host = host;
    this.catalog = catalog;
    this.twins = twins;
    host.network().listen(Topic.WAITING, this::receive);
  }

  void start(long program, Consumer<Optional<List<Tally.Waiting>>> done) {
    long name = host.random().nextLong();
    open.put(name, new Inquiry(program, new TreeMap<>(), done));
    ask(name, TRIES);
  }

  private void ask(long name, int tries) {
    if (!(open.get(name) instanceof Inquiry inquiry)) {
      return;
    }
    if (tries == 0) {
      open.remove(name);
      inquiry.done.accept(Optional.empty());
      return;
    }
    List<List<String>> shards = catalog.current().shards();
    for (int shard = 0; shard < shards.size(); shard++) {
      byte[] question =
          new Out().fixed(name).natural(shard).flag(true).natural(inquiry.program).toBytes();
      if (!inquiry.byShard.containsKey(shard)) {
        shards.get(shard).forEach(node -> host.network().send(node, Topic.WAITING, question));
      }
    }
    host.clock().after(RETRY_MILLIS, () -> ask(name, tries - 1));
  }

  private void receive(String from, byte[] body) {
    var in = new In(body);
    long name = in.fixed();
    int shard = in.index();
    if (in.flag()) {
      twins.ask(
          shard,
          in.natural(),
          waiting -> {
            var reply = new Out().fixed(name).natural(shard).flag(false);
            reply.list(
                waiting,
                (w, out) ->
                    out.text(w.depot()).text(w.stream()).signed(w.through()).signed(w.needed()));
            host.network().send(from, Topic.WAITING, reply.toBytes());
          });
    } else if (open.get(name) instanceof Inquiry inquiry) {
      inquiry.byShard.putIfAbsent(
          shard, in.list(_ -> new Tally.Waiting(in.text(), in.text(), in.signed(), in.signed())));
      if (inquiry.byShard.size() == catalog.current().shards().size()) {
        open.remove(name);
        inquiry.done.accept(Optional.of(merge(inquiry.byShard.values())));
      }
    }
  }

  private static List<Tally.Waiting> merge(Collection<List<Tally.Waiting>> shards) {
    var merged = new HashMap<List<String>, Tally.Waiting>();
    shards.stream()
        .flatMap(List::stream)
        .forEach(
            one ->
                merged.merge(
                    List.of(one.depot(), one.stream()),
                    one,
                    (a, b) ->
                        new Tally.Waiting(
                            a.depot(),
                            a.stream(),
                            Math.min(a.through(), b.through()),
                            Math.min(a.needed(), b.needed()))));
    return merged.values().stream().sorted(FURTHEST_BEHIND_FIRST).toList();
  }
}
