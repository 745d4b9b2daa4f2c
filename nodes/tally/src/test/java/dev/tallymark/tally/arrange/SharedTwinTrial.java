package dev.tallymark.tally.arrange;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.share.Extract;
import dev.tallymark.engine.Values;
import dev.tallymark.engine.arrange.ArrangementLimits;
import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.ArrangementMemory;
import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Bearer;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.ProgramOptions;
import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.DepotClaim;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.node.link.Reach;
import dev.tallymark.node.link.RowClaim;
import dev.tallymark.node.link.RowOrder;
import dev.tallymark.oracle.Case;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Time;
import dev.tallymark.storage.FileStore;
import dev.tallymark.tally.exchange.PerProgram;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Programs that share the arrangements of a twin, beside the same programs on engines of their own.
 * The twin's depots lag, and its arrangements lag apart from its programs. Programs join late and
 * are removed. The twin saves itself bit by bit, and crashes. Whenever both sides have worked
 * through the same logs, their answers must be equal: none wrong, none missing and none late.
 */
final class SharedTwinTrial {
  /** What a trial made use of. */
  record Use(boolean arranged, boolean shared, boolean forgot, long answers) {}

  /**
   * {@code sent} is how far each depot has sent for it, and {@code sealed} how far it knows that.
   */
  private record Running(Planned planned, StageChain chain, int[] sent, int[] sealed) {}

  private record Plain(StageChain chain, Set<String> answers, int[] positions) {}

  /** One depot's side of the arrangements: what the twin has ordered, and how far each is sent. */
  private record RowFlow(List<RowOrder.Wanted> wanted, Map<Long, Integer> sent) {}

  private record Saving(Map<Long, int[]> given, Map<Long, List<byte[]>> programs) {}

  private record Checkpoint(Saving programs, byte[] arrangements) {}

  private final RandomGenerator random;
  private final Schema schema;
  private final DepotLogs logs;
  private final ArrangementLimits limits;
  private final boolean spills;
  private final Machine<Host> machine;
  private final int depots;
  private final int[] furthest;
  private final int[] head;
  private final RowFlow[] flows;
  private final Deque<Planned> waiting = new ArrayDeque<>();
  private final TreeMap<Long, Running> running = new TreeMap<>();
  private final Map<Long, Plain> plain = new HashMap<>();
  private final Map<Long, Set<String>> answers = new HashMap<>();
  private Arrangements arrangements;
  private ExtractRouter extracts = new ExtractRouter();
  private long ordered = -1;
  private @Nullable Saving saving;
  private @Nullable Checkpoint saved;
  private int beginsASave = 60;
  private int crashesAfterASave = 300;
  private boolean arranged;
  private boolean shared;
  private boolean forgot;
  private boolean refutesEarly;
  private boolean hasCeilings;

  SharedTwinTrial(Case subject, List<String> programs, int shards, RandomGenerator random) {
    this(subject, programs, new Layout.Fleet(shards), random);
  }

  SharedTwinTrial(
      Case subject, List<String> programs, Layout.Fleet layout, RandomGenerator random) {
    this.random = random;
    schema = Language.schema(new Source("schema", subject.schema())).orElseThrow();
    var statics = new TreeMap<String, List<byte[]>>();
    subject
        .statics()
        .forEach((name, rows) -> statics.put(name, rows.stream().map(Values::encode).toList()));
    var genesis =
        new Genesis(
            schema,
            statics,
            OptionalLong.empty(),
            SmallFleet.fleet(subject.depots(), 0, 2, layout.shards()));
    logs = new DepotLogs(subject, genesis);
    depots = logs.roster.size();
    furthest = new int[depots];
    head = new int[depots];
    flows = new RowFlow[depots];
    for (String text : programs) {
      long since = random.nextInt(3) == 0 ? random.nextInt(1 + subject.history().size() / 3) : 0;
      long id = waiting.size() + 1;
      var options = ProgramOptions.DEFAULT.withLocalWork(layout.localWork());
      waiting.add(
          Planned.of(
              new Deployment(id, "p", text, since, id, 1, Bearer.ADMIN, 0, options), genesis));
    }
    limits =
        new ArrangementLimits(
            among(1, 2, 4, 15),
            among(2, 5, 128),
            among(1, 3, 256),
            among(1, 3, 32),
            among(1, 4, 4_096),
            among(1, 100, 1 << 18),
            among(1, 4, 1 << 12));
    spills = random.nextInt(8) == 0 && limits.segmentBits() > 2;
    var world = new World(random.nextLong());
    // Closes after the time of day count as closes ahead.
    world.setWallMillis(among(0, 20, 1 << 30));
    machine = world.start("twin", host -> host);

    arrangements = newArrangements();
  }

