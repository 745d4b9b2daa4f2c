package dev.tallymark.node.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.engine.Values;
import dev.tallymark.node.Topic;
import dev.tallymark.seal.In;
import dev.tallymark.seal.flow.Forward;
import dev.tallymark.seal.flow.Reply;

/** Flows in words, for the fault proxy's tap. Every value in a message is shown. */
public final class LinkText {
  private LinkText() {}

  public static boolean isSeal(Topic topic, byte[] body) {
    if (topic != Topic.FLOW) {
      return false;
    }
    var in = new In(body);
    Route.read(in);
    return Forward.read(in) instanceof Forward.Seal;
  }

  public static String describe(Topic topic, byte[] body) {
    var in = new In(body);
    return switch (topic) {
      case FLOW -> describe(Route.read(in), Forward.read(in));
      case FLOW_REPLY -> Route.read(in) + " " + describe(Reply.read(in));
      default -> printable(body);
    };
  }

  private static String describe(Route route, Forward message) {
    return route
        + " "
        + switch (message) {
          case Forward.Data data ->
              "data "
                  + data.number()
                  + " "
                  + Item.readAll(
                          route.from() == Route.DEPOT ? Squeeze.unpack(data.body()) : data.body())
                      .stream()
                      .map(LinkText::describe)
                      .toList();
          case Forward.Seal seal ->
              "seal of "
                  + seal.count()
                  + " messages: "
                  + (route.from() == Route.DEPOT
                      ? describeClaim(seal.claim())
                      : printable(seal.claim()));
          default -> message;
        };
  }

  private static String describeClaim(byte[] claim) {
    try {
      return DepotClaim.decode(claim).toString();
    } catch (In.Malformed _) {
      // It leaves out lists that earlier seals have carried.
      return printable(claim);
    }
  }

  private static String describe(Reply reply) {
    return switch (reply) {
      case Reply.Open open -> "open " + printable(open.have());
      case Reply.Amend amend -> "amendment " + amend.number() + " " + printable(amend.change());
      default -> reply.toString();
    };
  }

  private static String describe(Item item) {
    return switch (item) {
      case Item.Derived derived ->
          "program " + derived.program() + " " + Values.decode(derived.tuple().values());
      case Item.Shared(long extract, var tuples) ->
          "extract %x %s"
              .formatted(
                  extract, tuples.stream().map(tuple -> Values.decode(tuple.values())).toList());
      case Item.Rows rows -> "arrangement " + rows.arrangement() + " " + Values.decode(rows.rows());
      default -> item.toString();
    };
  }

  private static String printable(byte[] bytes) {
    return new String(bytes, UTF_8).replaceAll("[\\p{Cc}\\uFFFD]+", ".");
  }
}
