package dev.tallymark.tally;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.fleet.StoredPlan;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Lets a node take the answers of a plan that it cannot run, as during an upgrade. An answer names
 * the send that it came from, so the node asks the others which output each send belongs to.
 * Without that, the answer would hold up all that follow it in its lane.
 */
final class BorrowedOutputs {
  private static final long RETRY_MILLIS = 1_000;

  private final Host host;

  /** The node's plans, by the ids of their programs. Other threads change it too. */
  private final Map<Long, Planned> plans;

  private final Alarm retry;
  private List<String> tallies = List.of();

  BorrowedOutputs(Host host, Map<Long, Planned> plans) {
    this.host = host;
    this.plans = plans;
    retry = new Alarm(host.clock(), () -> ask(tallies));
    host.network().listen(Topic.OUTPUTS, this::receive);
  }

  /** Asks these nodes, and asks again for as long as some plan's outputs are unknown. */
  void ask(List<String> nodes) {
    tallies = nodes;
    List<Long> wanted =
        plans.values().stream()
            .filter(planned -> !planned.knowsOutputs() && digestOf(planned).isPresent())
            .map(Planned::id)
            .sorted()
            .toList();
    if (!wanted.isEmpty()) {
      byte[] request = new Out().flag(false).list(wanted, (id, out) -> out.natural(id)).toBytes();
      nodes.stream()
          .filter(node -> !node.equals(host.name()))
          .forEach(node -> host.network().send(node, Topic.OUTPUTS, request));
      retry.within(RETRY_MILLIS);
    }
  }

  private void receive(String from, byte[] body) {
    var in = new In(body);
    if (!in.flag()) {
      in.list(In::natural).forEach(id -> lend(from, id));
      return;
    }
    long id = in.natural();
    Optional<Long> digest = Optional.of(in.fixed());
    List<List<Integer>> outputs = in.list(stage -> stage.list(send -> (int) send.signed()));
    plans.computeIfPresent(
        id, (_, planned) -> digestOf(planned).equals(digest) ? planned.knowing(outputs) : planned);
  }

  private void lend(String to, long id) {
    if (plans.get(id) instanceof Planned planned
        && planned.unusable().isEmpty()
        && digestOf(planned).isPresent()) {
      Out reply = new Out().flag(true).natural(id).fixed(digestOf(planned).get());
      reply.list(
          planned.outputsBySend(), (stage, out) -> out.list(stage, (one, o) -> o.signed(one)));
      host.network().send(to, Topic.OUTPUTS, reply.toBytes());
    }
  }

  private static Optional<Long> digestOf(Planned planned) {
    return planned.program().options().plan().map(StoredPlan::digest);
  }
}
