package dev.tallymark.tally.question;

import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.node.Alarm;
import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.AnswerFence;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.ClosingClock;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.node.link.LogEnd;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.answers.Answers;
import dev.tallymark.tally.disclose.Disclosures;
import dev.tallymark.tally.exchange.Place;
import dev.tallymark.tally.twin.DrainCheck;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Runs one-off questions. Each that is no {@link Lookup} is an ordinary program of the background
 * lane, so it has the same privacy, quotas and recovery as any other. It is in the catalog only
 * while its caller waits.
 *
 * <p>A node removes any question in its name that it does not hold, as after a restart. It tells
 * the others that it lives while it holds some, and they remove those of a node that is silent.
 * Removing a question by mistake ends it without its last line, and does no other harm.
 */
public final class Questions {
  /** Asks a twin on this node, which replies only if the check is met. */
  public interface Twins {
    void check(LaneShard shard, DrainCheck check, boolean mayHold, Consumer<DrainCheck.Met> reply);
  }

  /** Hears that a twin on some node has met a check, and where its outboxes then ended. */
  public interface CheckListener {
    void met(String node, long program, int stage, int shard, List<Place> ends);
  }

  /**
   * A compiled question.
   *
   * @param account the program that it explains, or {@link QuestionName#ASK}
   * @param change its name is ignored
   * @param stages how many its plan has
   * @param through it is complete at this progress. Without one, it is complete when it has worked
   *     through all that the depots within reach hold.
   * @param sites if these are not all, it is also complete when it has worked through their closes
   */
  public record Request(
      String account,
      Change.AddProgram change,
      int stages,
      OptionalLong through,
      AwaitedSites sites) {}

  private enum Kind {
    ALIVE,
    CHECK,
    MET
  }

  private static final long SWEEP_MILLIS = 1_000;
  private static final long DEAD_MILLIS = 15_000;
  private static final int PROPOSAL_TRIES = 5;
  private static final long FENCE_LOOK_MILLIS = 50;
  private static final int FENCE_LOOKS = 200;
  private static final long CLOSE_LOOK_MILLIS = 500;

  private final Host host;
  private final Catalog catalog;
  private final Genesis genesis;
  private final Answers answers;
  private final Twins twins;
  private final DepotPoll<DepotPoll.Ends, LogEnd> depots;
  private final Lookups lookups;
  private final Alarm sweep;
  private final Map<String, Question> open = new TreeMap<>();
  private final Map<Long, Question> byProgram = new HashMap<>();

  /** The drains of runs that are not questions, by their ids. */
  private final Map<Long, Drain> runDrains = new HashMap<>();

  /** By the attempt that their checks name. */
  private final Map<Long, CheckListener> checkListeners = new HashMap<>();

  /** For each other node with questions in the catalog, when it last showed that it lives. */
  private final Map<String, Long> lastHeard = new HashMap<>();

  public Questions(
      Host host,
      Genesis genesis,
      Catalog catalog,
      Answers answers,
      Disclosures disclosures,
      Twins twins) {
    this.host = host;
    this.catalog = catalog;
    this.answers = answers;
    this.genesis = genesis;
    this.twins = twins;
    depots = new DepotPoll<>(host, genesis, catalog, Topic.LOG_END, DepotPoll.Ends.ALONE);
    lookups = new Lookups(host, genesis, catalog, disclosures);
    sweep = new Alarm(host.clock(), this::sweep);
    host.network().listen(Topic.QUESTION, this::receive);
    catalog.watch(this::follow);
    follow(catalog.current());
  }

  /** Calls back once, within a few seconds. */
  public void pollDepots(Consumer<DepotLogs> done) {
    depots.ask(DepotPoll.Ends.ALONE, Depots.ALL, polled -> done.accept(polled.logs()));
  }

  /** The same, and the office is asked too if it is to be. */
  public void pollSites(boolean withOffice, Consumer<DepotLogs> done) {
    pollSites(Depots.ALL, withOffice, done);
  }