  Use run() {
    return run(among(0, 5, 30), among(0, 1, 4), among(60, 60, 8), among(1, 10));
  }

  /** For programs in which a plain engine keeps candidates that the operators can refute. */
  Use runWithEarlyRefutations() {
    refutesEarly = true;
    return run();
  }

  /** Programs leave rows in the store, and finish each cut in parts. */
  Use runUnderCeilings() {
    hasCeilings = true;
    return runWithEarlyRefutations();
  }

  /** Nearly always some checkpoint is under way, and the twin crashes as soon as it is done. */
  Use runFromCheckpointToCheckpoint() {
    beginsASave = 1_000;
    crashesAfterASave = 1_000;
    return run(0, 0, among(15, 30, 60), 1);
  }

  private Use run(int stumbles, int crashes, int saves, int settles) {
    int slow = random.nextInt(2 * depots);
    for (int first = 1 + random.nextInt(waiting.size()); first > 0; first--) {
      start(waiting.remove(), List.of(), new int[depots]);
    }
    for (int step = 0; step < 2_500 && !hasEnded(); step++) {
      int depot = random.nextInt(depots);
      maybe(depot == slow ? 200 : 700, () -> sendShared(depot, stumbles));
      maybe(600, () -> sendRows(depot, among(1, 2, 10)));
      maybe(100, () -> catchUp(any(), depot, random.nextInt(40)));
      maybe(300, () -> seal(depot));
      maybe(30, () -> repeat(depot));
      maybe(300, arrangements::poll);
      running.values().forEach(one -> maybe(600, () -> one.chain.work(among(1, 30, 100_000))));
      if (step % 8 == 0) {
        running.firstEntry().getValue().chain.searchHoldups(logs.cut(head));
      }
      maybe(400, this::tidy);
      maybe(8, this::addOrRemove);
      maybe(saving == null ? beginsASave : saves, this::saveSome);
      maybe(crashes, this::crash);
      maybe(settles, this::compare);
    }
    Arrays.setAll(furthest, logs::length);
    compare();
    while (saving != null) {
      crashesAfterASave = 0;
      saveSome();
    }
    assertThat(tidied().rows()).as("arranged rows, once all is closed").isZero();
    List.copyOf(running.keySet()).forEach(this::remove);
    assertThat(tidied())
        .as("what is left with no programs")
        .isEqualTo(new Arrangements.Census(0, 0, 0, 0));
    arrangements.beginCheckpoint();
    arrangements.save();
    endCheckpoint();
    assertThat(machine.disk().files().names()).as("what is left on the disk").isEmpty();
    return new Use(arranged, shared, forgot, answers.values().stream().mapToLong(Set::size).sum());
  }

  private Arrangements newArrangements() {
    Host host = machine.node();
    var memory = new ArrangementMemory(spills ? 0 : Long.MAX_VALUE);
    return new Arrangements(
        host, schema, new LaneShard(Lane.founding(Priority.NORMAL), 0), memory, limits);
  }

  private void tidy() {
    Arrangements.Census before = arrangements.census();
    arrangements.review();
    arrangements.dropSome();
    Arrangements.Census after = arrangements.census();
    arranged |= after.rows() > 0;
    shared |= after.rows() > 0 && after.readers() >= 2 * after.arrangements();
    forgot |= after.rows() < before.rows() && !hasEnded();
  }

