package dev.tallymark.tally.replace;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.AnswerFence;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.answers.Answers;
import dev.tallymark.tally.answers.LogMark;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Asks every tally node how far its logs of some programs have come, and answers such questions. It
 * also lifts any fence whose owner has stopped asking about it.
 */
final class LogPoll {
  /**
   * The marks of each node that has replied, in the order of the origins that were asked about.
   *
   * @param unsure the nodes that cannot tell yet how far subscribers had come before a restart
   */
  record Replies(
      SortedMap<String, List<LogMark>> byNode, List<String> silent, List<String> unsure) {
    LongStream of(int index, ToLongFunction<LogMark> part) {
      return byNode.values().stream().mapToLong(marks -> part.applyAsLong(marks.get(index)));
    }
  }

  /** How much a reply behind a fence commits its node to. */
  enum Vote {
    /** The node may still give the fence up, if its owner falls silent. */
    PROVISIONAL,
    /** The change may be proposed on the strength of it, so only its outcome ends the fence. */
    FINAL
  }

  /**
   * @param highWater false if only what the logs show is wanted
   * @param bearable a node that knows only a bound for what it has forgotten may give that bound,
   *     if it is no later than this
   */
  private record Question(
      long version, long fence, List<Long> origins, boolean highWater, Vote vote, long bearable) {
    void write(Out out) {
      out.natural(version)
          .natural(fence)
          .list(origins, (origin, o) -> o.natural(origin))
          .flag(highWater)
          .flag(vote == Vote.PROVISIONAL)
          .signed(bearable);
    }

    static Question read(In in) {
      return new Question(
          in.natural(),
          in.natural(),
          in.list(In::natural),
          !in.hasMore() || in.flag(),
          in.hasMore() && in.flag() ? Vote.PROVISIONAL : Vote.FINAL,
          in.hasMore() ? in.signed() : Time.NEVER);
    }
  }

  private static final long ROUND_MILLIS = 100;
  private static final long ORPHAN_MILLIS = 4_000;
  private static final long LOOK_MILLIS = 500;
  private static final long NO_FENCE = 0;

  private enum Kind {
    QUESTION,
    REPLY,
    FENCE_IN_USE,
    FENCE_ABANDONED
  }

  private record Poll(
      byte[] question,
      List<String> nodes,
      SortedMap<String, List<LogMark>> replies,
      Set<String> unsure,
      boolean waitsForUnsure,
      Consumer<Replies> done) {}

  private final Host host;
  private final Catalog catalog;
  private final Answers answers;
  private final Predicate<Priority> hasCaughtUp;
  private final BiFunction<Deployment, Long, OptionalLong> unknownHighWater;
  private final Predicate<Deployment> mayLackAnswers;
  private final Map<Long, Poll> open = new HashMap<>();
  private final Alarm look;

  /** When each fence was last heard to be in use, by its token. */
  private final Map<Long, Long> heardAt = new TreeMap<>();

  /**
   * The ids of the fences that this node can vouch for. One that it found before it had caught up
   * may be holding back an answer that an earlier life of this node delivered, and forgot.
   */
  private final Set<Long> vouched = new HashSet<>();

  /** The ids of the fences that have had this node's {@link Vote#FINAL} reply. */
  private final Set<Long> bound = new HashSet<>();

  /** The ids of the fences that this node has given up by itself, and will never confirm. */
  private final Set<Long> withdrawn = new HashSet<>();

  LogPoll(
      Host host,
      Catalog catalog,
      Answers answers,
      Predicate<Priority> hasCaughtUp,
      BiFunction<Deployment, Long, OptionalLong> unknownHighWater,
      Predicate<Deployment> mayLackAnswers) {
    this.mayLackAnswers = mayLackAnswers;
    this.unknownHighWater = unknownHighWater;
    this.host = host;
    this.catalog = catalog;
    this.answers = answers;
    this.hasCaughtUp = hasCaughtUp;
    look = new Alarm(host.clock(), this::liftOrphans);
    host.network().listen(Topic.VERSIONS, this::receive);
  }

