package dev.tallymark.server.http;

import static dev.tallymark.server.Waits.until;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.share.Outline;
import dev.tallymark.depot.Depot;
import dev.tallymark.depot.Entry;
import dev.tallymark.depot.Recount;
import dev.tallymark.depot.SourceState;
import dev.tallymark.depot.SourceStep;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Health;
import dev.tallymark.node.Host;
import dev.tallymark.node.estimate.Estimate;
import dev.tallymark.node.estimate.FleetProfile;
import dev.tallymark.node.estimate.Footprint;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.ProgramOptions;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.node.fleet.Retention;
import dev.tallymark.node.fleet.Revisions;
import dev.tallymark.node.fleet.StoredPlan;
import dev.tallymark.node.fleet.Tenure;
import dev.tallymark.node.fleet.Transition;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Time;
import dev.tallymark.seal.flow.Reply;
import dev.tallymark.server.Json;
import dev.tallymark.server.Syncs;
import dev.tallymark.server.Waits;
import dev.tallymark.server.access.Access;
import dev.tallymark.server.access.AuditLog;
import dev.tallymark.server.config.Blueprint;
import dev.tallymark.server.config.Tokens;
import dev.tallymark.server.host.Machines;
import dev.tallymark.server.host.ScriptedStore;
import dev.tallymark.server.host.Supervisor;
import dev.tallymark.server.wire.Address;
import dev.tallymark.server.wire.Loop;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.view.View;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Writer;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What real nodes cannot be made to do on demand: stall, flood, and lose their disks mid-call. */
class ApiTest {
  /** It has room for 16 connections of strangers, and 32 of known callers. */
  private static final long SMALL_HEAP = 4 << 20;

  private static final Deployment PROGRAM = new Deployment(1, "p", "", 0);
  private static final byte[] ROW =
      Values.encode(List.of("d000", 1L, "x".repeat(1_000), 1L, -1L, 0.5));

  private final Loop loop = new Loop(Loop.threads(1, SMALL_HEAP));
  private final Tokens tokens = Tokens.create(List.of("d000"));
  private final List<Host> lives = new CopyOnWriteArrayList<>();
  private final List<Consumer<Depot.Reply>> appends = new CopyOnWriteArrayList<>();
  private final List<Consumer<Optional<Recount>>> recounts = new CopyOnWriteArrayList<>();
  private final List<Tally.Evidence> evidence = new CopyOnWriteArrayList<>();
  private final AtomicLong produced = new AtomicLong();
  private final AtomicInteger cancelled = new AtomicInteger();
  private final List<Socket> sockets = new ArrayList<>();
  private volatile long pagesBeforeDoubt = Long.MAX_VALUE;
  private volatile Function<Fleet, Catalog> catalogOf = CutOffCatalog::new;
  private final List<Runnable> awaitingSync = new CopyOnWriteArrayList<>();
  private volatile long savedProgress = Time.NEVER;
  private volatile boolean syncsHang;
  private volatile boolean fallsQuiet;
  private volatile boolean knowsTheCatalog;
  private volatile boolean knownToBeRemoved;
  private volatile Health health = new Health.Serving();
  @TempDir private Path temp = Path.of("");
  private Address address = new Address("", 0);

  private final List<String> uploadNews = new CopyOnWriteArrayList<>();

  private final class EndlessDepot implements Depot {
    @Override
    public Upload upload(Origin origin) {
      uploadNews.add("began");
      return new Upload() {
        @Override
        public void ended() {
          uploadNews.add("ended");
        }

        @Override
        public void turnedAway() {
          uploadNews.add("turned away");
        }

        @Override
        public void brokenOff() {
          uploadNews.add("broken off");
        }
      };
    }

    @Override
    public void handOver(Runnable done) {
      done.run();
    }

    @Override
    public void changeSources(SourceState change, Consumer<Reply> done) {
      done.accept(new Overloaded());
    }

    @Override
    public void appendFromSource(
        Origin origin,
        SourceStep step,
        int stream,
        List<byte[]> rows,
        boolean keepLate,
        Consumer<Reply> done) {
      done.accept(new Overloaded());
    }