  private Arrangements.Census tidied() {
    for (int round = 0; round < 3; round++) {
      arrangements.review();
      running.values().forEach(one -> one.chain.drain());
      while (arrangements.dropSome()) {}
    }
    return arrangements.census();
  }

  private boolean hasEnded() {
    return IntStream.range(0, depots).allMatch(depot -> head[depot] == logs.length(depot));
  }

  private void start(Planned planned, List<byte[]> state, int[] positions) {
    Arrangements twin = arrangements;
    var chain =
        new StageChain(
            planned,
            answers.computeIfAbsent(planned.id(), _ -> new TreeSet<>()),
            state,
            (stage, owner, maker) -> {
              var engine =
                  twin.engine(planned, stage, owner, maker, !state.isEmpty()).orElseThrow();
              extracts.add(planned, stage, engine, owner);
              return engine;
            });
    if (hasCeilings) {
      chain.readUnderCeilings();
    }
    running.put(planned.id(), new Running(planned, chain, positions.clone(), positions.clone()));
  }

  private void addOrRemove() {
    if (!waiting.isEmpty()) {
      start(waiting.remove(), List.of(), new int[depots]);
    } else if (running.size() > 1 && random.nextInt(3) == 0) {
      remove(any().planned.id());
    }
  }

  private void remove(long program) {
    extracts.remove(requireNonNull(running.remove(program)).planned);
    arrangements.remove(program);
  }

  /** The programs move on by an entry, but for any that stumbles. */
  private void sendShared(int depot, int stumbles) {
    int position = head[depot];
    if (position == logs.length(depot)) {
      return;
    }
    var read = new LinkedHashMap<Long, Extract>();
    for (Running one : running.values()) {
      if (one.sent[depot] == position && random.nextInt(1_000) >= stumbles) {
        one.planned.extracts().forEach(extract -> read.put(extract.id(), extract));
        List<Integer> sends = one.planned.extracts().stream().map(Extract::send).toList();
        sendPrivately(one, depot, send -> !sends.contains(send));
      }
    }
    read.values().forEach(extract -> share(extract, depot, position));
    furthest[depot] = Math.max(furthest[depot], ++head[depot]);
  }

  private void share(Extract extract, int depot, int position) {
    extracts.take(new Item.Shared(extract.id(), logs.shared(extract, depot, position)));
  }

  private RowFlow flow(int depot) {
    if (ordered != arrangements.intake().generation()) {
      ordered = arrangements.intake().generation();
      IntStream.range(0, depots).forEach(this::reopen);
    }
    return flows[depot];
  }

  private void reopen(int depot) {
    RowOrder order = arrangements.intake().order(nameOf(depot));
    var sent = new TreeMap<Long, Integer>();
    order
        .arrangements()
        .forEach(one -> sent.put(one.id(), (int) order.have().of(one.id()).position()));
    flows[depot] = new RowFlow(order.arrangements(), sent);
  }

  /** Each arrangement moves by up to so many entries, and perhaps past the programs. */
  private void sendRows(int depot, int entries) {
    RowFlow flow = flow(depot);
    for (RowOrder.Wanted wanted : flow.wanted) {
      int from = requireNonNull(flow.sent.get(wanted.id()));
      int to =
          Math.min(
              Math.min(head[depot] + 2, logs.length(depot)), from + random.nextInt(1 + entries));
      sendRows(depot, wanted, to);
    }
  }

  private void sendRows(int depot, RowOrder.Wanted wanted, int to) {
    Map<Long, Integer> sent = flow(depot).sent;
    for (int position = requireNonNull(sent.get(wanted.id())); position < to; position++) {
      sendRow(depot, wanted, position);
      sent.put(wanted.id(), position + 1);
      furthest[depot] = Math.max(furthest[depot], position + 1);
    }
  }