  void pollSites(Depots asked, boolean withOffice, Consumer<DepotLogs> done) {
    depots.ask(
        withOffice ? DepotPoll.Ends.WITH_OFFICE : DepotPoll.Ends.ALONE,
        asked,
        polled -> done.accept(polled.logs()));
  }

  /** Calls back once, and says whether the office has changes up to a time that these runs lack. */
  public void findOpenChanges(List<Planned> runs, long through, Consumer<Boolean> done) {
    if (runs.stream().noneMatch(run -> run.plan().readsAReference())) {
      done.accept(false);
      return;
    }
    pollSites(
        Depots.OFFICE,
        true,
        logs ->
            done.accept(
                logs.hasOpenChanges(
                    runs.stream().flatMap(run -> run.streams().stream()).mapToInt(stream -> stream),
                    through,
                    ClosingClock.allowanceOf(catalog.current(), genesis).isPresent())));
  }

  /** The same, with each depot's oldest fact. */
  void pollOldest(Consumer<DepotLogs> done) {
    depots.ask(DepotPoll.Ends.WITH_OLDEST, Depots.ALL, polled -> done.accept(polled.logs()));
  }

  long wallMillis() {
    return host.clock().wallMillis();
  }

  Lookups lookups() {
    return lookups;
  }

  /**
   * Calls back once, and says whether the fences are gone behind which one of these relations may
   * now be getting a table that begins before that time.
   */
  void awaitFences(Set<String> relations, long through, Consumer<Boolean> done) {
    List<AnswerFence> fences =
        catalog.current().revisions().fences().values().stream()
            .filter(fence -> relations.contains(fence.relation()) && fence.limit() < through)
            .toList();
    awaitGone(fences, FENCE_LOOKS, done);
  }

  private void awaitGone(List<AnswerFence> fences, int looks, Consumer<Boolean> done) {
    boolean gone =
        fences.stream()
            .allMatch(it -> catalog.current().revisions().fenceWith(it.token()).isEmpty());
    if (gone || looks == 0) {
      done.accept(gone);
    } else {
      host.clock().after(FENCE_LOOK_MILLIS, () -> awaitGone(fences, looks - 1, done));
    }
  }

  /**
   * Starts a question. It must be closed, however it ends.
   *
   * @param proposer the catalog, as the caller may change it
   */
  public Question open(Request request, Catalog proposer) {
    String name =
        new QuestionName(host.name(), host.random().nextLong(), request.account).toString();
    Change.AddProgram asked = request.change;
    var question = new Question(host.clock(), name, request.through);
    open.put(name, question);
    var change =
        new Change.AddProgram(
            name,
            asked.source(),
            asked.since(),
            false,
            asked.author(),
            asked.options().withPriority(Priority.BACKGROUND));
    propose(question, change, request, proposer, PROPOSAL_TRIES);
    return question;
  }

  /**
   * Calls back if this node comes to have every answer of a run that follows from those logs. The
   * task that it returns gives that up.
   *
   * @param mayHold whether answers may be left out that twins hold back, as for their disclosure.
   *     If any are, {@code done} is given their latest stamp.
   */
  public Runnable drain(
      Deployment run, int stages, DepotLogs logs, boolean mayHold, Consumer<OptionalLong> done) {
    long id = run.id();
    var drain =
        new Drain(
            host.clock(),
            new Draining(run.lane(), polled -> polled.accept(logs), mayHold),
            id,
            stages - 1,
            run.generation().shards(genesis),
            _ -> {
              if (runDrains.remove(id) instanceof Drain ended) {
                done.accept(ended.heldThrough());
              }
            });
    runDrains.put(id, drain);
    drain.beginAfter(host.random().nextLong(1L << 60));
    return () -> {
      drain.stop();
      runDrains.remove(id, drain);
    };
  }