    @Override
    public void closeFromSource(
        SourceStep step, long through, List<Integer> streams, Consumer<Reply> done) {
      done.accept(new Overloaded());
    }

    @Override
    public void recount(
        int stream, long through, Optional<Recount> from, Consumer<Optional<Recount>> done) {
      recounts.add(done);
    }

    @Override
    public void append(
        Origin origin, int stream, List<byte[]> rows, boolean keepLate, Consumer<Reply> done) {
      appends.add(done);
    }

    @Override
    public void close(long through, List<Integer> streams, Consumer<Reply> done) {
      done.accept(new Overloaded());
    }

    @Override
    public void readClock(Consumer<Reply> done) {
      done.accept(new Overloaded());
    }

    @Override
    public void compareAndSetClock(Entry.ClockSetting next, Consumer<Reply> done) {
      setClock(next.allowanceMillis(), done);
    }

    @Override
    public void setClock(OptionalLong allowanceMillis, Consumer<Reply> done) {
      done.accept(new Overloaded());
    }

    @Override
    public void facts(int stream, Optional<byte[]> from, Consumer<Optional<Page>> done) {
      var page = new Page(Collections.nCopies(100, ROW), Optional.of(ROW));
      done.accept(
          produced.getAndAdd(100) / 100 < pagesBeforeDoubt ? Optional.of(page) : Optional.empty());
    }

    @Override
    public Health health() {
      return health;
    }
  }

  private final class EndlessTally implements Tally, Tally.Subscription {
    @Override
    public FleetProfile profile(Priority lane) {
      return new FleetProfile(new TreeMap<>(), 1, 1, 1);
    }

    private Runnable wake = () -> {};

    @Override
    public void savedProgress(Deployment program, Consumer<Long> done) {
      done.accept(savedProgress);
    }

    @Override
    public boolean isKnownToBeRemoved(Deployment program) {
      return knownToBeRemoved;
    }

    @Override
    public List<Change> releasesOf(String node) {
      return List.of();
    }

    @Override
    public boolean isWhole() {
      return true;
    }

    @Override
    public Subscription subscribe(Deployment program, Optional<String> cursor, Runnable wake) {
      this.wake = wake;
      return this;
    }

    @Override
    public List<Event> poll(int max) {
      if (produced.getAndAdd(max) > 0 && fallsQuiet) {
        return List.of();
      }
      // There is always more.
      wake.run();
      return Collections.nCopies(
          max,
          new Answer(FactLinesTest.READING, ROW, 0, Need.NOTHING, Optional.empty(), "c", 1, false));
    }

    @Override
    public void whenDurable(Runnable task) {
      if (syncsHang) {
        awaitingSync.add(task);
      } else {
        task.run();
      }
    }

    @Override
    public boolean ended() {
      return false;
    }

    @Override
    public void cancel() {
      cancelled.incrementAndGet();
    }

    @Override
    public void waiting(Deployment program, Consumer<Optional<List<Waiting>>> done) {
      done.accept(Optional.empty());
    }

    @Override
    public Evidence evidence(String seal) {
      return evidence.removeFirst();
    }

    @Override
    public void usage(Deployment program, Consumer<Usage> done) {
      done.accept(new Usage(0, List.of(), Optional.empty()));
    }

    @Override
    public void look(Consumer<View> done) {}

    @Override
    public Optional<String> suspended(Deployment program) {
      return Optional.empty();
    }

    @Override
    public Health health() {
      return health;
    }

    @Override
    public Health catalogHealth() {
      return knowsTheCatalog ? new Health.Serving() : health;
    }
  }

  /** A catalog with one program, and no quorum. */
  private record CutOffCatalog(Fleet current) implements Catalog {
    @Override
    public void watch(Consumer<Fleet> watcher) {}

    @Override
    public void propose(Change change, Consumer<Outcome> done) {
      done.accept(Outcome.UNKNOWN);
    }

    @Override
    public void refresh(Consumer<Boolean> done) {
      done.accept(false);
    }
  }

  /** Somebody changes the program's priority just before the first change is made. */
  private static final class RacedCatalog implements Catalog {
    private volatile Fleet fleet;
    private volatile boolean confirms = true;

    RacedCatalog(Fleet fleet) {
      this.fleet = fleet;
    }

