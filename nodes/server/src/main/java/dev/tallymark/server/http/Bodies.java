package dev.tallymark.server.http;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Grant;
import dev.tallymark.server.Budget;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Reads requests' bodies, within a limit for each and a budget for all that are under way. */
public final class Bodies {
  /** A tree can be thirty times its text, so a limit on bytes alone would not protect the heap. */
  private static final JsonMapper BOUNDED_JSON =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxTokenCount(500_000).build())
                  .build())
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();

  private static final int STALL_MILLIS = 30_000;

  // What a request costs even with no body, so that their number is bounded too.
  private static final int REQUEST_BYTES = 2 << 10;

  /** A body must bring this much in each period, so that nobody holds memory by trickling. */
  private static final int LEAST_BYTES_PER_PERIOD = 16 << 10;

  /** An analyst may hold one part in so many of the budget, which leaves room for the others. */
  private static final int ANALYST_SHARES = 4;

  private static final int HEAP_BYTES_PER_NODE = 128;

  private final Budget budget;
  private final Map<String, Long> heldByAnalyst = new HashMap<>();

  public Bodies(Budget budget) {
    this.budget = budget;
  }

  /** For a small body that is one JSON object. */
  public void object(Exchange exchange, int limit, Consumer<JsonNode> then) {
    whole(
        exchange,
        limit,
        bytes -> {
          JsonNode object = parseObject(bytes);
          // A handler may keep the tree while it waits, and that can be thirty times its text.
          long tree = HEAP_BYTES_PER_NODE * nodesOf(object);
          requireRoom(exchange, tree);
          take(exchange, tree);
          exchange.whenFinished(() -> take(exchange, -tree));
          then.accept(object);
        });
  }

  private static long nodesOf(JsonNode node) {
    long nodes = 1;
    for (JsonNode child : node) {
      nodes += nodesOf(child);
    }
    return nodes;
  }

  void whole(Exchange exchange, int limit, Consumer<byte[]> then) {
    var body = new BodyPieces();
    stream(
        exchange,
        limit,
        piece -> body.add(piece, 0, piece.length),
        () -> then.accept(body.takeJoined()));
  }

  /** Hands on each piece as it comes. The bytes count until the exchange is finished. */
  void stream(Exchange exchange, int usualLimit, Consumer<byte[]> piece, Runnable end) {
    // On a very small heap the largest bodies would never fit, and 429 would say to try again.
    int limit = (int) Math.min(usualLimit, budget.limit() - REQUEST_BYTES);
    if (!exchange.header("Content-Encoding").orElse("identity").equalsIgnoreCase("identity")) {
      throw new Problem(415, "Send the body as it is, with no Content-Encoding.");
    }
    long declared =
        exchange.header("Content-Length").map(String::strip).map(Long::parseLong).orElse(0L);
    if (declared > limit) {
      throw tooLarge(limit);
    }
    requireRoom(exchange, REQUEST_BYTES + declared);
    new Upload(exchange, limit, piece, end).start();
  }

  private void requireRoom(Exchange exchange, long bytes) {
    long own =
        analyst(exchange).map(name -> heldByAnalyst.getOrDefault(name, 0L) + bytes).orElse(0L);
    if (!budget.hasRoomFor(bytes) || own > budget.limit() / ANALYST_SHARES) {
      throw Problem.overloaded();
    }
  }

  /** Negative bytes are given back. */
  private void take(Exchange exchange, long bytes) {
    budget.take(bytes);
    analyst(exchange)
        .ifPresent(
            name ->
                heldByAnalyst.merge(
                    name, bytes, (was, more) -> was + more == 0 ? null : was + more));
  }

  private static Optional<String> analyst(Exchange exchange) {
    return exchange
        .caller()
        .filter(_ -> exchange.bearer().grant() instanceof Grant.Analyst)
        .map(Change.Caller::name);
  }

  static JsonNode parseObject(byte[] bytes) {
    try {
      if (BOUNDED_JSON.readTree(bytes) instanceof ObjectNode object) {
        return object;
      }
    } catch (StreamConstraintsException _) {
      throw new Problem(400, "The body's JSON is too large or too deep.");
    } catch (JacksonException _) {
      // The same advice serves.
    }
    throw new Problem(400, "The body must be one JSON object, with no member named twice.");
  }

  private static Problem tooLarge(int limit) {
    return new Problem(
        413,
        "The body is over the limit of "
            + limit
            + " bytes. Nothing was stored. Send less at a time.");
  }

  // The budget is taken as bytes arrive, so a client that stalls holds only what it has sent.
  private final class Upload {
    private final Exchange exchange;
    private final int limit;
    private Consumer<byte[]> piece;
    private Runnable end;
    private long received;
    private long receivedAtLastLook;

    Upload(Exchange exchange, int limit, Consumer<byte[]> piece, Runnable end) {
      this.exchange = exchange;
      this.limit = limit;
      this.piece = piece;
      this.end = end;
    }

    void start() {
      HttpServerRequest request = exchange.request();
      take(exchange, REQUEST_BYTES);
      exchange.whenFinished(
          () -> {
            take(exchange, -(REQUEST_BYTES + received));
            // Lets go of what was gathered, while the rest is drained or the connection is idle.
            piece = _ -> {};
            end = () -> {};
          });
      exchange.every(STALL_MILLIS, this::look);
      request.handler(chunk -> exchange.step(() -> arrived(chunk)));
      request.endHandler(_ -> exchange.step(this::ended));
      request.exceptionHandler(_ -> exchange.refuse(new Problem(400, "The body broke off.")));
      exchange.inviteBody();
    }

    private void arrived(Buffer chunk) {
      if (received + chunk.length() > limit) {
        throw tooLarge(limit);
      }
      requireRoom(exchange, chunk.length());
      take(exchange, chunk.length());
      received += chunk.length();
      piece.accept(chunk.getBytes());
    }

    private void ended() {
      exchange.requireAccess();
      end.run();
    }

    private void look() {
      if (received - receivedAtLastLook < LEAST_BYTES_PER_PERIOD && !exchange.request().isEnded()) {
        throw new Problem(408, "The body came too slowly. Nothing was stored. Send it again.");
      }
      receivedAtLastLook = received;
    }
  }
}
