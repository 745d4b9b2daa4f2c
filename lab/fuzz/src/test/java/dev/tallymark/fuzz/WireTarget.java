package dev.tallymark.fuzz;

import dev.tallymark.analyzer.plan.PlanCodec;
import dev.tallymark.catalog.CatalogDecoders;
import dev.tallymark.depot.DepotDecoders;
import dev.tallymark.depot.pair.PairDecoder;
import dev.tallymark.engine.Values;
import dev.tallymark.node.Envelope;
import dev.tallymark.node.Topic;
import dev.tallymark.node.ledger.LedgerMessage;
import dev.tallymark.node.line.LineEnd;
import dev.tallymark.node.link.Amendment;
import dev.tallymark.node.link.DepotClaim;
import dev.tallymark.node.link.DisclosureReplies;
import dev.tallymark.node.link.DisclosureRequests;
import dev.tallymark.node.link.HeardPoints;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.Order;
import dev.tallymark.node.link.Pace;
import dev.tallymark.node.link.Route;
import dev.tallymark.node.link.Saved;
import dev.tallymark.node.link.SeenPoints;
import dev.tallymark.node.link.Squeeze;
import dev.tallymark.node.lookup.LookupReply;
import dev.tallymark.node.lookup.LookupRound;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.flow.Forward;
import dev.tallymark.seal.flow.Reply;
import dev.tallymark.server.wire.FrameDecoder;
import dev.tallymark.tally.TallyDecoders;
import dev.tallymark.tally.copy.Holdings;
import dev.tallymark.tally.exchange.ExchangeDecoders;
import dev.tallymark.tally.exchange.Finished;
import dev.tallymark.tally.exchange.Report;
import dev.tallymark.tally.exchange.StatedCuts;
import dev.tallymark.tally.exchange.Trails;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * All that one node reads from another. The first byte of an input says what the rest is: bytes on
 * a socket, the body of a topic's message, or something that such bodies carry. The only refusal
 * allowed is {@link In.Malformed}, which a node drops.
 */
public final class WireTarget {
  /** Room for topics to come, so that the inputs in found.txt keep their meaning. */
  private static final int TOPICS = 16;

  private static final Roster FOUNDERS = new Roster(Stage.GENESIS.fleet().sites().keySet());
  private static final List<Consumer<byte[]>> READERS = readers();
  private static final int INPUTS_A_STAGE = 5_000;

  private static Stage stage = new Stage();
  private static long inputs;

  private WireTarget() {}

  public static void fuzzerTestOneInput(byte[] input) {
    if (++inputs % INPUTS_A_STAGE == 0) {
      stage = new Stage();
    }
    if (input.length > 0) {
      Consumer<byte[]> reader = READERS.get((input[0] & 63) % READERS.size());
      Bounded.run(() -> refusing(() -> reader.accept(Arrays.copyOfRange(input, 1, input.length))));
    }
  }

  /** Real messages of every length that there is, to start from. */
  static List<byte[]> seeds() {
    var seeds = new TreeMap<String, byte[]>();
    for (Envelope message : Stage.traffic()) {
      String kind = message.topic() + " " + message.body().length;
      seeds.putIfAbsent(
          kind, new Out().octet(message.topic().ordinal()).raw(message.body()).toBytes());
      seeds.putIfAbsent(
          message.topic().name(), new Out().octet(TOPICS).raw(framed(message)).toBytes());
    }
    seeds.put("plan", new Out().octet(READERS.size() - 1).raw(Stage.encodedPlan()).toBytes());
    return List.copyOf(seeds.values());
  }