    @Override
    public Fleet current() {
      return fleet;
    }

    @Override
    public void watch(Consumer<Fleet> watcher) {}

    @Override
    public void propose(Change change, Consumer<Outcome> done) {
      fleet = Transition.of(fleet, new Change.SetPriority(PROGRAM.id(), Priority.CRITICAL)).fleet();
      Transition next = Transition.of(fleet, change);
      fleet = next.fleet();
      done.accept(next.outcome());
    }

    @Override
    public void refresh(Consumer<Boolean> done) {
      done.accept(confirms);
    }
  }

  @Test
  void aNodeThatIsCutOffDoesNotSayThatThereIsNothingToChange() throws Exception {
    serveTally();

    assertThat(head(call("POST /v1/programs/p/resume", ""))).contains(" 503 ");
    assertThat(head(call("PUT /v1/programs/p/priority", "{\"priority\": \"normal\"}")))
        .contains(" 503 ");
    assertThat(head(call("POST /v1/ask", "no program by an old schema"))).contains(" 503 ");
  }

  /** The quorum comes back between the read and the change. */
  @Test
  void aProgramIsNotAddedFromACopyThatMayHaveOldModules() throws Exception {
    var catalog = new RacedCatalog(genesis().fleet().with(1, Retention.FOR_EVER));
    catalog.confirms = false;
    catalogOf = _ -> catalog;
    serveTally();

    assertThat(head(call("PUT /v1/programs/q", "y"))).contains(" 503 ");
    assertThat(catalog.current().programs()).doesNotContainKey("q");

    catalog.confirms = true;
    assertThat(head(call("PUT /v1/programs/q", "y"))).contains(" 201 ");
  }

  @Test
  void aResumeThatAnotherChangeOvertakesIsMadeAgain() throws Exception {
    var catalog = new RacedCatalog(genesis().fleet().with(1, Retention.FOR_EVER));
    catalogOf = _ -> catalog;
    serveTally();

    assertThat(head(call("POST /v1/programs/p/resume?quotas=5", ""))).contains(" 200 ");
    assertThat(catalog.current().programs().values())
        .singleElement()
        .satisfies(
            program -> {
              assertThat(program.quotas()).isEqualTo(5);
              assertThat(program.priority()).isEqualTo(Priority.CRITICAL);
            });
  }

  /** An examiner that is not told of the run would give its rows other stamps, and lose some. */
  @Test
  void aResumeAndAChangeOfPriorityArePlannedAsTheRunBeforeThemWas() throws Exception {
    var catalog = new RacedCatalog(genesis().fleet().with(1, Retention.FOR_EVER));
    catalogOf = _ -> catalog;
    savedProgress = 1_000;
    var followed = new CopyOnWriteArrayList<String>();
    Examiner examiner =
        new Examiner() {
          @Override
          public Examiner following(Deployment run) {
            followed.add(run.name());
            return this;
          }

          @Override
          public void examine(
              String caller,
              Source source,
              StartPoint startPoint,
              Optional<LocalWork> localWork,
              FleetProfile fleet,
              BooleanSupplier abandoned,
              Consumer<Verdict> done) {
            done.accept(new Refused("", Json.object()));
          }
        };
    this.<Tally>serve(
        new EndlessTally(), it -> Api.tally(loop, "n", genesis(), it, examiner, access()));

    assertThat(head(call("PUT /v1/programs/p/priority", "{\"priority\": \"critical\"}")))
        .contains(" 200 ");
    assertThat(followed).containsOnly("p");
    followed.clear();
    assertThat(head(call("POST /v1/programs/p/resume?quotas=5", ""))).contains(" 200 ");
    assertThat(followed).containsOnly("p");
  }