  /** The task that it returns ends that. */
  public Runnable listenForChecks(long attempt, CheckListener listener) {
    checkListeners.put(attempt, listener);
    return () -> checkListeners.remove(attempt);
  }

  /** Asks one twin, which replies only if it has met the check. */
  public void check(String node, LaneShard twin, long attempt, DrainCheck check) {
    send(node, checkMessage(twin, attempt, check));
  }

  private static Out checkMessage(LaneShard twin, long attempt, DrainCheck check) {
    return twin.lane()
        .write(check.write(message(Kind.CHECK).natural(attempt).natural(twin.shard())));
  }

  /** Calls back once it has left the catalog, or the catalog has failed to reply. */
  public void close(Question question, Runnable done) {
    question.stop();
    boolean wasOpen = open.remove(question.name()) != null;
    question.program().ifPresent(program -> byProgram.remove(program.id()));
    if (wasOpen && catalog.current().programs().get(question.name()) instanceof Deployment held) {
      catalog.propose(new Change.RemoveProgram(held.origin()), _ -> done.run());
    } else {
      done.run();
    }
  }

  private void propose(
      Question question, Change.AddProgram change, Request request, Catalog proposer, int tries) {
    proposer.propose(
        change,
        outcome -> {
          if (!open.containsKey(question.name())) {
            return;
          }
          if (catalog.current().programs().get(question.name()) instanceof Deployment program) {
            start(question, program, request);
          } else if (catalog.current().hasEnded(change.options().lane().generation())) {
            question.fail(Question.Cause.INTERRUPTED, "the fleet has just been resharded");
          } else if (outcome == Catalog.Outcome.REFUSED) {
            question.fail(Question.Cause.REFUSED, "the catalog refused it");
          } else if (tries > 1) {
            propose(question, change, request, proposer, tries - 1);
          } else {
            question.fail(Question.Cause.INTERRUPTED, "most of the tally nodes are out of reach");
          }
        });
  }

  private void start(Question question, Deployment program, Request request) {
    byProgram.put(program.id(), question);
    question.started(program, answers.subscribe(program, Optional.empty(), question::wake));
    requireSameRun(question, catalog.current());
    if (question.mustBeDrained() || !request.sites.equals(AwaitedSites.EVERY)) {
      Plan plan = Planned.of(program, genesis).plan();
      question.drainBy(
          new Drain(
              host.clock(),
              new Draining(
                  program.lane(), done -> pollUntilClosed(question, request, plan, done), false),
              program.id(),
              request.stages - 1,
              program.generation().shards(genesis),
              logs ->
                  question.drained(
                      logs, question.mustBeDrained() ? List.of() : writtenOff(request.sites))));
    }
  }

  /** Calls back with the first logs that have all the closes which the question waits for. */
  private void pollUntilClosed(
      Question question, Request request, Plan plan, Consumer<DepotLogs> done) {
    List<Integer> streams = Ask.streamsAmong(plan.schema(), plan.streams());
    long through = request.through.orElse(Time.NEVER);
    pollSites(
        request.sites.depots(),
        plan.readsAReference(),
        logs -> {
          if (request.sites.haveClosed(logs, streams, plan.schema(), through)) {
            done.accept(logs);
          } else if (open.containsKey(question.name())) {
            host.clock()
                .after(CLOSE_LOOK_MILLIS, () -> pollUntilClosed(question, request, plan, done));
          }
        });
  }

  private List<String> writtenOff(AwaitedSites sites) {
    return catalog.current().sites().values().stream()
        .filter(Site::isWrittenOff)
        .map(Site::depot)
        .filter(sites::includes)
        .toList();
  }

  private void follow(Fleet fleet) {
    if (!QuestionName.among(fleet).isEmpty()) {
      sweep.within(SWEEP_MILLIS);
    }
    open.values().forEach(question -> requireSameRun(question, fleet));
  }

