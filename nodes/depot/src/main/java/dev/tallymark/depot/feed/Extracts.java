package dev.tallymark.depot.feed;

import dev.tallymark.analyzer.share.Form;
import dev.tallymark.depot.Entry;
import dev.tallymark.depot.log.FactBatch;
import dev.tallymark.engine.Extractor;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The extracts of all programs that a fact of this depot could match, each once. */
final class Extracts {
  private static final long WORK_A_FACT = 2;
  private static final long WORK_A_MATCH = 2;

  /** An extractor keeps the constants of every lens that it ever made. */
  private static final int REMOVALS_AN_EXTRACTOR = 10_000;

  private static final int INDEXES_KEPT = 64;

  private final Works works;
  private final Map<Form, SharedExtract> byForm = new LinkedHashMap<>();
  private final GuardIndex<SharedExtract> index;

  /** Indexes of the sets of extracts that were last evaluated together, by their slots. */
  private final LinkedHashMap<BitSet, GuardIndex<SharedExtract>> partialIndexes =
      new LinkedHashMap<>(16, 0.75f, true);

  private final Map<Integer, SharedExtract> bySlot = new HashMap<>();

  /** The slots that are in use, and for each stream those whose extracts read it. */
  private final BitSet all = new BitSet();

  private final List<BitSet> byStream;

  /** The slots of the extracts that have a reader which is not set aside. */
  private final BitSet packed = new BitSet();

  private final ExtractCosts costs = new ExtractCosts();

  /** For each slot, the generation in which its extract last gained a reader. */
  private final LongArrayList changedIn = new LongArrayList();

  private final Set<SharedExtract> withUndefined = new LinkedHashSet<>();
  private final List<SharedExtract> matched = new ArrayList<>();
  private final Consumer<SharedExtract> match = matched::add;
  private final LocatedFact fact = new LocatedFact();
  private Extractor extractor;
  private long generation;
  private int removals;

  Extracts(Works works) {
    this.works = works;
    index = new GuardIndex<>(works.streams());
    byStream = Stream.generate(BitSet::new).limit(works.streams()).toList();
    extractor = Extractor.create(works.genesis().schema());
  }

  /** Empty if no fact of this depot can match it. */
  Optional<SharedExtract> add(Form form, Program reader) {
    SharedExtract extract = byForm.get(form);
    if (extract == null) {
      Guard guard = works.fitExtract(form).guard();
      if (guard.passesNothing()) {
        return Optional.empty();
      }
      extract = new SharedExtract(works, all.nextClearBit(0), form, guard);
      byForm.put(form, extract);
      index.add(guard, extract);
      setInUse(extract, true);
    }
    extract.add(reader);
    packed.set(extract.slot());
    changedIn.size(Math.max(changedIn.size(), extract.slot() + 1));
    changedIn.set(extract.slot(), ++generation);
    return Optional.of(extract);
  }

  void remove(SharedExtract extract, Program reader) {
    extract.remove(reader);
    updatePacked(extract);
    if (extract.readers().isEmpty()) {
      byForm.remove(extract.form());
      index.remove(extract.guard(), extract);
      setInUse(extract, false);
      withUndefined.remove(extract);
      extract.close();
      if (++removals % REMOVALS_AN_EXTRACTOR == 0) {
        byForm.values().forEach(SharedExtract::close);
        extractor = Extractor.create(works.genesis().schema());
      }
    }
  }

  /** The slots of the extracts that a pack is sent. Not to be changed. */
  BitSet packed() {
    return packed;
  }

  /** Takes a program's extracts out of the packs unless others read them, or puts them back. */
  void setAside(Program program, boolean aside) {
    program.isSetAside = aside;
    program.reads().forEach(read -> updatePacked(read.extract));
    generation++;
  }

  ExtractCosts costs() {
    return costs;
  }

  /** Changes whenever an extract gains a reader, or a program is set aside or put back. */
  long generation() {
    return generation;
  }

  void countUndefined(HistoryPiece.UndefinedResults results) {
    results.extract().countUndefined(results);
    withUndefined.add(results.extract());
  }

  Collection<SharedExtract> withUndefined() {
    return withUndefined;
  }

  /**
   * The harvest of an entry of facts. Other flows may have begun or finished it, and {@code begun}
   * is the one that this flow was last given.
   */
  Harvest harvest(long position, @Nullable Harvest begun) {
    if (begun != null && begun.position() == position) {
      return begun;
    }
    if (works.unclaimed().find(this, position) instanceof Harvest kept) {
      return kept;
    }
    var harvest = new Harvest(position, generation, works.shards());
    works.unclaimed().keep(this, position, harvest, 0);
    return harvest;
  }

  /** Whether any of these extracts reads the stream. If not, its entries need not be looked at. */
  boolean reads(BitSet slots, int stream) {
    return slots.intersects(byStream.get(stream));
  }