  private static List<Consumer<byte[]>> readers() {
    var readers = new ArrayList<Consumer<byte[]>>();
    // With a checksum that is valid, which no mutation would find.
    for (int i = 0; i < TOPICS; i++) {
      Topic topic = Topic.values()[i % Topic.values().length];
      readers.add(body -> socket(framed(new Envelope("t1", "t0", topic, body))));
    }
    readers.add(WireTarget::socket);
    readers.add(WireTarget::envelope);
    readers.add(WireTarget::items);
    readers.add(DepotClaim::decode);
    readers.add(Order::decode);
    readers.add(Pace::decode);
    readers.add(Saved::decode);
    readers.add(Holdings::decode);
    readers.add(bytes -> Finished.read(new In(bytes), new StatedCuts(FOUNDERS), Finished.NOTHING));
    readers.add(bytes -> Report.read(new In(bytes), Report.NOTHING));
    readers.add(bytes -> Trails.read(new In(bytes)));
    readers.add(ExchangeDecoders::floor);
    readers.add(TallyDecoders::meters);
    readers.add(DepotDecoders::request);
    readers.add(DepotDecoders::response);
    readers.add(DisclosureRequests::decode);
    readers.add(DisclosureReplies::decode);
    readers.add(LedgerMessage::decode);
    for (Topic topic : List.of(Topic.values()).subList(TOPICS, Topic.values().length)) {
      readers.add(body -> socket(framed(new Envelope("t1", "t0", topic, body))));
    }
    readers.add(bytes -> PlanCodec.decode(bytes, Stage.GENESIS.schema()));
    readers.add(LookupRound::decode);
    readers.add(LookupReply::decode);
    readers.add(SeenPoints::decode);
    readers.add(
        body -> new LineEnd().receive(new Envelope("d000-a", "t0", Topic.LINE, body), _ -> {}));
    readers.add(HeardPoints::decode);
    return readers;
  }

  private static byte[] framed(Envelope message) {
    byte[] frame = message.encode();
    return ByteBuffer.allocate(Integer.BYTES + frame.length)
        .putInt(frame.length)
        .put(frame)
        .array();
  }

  private static void socket(byte[] bytes) {
    FrameDecoder.read(
        bytes,
        frame ->
            Envelope.decode(frame)
                .ifPresent(message -> refusing(() -> body(message.topic(), message.body()))));
  }

  private static void envelope(byte[] content) {
    var sum = new CRC32C();
    sum.update(content);
    Envelope.decode(
        ByteBuffer.allocate(content.length + Integer.BYTES)
            .put(content)
            .putInt((int) sum.getValue())
            .array());
  }

  private static void body(Topic topic, byte[] body) {
    // A tally node reads routes and its smaller messages as it acts on them, so a real one gets
    // them.
    tell("t1", topic, body);
    var in = new In(body);
    switch (topic) {
      case PAIR -> PairDecoder.read(body);
      case RAFT -> CatalogDecoders.raft(in);
      case CATALOG -> CatalogDecoders.catalog(body, Stage.GENESIS.fleet());
      case FLOW -> {
        tell("d000-a", topic, body);
        forward(Route.read(in), Forward.read(in));
      }
      case FLOW_REPLY -> {
        Route.read(in);
        reply(Reply.read(in));
      }
      default -> {}
    }
  }

  private static void tell(String from, Topic topic, byte[] body) {
    refusing(() -> stage.tell(new Envelope(from, "t0", topic, body)));
  }

  private static void forward(Route route, Forward message) {
    if (route.from() == Route.DEPOT && message instanceof Forward.Data data) {
      items(Squeeze.unpack(data.body()));
    } else if (route.from() == Route.DEPOT && message instanceof Forward.Seal seal) {
      DepotClaim.decode(seal.claim());
    }
  }

  private static void reply(Reply message) {
    switch (message) {
      case Reply.Open open -> Order.decode(open.have());
      case Reply.Amend amend -> Amendment.decode(amend.change());
      case Reply.Busy _ -> {}
      case Reply.Ack ack -> Pace.decode(ack.terms());
      case Reply.Durable durable -> Saved.decode(durable.saved());
    }
  }

  private static void items(byte[] bytes) {
    for (Item item : Item.readAll(bytes)) {
      if (item instanceof Item.Derived derived) {
        Values.decode(derived.tuple().values());
      }
    }
  }

  private static void refusing(Runnable reader) {
    try {
      reader.run();
    } catch (In.Malformed _) {
      // That is the refusal.
    }
  }
}