  private void sendRow(int depot, RowOrder.Wanted wanted, int position) {
    logs.row(wanted, depot, position)
        .ifPresent(
            row ->
                arrangements
                    .intake()
                    .take(nameOf(depot), List.of(new Item.Rows(wanted.id(), position, 0, 1, row))));
  }

  private void repeat(int depot) {
    for (int left = Math.min(head[depot], 10); left > 0; left--) {
      int position = random.nextInt(head[depot]);
      any().planned.extracts().forEach(extract -> share(extract, depot, position));
      RowFlow flow = flow(depot);
      flow.wanted.stream()
          .filter(
              wanted ->
                  position < requireNonNull(flow.sent.get(wanted.id())) && random.nextInt(4) == 0)
          .forEach(wanted -> sendRow(depot, wanted, position));
    }
    maybe(300, () -> reopen(depot));
  }

  private void catchUp(Running one, int depot, int entries) {
    for (int left = entries; left > 0 && one.sent[depot] < head[depot]; left--) {
      sendPrivately(one, depot, _ -> true);
    }
  }

  private void sendPrivately(Running one, int depot, Predicate<Integer> sends) {
    Set<Integer> inOutline =
        new TreeSet<>(one.planned.extracts().stream().map(Extract::send).toList());
    one.planned.outline().remainder().ifPresent(rest -> inOutline.addAll(rest.sends()));
    for (DepotLogs.Sent sent : logs.own(one.planned, depot, one.sent[depot]++)) {
      if (sends.test(sent.send()) && inOutline.contains(sent.send())) {
        one.chain.take(one.planned.send(0, sent.send()), sent.tuple());
      }
    }
  }

  private void seal(int depot) {
    var reaches = new TreeMap<Long, Reach>();
    flow(depot)
        .sent
        .forEach(
            (id, position) ->
                reaches.put(id, new Reach(position, 0, List.of(), Time.NEVER, List.of())));
    RowIntake intake = arrangements.intake();
    intake.sealed(
        nameOf(depot),
        new DepotClaim(
            Coverage.nothing(),
            0,
            true,
            false,
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            new RowClaim(reaches, List.of())),
        0);

    Cut nothing = logs.cut(new int[depots]);
    var ofRows = new PerProgram<>(nothing);
    for (long id : reaches.keySet()) {
      int[] positions = new int[depots];
      Arrays.setAll(positions, other -> (int) intake.coverage(nameOf(other)).of(id).position());
      ofRows = ofRows.with(Map.of(id, logs.cut(positions)));
    }
    var ofPrograms = new PerProgram<>(nothing);
    for (Running one : running.values()) {
      one.sealed[depot] = one.sent[depot];
      ofPrograms = ofPrograms.with(Map.of(one.planned.id(), logs.cut(one.sealed)));
    }
    PerProgram<Cut> cuts = intake.restrict(ofPrograms, ofRows);
    arrangements.poll();
    for (Running one : running.values()) {
      // What follows from no entry at all is sent with the first.
      if (Arrays.stream(one.sealed).allMatch(position -> position > 0)) {
        one.chain.sealed(cuts.of(one.planned.id()));
      }
    }
  }

  private void saveSome() {
    if (saving == null) {
      saving = new Saving(new TreeMap<>(), new TreeMap<>());
      for (Running one : running.values()) {
        saving.given.put(one.planned.id(), one.sealed.clone());
      }
      arrangements.beginCheckpoint();
      return;
    }
    for (long program : saving.given.keySet()) {
      if (!saving.programs.containsKey(program) && running.get(program) instanceof Running one) {
        saving.programs.put(program, random.nextInt(20) == 0 ? List.of() : one.chain.save());
        if (random.nextBoolean()) {
          return;
        }
      }
    }
    saved = new Checkpoint(saving, arrangements.save());
    endCheckpoint();
    saving = null;
    maybe(crashesAfterASave, this::crash);
  }

