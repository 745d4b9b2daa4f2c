package dev.tallymark.tally;

import dev.tallymark.node.Health;
import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.link.Route;
import dev.tallymark.seal.In;
import dev.tallymark.seal.flow.Forward;
import dev.tallymark.seal.flow.Reply;
import dev.tallymark.tally.answers.Answers;
import dev.tallymark.tally.twin.Twin;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A tally node: the twins that the catalog places on it, and a copy of all answers. */
public final class TallyNode implements Tally {
  private final Host host;
  private final Genesis genesis;
  private final Map<Long, Planned> plans = new HashMap<>();
  private final Map<Integer, Twin> twins = new TreeMap<>();
  private final Answers answers;
  private final Inquiries inquiries;

  /** The version of the catalog that it must catch up with, once the catalog has been asked. */
  private OptionalLong versionAtStart = OptionalLong.empty();

  public TallyNode(Host host, Genesis genesis, Catalog catalog) {
    this.host = host;
    this.genesis = genesis;
    answers = new Answers(host, genesis, catalog.current(), this::planOf);
    inquiries =
        new Inquiries(
            host,
            catalog,
            (shard, program) ->
                Optional.ofNullable(twins.get(shard)).flatMap(twin -> twin.waiting(program)));
    new Understudy(host, catalog, answers);
    placeTwins(catalog.current());
    catalog.watch(this::follow);
    catalog.refresh(_ -> versionAtStart = OptionalLong.of(catalog.current().version()));
    host.network().listen(Topic.FLOW, this::receiveForward);
    host.network().listen(Topic.FLOW_REPLY, this::receiveReply);
  }

  @Override
  public Subscription subscribe(Deployment program, Optional<String> cursor, Runnable wake) {
    return answers.subscribe(program, cursor, wake);
  }

  @Override
  public void waiting(Deployment program, Consumer<Optional<List<Waiting>>> done) {
    inquiries.start(program.id(), done);
  }

  @Override
  public Evidence evidence(String seal) {
    return answers.evidence(seal);
  }

  @Override
  public Optional<String> suspended(Deployment program) {
    return answers.suspended(program.id());
  }

  @Override
  public Health health() {
    if (versionAtStart.isEmpty()) {
      return new Health.NotServing("asking the catalog what has changed");
    }
    OptionalInt behind = answers.shardBehind(versionAtStart.getAsLong());
    return behind.isPresent()
        ? new Health.NotServing("catching up with shard " + behind.getAsInt())
        : new Health.Serving();
  }

  private void follow(Fleet fleet) {
    plans.keySet().removeIf(fleet::hasRemoved);
    answers.follow(fleet);
    placeTwins(fleet);
  }

  private void placeTwins(Fleet fleet) {
    for (int shard = 0; shard < fleet.shards().size(); shard++) {
      if (!fleet.shards().get(shard).contains(host.name())) {
        Optional.ofNullable(twins.remove(shard)).ifPresent(Twin::stop);
        Twin.erase(host.disk(), shard);
      } else if (twins.get(shard) instanceof Twin twin) {
        twin.follow(fleet);
      } else {
        twins.put(shard, new Twin(host, shard, genesis, fleet, this::planOf));
      }
    }
  }

  private Planned planOf(Deployment program) {
    return plans.computeIfAbsent(program.id(), _ -> Planned.of(program, genesis));
  }

  private void receiveForward(String from, byte[] body) {
    var in = new In(body);
    Route route = Route.read(in);
    if (route.to() == Route.ANSWERS) {
      answers.receive(route.from(), from, Forward.read(in));
    } else if (twins.get(route.to()) instanceof Twin twin) {
      twin.receive(route.from(), from, Forward.read(in));
    }
  }

  private void receiveReply(String from, byte[] body) {
    var in = new In(body);
    Route route = Route.read(in);
    if (twins.get(route.from()) instanceof Twin twin) {
      twin.receive(route.to(), from, Reply.read(in));
    }
  }
}