  /** To be called once the answers follow this version, so that its fences hold. */
  void follow(Fleet fleet) {
    Collection<AnswerFence> fences = fleet.revisions().fences().values();
    heardAt.keySet().retainAll(fences.stream().map(AnswerFence::token).toList());
    List<Long> ids = fences.stream().map(AnswerFence::id).toList();
    List.of(vouched, bound, withdrawn).forEach(some -> some.retainAll(ids));
    for (AnswerFence fence : fences) {
      if (heardAt.putIfAbsent(fence.token(), now()) == null
          && hasCaughtUpWith(fence.origins(), fleet)) {
        vouched.add(fence.id());
      }
      look.within(LOOK_MILLIS);
    }
  }

  /** Calls back once all have replied, or after so long. Each reply comes after a sync. */
  void ask(
      List<Long> origins,
      Optional<AnswerFence> behind,
      Vote vote,
      long bearable,
      long millis,
      Consumer<Replies> done) {
    long fence = behind.map(AnswerFence::id).orElse(NO_FENCE);
    Fleet fleet = catalog.current();
    ask(
        fleet.tallies(),
        new Question(fleet.version(), fence, origins, true, vote, bearable),
        millis,
        done);
  }

  /** The same, but only the progress in the replies means anything. */
  void askProgress(List<Long> origins, long millis, Consumer<Replies> done) {
    askLogs(catalog.current().tallies(), origins, NO_FENCE, millis, done);
  }

  /** Asks these nodes what their logs show, and not what they may have shown in earlier lives. */
  void askLogs(
      List<String> nodes, List<Long> origins, long fence, long millis, Consumer<Replies> done) {
    long version = catalog.current().version();
    ask(
        nodes,
        new Question(version, fence, origins, false, Vote.PROVISIONAL, Time.NEVER),
        millis,
        done);
  }

  private void ask(List<String> nodes, Question question, long millis, Consumer<Replies> done) {
    long name = host.random().nextLong();
    Out body = start(Kind.QUESTION, name);
    question.write(body);
    // Behind a fence, no node can make up for what it has forgotten.
    boolean waits = question.highWater && question.fence == NO_FENCE;
    open.put(name, new Poll(body.toBytes(), nodes, new TreeMap<>(), new TreeSet<>(), waits, done));
    askAgain(name, now() + millis);
  }

  /** Tells every node that the fence is still wanted. */
  void keep(long token) {
    byte[] body = start(Kind.FENCE_IN_USE, token).toBytes();
    catalog.current().tallies().forEach(node -> host.network().send(node, Topic.VERSIONS, body));
  }

  /**
   * Tells every node that no change has been proposed behind this fence, and that none will be. So
   * answers go on even if the catalog has no quorum to lift it.
   */
  void abandon(long token) {
    answers.abandonFence(token);
    byte[] body = start(Kind.FENCE_ABANDONED, token).toBytes();
    catalog.current().tallies().forEach(node -> host.network().send(node, Topic.VERSIONS, body));
  }

  private void askAgain(long name, long deadline) {
    if (!(open.get(name) instanceof Poll poll)) {
      return;
    }
    if (now() >= deadline) {
      finish(name, poll);
    } else {
      awaited(poll).forEach(node -> host.network().send(node, Topic.VERSIONS, poll.question));
      host.clock().after(ROUND_MILLIS, () -> askAgain(name, deadline));
    }
  }

  private void receive(String from, byte[] body) {
    var in = new In(body);
    Kind kind = in.constant(Kind.values());
    long name = in.fixed();
    switch (kind) {
      case QUESTION -> reply(from, name, Question.read(in));
      case FENCE_IN_USE -> heardAt.replace(name, now());
      case FENCE_ABANDONED -> answers.abandonFence(name);
      case REPLY -> {
        if (open.get(name) instanceof Poll poll && awaited(poll).contains(from)) {
          if (in.flag()) {
            poll.unsure.remove(from);
          } else {
            poll.unsure.add(from);
          }
          poll.replies.put(
              from, in.list(_ -> new LogMark(in.signed(), in.signed(), in.flag(), in.signed())));
          if (awaited(poll).isEmpty()) {
            finish(name, poll);
          }
        }
      }
    }
  }

