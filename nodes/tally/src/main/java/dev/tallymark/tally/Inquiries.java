package dev.tallymark.tally;

import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.twin.PendingRows;
import dev.tallymark.tally.twin.Preview;
import dev.tallymark.tally.twin.Twin;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;

/** Asks a twin of each shard about a program, and answers such questions. No seal carries this. */
final class Inquiries {
  /** Asks a twin on this node, which replies only if it is there and knows the program. */
  interface Twins {
    void ask(LaneShard shard, Function<Twin, Optional<byte[]>> question, Consumer<byte[]> reply);
  }

  private enum Kind {
    WAITING,
    METERS,
    CLOSES,
    PREVIEW,
    STOP,
    PENDING_ROWS
  }

  private record Inquiry(
      Kind kind,
      Lane lane,
      long program,
      IntFunction<byte[]> details,
      Map<Integer, In> byShard,
      Set<Integer> atWork,
      Consumer<Optional<Collection<In>>> done) {}

  private static final long RETRY_MILLIS = 250;
  private static final int TRIES = 12;

  /** In place of a reply: the twin is working on it, so this try does not count. */
  private static final byte[] AT_WORK = {};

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

  void waiting(Deployment program, Consumer<Optional<List<Tally.Waiting>>> done) {
    start(
        Kind.WAITING,
        program.lane(),
        program.id(),
        replies -> done.accept(replies.map(Inquiries::merge)));
  }

  /** From twins that have reached that progress, or else, after one try, from any. */
  void meters(Deployment program, long progress, Consumer<Optional<Meters>> done) {
    long anyFrom = host.clock().steadyMillis() + RETRY_MILLIS / 2;
    askMeters(program, () -> host.clock().steadyMillis() < anyFrom ? progress : Time.NEVER, done);
  }

  /** Only from twins that have reached that progress. */
  void metersThrough(Deployment program, long progress, Consumer<Optional<Meters>> done) {
    askMeters(program, () -> progress, done);
  }

  private void askMeters(
      Deployment program, LongSupplier progress, Consumer<Optional<Meters>> done) {
    start(
        Kind.METERS,
        program.lane(),
        program.id(),
        _ -> new Out().signed(progress.getAsLong()).toBytes(),
        replies ->
            done.accept(
                replies.flatMap(all -> all.stream().map(Meters::read).reduce(Meters::plus))));
  }

  /**
   * Has every twin suspend the run. A message may be lost, so the caller repeats this if need be.
   */
  void stop(Deployment run, String reason) {
    List<List<String>> shards = catalog.current().shardsOf(run.generation());
    for (int shard = 0; shard < shards.size(); shard++) {
      byte[] order = question(0, shard, Kind.STOP, run.lane(), run.id()).text(reason).toBytes();
      shards.get(shard).forEach(node -> host.network().send(node, Topic.WAITING, order));
    }
  }

  private static Out question(long name, int shard, Kind kind, Lane lane, long program) {
    return lane.write(new Out().fixed(name).natural(shard).flag(true).octet(kind.ordinal()))
        .natural(program);
  }

  /** The twins' newest closes then come as evidence, among the answers. */
  void closes() {
    if (open.values().stream().noneMatch(inquiry -> inquiry.kind == Kind.CLOSES)) {
      catalog.current().lanes().forEach(lane -> start(Kind.CLOSES, lane, 0, _ -> {}));
    }
  }

  /** {@code questions} has one for each shard, and the encoded replies are in the same order. */
  void preview(
      Deployment program,
      List<Preview.Question> questions,
      Consumer<Optional<Collection<In>>> done) {
    start(Kind.PREVIEW, program.lane(), program.id(), shard -> questions.get(shard).encode(), done);
  }

  void pendingRows(
      Deployment run, PendingRows.Question question, Consumer<Optional<List<PendingRows>>> done) {
    start(
        Kind.PENDING_ROWS,
        run.lane(),
        run.id(),
        _ -> question.encode(),
        replies -> done.accept(replies.map(all -> all.stream().map(PendingRows::read).toList())));
  }