  private void endCheckpoint() {
    arrangements.endCheckpoint();
    FileStore folder =
        new LaneShard(Lane.founding(Priority.NORMAL), 0).folderIn(machine.node().files());
    var named = Set.copyOf(arrangements.files());
    folder.list().stream().filter(file -> !named.contains(file)).forEach(folder::delete);
  }

  private void crash() {
    List<Running> before = List.copyOf(running.values());
    running.clear();
    saving = null;
    ordered = -1;
    arrangements.close();
    arrangements = newArrangements();
    extracts = new ExtractRouter();
    if (saved != null) {
      arrangements.restore(new In(saved.arrangements));
    }

    Saving last = saved != null ? saved.programs : new Saving(Map.of(), Map.of());
    for (boolean restored : List.of(true, false)) {
      for (Running one : before) {
        List<byte[]> state = last.programs.getOrDefault(one.planned.id(), List.of());
        if (restored != state.isEmpty()) {
          start(
              one.planned,
              state,
              restored ? requireNonNull(last.given.get(one.planned.id())) : new int[depots]);
        }
      }
    }
    Arrays.setAll(
        head,
        depot -> running.values().stream().mapToInt(one -> one.sent[depot]).max().orElseThrow());
  }

  private void compare() {
    for (int depot = 0; depot < depots; depot++) {
      while (head[depot] < Math.max(1, furthest[depot])) {
        sendShared(depot, 0);
      }
      for (Running one : running.values()) {
        catchUp(one, depot, Integer.MAX_VALUE);
      }
      for (RowOrder.Wanted wanted : flow(depot).wanted) {
        sendRows(depot, wanted, head[depot]);
      }
    }
    IntStream.range(0, depots).forEach(this::seal);
    for (Running one : running.values()) {
      one.chain.drain();
      Plain alone = plain.computeIfAbsent(one.planned.id(), _ -> alone(one.planned));
      for (int depot = 0; depot < depots; depot++) {
        while (alone.positions[depot] < head[depot]) {
          logs.own(one.planned, depot, alone.positions[depot]++)
              .forEach(sent -> alone.chain.take(one.planned.send(0, sent.send()), sent.tuple()));
        }
      }
      alone.chain.sealed(logs.cut(head));
      alone.chain.drain();
      if (!alone.answers.equals(answers.get(one.planned.id()))) {
        assertThat(answers.get(one.planned.id()))
            .as(
                "since %d, %s%n%s",
                one.planned.program().since(), limits, one.planned.program().source())
            .containsExactlyInAnyOrderElementsOf(alone.answers);
      }
      assertHolders(one, alone);
    }
  }

  /** A row that the operators have refuted ahead of its turn is pending for nobody. */
  private void assertHolders(Running one, Plain alone) {
    var holders =
        assertThat(waiting(one.chain)).as("who holds back %s", one.planned.program().source());
    if (!refutesEarly
        || one.planned.program().source().chars().filter(c -> c == '{').count() <= 3) {
      holders.isEqualTo(waiting(alone.chain));
    } else {
      holders.isSubsetOf(waiting(alone.chain));
    }
  }

  private Set<String> waiting(StageChain chain) {
    var holdups = new TreeSet<String>();
    chain.holdups(logs.cut(head)).forEach(one -> holdups.add(one.depot() + "/" + one.stream()));
    return holdups;
  }

  private static Plain alone(Planned planned) {
    var answers = new TreeSet<String>();
    StageChain.Engineer plainly =
        (stage, _, maker) -> maker.make(planned.setup(stage)).orElseThrow();
    int depots = planned.genesis().fleet().sites().size();
    return new Plain(
        new StageChain(planned, answers, List.of(), plainly), answers, new int[depots]);
  }

  private String nameOf(int depot) {
    return logs.roster.names().get(depot);
  }

  private Running any() {
    return List.copyOf(running.values()).get(random.nextInt(running.size()));
  }

  private void maybe(int perMille, Runnable action) {
    if (random.nextInt(1_000) < perMille) {
      action.run();
    }
  }

  private int among(int... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