  /** The sync also makes the fence durable here, so it holds across a restart. */
  private void reply(String to, long name, Question asked) {
    long version = asked.version;
    long fence = asked.fence;
    List<Long> origins = asked.origins;
    Fleet fleet = catalog.current();
    // It must know of every node that the asker knows to be removed, since those are not asked.
    if (fleet.version() >= version
        && (fence == NO_FENCE ? hasCaughtUpWith(origins, fleet) : vouched.contains(fence))) {
      if (fence != NO_FENCE && asked.vote == Vote.FINAL) {
        bound.add(fence);
      }
      var wanted = new HashSet<>(origins);
      var unknown = new HashMap<Long, OptionalLong>();
      fleet.programs().values().stream()
          .filter(program -> asked.highWater && wanted.contains(program.origin()))
          .forEach(
              program ->
                  unknown.put(program.origin(), unknownHighWater.apply(program, asked.bearable)));
      Set<Long> lacking =
          fleet.programs().values().stream()
              .filter(
                  program -> unknown.containsKey(program.origin()) && mayLackAnswers.test(program))
              .map(Deployment::origin)
              .collect(Collectors.toSet());
      boolean sure = unknown.values().stream().allMatch(OptionalLong::isPresent);
      answers.saveMarks(
          origins,
          marks -> {
            Out out = start(Kind.REPLY, name).flag(sure).natural(marks.size());
            for (int i = 0; i < marks.size(); i++) {
              OptionalLong beyond = unknown.getOrDefault(origins.get(i), OptionalLong.empty());
              out.signed(marks.get(i).progress())
                  .signed(Math.max(marks.get(i).highWater(), beyond.orElse(Time.NEVER)))
                  .flag(lacking.contains(origins.get(i)))
                  .signed(marks.get(i).forgottenThrough());
            }
            host.network().send(to, Topic.VERSIONS, out.toBytes());
          });
    }
  }

  private boolean hasCaughtUpWith(List<Long> origins, Fleet fleet) {
    var wanted = new HashSet<>(origins);
    return fleet.programs().values().stream()
        .filter(program -> wanted.contains(program.origin()))
        .flatMap(Deployment::runs)
        .map(Deployment::priority)
        .distinct()
        .allMatch(hasCaughtUp);
  }

  private void liftOrphans() {
    for (AnswerFence fence : catalog.current().revisions().fences().values()) {
      long token = fence.token();
      if (now() - heardAt.getOrDefault(token, now()) > ORPHAN_MILLIS) {
        catalog.propose(new Change.LiftFence(token), _ -> {});
        withdrawUnlessBound(fence);
      }
      if (answers.isAbandoned(token) && !withdrawn.contains(fence.id())) {
        abandon(token);
      }
      look.within(LOOK_MILLIS);
    }
  }

  /**
   * No change is proposed without this node's final reply, so until it has given one it needs no
   * quorum to go on. It tells nobody: the others may rely on its word only for as long as it
   * remembers this.
   */
  private void withdrawUnlessBound(AnswerFence fence) {
    if (!bound.contains(fence.id()) && vouched.remove(fence.id())) {
      withdrawn.add(fence.id());
      answers.abandonFence(fence.token());
    }
  }

  private void finish(long name, Poll poll) {
    open.remove(name);
    poll.done.accept(new Replies(poll.replies, silent(poll), List.copyOf(poll.unsure)));
  }

  private static List<String> awaited(Poll poll) {
    return poll.waitsForUnsure
        ? Stream.concat(silent(poll).stream(), poll.unsure.stream()).toList()
        : silent(poll);
  }

  private static List<String> silent(Poll poll) {
    return poll.nodes.stream().filter(node -> !poll.replies.containsKey(node)).toList();
  }

  private static Out start(Kind kind, long name) {
    return new Out().octet(kind.ordinal()).fixed(name);
  }

  private long now() {
    return host.clock().steadyMillis();
  }
}