  private void start(Kind kind, Lane lane, long program, Consumer<Optional<Collection<In>>> done) {
    start(kind, lane, program, _ -> new byte[0], done);
  }

  private void start(
      Kind kind,
      Lane lane,
      long program,
      IntFunction<byte[]> details,
      Consumer<Optional<Collection<In>>> done) {
    long name = host.random().nextLong();
    open.put(
        name, new Inquiry(kind, lane, program, details, new TreeMap<>(), new HashSet<>(), done));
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
    List<List<String>> shards = shardsOf(inquiry);
    for (int shard = 0; shard < shards.size(); shard++) {
      byte[] question =
          question(name, shard, inquiry.kind, inquiry.lane, inquiry.program)
              .raw(inquiry.details.apply(shard))
              .toBytes();
      if (!inquiry.byShard.containsKey(shard)) {
        shards.get(shard).forEach(node -> host.network().send(node, Topic.WAITING, question));
      }
    }
    inquiry.atWork.clear();
    host.clock().after(RETRY_MILLIS, () -> ask(name, inquiry.atWork.isEmpty() ? tries - 1 : tries));
  }

  private List<List<String>> shardsOf(Inquiry inquiry) {
    return catalog.current().shardsOf(inquiry.lane.generation());
  }

  private void receive(String from, byte[] body) {
    var in = new In(body);
    long name = in.fixed();
    int shard = in.index();
    if (in.flag()) {
      Kind kind = in.constant(Kind.values());
      var place = new LaneShard(Lane.read(in), shard);
      long program = in.natural();
      Consumer<byte[]> reply =
          said ->
              host.network()
                  .send(
                      from,
                      Topic.WAITING,
                      new Out().fixed(name).natural(shard).flag(false).followedBy(said, 0));
      Consumer<byte[]> later = said -> host.clock().after(0, () -> reply.accept(said));
      twins.ask(place, twin -> answer(twin, name, kind, program, in, later), reply);
    } else if (open.get(name) instanceof Inquiry inquiry && !inquiry.byShard.containsKey(shard)) {
      if (inquiry.kind == Kind.PREVIEW && !in.hasMore()) {
        inquiry.atWork.add(shard);
        return;
      }
      inquiry.byShard.put(shard, in);
      if (inquiry.byShard.size() == shardsOf(inquiry).size()) {
        open.remove(name);
        inquiry.done.accept(Optional.of(inquiry.byShard.values()));
      }
    }
  }

  private static Optional<byte[]> answer(
      Twin twin, long name, Kind kind, long program, In details, Consumer<byte[]> later) {
    return switch (kind) {
      case PREVIEW ->
          twin.preview(
                  name,
                  program,
                  Preview.Question.read(details),
                  made -> later.accept(made.encode()))
              ? Optional.of(AT_WORK)
              : Optional.empty();
      case WAITING -> twin.waiting(program).map(Inquiries::encode);
      case METERS ->
          twin.readings().isBehind(program, details.signed())
              ? Optional.empty()
              : twin.readings().meters(program).map(Meters::encode);
      case PENDING_ROWS ->
          twin.readings()
              .pendingRows(program, PendingRows.Question.read(details))
              .map(PendingRows::encode);
      case STOP -> {
        twin.suspend(program, details.text());
        yield Optional.empty();
      }
      case CLOSES -> {
        twin.showCloses();
        yield Optional.of(new byte[0]);
      }
    };
  }

  private static byte[] encode(List<Tally.Waiting> waiting) {
    return new Out()
        .list(
            waiting,
            (w, out) -> out.text(w.depot()).text(w.stream()).signed(w.through()).signed(w.needed()))
        .toBytes();
  }

  private static List<Tally.Waiting> merge(Collection<In> shards) {
    var merged = new HashMap<List<String>, Tally.Waiting>();
    shards.stream()
        .flatMap(
            in ->
                in
                    .list(_ -> new Tally.Waiting(in.text(), in.text(), in.signed(), in.signed()))
                    .stream())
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
