package dev.tallymark.tally.share;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.share.Extract;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.Kennel;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.fleet.Quotas;
import dev.tallymark.node.link.Item;
import dev.tallymark.oracle.Case;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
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
 * Programs that share a twin, beside the same programs each on plain engines. The twin's depots lag
 * and repeat themselves; its programs join late, fall behind the pack and are removed; it saves
 * itself bit by bit and crashes. Whenever both have worked through the same logs, their answers
 * must be equal: none wrong, none missing and none late.
 */
final class Trial {
  /** What a trial made use of. */
  record Use(boolean filtered, boolean sieved, long answers) {}

  /**
   * {@code sent} is how far each depot has sent for it, and {@code sealed} how far it knows that.
   */
  private record Running(Planned planned, Chain chain, int[] sent, int[] sealed) {}

  private record Plain(Chain chain, Set<String> answers, int[] positions) {}

  private record Checkpoint(
      Map<Long, int[]> given, List<byte[]> shared, Map<Long, List<byte[]>> programs) {}

  private final RandomGenerator random;
  private final Logs logs;
  private final Tuning tuning;
  private final int depots;
  private final int[] furthest;
  private final int[] head;
  private final Deque<Planned> waiting = new ArrayDeque<>();
  private final TreeMap<Long, Running> running = new TreeMap<>();
  private final Map<Long, Plain> plain = new HashMap<>();
  private final Map<Long, Set<String>> answers = new HashMap<>();
  private Sharing sharing;
  private @Nullable Checkpoint saving;
  private @Nullable Checkpoint saved;
  private int beginsASave = 60;
  private int crashesAfterASave = 300;
  private boolean filtered;
  private boolean sieved;

  Trial(Case subject, List<String> programs, int shards, RandomGenerator random) {
    this.random = random;
    Schema schema = Language.schema(new Source("schema", subject.schema())).orElseThrow();
    var statics = new TreeMap<String, List<byte[]>>();
    subject
        .statics()
        .forEach((name, rows) -> statics.put(name, rows.stream().map(Values::encode).toList()));
    var genesis =
        new Genesis(
            schema,
            statics,
            OptionalLong.empty(),
            SmallFleet.fleet(subject.depots(), 0, 2, shards));
    logs = new Logs(subject, genesis);
    depots = logs.roster.size();
    furthest = new int[depots];
    head = new int[depots];
    for (String text : programs) {
      long since = random.nextInt(3) == 0 ? random.nextInt(1 + subject.history().size() / 3) : 0;
      waiting.add(Planned.of(new Deployment(waiting.size() + 1, "p", text, since), genesis));
    }
    tuning =
        new Tuning(
            true,
            among(0, 8, 40, 1 << 20),
            among(1, 1, 2),
            among(0, 0, 1, 3),
            among(8, 64),
            among(1, 1, 16),
            among(40, 8_000, 8_000),
            among(20, 1_000),
            List.of(1, 3, 128).get(subject.history().size() % 3),
            List.of(1, 2, 4, 16).get(subject.history().size() / 3 % 4));
    sharing = new Sharing(new Kennel(Quotas.DEFAULT), tuning);
  }