  /** A second run would be planned from the source, which is not the program that was compiled. */
  private static void requireSameRun(Question question, Fleet fleet) {
    if (question.program().isPresent()
        && fleet.programs().get(question.name()) instanceof Deployment now
        && now.id() != now.origin()) {
      question.fail(Question.Cause.INTERRUPTED, "the fleet had to start its programs again");
    }
  }

  private void sweep() {
    Fleet fleet = catalog.current();
    long now = host.clock().steadyMillis();
    var heard = new HashMap<String, Long>();
    for (Deployment program : QuestionName.among(fleet)) {
      String node = QuestionName.parse(program.name()).map(QuestionName::node).orElse("");
      heard.put(node, lastHeard.getOrDefault(node, now));
      boolean abandoned =
          node.equals(host.name())
              ? !open.containsKey(program.name())
              : now - heard.getOrDefault(node, Time.NEVER) > DEAD_MILLIS;
      if (abandoned) {
        catalog.propose(new Change.RemoveProgram(program.origin()), _ -> {});
      }
    }
    lastHeard.clear();
    lastHeard.putAll(heard);
    if (!open.isEmpty()) {
      fleet.tallies().forEach(node -> send(node, message(Kind.ALIVE)));
    }
    if (!heard.isEmpty()) {
      sweep.within(SWEEP_MILLIS);
    }
  }

  private void receive(String from, byte[] body) {
    if (!catalog.current().tallies().contains(from)) {
      return;
    }
    var in = new In(body);
    switch (in.constant(Kind.values())) {
      case ALIVE -> lastHeard.replace(from, host.clock().steadyMillis());
      case CHECK -> {
        long attempt = in.natural();
        int shard = in.index();
        DrainCheck check = DrainCheck.read(in);
        Out reply = message(Kind.MET).natural(check.program()).natural(attempt);
        reply.natural(check.stage()).natural(shard);
        twins.check(
            new LaneShard(Lane.read(in), shard),
            check,
            in.hasMore() && in.flag(),
            met -> send(from, met.write(reply)));
      }
      case MET -> {
        long program = in.natural();
        Question question = byProgram.get(program);
        long attempt = in.natural();
        int stage = in.index();
        int shard = in.index();
        DrainCheck.Met met = DrainCheck.Met.read(in);
        List<Place> ends = met.ends();
        if (checkListeners.get(attempt) instanceof CheckListener listener) {
          listener.met(from, program, stage, shard, ends);
        } else if (question != null && !ends.isEmpty()) {
          question.drain().ifPresent(drain -> drain.met(attempt, stage, shard, met));
        } else if (runDrains.get(program) instanceof Drain drain && !ends.isEmpty()) {
          drain.met(attempt, stage, shard, met);
        }
      }
    }
  }

  private static Out message(Kind kind) {
    return new Out().octet(kind.ordinal());
  }

  private void send(String node, Out message) {
    host.network().send(node, Topic.QUESTION, message.toBytes());
  }

  private final class Draining implements Drain.Fleet {
    private final Lane lane;
    private final Consumer<Consumer<DepotLogs>> logs;
    private final boolean mayHold;

    Draining(Lane lane, Consumer<Consumer<DepotLogs>> logs, boolean mayHold) {
      this.mayHold = mayHold;
      this.lane = lane;
      this.logs = logs;
    }

    @Override
    public void pollDepots(Consumer<DepotLogs> done) {
      logs.accept(done);
    }

    @Override
    public void check(long attempt, int shard, DrainCheck check) {
      Out message = checkMessage(new LaneShard(lane, shard), attempt, check).flag(mayHold);
      List<List<String>> shards = catalog.current().shardsOf(lane.generation());
      if (!shards.isEmpty()) {
        shards.get(shard).forEach(node -> send(node, message));
      }
    }

    @Override
    public boolean hasAnswers(List<Place> sent) {
      return answers.find(lane).filter(own -> own.inbox().hasAll(sent)).isPresent();
    }
  }
}