  @Test
  void aChangeOfPriorityThatOneVersionCannotMakeMovesNoOther() throws Exception {
    var first =
        new Deployment(2, "p", "a", 500, 1, 1, "admin", 0, ProgramOptions.DEFAULT)
            .withTenure(new Tenure(1, Time.NEVER, 900));
    var second =
        new Deployment(3, "p", "b", 0, 1, 1, "admin", 0, ProgramOptions.DEFAULT)
            .withTenure(new Tenure(2, 900, Time.FOR_EVER));
    ProgramVersion one = first.history().getFirst();
    Deployment program =
        Deployment.of(
            List.of(first, second),
            List.of(one, second.history().getFirst().withTables(2, 900, one.tables(), "admin", 0)),
            0);
    Fleet fleet =
        genesis()
            .fleet()
            .with(3, new TreeMap<>(Map.of("p", program)), Revisions.NONE)
            .with(3, new Retention(OptionalLong.of(1), OptionalLong.empty(), 100));
    var catalog = new RacedCatalog(fleet);
    catalogOf = _ -> catalog;
    serveTally();

    assertThat(head(call("PUT /v1/programs/p/priority", "{\"priority\": \"critical\"}")))
        .contains(" 422 ");
    assertThat(catalog.current().programs().values()).containsExactly(program);
  }

  private Genesis genesis() {
    var here = List.of(Address.LOOPBACK);
    Fleet fleet =
        new Blueprint(1, 0, 1, 1, OptionalLong.empty(), false, here, here)
            .place(tokens, _ -> 0)
            .founding();

    return new Genesis(
        new Schema(List.of(FactLinesTest.READING), List.of()),
        Map.of(),
        OptionalLong.empty(),
        fleet.with(
            fleet.version(), new TreeMap<>(Map.of(PROGRAM.name(), PROGRAM)), fleet.revisions()));
  }

  private <R> void serve(R role, Function<Supervisor<R>, Routes> api) throws Exception {
    Function<Host, Machines<R>> make =
        host -> {
          lives.add(host);
          return new Machines<>(
              catalogOf.apply(genesis().fleet().with(1, Retention.FOR_EVER)), role);
        };
    var supervisor =
        new Supervisor<>(
            "n", loop, (_, _, _) -> {}, new ScriptedStore(), make, Throwable::printStackTrace);
    address = Waits.freeAddress();
    loop.listen(address, () -> api.apply(supervisor).listen(address, Optional.empty()));
    supervisor.start();
    until(() -> !lives.isEmpty());
  }

  @Test
  void anActIsDurableInTheAuditLogBeforeItIsAnswered() throws Exception {
    serveTally();
    assertThat(Syncs.during(() -> call("DELETE /v1/programs/unknown", "").readLine()))
        .contains(temp.resolve("audit.jsonl").toString());
  }

  @Test
  void oneAnalystsCountsDoNotKeepAnothersOut() throws Exception {
    serveDepot();
    String count = "GET /v1/counts/reading?through=1";
    send(request(count, tokens.analyst(), 0));
    until(() -> recounts.size() == 1);
    BufferedReader other = call(count, "");
    assertThat(head(send(request(count, tokens.analyst(), 0)))).contains(" 429 ");

    loop.execute(() -> recounts.getFirst().accept(Optional.empty()));
    until(() -> recounts.size() == 2);
    loop.execute(() -> recounts.getLast().accept(Optional.empty()));
    assertThat(head(other)).contains(" 503 ");
  }

  private Access access() {
    return new Access(Optional.empty(), new AuditLog(temp.resolve("audit.jsonl")));
  }

  private void serveDepot() throws Exception {
    this.<Depot>serve(
        new EndlessDepot(), it -> Api.depot(loop, "n", "d000", genesis(), it, access(), false));
  }

  private void serveTally() throws Exception {
    Examiner lenient =
        (_, source, startPoint, _, fleet, _, done) ->
            done.accept(
                new Examiner.Accepted(
                    Json.object(),
                    new CompiledProgram(
                        new LookBack(startPoint, new TreeMap<>()),
                        new Outline(List.of(), Optional.empty()),
                        StoredPlan.of(new byte[0])),
                    LocalWork.AT_DEPOTS,
                    fleet.equals(FleetProfile.UNKNOWN) || !source.text().equals("x")
                        ? Estimate.NOTHING
                        : new Estimate(
                            9, 0, 0, 0, 0, 0, 0, Optional.of("Too large."), Footprint.NONE)));
    this.<Tally>serve(
        new EndlessTally(), it -> Api.tally(loop, "n", genesis(), it, lenient, access()));
  }

  private BufferedReader call(String line, String body) throws IOException {
    return send(request(line, tokens.admin(), body.length()) + body);
  }

