package dev.tallymark.tally;

import dev.tallymark.node.Health;
import dev.tallymark.node.Host;
import dev.tallymark.node.Kennel;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.link.Route;
import dev.tallymark.node.link.Suspended;
import dev.tallymark.seal.In;
import dev.tallymark.seal.flow.Forward;
import dev.tallymark.seal.flow.Reply;
import dev.tallymark.tally.answers.Answers;
import dev.tallymark.tally.copy.Note;
import dev.tallymark.tally.exchange.Trail;
import dev.tallymark.tally.twin.Twin;
import dev.tallymark.tally.view.Lookout;
import dev.tallymark.tally.view.SiteReports;
import dev.tallymark.tally.view.SiteTrouble;
import dev.tallymark.tally.view.TwinView;
import dev.tallymark.tally.view.View;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A tally node: the twins that the catalog places on it, and a copy of all answers. */
public final class TallyNode implements Tally {
  private final Host host;

  private final Catalog catalog;
  private final Plans plans;
  private final List<ShardThread> shards;
  private final Answers answers;
  private final Inquiries inquiries;
  private final AnswerMender mender;
  private final SiteReports sites;
  private final Lookout lookout;

  /** The version of the catalog that it must catch up with, once the catalog has been asked. */
  private OptionalLong versionAtStart = OptionalLong.empty();

  public TallyNode(Host host, Genesis genesis, Catalog catalog) {
    this(host, genesis, catalog, Runtime.getRuntime().maxMemory());
  }

  public TallyNode(Host host, Genesis genesis, Catalog catalog, long heapBytes) {
    this.host = host;
    this.catalog = catalog;

    plans = new Plans(host, genesis);
    plans.hasten(catalog.current());
    var kennel = new Kennel(genesis.quotas(), heapBytes, host.disk().scratch(), host.watchdog());
    answers = new Answers(host, genesis, catalog.current(), this::planOf, this::suspendHere);
    shards =
        IntStream.range(0, genesis.fleet().shards().size())
            .mapToObj(
                shard ->
                    new ShardThread(
                        host,
                        shard,
                        genesis,
                        this::planOf,
                        kennel,
                        change -> catalog.propose(change, _ -> {})))
            .toList();
    inquiries = new Inquiries(host, catalog, this::askTwin);
    mender = new AnswerMender(host, catalog, answers);
    sites = new SiteReports(host, catalog);
    lookout = new Lookout(host, catalog, sites, new Here());
    new Understudy(host, catalog, answers);
    shards.forEach(shard -> shard.follow(catalog.current()));
    catalog.watch(this::follow);
    catalog.refresh(_ -> versionAtStart = OptionalLong.of(catalog.current().version()));
    host.network().listen(Topic.FLOW, this::receiveForward);
    host.network().listen(Topic.FLOW_REPLY, this::receiveReply);
    host.network().listen(Topic.SAVED, this::receiveSaved);
    host.network().listen(Topic.COPY, this::receiveNote);
  }

  @Override
  public Subscription subscribe(Deployment program, Optional<String> cursor, Runnable wake) {
    return answers.subscribe(program, cursor, wake);
  }

  @Override
  public void waiting(Deployment program, Consumer<Optional<List<Waiting>>> done) {
    inquiries.waiting(program.id(), done);
  }

  @Override
  public void usage(Deployment program, Consumer<Usage> done) {
    long id = program.id();
    inquiries.meters(
        id, meters -> done.accept(new Usage(answers.count(id), answers.stops(id), meters)));
  }

  @Override
  public Evidence evidence(String seal) {
    Evidence evidence = answers.evidence(seal);
    if (evidence instanceof NotHereYet) {
      inquiries.closes();
    }
    return evidence;
  }

  @Override
  public Optional<String> suspended(Deployment program) {
    return answers.suspended(program.id());
  }

  @Override
  public void look(Consumer<View> done) {
    lookout.look(done);
  }

  @Override
  public List<SiteTrouble> troubles() {
    return sites.troubles();
  }

  @Override
  public boolean isWhole() {
    List<List<String>> twins = catalog.current().shards();
    return answers.areWhole()
        && IntStream.range(0, shards.size())
            .allMatch(
                shard -> !twins.get(shard).contains(host.name()) || shards.get(shard).isGood());
  }

  @Override
  public Health health() {
    if (versionAtStart.isEmpty()) {
      return new Health.NotServing("asking the catalog what has changed");
    }
    OptionalInt behind = answers.shardBehind(versionAtStart.getAsLong());
    return behind.isPresent()
        ? new Health.NotServing(
            mender
                .lender()
                .map(node -> "copying answers from " + node)
                .orElse("catching up with shard " + behind.getAsInt()))
        : new Health.Serving();
  }

  private void follow(Fleet fleet) {

    answers.follow(fleet);
    plans.follow(fleet, compiled -> shards.forEach(shard -> shard.follow(compiled)));
  }

  private void suspendHere(Suspended one) {
    shards.forEach(shard -> shard.hand(twin -> twin.suspend(one.program(), one.reason())));
  }

  private void askTwin(
      int shard, Function<Twin, Optional<byte[]>> question, Consumer<byte[]> reply) {
    In.among(shards, shard)
        .hand(
            twin ->
                question
                    .apply(twin)
                    .ifPresent(said -> host.clock().after(0, () -> reply.accept(said))));
  }

  private Planned planOf(Deployment program) {
    return plans.of(program);
  }

  private void receiveForward(String from, byte[] body) {
    var in = new In(body);
    Route route = Route.read(in);
    if (route.to() == Route.ANSWERS) {
      answers.receive(route.from(), from, Forward.read(in));
    } else {
      In.among(shards, route.to()).hand(twin -> twin.receive(route.from(), from, Forward.read(in)));
    }
  }

  private void receiveSaved(String from, byte[] body) {
    var in = new In(body);
    Route route = Route.read(in);
    In.among(shards, route.from()).hand(twin -> twin.saved(route.to(), from, Trail.read(in)));
  }

  private void receiveNote(String from, byte[] body) {
    var in = new In(body);
    int part = (int) in.signed();
    if (part == Route.ANSWERS) {
      mender.receive(from, Note.read(in));
    } else {
      In.among(shards, part).handBerth(berth -> berth.receive(from, Note.read(in)));
    }
  }

  private void receiveReply(String from, byte[] body) {
    var in = new In(body);
    Route route = Route.read(in);
    In.among(shards, route.from()).hand(twin -> twin.receive(route.to(), from, Reply.read(in)));
  }

  private final class Here implements Lookout.Here {
    @Override
    public Health health() {
      return TallyNode.this.health();
    }

    @Override
    public void twin(int shard, Consumer<TwinView> reply) {
      shards
          .get(shard)
          .hand(
              twin -> {
                TwinView view = twin.readings().view();
                host.clock().after(0, () -> reply.accept(view));
              });
    }

    @Override
    public View.Output output(long program) {
      return new View.Output(
          answers.count(program), answers.progress(program), answers.suspended(program));
    }
  }
}
