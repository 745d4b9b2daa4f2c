package dev.tallymark.oracle;

import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.rewrite.BlindedColumns;
import dev.tallymark.analyzer.waits.OpenRows;
import dev.tallymark.analyzer.waits.PlanWaits;
import dev.tallymark.analyzer.waits.WaitingStep;
import dev.tallymark.engine.Constants;
import dev.tallymark.engine.JoinedRows;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.Values;
import dev.tallymark.engine.token.Blinder;
import dev.tallymark.engine.token.Token;
import dev.tallymark.engine.token.TokenCipher;
import dev.tallymark.language.core.Term;
import dev.tallymark.oracle.random.RandomCases;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An engine for each depot, and for each later stage on each shard, perhaps on twins. A stage takes
 * tuples from both twins of a shard, and the cut of whichever sealed last, so its cuts can fall.
 */
final class Fleet implements Runner {
  private final Case subject;
  private final Plan plan;
  private final int shards;
  private final RandomGenerator random;
  private final Consumer<Answer> answers;
  private final Roster roster;
  private final int streams;
  private final int pace;
  private final TokenCipher cipher = new TokenCipher(new byte[TokenCipher.KEY_BYTES]);
  private final Blinder blinder = new Blinder(Optional.of(cipher));
  private final int[][] blindedColumns;
  private final List<Node> nodes = new ArrayList<>();
  private final List<Wire> wires = new ArrayList<>();

  Fleet(Case subject, Plan plan, int shards, RandomGenerator random, Consumer<Answer> answers) {
    this.subject = subject;
    this.plan =
        plan.with(
            Stream.concat(
                    Stream.of(blinder.reveal(plan.stages().getFirst())),
                    plan.stages().stream().skip(1))
                .toList());
    this.shards = shards;
    this.random = random;
    this.answers = answers;
    roster = new Roster(subject.depots());
    blindedColumns = Blinder.columnsOf(plan.stages().getFirst());
    streams = plan.schema().streams().size();
    int twins = 1 + random.nextInt(2);
    for (int depot = 0; depot < roster.size(); depot++) {
      nodes.add(new Node(0, depot));
    }
    for (int stage = 1; stage < plan.stages().size(); stage++) {
      for (int copy = 0; copy < shards * twins; copy++) {
        nodes.add(new Node(stage, copy % shards));
      }
    }
    for (Node from : nodes) {
      nodes.stream()
          .filter(to -> to.stage > from.stage || (findsLinks(from.stage) && to.fetchesLinks()))
          .forEach(to -> connect(from, to));
    }
    pace = 1 + random.nextInt(2 * wires.size() + 1);
  }

  private boolean findsLinks(int stage) {
    return plan.linkStage().equals(OptionalInt.of(stage));
  }

  /** Delivers the depots' links, and then requests and their answers until none is left. */
  private void fetchLinks() {
    for (boolean moved = true; moved; ) {
      moved = false;
      for (Node node : nodes) {
        if (node.fetchesLinks() || findsLinks(node.stage)) {
          node.pump.drain();
        }
        for (var link : node.out.entrySet()) {
          while ((findsLinks(node.stage) || findsLinks(link.getKey().stage))
              && !link.getValue().isIdle()) {
            link.getValue().step(random);
            moved = true;
          }
        }
      }
    }
  }

  private void connect(Node from, Node to) {
    var wire =
        new Wire(
            message -> to.pump.engine().receive(message.relation(), message.tuple()),
            cut -> to.sealed(from, cut));
    from.out.put(to, wire);
    wires.add(wire);
  }

  @Override
  public void take(Event event) {
    Node depot = nodes.get(roster.indexOf(event.depot()));
    int stream = plan.schema().streamNumber(event.stream());
    if (plan.stages().getFirst().stateless() && random.nextInt(10) == 0) {
      depot.pump.drain();
      depot.sealFinished();
      depot.pump.startAfresh();
    }
    switch (event) {
      case Fact fact -> depot.pump.engine().fact(stream, Values.encode(fact.values()));
      case Event.Close close -> {
        depot.closes = depot.closes.after(stream, close.depot(), close.through());
        depot.pump.engine().advance(depot.closes);
      }
    }
    for (int steps = random.nextInt(pace + 1); steps > 0 && !wires.isEmpty(); steps--) {
      wires.get(random.nextInt(wires.size())).step(random);
      Node node = nodes.get(random.nextInt(nodes.size()));
      node.takeHeldCut();
      node.pump.sip();
      node.sealFinished();
    }
  }

  @Override
  public void announce() {
    nodes.subList(0, roster.size()).forEach(depot -> depot.pump.engine().advance(depot.closes));
  }

  @Override
  public void settle() {
    if (random.nextInt(8) == 0) {
      wires.forEach(Wire::repeatAll);
    }
    // Senders come before their receivers, but for links, so one pass is enough.
    for (Node node : nodes) {
      node.takeHeldCut();
      node.pump.drain();
      node.sealFinished();
      for (Wire wire : node.out.values()) {
        while (!wire.isIdle()) {
          wire.step(random);
        }
      }
    }
  }