  private static String request(String line, String token, int length) {
    return "%s HTTP/1.1\r\nHost: x\r\nAuthorization: bearer %s\r\nContent-Length: %s\r\n\r\n"
        .formatted(line, token, length);
  }

  private BufferedReader send(String text) throws IOException {
    var socket = new Socket(address.host(), address.port());
    sockets.add(socket);
    socket.setSoTimeout(30_000);
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
  }

  /** Reads to the end, and throws if the node keeps the connection open. */
  private static void awaitHangUp(BufferedReader connection) throws IOException {
    try {
      connection.transferTo(Writer.nullWriter());
    } catch (SocketException _) {
      // A reset is one way to hang up.
    }
  }

  private static String head(BufferedReader reply) {
    return reply.lines().takeWhile(line -> !line.isEmpty()).collect(Collectors.joining("\n"));
  }

  private void failDisk() {
    lives
        .getLast()
        .clock()
        .after(
            0,
            () -> {
              throw new Disk.Failure(Disk.Failure.Kind.FULL, "no space");
            });
  }

  /** How many rows it had made when it stopped making more. */
  private long producedOnceStalled() throws InterruptedException {
    long seen = -1;
    while (seen != produced.get() && seen < 100_000) {
      seen = produced.get();
      Thread.sleep(300);
    }
    return seen;
  }