  Use run() {
    return run(among(0, 5, 30), among(0, 1, 4), among(60, 60, 8), among(1, 10));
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
      maybe(100, () -> catchUp(any(), depot, random.nextInt(40)));
      maybe(300, () -> running.values().forEach(one -> seal(one, depot)));
      maybe(30, () -> repeat(depot));
      running.values().forEach(one -> maybe(600, () -> one.chain.work(among(1, 30, 100_000))));
      maybe(500, sharing::tidy);
      maybe(8, this::addOrRemove);
      maybe(saving == null ? beginsASave : saves, this::saveSome);
      maybe(crashes, this::crash);
      maybe(settles, this::compare);
    }
    Arrays.setAll(furthest, logs::length);
    compare();
    sharing.endCheckpoint();
    assertThat(tidied().sieveRows()).as("a sieve's rows, once all is closed").isZero();
    running.keySet().forEach(sharing::remove);
    assertThat(tidied())
        .as("what is left with no programs")
        .isEqualTo(new Sharing.Census(0, 0, 0, 0, 0));
    return new Use(filtered, sieved, answers.values().stream().mapToLong(Set::size).sum());
  }

  private Sharing.Census tidied() {
    for (int rounds = 0; rounds < 3; ) {
      rounds += sharing.tidy() ? 0 : 1;
    }
    return sharing.census();
  }

  private boolean hasEnded() {
    return IntStream.range(0, depots).allMatch(depot -> head[depot] == logs.length(depot));
  }

  private void start(Planned planned, List<byte[]> state, int[] positions) {
    Sharing twin = sharing;
    var chain =
        new Chain(
            planned,
            answers.computeIfAbsent(planned.id(), _ -> new TreeSet<>()),
            state,
            (stage, owner, maker) ->
                twin.engine(planned, stage, owner, maker, !state.isEmpty()).orElseThrow());
    running.put(planned.id(), new Running(planned, chain, positions.clone(), positions.clone()));
  }

  private void addOrRemove() {
    if (!waiting.isEmpty()) {
      start(waiting.remove(), List.of(), new int[depots]);
    } else if (running.size() > 1 && random.nextInt(3) == 0) {
      long gone = any().planned.id();
      running.remove(gone);
      sharing.remove(gone);
    }
  }

  /** The pack moves on by an entry, but for any program that stumbles. */
  private void sendShared(int depot, int stumbles) {
    int position = head[depot];
    if (position == logs.length(depot)) {
      return;
    }
    var extracts = new LinkedHashMap<Long, Extract>();
    for (Running one : running.values()) {
      if (one.sent[depot] == position && random.nextInt(1_000) >= stumbles) {
        one.planned.extracts().forEach(extract -> extracts.put(extract.id(), extract));
        List<Integer> shared = one.planned.extracts().stream().map(Extract::send).toList();
        sendPrivately(one, depot, send -> !shared.contains(send));
      }
    }
    extracts.values().forEach(extract -> share(extract, depot, position));
    furthest[depot] = Math.max(furthest[depot], ++head[depot]);
  }

  private void share(Extract extract, int depot, int position) {
    sharing.take(new Item.Shared(extract.id(), logs.shared(extract, depot, position)));
  }

  private void repeat(int depot) {
    for (int left = Math.min(head[depot], 10); left > 0; left--) {
      int position = random.nextInt(head[depot]);
      any().planned.extracts().forEach(extract -> share(extract, depot, position));
    }
  }

  private void catchUp(Running one, int depot, int entries) {
    for (int left = entries; left > 0 && one.sent[depot] < head[depot]; left--) {
      sendPrivately(one, depot, _ -> true);
    }
  }

  private void sendPrivately(Running one, int depot, Predicate<Integer> sends) {
    for (Logs.Sent sent : logs.own(one.planned, depot, one.sent[depot]++)) {
      if (sends.test(sent.send())) {
        one.chain.take(one.planned.send(0, sent.send()), sent.tuple());
        sharing.tookPrivately(sent.tuple());
      }
    }
  }

  private void seal(Running one, int depot) {
    one.sealed[depot] = one.sent[depot];
    // What follows from no entry at all is sent with the first.
    if (Arrays.stream(one.sealed).allMatch(position -> position > 0)) {
      one.chain.sealed(logs.cut(one.sealed));
    }
  }

  private void saveSome() {
    if (saving == null) {
      saving = new Checkpoint(new TreeMap<>(), new ArrayList<>(), new TreeMap<>());
      for (Running one : running.values()) {
        saving.given.put(one.planned.id(), one.sealed.clone());
      }
      sharing.beginCheckpoint();
      return;
    }
    if (!sharing.saveSome(saving.shared::add)) {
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
    sharing.endCheckpoint();
    saved = saving;
    saving = null;
    maybe(crashesAfterASave, this::crash);
  }

  private void crash() {
    List<Running> before = List.copyOf(running.values());
    running.clear();
    saving = null;
    sharing = new Sharing(new Kennel(Quotas.DEFAULT), tuning);
    Checkpoint last = saved != null ? saved : new Checkpoint(Map.of(), List.of(), Map.of());
    try {
      if (saved != null) {
        sharing.restore(
            last.shared.stream().<InputStream>map(ByteArrayInputStream::new).iterator());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    for (Running one : before) {
      List<byte[]> state = last.programs.getOrDefault(one.planned.id(), List.of());
      start(
          one.planned,
          state,
          state.isEmpty() ? new int[depots] : requireNonNull(last.given.get(one.planned.id())));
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
    }
    for (Running one : running.values()) {
      IntStream.range(0, depots).forEach(depot -> seal(one, depot));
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
                one.planned.program().since(), tuning, one.planned.program().source())
            .containsExactlyInAnyOrderElementsOf(alone.answers);
      }
      var holders =
          assertThat(waiting(one.chain)).as("who holds back %s", one.planned.program().source());
      if (sharing.census().filtered() == 0) {
        holders.isEqualTo(waiting(alone.chain));
      } else {
        // A row on a shelf is pending for nobody until its key is wanted.
        holders.isSubsetOf(waiting(alone.chain));
      }
    }
    Sharing.Census census = sharing.census();
    filtered |= census.filtered() > 0;
    sieved |= census.sieved() > 0;
  }

  private Set<String> waiting(Chain chain) {
    var holdups = new TreeSet<String>();
    chain.holdups(logs.cut(head)).forEach(one -> holdups.add(one.depot() + "/" + one.stream()));
    return holdups;
  }

  private static Plain alone(Planned planned) {
    var answers = new TreeSet<String>();
    Chain.Engineer plainly = (stage, _, maker) -> maker.make(planned.setup(stage)).orElseThrow();
    int depots = planned.genesis().fleet().sites().size();
    return new Plain(new Chain(planned, answers, List.of(), plainly), answers, new int[depots]);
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