  /** Once it has settled: the candidates of the shards that rest on facts before a clock. */
  List<OpenRows> openRows(long first) {
    List<WaitingStep> steps = WaitingStep.in(plan);
    var open = new ArrayList<OpenRows>();
    for (WaitingStep waiting : steps) {
      var rows = new ArrayList<OpenRows.Row>();
      List<Term> columns = waiting.step().candidate().arguments();
      nodes.stream()
          .filter(node -> node.stage > 0 && node.stage == waiting.stage())
          .forEach(
              node ->
                  node.pump
                      .engine()
                      .showPending(
                          waiting.step(),
                          waiting.clockColumn(),
                          waiting.oldBefore(first),
                          (values, due) ->
                              rows.add(new OpenRows.Row(Constants.of(values, columns), due))));
      open.add(new OpenRows(plan, steps.indexOf(waiting), rows));
    }
    return open;
  }

  boolean holdsRowsBefore(long first, PlanWaits.JoinedTable table) {
    return nodes.stream()
        .filter(node -> node.stage == table.stage())
        .anyMatch(node -> JoinedRows.latestTime(node.pump.engine(), table, first) != Time.NEVER);
  }

  private Tuple disclosed(Tuple answer, int output) {
    var values = new ArrayList<>(Values.decode(answer.values()));
    for (int column : plan.tokenColumns(output)) {
      if (values.get(column) instanceof Token token) {
        values.set(column, cipher.reveal(token).orElseThrow());
      }
    }
    return new Tuple(Values.encode(values), answer.stamp(), answer.need());
  }

  private final class Node {
    final int stage;

    /** Which depot, or which shard. */
    final int place;

    final Pump pump;
    final Map<Node, Wire> out = new LinkedHashMap<>();
    final Map<List<Integer>, Cut> heard = new LinkedHashMap<>();
    Cut closes;
    Optional<Cut> announced = Optional.empty();

    /** It waits for the links. */
    Optional<Cut> held = Optional.empty();

    Node(int stage, int place) {
      this.stage = stage;
      this.place = place;
      var own = stage == 0 ? new Roster(List.of(roster.names().get(place))) : roster;
      closes = Cut.level(own, streams, Time.NEVER);
      pump = new Pump(subject, plan, stage, random, this::send);
    }

    void send(int number, Tuple derived) {
      Tuple tuple = stage == 0 ? blinder.blind(derived, blindedColumns[number]) : derived;
      List<Object> values = Values.decode(tuple.values());
      if (values.stream().anyMatch(value -> value.toString().contains(RandomCases.PRIVATE))) {
        throw new Violation(Violation.Promise.PRIVATE, "stage " + stage + " sent " + values);
      }
      if (BlindedColumns.anyIn(plan.schema())
          && values.stream().anyMatch(value -> value.toString().contains(RandomCases.BLINDED))) {
        throw new Violation(Violation.Promise.PRIVATE, "stage " + stage + " sent " + values);
      }
      switch (plan.stages().get(stage).sends().get(number)) {
        case Send.Answer(_, int output) ->
            answers.accept(Answer.of(plan.outputs().get(output), disclosed(tuple, output)));
        case Send.Broadcast(String relation, int to) -> send(relation, tuple, n -> n.stage == to);
        case Send.ByKey byKey -> {
          int shard = Values.shardOf(tuple.values(), byKey, shards);
          Tuple sent = findsLinks(byKey.stage()) && stage > 0 ? tuple.withoutOrigin() : tuple;
          send(byKey.relation(), sent, n -> n.stage == byKey.stage() && n.place == shard);
        }
      }
    }

    void send(String relation, Tuple tuple, Predicate<Node> isReceiver) {
      out.forEach(
          (node, wire) -> {
            if (isReceiver.test(node)) {
              wire.send(relation, tuple);
            }
          });
    }

    void sealFinished() {
      Optional<Cut> finished = pump.engine().finished();
      if (finished.isPresent() && !finished.equals(announced)) {
        announced = finished;
        if (!findsLinks(stage)) {
          out.values().forEach(wire -> wire.seal(finished.get()));
        }
      }
    }

    boolean fetchesLinks() {
      return plan.fetchingStages().contains(stage);
    }

    void takeHeldCut() {
      if (held.orElse(null) instanceof Cut cut) {
        held = Optional.empty();
        fetchLinks();
        pump.advance(cut);
      }
    }

    void sealed(Node from, Cut cut) {
      heard.put(List.of(from.stage, from.place), cut);
      if (heard.size() < roster.size() + (stage - 1) * shards) {
        return;
      }
      List<Cut> depots =
          IntStream.range(0, roster.size()).mapToObj(d -> heard.get(List.of(0, d))).toList();
      long horizon = depots.stream().mapToLong(Cut::horizon).max().orElseThrow();
      var meet = new Cut(roster, streams, horizon, (s, d) -> depots.get(d).through(s));
      for (var sender : heard.entrySet()) {
        meet = sender.getKey().getFirst() == 0 ? meet : meet.meet(sender.getValue());
      }
      if (fetchesLinks()) {
        held = Optional.of(meet);
      } else {
        pump.advance(meet);
      }
    }
  }
}