  @AfterEach
  void stop() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    loop.vertx().close().await();
  }

  @Test
  void bodiesBeyondTheBudgetGet429UntilOthersAreAnswered() throws Exception {
    serveDepot();
    String largest = " ".repeat(DepotCalls.MAX_FACTS_BYTES);
    BufferedReader first = call("POST /v1/facts/reading", largest);
    until(() -> appends.size() == 1);
    call("POST /v1/facts/reading", largest);
    call("POST /v1/facts/reading", largest);
    until(() -> appends.size() == 3);
    assertThat(head(call("POST /v1/facts/reading", largest))).contains("429", "Retry-After");
    appends.getFirst().accept(new Depot.Acked(0, List.of()));
    assertThat(head(first)).contains("200 OK");
    call("POST /v1/facts/reading", largest);
    until(() -> appends.size() == 4);
    assertThat(head(call("POST /v1/close", "{\"through\": 1}"))).contains("429", "Retry-After");
  }

  @Test
  void theDepotHearsOfAnAppendThatGets503ForAStreamOrColumnThatItMayLack() throws Exception {
    serveDepot();
    String wider = FactLinesTest.GOOD.replaceFirst("\\{", "{\"added\": 1, ");

    assertThat(head(call("POST /v1/facts/added", FactLinesTest.GOOD))).contains(" 503 ");
    until(() -> uploadNews.size() == 2);
    assertThat(head(call("POST /v1/facts/reading", wider))).contains(" 503 ");
    until(() -> uploadNews.size() == 4);
    assertThat(uploadNews).containsExactly("began", "turned away", "began", "turned away");
  }

  @Test
  void andOfOneWhoseSenderHangsUpBeforeItsBodyIsWhole() throws Exception {
    serveDepot();
    for (String stream : List.of("reading", "added")) {
      uploadNews.clear();
      BufferedReader reply = send(request("POST /v1/facts/" + stream, tokens.admin(), 100) + "{");
      until(() -> uploadNews.size() == 1);
      if (stream.equals("added")) {
        assertThat(head(reply)).contains(" 503 ");
      }
      sockets.getLast().close();
      until(() -> uploadNews.size() == 2);
      assertThat(uploadNews)
          .as("it may send it again")
          .containsExactly("began", stream.equals("added") ? "turned away" : "broken off");
    }
  }

  @Test
  void strangersPushOutOnlyEachOther() throws Exception {
    serveDepot();
    BufferedReader scanner = call("POST /v1/facts/reading", FactLinesTest.GOOD);
    until(() -> appends.size() == 1);
    BufferedReader firstStranger = send("");
    for (int i = 0; i < 100; i++) {
      send(i % 2 == 0 ? "" : "GET /v1/health HTTP/1.1\r\nX: " + "a".repeat(10_000));
    }
    awaitHangUp(firstStranger);
    appends.getFirst().accept(new Depot.Acked(1, List.of()));
    assertThat(head(scanner)).contains("200 OK");
    assertThat(head(call("GET /v1/me", ""))).contains("200 OK");
  }

  @Test
  void aCallerWithManyConnectionsLosesTheirOwn() throws Exception {
    serveDepot();
    BufferedReader scanner = call("POST /v1/facts/reading", FactLinesTest.GOOD);
    until(() -> appends.size() == 1);
    var analysts = new ArrayList<BufferedReader>();
    for (int i = 0; i < 100; i++) {
      analysts.add(send(request("GET /v1/me", tokens.analyst(), 0)));
      assertThat(head(analysts.getLast())).contains("200 OK");
    }
    awaitHangUp(analysts.getFirst());
    appends.getFirst().accept(new Depot.Acked(1, List.of()));
    assertThat(head(scanner)).contains("200 OK");
  }

  @Test
  void requestsThatPileUpBehindAnotherOrHaveTooManyHeadersEndTheirConnection() throws Exception {
    serveDepot();
    String unanswered = request("POST /v1/facts/reading", tokens.admin(), 0);
    awaitHangUp(send(unanswered.repeat(RequestGuard.MAX_UNANSWERED + 1)));
    awaitHangUp(
        send(
            "GET /v1/health HTTP/1.1\r\n"
                + "a:\r\n".repeat(RequestGuard.MAX_HEADERS * 10)
                + "\r\n"));
  }

  @Test
  void oneAnalystsBodiesLeaveRoomForTheAdmins() throws Exception {
    catalogOf = RacedCatalog::new;
    serveTally();
    int length = ProgramCalls.MAX_SOURCE_BYTES;
    String trial = request("POST /v1/drafts/trial", tokens.analyst(), 4 * length);
    for (int i = 0; i < 14; i++) {
      assertThat(head(send(request("GET /v1/me", tokens.analyst(), 0)))).contains("200 OK");
      sockets
          .getLast()
          .getOutputStream()
          .write((trial + " ".repeat(4 * length - 1)).getBytes(UTF_8));
    }
    String whole = trial + " ".repeat(4 * length);
    until(() -> head(send(whole)).contains("429"));
    assertThat(head(call("POST /v1/drafts/trial", " ".repeat(4 * length)))).contains("400");
  }

  @Test
  void theWaitForTheCatalogCountsAgainstADepotsDeadline() throws Exception {
    var slow = new AtomicBoolean();
    catalogOf =
        fleet -> {
          var all = Map.copyOf(fleet.tokens());
          fleet.tokens().clear();
          return new Catalog() {
            @Override
            public Fleet current() {
              return fleet;
            }

            @Override
            public void watch(Consumer<Fleet> watcher) {}

            @Override
            public void propose(Change change, Consumer<Outcome> done) {
              done.accept(Outcome.UNKNOWN);
            }

            @Override
            public void refresh(Consumer<Boolean> done) {
              if (!slow.getAndSet(true)) {
                done.accept(false);
                return;
              }
              loop.after(
                  3_000,
                  () -> {
                    fleet.tokens().putAll(all);
                    done.accept(true);
                  });
            }
          };
        };
    serveDepot();

    BufferedReader reply = call("POST /v1/facts/reading", FactLinesTest.GOOD);

    assertThat(head(reply)).contains("503", "Retry-After");
    assertThat(reply.readLine()).contains("may or may not have taken effect");
  }

  @Test
  void aCallThatIsOpenWhenTheDiskFailsGets503() throws Exception {
    serveDepot();
    BufferedReader reply = call("POST /v1/facts/reading", FactLinesTest.GOOD);
    until(() -> appends.size() == 1);
    failDisk();
    assertThat(head(reply)).contains("503", "Retry-After", Problem.CONTENT_TYPE);
    assertThat(reply.readLine()).contains("no space", "may or may not have taken effect");
  }

  @Test
  void anAuditWaitsForItsReaderAndIsBrokenOffRatherThanCutShort() throws Exception {
    serveDepot();
    BufferedReader reply = call("GET /v1/facts/reading", "");
    assertThat(head(reply)).contains("200 OK", "chunked");
    assertThat(producedOnceStalled()).isLessThan(50_000);
    pagesBeforeDoubt = 600;
    List<String> lines = reply.lines().toList();
    assertThat(lines).as("the chunk that marks a whole body").doesNotContain("0");
    assertThat(lines.stream().filter(line -> line.startsWith("{"))).hasSize(60_000);
    assertThat(head(call("GET /v1/facts/reading", ""))).contains("503");
  }

  @Test
  void subscribersThatStallAreClosedOnceTheirRepliesTakeTooMuchMemory() throws Exception {
    serveTally();
    for (int i = 0; i < 12; i++) {
      assertThat(head(call("GET /v1/programs/p/answers", ""))).contains("200 OK");
    }
    until(() -> cancelled.get() > 0);
  }

  @Test
  void aCallThatChangesSomethingRefusesAQueryParameterThatItDoesNotKnow() throws Exception {
    catalogOf = RacedCatalog::new;
    serveTally();
    BufferedReader slip = call("PUT /v1/programs/q?strat=5", "x");
    assertThat(head(slip)).contains("400");
    assertThat(slip.readLine()).contains("`strat`", "`start`");
    assertThat(head(call("DELETE /v1/programs/p?force=true", ""))).contains("400");
    assertThat(head(call("GET /v1/programs?fresh=1", ""))).contains("200 OK");
  }

  // Keep-alives would keep the socket from timing out, were the stream never to go on.
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  @Test
  void aSubscriberThatStallsIsNotPolledUntilItReadsOn() throws Exception {
    serveTally();
    BufferedReader reply = call("GET /v1/programs/p/answers", "");
    assertThat(head(reply)).contains("200 OK", "text/event-stream");
    assertThat(producedOnceStalled()).isLessThan(50_000);
    assertThat(
            reply
                .lines()
                .filter(line -> line.startsWith("data: "))
                .skip(60_000)
                .findFirst()
                .orElseThrow())
        .endsWith(
            "\"u\":18446744073709551615,\"x\":0.5},\"version\":1,\"final\":true,\"seal\":{\"id\":null,\"needs\":[]}}");
    reply.close();
    until(() -> cancelled.get() == 1);
  }

  @Test
  void aSubscriptionThatFallsQuietCarriesACommentWithin15Seconds() throws Exception {
    fallsQuiet = true;
    serveTally();
    BufferedReader reply = call("GET /v1/programs/p/answers", "");
    sockets.getLast().setSoTimeout(15_000);
    assertThat(reply.lines().filter(line -> line.startsWith(":")).findFirst()).isPresent();
  }

  @Test
  void noAnswerIsSentBeforeItIsDurable() throws Exception {
    syncsHang = true;
    serveTally();
    BufferedReader reply = call("GET /v1/programs/p/answers", "");
    until(() -> !awaitingSync.isEmpty());
    assertThat(reply.lines().takeWhile(line -> !line.startsWith(": keep-alive")))
        .noneMatch(line -> line.startsWith("event: answer"));

    loop.execute(awaitingSync.getFirst());

    assertThat(reply.lines().filter(line -> line.startsWith("event: answer")).findFirst())
        .isPresent();
  }

  @Test
  void aNewProgramThatCannotFitIsRefusedUnlessTheAdminForcesIt() throws Exception {
    catalogOf = RacedCatalog::new;
    serveTally();
    BufferedReader refused = call("PUT /v1/programs/large", "x");
    assertThat(head(refused)).contains("422");
    assertThat(refused.readLine()).contains("Too large.", "\"memory_bytes\":9", "does-not-fit");
    String forced = "PUT /v1/programs/large?force=true";
    assertThat(head(send(request(forced, tokens.analyst(), 1) + "x"))).contains("403");
    assertThat(head(call(forced, "x"))).doesNotContain("422");
    assertThat(head(call("PUT /v1/programs/p", "x"))).as("one that runs").doesNotContain("422");
  }

  @Test
  void aSubscriptionEndsWhenTheDiskFails() throws Exception {
    serveTally();
    BufferedReader reply = call("GET /v1/programs/p/answers", "");
    head(reply);
    failDisk();
    until(() -> lives.size() == 2);
    assertThat(reply.lines().limit(1_000_000).count()).isLessThan(1_000_000);
    assertThat(cancelled).hasValue(0);
  }

  @Test
  void evidenceThatIsOnItsWayIsWaitedFor() throws Exception {
    serveTally();
    evidence.addAll(
        List.of(new Tally.NotHereYet(), new Tally.NotHereYet(), new Tally.Marks(List.of())));
    assertThat(head(call("GET /v1/seals/s", ""))).contains("200 OK");
    evidence.addAll(Collections.nCopies(1_000, new Tally.NotHereYet()));
    assertThat(head(call("GET /v1/seals/s", ""))).contains("503");
  }

  @Test
  void evidenceIsGoneOnceAnotherNodeHasConfirmedTheRemoval() throws Exception {
    evidence.addAll(Collections.nCopies(2, new Tally.Marks(List.of())));
    var removed = new AtomicBoolean();
    catalogOf =
        fleet ->
            new Catalog() {
              @Override
              public Fleet current() {
                return fleet;
              }

              @Override
              public void watch(Consumer<Fleet> watcher) {}

              @Override
              public void propose(Change change, Consumer<Outcome> done) {
                done.accept(Outcome.UNKNOWN);
              }

              @Override
              public void refresh(Consumer<Boolean> done) {
                if (removed.get()) {
                  evidence.addFirst(new Tally.Gone());
                }
                done.accept(true);
              }
            };
    serveTally();
    assertThat(head(call("GET /v1/seals/s", ""))).contains(" 200 ");
    removed.set(true);
    assertThat(head(call("GET /v1/seals/s", ""))).contains(" 410 ");
  }

  @Test
  void withNoQuorumNothingIsDescribedThatMayHaveChanged() throws Exception {
    serveTally();
    for (String path :
        List.of(
            "programs",
            "programs/p",
            "programs/p/versions",
            "statics/region",
            "retention",
            "blinding")) {
      assertThat(head(call("GET /v1/" + path, ""))).as(path).contains(" 503 ");
    }
    for (String kind : List.of("analysis", "estimate", "trial")) {
      assertThat(head(call("POST /v1/drafts/" + kind, "{}"))).as(kind).contains(" 503 ");
    }
  }

  @Test
  void withNoQuorumAProgramThatOthersKnowToBeRemovedGivesNoAnswers() throws Exception {
    knownToBeRemoved = true;
    serveTally();
    assertThat(head(call("GET /v1/programs/p/answers", ""))).contains(" 503 ");
  }

  @Test
  void withNoQuorumWhatIsKnownIsServedAndNothingIsDenied() throws Exception {
    serveTally();
    assertThat(head(call("GET /v1/programs/p/answers", ""))).contains("200 OK");
    for (String line :
        List.of(
            "GET /v1/programs/q",
            "PUT /v1/programs/q",
            "DELETE /v1/programs/p",
            "GET /v1/programs/p/waiting")) {
      assertThat(head(call(line, ""))).as(line).contains("503");
    }
  }

  @Test
  void aNodeThatIsCatchingUpAnswersNothing() throws Exception {
    serveTally();
    health = new Health.NotServing("catching up");
    for (String path : List.of("health", "programs", "programs/p/answers", "seals/s")) {
      assertThat(head(call("GET /v1/" + path, ""))).as(path).contains("503");
    }
  }

  /** Otherwise nobody could remove the programs that keep their lane from catching up. */
  @Test
  void programsCanBeManagedWhileTheLanesCatchUp() throws Exception {
    catalogOf = RacedCatalog::new;
    serveTally();
    health = new Health.NotServing("catching up with shard 0");
    knowsTheCatalog = true;

    assertThat(head(call("GET /v1/programs", ""))).contains("200");
    assertThat(head(call("GET /v1/programs/p/answers", ""))).contains("503");
  }

  @Test
  void evenARequestThatCannotBeParsedGetsAProblem() throws Exception {
    serveTally();
    for (String line :
        List.of(
            "GET /v1/programs/%zz", "GET /" + "x".repeat(66_000), "PUT /v1/programs/p?since=%")) {
      assertThat(head(call(line, ""))).contains("400", Problem.CONTENT_TYPE);
    }
  }
}