  /** What the wanted extracts give for the shard. Empty if the fuel runs out first. */
  Optional<List<Harvest.Result>> gather(Harvest harvest, int shard, BitSet wanted, Fuel fuel) {
    if (harvest.generation() != generation) {
      harvest.advance(generation, changedSince(harvest.generation()));
    }
    boolean forPack = wanted.equals(packed);
    if (forPack) {
      harvest.confinePass(packed);
    }
    while (harvest.passFor(shard, wanted) instanceof Harvest.Pass pass) {
      if (!evaluate(pass, (Entry.Facts) works.log().read(harvest.position()), forPack, fuel)) {
        return Optional.empty();
      }
      harvest.finish(pass);
      works.unclaimed().reweigh(this, harvest.position(), harvest, harvest.weight());
    }
    return Optional.of(harvest.results(shard, wanted));
  }

  /** A flow has sent what it gathered, and is done with the entry. */
  void release(Harvest harvest, int shard, BitSet wanted) {
    harvest.taken(shard, wanted);
    if (works.unclaimed().twins() <= works.shards()) {
      // The shard has no second twin to wait for.
      harvest.taken(shard, wanted);
    }
    if (harvest.isSpent()) {
      works.unclaimed().drop(this, harvest.position(), harvest);
    } else {
      works.unclaimed().reweigh(this, harvest.position(), harvest, harvest.weight());
    }
  }

  /** Goes on with a pass, and says whether it is complete. */
  private boolean evaluate(Harvest.Pass pass, Entry.Facts entry, boolean forPack, Fuel fuel) {
    FactBatch facts = FactBatch.of(entry.rows());
    Relation stream = works.genesis().schema().streams().get(entry.stream());
    int clock = stream.indexOf(Column.Role.CLOCK);
    int[] privateColumns = stream.columnsWith(Column.Role.PRIVATE);
    GuardIndex<SharedExtract> chosen = indexOf(pass.slots);
    Function<SharedExtract, ExtractOutput> outputs = pass::outputOf;
    Consumer<SharedExtract> charge =
        extract -> {
          fuel.spend(1);
          if (forPack) {
            costs.charge(extract, 1);
          }
        };
    for (boolean first = true;
        pass.nextFact < facts.size() && (first || fuel.isLeft());
        first = false) {
      fact.open(facts, pass.nextFact++, works.added().get(entry.stream()));
      chosen.find(entry.stream(), fact, match, charge);
      long before = extractor.work();
      if (!matched.isEmpty()) {
        extractor.show(entry.stream(), fact.toBytes());
        long time = fact.number(clock);
        int publicBytes = fact.sizeWithout(privateColumns);
        for (int i = 0; i < matched.size(); i++) {
          long start = extractor.work();
          matched.get(i).apply(extractor, outputs, publicBytes, time);
          if (forPack) {
            costs.charge(matched.get(i), WORK_A_MATCH + extractor.work() - start);
          }
        }
      }
      if (forPack) {
        costs.countFact();
      }
      fuel.spend(WORK_A_FACT + WORK_A_MATCH * matched.size() + extractor.work() - before);
      matched.clear();
    }

    boolean complete = pass.nextFact == facts.size();
    for (ExtractOutput output : pass.outputs.values()) {
      SharedExtract extract = output.extract();
      extract.putDown();
      if (complete && !output.isHeavy()) {
        extract.succeeded(pass.reading.position(), output.undefined());
        if (output.undefined() > 0 && !extract.readers().isEmpty()) {
          withUndefined.add(extract);
        }
      }
    }
    return complete;
  }

  private GuardIndex<SharedExtract> indexOf(BitSet slots) {
    if (slots.equals(all)) {
      return index;
    }
    if (partialIndexes.get(slots) instanceof GuardIndex<SharedExtract> known) {
      return known;
    }
    var partial = new GuardIndex<SharedExtract>(works.streams());
    slots.stream()
        .mapToObj(bySlot::get)
        .filter(Objects::nonNull)
        .forEach(one -> partial.add(one.guard(), one));
    // Strays ask for their extracts one by one, and would push out the indexes of the cohorts.
    if (slots.cardinality() > 1) {
      partialIndexes.put((BitSet) slots.clone(), partial);
    }
    if (partialIndexes.size() > INDEXES_KEPT) {
      partialIndexes.pollFirstEntry();
    }
    return partial;
  }

  private BitSet changedSince(long earlier) {
    var changed = new BitSet();
    for (int slot = 0; slot < changedIn.size(); slot++) {
      changed.set(slot, changedIn.getLong(slot) > earlier);
    }
    return changed;
  }

  private void updatePacked(SharedExtract extract) {
    packed.set(extract.slot(), extract.readers().stream().anyMatch(one -> !one.isSetAside));
  }

  private void setInUse(SharedExtract extract, boolean inUse) {
    all.set(extract.slot(), inUse);
    bySlot.compute(extract.slot(), (_, _) -> inUse ? extract : null);
    partialIndexes.keySet().removeIf(slots -> slots.get(extract.slot()));
    for (Guard.Alternative alternative : extract.guard().alternatives()) {
      byStream.get(alternative.stream()).set(extract.slot(), inUse);
    }
  }
}
