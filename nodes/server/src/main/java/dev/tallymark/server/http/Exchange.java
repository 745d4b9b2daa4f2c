package dev.tallymark.server.http;

import static java.util.Objects.requireNonNull;

import dev.tallymark.input.TimeRule;
import dev.tallymark.node.fleet.Bearer;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Resource;
import dev.tallymark.server.Json;
import dev.tallymark.server.wire.Loop;
import io.vertx.core.Future;
import io.vertx.core.MultiMap;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.RoutingContext;
import io.vertx.ext.web.handler.HttpException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** One request and its reply. Once it is finished, by either side, all further replies are void. */
public final class Exchange {
  private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);
  private static final int LINGER_MILLIS = 2_000;

  /** A stream that is forbidden must end within a second. */
  private static final int RECHECK_MILLIS = 500;

  private final RoutingContext context;
  private final Loop loop;
  private final ReplyMemory replyMemory;
  private final Supplier<TimeRule> usualTimeRule;
  private final List<Runnable> cleanups = new ArrayList<>();
  private boolean awaitsContinue;
  private boolean finished;
  private boolean midLine;
  private Identities.@Nullable Identity identity;
  private @Nullable ReadGuard reads;
  private @Nullable ConditionalCall conditional;
  private int holds;
  private long heldNanos;
  private @Nullable ObjectNode remarks;
  private @Nullable Rehearsal rehearsal;
  private @Nullable ObjectNode rehearsalsReply;

  private ReplyMemory.@Nullable Hold hold;
  private Future<?> lastPiece = Future.succeededFuture();
  private @Nullable Thread writer;

  Exchange(
      RoutingContext context,
      Loop loop,
      ReplyMemory replyMemory,
      Supplier<TimeRule> usualTimeRule) {
    this.usualTimeRule = usualTimeRule;
    this.replyMemory = replyMemory;
    this.context = context;
    this.loop = loop;
    awaitsContinue = "100-continue".equalsIgnoreCase(context.request().getHeader("Expect"));
    context.addEndHandler(_ -> finish());
  }

  Loop loop() {
    return loop;
  }

  HttpServerRequest request() {
    return context.request();
  }

  HttpServerResponse response() {
    return context.response();
  }

  /** The pattern that the path matched, however the path was spelled. */
  String route() {
    return context.currentRoute().getPath();
  }

  void admit(Identities.Identity known, ReadGuard guard) {
    reads = guard;
    identity = known;
    RequestGuard.admit(request().connection(), known.bearer().name());
  }

  /** Makes this a call on a resource of the catalog. */
  void concern(Resource resource, Supplier<Fleet> fleet) {
    var call = new ConditionalCall(this, resource, fleet);
    conditional = call;
    context.addHeadersEndHandler(
        _ -> {
          if (response().getStatusCode() / 100 == 2) {
            call.tagReply();
          }
        });
  }

  /** Only for one of the {@link ResourceRoutes}. */
  /** From here on, this call changes nothing. */
  void rehearse(Rehearsal supposed) {
    rehearsal = supposed;
  }

  Optional<Rehearsal> rehearsal() {
    return Optional.ofNullable(rehearsal);
  }

  void endRehearsalWith(ObjectNode reply) {
    rehearsalsReply = reply;
  }

  /** For a handler that has met no refusal. If this is true, the call has had its reply. */
  boolean endsAsRehearsal() {
    if (rehearsal != null) {
      reply(200, requireNonNull(rehearsalsReply));
    }
    return rehearsal != null;
  }

  ConditionalCall conditional() {
    return requireNonNull(conditional);
  }

  Optional<ConditionalCall> ifConditional() {
    return Optional.ofNullable(conditional);
  }

  /** Who is calling, once the gate has let them in. */
  Bearer bearer() {
    return requireNonNull(identity).bearer();
  }

  /** What the caller may read, once the gate has let them in. */
  ReadGuard reads() {
    return requireNonNull(reads);
  }

  /** Empty for a call that takes no token. */
  Optional<Change.Caller> caller() {
    return Optional.ofNullable(identity).map(Identities.Identity::asCaller);
  }

  /**
   * Throws if the caller's token has been revoked or has expired since the headers came, or if they
   * may no longer read what the call does. A body may take long to arrive and a stream long to end,
   * so this comes before each thing that a call does.
   */
  void requireAccess() {
    if (identity != null) {
      identity.requireValid();
      reads().checkAgain();
    }
  }

  /** Leaves the body unread until a question is answered, from any thread. */
  <T> void hold(Consumer<Consumer<T>> question, Consumer<T> then) {
    holds++;
    request().pause();
    long since = System.nanoTime();
    // The answer may come long after the connection has gone, and must not keep its buffers alive.
    var waiting =
        new AtomicReference<Consumer<T>>(
            answer -> loop.execute(() -> release(since, () -> then.accept(answer))));
    whenFinished(() -> waiting.set(_ -> {}));
    question.accept(answer -> requireNonNull(waiting.get()).accept(answer));
  }

  /** How long it has been held, in all. */
  long heldMillis() {
    return TimeUnit.NANOSECONDS.toMillis(heldNanos);
  }

  private void release(long since, Runnable step) {
    heldNanos += System.nanoTime() - since;
    step(step);
    if (--holds == 0) {
      request().resume();
    }
  }

  /** What the audit log should say of the call, beyond its path. */
  ObjectNode remarks() {
    if (remarks == null) {
      remarks = Json.object();
    }
    return remarks;
  }

  String path(String parameter) {
    return context.pathParam(parameter);
  }

  Optional<String> header(String name) {
    return Optional.ofNullable(request().getHeader(name));
  }

  Optional<String> query(String name) {
    List<String> values = queryParameters().getAll(name);
    if (values.size() > 1) {
      throw new Problem(400, "Give `" + name + "` only once.");
    }
    return values.stream().findFirst();
  }

  /** How the numbers that are times are read, in the query and in the body. */
  TimeRule timeRule() {
    return query(Times.UNIT)
        .map(
            unit ->
                TimeRule.named(unit)
                    .orElseThrow(
                        () -> new Problem(400, "`" + Times.UNIT + "` is " + TimeRule.NAMES + ".")))
        .orElseGet(usualTimeRule);
  }

  /** For a parameter that may be given several times. */
  List<String> queries(String name) {
    return queryParameters().getAll(name);
  }

  Set<String> queryNames() {
    return request().query() == null ? Set.of() : queryParameters().names();
  }

  /** The request's own parameters have those of the path among them. */
  private MultiMap queryParameters() {
    try {
      return context.queryParams();
    } catch (HttpException | IllegalArgumentException _) {
      throw new Problem(400, "The query is not properly percent-encoded.");
    }
  }

  /** Tells a client that has asked that its body is wanted. */
  void inviteBody() {
    if (awaitsContinue) {
      awaitsContinue = false;
      response().writeContinue();
    }
  }

  void whenFinished(Runnable cleanup) {
    if (finished) {
      cleanup.run();
    } else {
      cleanups.add(cleanup);
    }
  }

  /** Runs a step of the handler, unless the exchange is over. What it throws becomes the reply. */
  void step(Runnable step) {
    if (finished) {
      return;
    }
    try {
      step.run();
    } catch (Problem problem) {
      refuse(conditional == null ? problem : conditional.explain(problem));
    } catch (RuntimeException bug) {
      LOG.error("{} {} failed", request().method(), request().path(), bug);
      refuse(new Problem(500, "This is a defect in Tallymark. The node's log has the details."));
    }
  }

  /** The same, on the loop and after what it has in hand. From any thread. */
  void later(Runnable step) {
    loop.execute(() -> step(step));
  }

  void after(long millis, Runnable step) {
    loop.after(millis, () -> step(step));
  }

  /** Unlike {@link #after}, this keeps nothing once the exchange is over, so it may be long. */
  void deadline(long millis, Runnable step) {
    long timer = loop.vertx().setTimer(millis, _ -> step(step));
    whenFinished(() -> loop.vertx().cancelTimer(timer));
  }

  /** Repeats a step until the exchange is over. */
  void every(long millis, Runnable step) {
    every(millis, millis, step);
  }

  private void every(long firstMillis, long millis, Runnable step) {
    long timer = loop.vertx().setPeriodic(firstMillis, millis, _ -> step(step));
    whenFinished(() -> loop.vertx().cancelTimer(timer));
  }

  public void reply(int status, JsonNode body) {
    response().setStatusCode(status).putHeader("Content-Type", "application/json").end(body + "\n");
    finish();
  }

  /** Replies with 200 when another thread has made the body, or with the problem that it met. */
  void reply(String contentType, Future<Buffer> body) {
    body.onComplete(
        made ->
            later(
                () -> {
                  if (made.failed()) {
                    throw made.cause() instanceof Problem problem
                        ? problem
                        : new IllegalStateException(made.cause());
                  }
                  response().putHeader("Content-Type", contentType).end(made.result());
                  finish();
                }));
  }

  /** Starts a reply of unknown length. It is broken off when the token is no longer valid. */
  void beginStream(String contentType) {
    // Thousands of streams share a wake-up, a quarter of a second from each close.
    long first = RECHECK_MILLIS - Math.floorMod(System.currentTimeMillis() + 250, RECHECK_MILLIS);
    every(first, RECHECK_MILLIS, this::requireAccess);
    response()
        .setChunked(true)
        .putHeader("Content-Type", contentType)
        .putHeader("Cache-Control", "no-store")
        .writeHead();
  }

  /**
   * Says how much memory the reply now takes before it is written, until this is called again or
   * the exchange is over. It throws if there is no room.
   */
  void holdForReply(long bytes) {
    if (finished || (hold == null && bytes == 0)) {
      return;
    }
    if (hold == null) {
      ReplyMemory.Hold own = replyMemory.open(bearer().name(), () -> refuse(Problem.overloaded()));
      whenFinished(() -> own.resize(0));
      hold = own;
    }
    if (!hold.resize(bytes)) {
      throw replyMemory.couldHold(bytes)
          ? Problem.overloaded()
          : new Problem(413, "The reply is too large for this node's heap. Ask for less.");
    }
  }

  /** Whether a reply that may be cut short should be. */
  boolean isReplyMemoryCrowded() {
    return replyMemory.isCrowded();
  }

  /** The thread is interrupted when the exchange is over. */
  void setWriter(Thread thread) {
    writer = thread;
    if (finished) {
      thread.interrupt();
    }
  }

  /**
   * Whether the socket has taken the last piece. The response's own queue is no guide, since it is
   * full only after sixteen pieces of any size.
   */
  boolean isWritable() {
    return lastPiece.isComplete();
  }

  /** Runs at once, or when the socket has taken the last piece. */
  void whenWritable(Runnable then) {
    if (isWritable()) {
      then.run();
      return;
    }
    setStalled(true);
    lastPiece.onSuccess(
        _ ->
            later(
                () -> {
                  setStalled(false);
                  then.run();
                }));
  }

  private void setStalled(boolean stalled) {
    if (hold != null) {
      hold.setStalled(stalled);
    }
  }

  void writePiece(String text) {
    midLine = !text.endsWith("\n");
    lastPiece = response().write(text);
  }

  /** The same, for whole lines. The buffer is only read, so other replies may have it too. */
  void writeLines(Buffer text) {
    midLine = false;
    lastPiece = response().write(text);
  }

  /** The same, and the task runs once the socket has no more use for the buffer. */
  void writeLines(Buffer text, Runnable done) {
    writeLines(text);
    lastPiece.onComplete(_ -> done.run());
  }

  /** Whether the last piece has left a line unfinished. */
  boolean isMidLine() {
    return midLine;
  }

  void end(String last) {
    response().end(last);
    finish();
  }

  void end() {
    response().end();
    finish();
  }

  /**
   * The rest of the request's body is read and thrown away, because many clients look at the reply
   * only when they have sent it all.
   */
  void refuse(Problem problem) {
    if (finished) {
      return;
    }
    if (response().headWritten()) {
      // Too late for a status. Broken off, the stream cannot pass for a whole one.
      request().connection().close();
    } else if (awaitsContinue) {
      // The body may or may not follow now, so the connection is of no further use.
      problem.header("Connection", "close").send(response());
      loop.after(LINGER_MILLIS, request().connection()::close);
    } else {
      problem.send(response());
    }
    finish();
  }

  private void finish() {
    if (!finished) {
      finished = true;
      cleanups.forEach(Runnable::run);
      cleanups.clear();
      if (writer != null) {
        writer.interrupt();
      }
    }
  }
}
