package dev.tallymark.catalog;

import dev.tallymark.node.fleet.AnswerFence;
import dev.tallymark.node.fleet.Bearer;
import dev.tallymark.node.fleet.Blinding;
import dev.tallymark.node.fleet.ChangeStamps;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.DisclosureCap;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Generations;
import dev.tallymark.node.fleet.Groups;
import dev.tallymark.node.fleet.InferenceAccount;
import dev.tallymark.node.fleet.Membership;
import dev.tallymark.node.fleet.Modules;
import dev.tallymark.node.fleet.NameFilter;
import dev.tallymark.node.fleet.PagedMap;
import dev.tallymark.node.fleet.PlanBodies;
import dev.tallymark.node.fleet.RemovedNames;
import dev.tallymark.node.fleet.Restrictions;
import dev.tallymark.node.fleet.Retention;
import dev.tallymark.node.fleet.Revisions;
import dev.tallymark.node.fleet.RuleModule;
import dev.tallymark.node.fleet.SchemaChanges;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Out;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes a fleet to version {@code to} from any version since {@code from}: it has the last value of
 * every item that was touched in between.
 *
 * @param from or {@link #WHOLE}, if it is to be laid over the genesis instead
 * @param items by a letter for their kind and their name. An empty value is a removal.
 */
record Delta(long from, long to, SortedMap<String, byte[]> items) {
  static final long WHOLE = -1;

  private static final char SITE = 's';
  private static final char PROGRAM = 'p';
  private static final char TOKEN = 't';
  private static final char CAP = 'c';
  private static final char INFERENCE = 'i';
  private static final String KEY = "b";
  private static final char TABLE = 'r';
  private static final char FENCE = 'f';
  private static final char ASKED_THROUGH = 'q';
  private static final char REMOVED_NAME = 'u';
  private static final char MODULE = 'o';
  private static final char READERS = 'd';
  private static final char GRANT = 'g';
  private static final char STAMP = 'x';
  private static final char USED_NAMES = 'w';
  private static final String SHARDS = "h";
  private static final String GENERATIONS = "e";
  private static final String RETENTION = "k";
  private static final String TALLIES = "l";
  private static final String SCHEMA = "m";
  private static final String MEMBERSHIP = "n";

  static Delta whole(Fleet genesis, Fleet fleet) {
    return new Delta(WHOLE, fleet.version(), differences(genesis, fleet));
  }

  /** Only for neighbours: across a gap, a comparison misses what came and went. */
  static Delta step(Fleet before, Fleet after) {
    Invariant.check(after.directlyFollows(before), "a step skips nothing");
    return new Delta(before.version(), after.version(), differences(before, after));
  }

  boolean isWhole() {
    return from == WHOLE;
  }

  /** Of the programs that it adds, changes or removes. */
  List<String> programNames() {
    return items.keySet().stream()
        .filter(item -> item.charAt(0) == PROGRAM)
        .map(item -> item.substring(1))
        .toList();
  }

  static String programItem(String name) {
    return PROGRAM + name;
  }

  /** The same news with only the digest of each plan. */
  Delta forDepots() {
    return mapPrograms(Deployment::forDepots);
  }

  /** The same news, with the body of each plan that it names by digest and that fleet holds. */
  Delta withPlansFrom(Fleet known) {
    var bodies = new PlanBodies();
    items.keySet().stream()
        .filter(item -> item.charAt(0) == PROGRAM)
        .flatMap(item -> Stream.ofNullable(known.programs().get(item.substring(1))))
        .forEach(bodies::add);
    return bodies.isEmpty() ? this : withPlansFrom(bodies);
  }

  Delta withPlansFrom(PlanBodies bodies) {
    return mapPrograms(program -> program.withBodiesFrom(bodies));
  }

  private Delta mapPrograms(UnaryOperator<Deployment> change) {
    var changed = new TreeMap<>(items);
    changed.replaceAll(
        (item, value) ->
            item.charAt(0) == PROGRAM && value.length > 0
                ? sharing(
                    value,
                    Forms.bytes(change.apply(Deployment.read(new In(value))), Deployment::write))
                : value);
    return new Delta(from, to, changed);
  }

  /** The earlier bytes if they are the same, so that large news is not in memory twice. */
  static byte[] sharing(byte @Nullable [] earlier, byte[] bytes) {
    return earlier != null && Arrays.equals(earlier, bytes) ? earlier : bytes;
  }

  private static Deployment sharing(Map<String, Deployment> held, Deployment program) {
    Deployment earlier = held.getOrDefault(program.name(), program);
    return earlier.equals(program) ? earlier : program;
  }

  long bytes() {
    return items.entrySet().stream().mapToLong(Delta::bytesOf).sum();
  }

  /** In parts that pass this size only by their last item. */
  List<Delta> inParts(int partBytes) {
    var parts = new ArrayList<Delta>();
    long filled = partBytes;
    for (Map.Entry<String, byte[]> item : items.entrySet()) {
      if (filled >= partBytes) {
        parts.add(new Delta(from, to, new TreeMap<>()));
        filled = 0;
      }
      parts.getLast().items.put(item.getKey(), item.getValue());
      filled += bytesOf(item);
    }
    return parts;
  }

  private static long bytesOf(Map.Entry<String, byte[]> item) {
    return (long) item.getKey().length() + item.getValue().length;
  }

  /** All the nodes that have been removed, if it removes any. */
  Collection<String> removedNodes() {
    return items.get(MEMBERSHIP) instanceof byte[] membership
        ? Membership.read(new In(membership)).removed()
        : List.of();
  }

  Fleet over(Fleet base) {
    return over(base, Map.of());
  }

  /** A program that equals one of those {@code held} is that one, and is not in memory twice. */
  Fleet over(Fleet base, Map<String, Deployment> held) {
    byte[] key = items.get(KEY);
    byte[] shards = items.get(SHARDS);
    byte[] retention = items.get(RETENTION);
    byte[] tallies = items.get(TALLIES);
    byte[] schema = items.get(SCHEMA);
    byte[] membership = items.get(MEMBERSHIP);
    return new Fleet(
        to,
        patch(base.sites(), SITE, Forms::readSite),
        tallies == null ? base.tallies() : Forms.readNames(new In(tallies)),
        shards == null ? base.shards() : Forms.readShards(new In(shards)),
        PagedMap.of(
            patch(
                base.programs(),
                PROGRAM,
                in -> sharing(held, SourceItems.complete(Deployment.read(in), items, base)))),
        patch(base.tokens(), TOKEN, Bearer::read),
        retention == null ? base.retention() : Retention.read(new In(retention)),
        schema == null ? base.schema() : SchemaChanges.read(new In(schema)),
        new Blinding(
            key == null ? base.blinding().fingerprint() : OptionalLong.of(new In(key).fixed()),
            patch(base.blinding().caps(), CAP, DisclosureCap::read),
            patch(base.blinding().inferences(), INFERENCE, InferenceAccount::read)),
        new Revisions(
            patch(base.revisions().tables(), TABLE, StaticTable::read),
            patch(base.revisions().fences(), FENCE, AnswerFence::read),
            new RemovedNames(
                patch(base.revisions().removed().versions(), REMOVED_NAME, In::natural)),
            new ChangeStamps(
                patch(base.revisions().stamps().stamps(), STAMP, ChangeStamps.Stamp::read),
                new NameFilter(patch(usedNames(base), USED_NAMES, NameFilter::readBlock))),
            new Modules(patch(base.revisions().modules().byName(), MODULE, RuleModule::read)),
            new Restrictions(
                patch(restrictions(base).readers(), READERS, Groups::read),
                patch(restrictions(base).grants(), GRANT, Groups::read)),
            patch(base.revisions().askedThrough(), ASKED_THROUGH, In::signed)),
        membership == null ? base.membership() : Membership.read(new In(membership)),
        items.get(GENERATIONS) instanceof byte[] generations
            ? Generations.read(new In(generations))
            : base.generations());
  }

  /** The removal of such an item has to be kept, or the genesis would bring it back. */
  static boolean isOfTheFounding(Fleet genesis, String item) {
    return switch (item.charAt(0)) {
      case PROGRAM -> genesis.programs().containsKey(item.substring(1));
      case TOKEN -> genesis.tokens().containsKey(item.substring(1));
      default -> false;
    };
  }

  void write(Out out) {
    out.signed(from)
        .natural(to)
        .list(items.entrySet(), (item, o) -> o.text(item.getKey()).bytes(item.getValue()));
  }

  static Delta read(In in) {
    var delta = new Delta(in.signed(), in.natural(), new TreeMap<>());
    for (int left = in.index(); left > 0; left--) {
      delta.items.put(in.text(), in.bytes());
    }
    return delta;
  }

  @Override
  public String toString() {
    Fleet shown =
        over(
            new Fleet(
                0,
                new TreeMap<>(),
                List.of(),
                List.of(),
                new TreeMap<>(),
                new TreeMap<>(),
                Retention.FOR_EVER));
    List<String> removed =
        items.entrySet().stream()
            .filter(item -> item.getValue().length == 0)
            .map(item -> item.getKey().substring(1))
            .toList();
    return "%s..%d %s %s %s %s removed=%s"
        .formatted(
            isWhole() ? "" : from,
            to,
            shown.sites().values(),
            shown.shards(),
            shown.programs().values(),
            shown.tokens().values(),
            removed);
  }

  private static SortedMap<String, byte[]> differences(Fleet before, Fleet after) {
    var items = new TreeMap<String, byte[]>();
    compare(before.sites(), after.sites(), SITE, Forms::writeSite, items);
    compare(before.programs(), after.programs(), PROGRAM, Deployment::write, items);
    compare(before.tokens(), after.tokens(), TOKEN, Bearer::write, items);
    compare(before.blinding().caps(), after.blinding().caps(), CAP, DisclosureCap::write, items);
    compare(
        before.blinding().inferences(),
        after.blinding().inferences(),
        INFERENCE,
        InferenceAccount::write,
        items);
    if (!before.blinding().fingerprint().equals(after.blinding().fingerprint())) {
      items.put(KEY, new Out().fixed(after.blinding().fingerprint().orElseThrow()).toBytes());
    }
    compare(
        before.revisions().tables(), after.revisions().tables(), TABLE, StaticTable::write, items);
    compare(
        before.revisions().fences(), after.revisions().fences(), FENCE, AnswerFence::write, items);
    compare(
        before.revisions().askedThrough(),
        after.revisions().askedThrough(),
        ASKED_THROUGH,
        (time, out) -> out.signed(time),
        items);
    compare(
        before.revisions().removed().versions(),
        after.revisions().removed().versions(),
        REMOVED_NAME,
        (version, out) -> out.natural(version),
        items);
    compare(
        before.revisions().stamps().stamps(),
        after.revisions().stamps().stamps(),
        STAMP,
        ChangeStamps.Stamp::write,
        items);
    compare(
        before.revisions().modules().byName(),
        after.revisions().modules().byName(),
        MODULE,
        RuleModule::write,
        items);
    compare(
        restrictions(before).readers(),
        restrictions(after).readers(),
        READERS,
        Groups::write,
        items);
    compare(
        restrictions(before).grants(), restrictions(after).grants(), GRANT, Groups::write, items);
    compare(usedNames(before), usedNames(after), USED_NAMES, NameFilter::writeBlock, items);
    if (!before.shards().equals(after.shards())) {
      items.put(SHARDS, Forms.bytes(after.shards(), Forms::writeShards));
    }
    if (!before.generations().equals(after.generations())) {
      items.put(GENERATIONS, Forms.bytes(after.generations(), Generations::write));
    }
    if (!before.tallies().equals(after.tallies())) {
      items.put(TALLIES, Forms.bytes(after.tallies(), Forms::writeNames));
    }
    if (!before.schema().equals(after.schema())) {
      items.put(SCHEMA, Forms.bytes(after.schema(), SchemaChanges::write));
    }
    if (!before.membership().equals(after.membership())) {
      items.put(MEMBERSHIP, Forms.bytes(after.membership(), Membership::write));
    }
    if (!before.retention().equals(after.retention())) {
      items.put(RETENTION, Forms.bytes(after.retention(), Retention::write));
    }
    return items;
  }

  private static Restrictions restrictions(Fleet fleet) {
    return fleet.revisions().restrictions();
  }

  private static SortedMap<String, BigInteger> usedNames(Fleet fleet) {
    return fleet.revisions().stamps().usedNames().blocks();
  }

  private static <V> void compare(
      SortedMap<String, V> before,
      SortedMap<String, V> after,
      char kind,
      BiConsumer<V, Out> write,
      Map<String, byte[]> items) {
    if (before == after) {
      return;
    }
    PagedMap.of(after)
        .forEachChangeSince(
            PagedMap.of(before),
            (name, _, value) ->
                items.put(kind + name, value == null ? new byte[0] : Forms.bytes(value, write)));
  }

  /** Gives back the same map if nothing of its kind was touched, so that watchers can tell. */
  private <V> SortedMap<String, V> patch(
      SortedMap<String, V> base, char kind, Function<In, V> read) {
    Map<String, byte[]> touched =
        items.subMap(String.valueOf(kind), String.valueOf((char) (kind + 1)));
    if (touched.isEmpty()) {
      return base;
    }
    PagedMap<V> patched = PagedMap.of(base);
    for (Map.Entry<String, byte[]> item : touched.entrySet()) {
      String name = item.getKey().substring(1);
      patched =
          item.getValue().length == 0
              ? patched.without(name)
              : patched.with(name, read.apply(new In(item.getValue())));
    }
    return patched;
  }
}
