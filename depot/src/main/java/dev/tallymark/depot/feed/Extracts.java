package dev.tallymark.depot.feed;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.share.Form;
import dev.tallymark.depot.Entry;
import dev.tallymark.engine.Extractor;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The extracts of all programs that a fact of this depot could match, each once. */
final class Extracts {
  private static final long WORK_A_FACT = 2;
  private static final long WORK_A_MATCH = 2;

  /** An extractor keeps the constants of every lens that it ever made. */
  private static final int REMOVALS_AN_EXTRACTOR = 10_000;

  private static final int SELECTIONS_KEPT = 32;

  private final Works works;
  private final Map<Form, SharedExtract> byForm = new LinkedHashMap<>();
  private final Selection all;

  /**
   * The selections that were last asked for. Twins that ask for the same one share its harvests.
   */
  private final LinkedHashMap<Set<SharedExtract>, Selection> selections = new LinkedHashMap<>();

  private final Set<SharedExtract> withUndefined = new LinkedHashSet<>();
  private final List<SharedExtract> matched = new ArrayList<>();
  private final Consumer<SharedExtract> match = matched::add;
  private Extractor extractor;
  private long generation;
  private int removals;

  Extracts(Works works) {
    this.works = works;
    all = new Selection(works.streams(), List.of());
    extractor = Extractor.create(works.genesis().schema());
  }

  /** Empty if no fact of this depot can match it. */
  Optional<SharedExtract> add(Form form, Program reader) {
    SharedExtract extract = byForm.get(form);
    if (extract == null) {
      Guard guard = works.fit(form).guard();
      if (guard.passesNothing()) {
        return Optional.empty();
      }
      extract = new SharedExtract(works, form, guard);
      byForm.put(form, extract);
      all.add(extract);
    }
    extract.add(reader);
    generation++;
    return Optional.of(extract);
  }

  void remove(SharedExtract extract, Program reader) {
    extract.remove(reader);
    if (extract.readers().isEmpty()) {
      byForm.remove(extract.form());
      all.remove(extract);
      withUndefined.remove(extract);
      extract.close();
      if (++removals % REMOVALS_AN_EXTRACTOR == 0) {
        byForm.values().forEach(SharedExtract::close);
        extractor = Extractor.create(works.genesis().schema());
      }
    }
  }

  Selection all() {
    return all;
  }

  Selection select(Set<SharedExtract> some) {
    if (!selections.containsKey(some)) {
      selections.put(Set.copyOf(some), new Selection(works.streams(), some));
      if (selections.size() > SELECTIONS_KEPT) {
        selections.pollFirstEntry();
      }
    }
    return requireNonNull(selections.get(some));
  }

  /** Changes whenever an extract gains a reader. */
  long generation() {
    return generation;
  }

  Collection<SharedExtract> withUndefined() {
    return withUndefined;
  }

  /**
   * The harvest of an entry, for some extracts or for all. It may be begun or finished by another
   * twin, and {@code begun} is the one that this twin was last given.
   */
  Harvest harvest(long position, Selection selection, @Nullable Harvest begun) {
    if (begun != null && begun.isFor(position, generation)) {
      return begun;
    }
    if (works.unclaimed().claim(selection, position) instanceof Harvest kept
        && kept.isFor(position, generation)) {
      return kept;
    }
    var harvest = new Harvest(position, generation, works.shards());
    works.unclaimed().keep(selection, position, harvest, 0);
    return harvest;
  }

  /** Goes on with a harvest, and says whether it is complete. */
  boolean gather(
      Harvest harvest, long position, Entry.Facts entry, Selection selection, Fuel fuel) {
    List<byte[]> facts = entry.rows();
    if (harvest.gathered() == facts.size()) {
      return true;
    }
    Relation stream = works.genesis().schema().streams().get(entry.stream());
    int clock = stream.indexOf(Column.Role.CLOCK);
    int[] privateColumns = stream.columnsWith(Column.Role.PRIVATE);
    do {
      byte[] fact = facts.get(harvest.gathered());
      selection.find(entry.stream(), fact, match);
      long before = extractor.work();
      if (!matched.isEmpty()) {
        extractor.show(entry.stream(), fact);
        long time = Values.number(fact, clock);
        int publicBytes = Values.sizeWithout(fact, privateColumns);
        for (int i = 0; i < matched.size(); i++) {
          matched.get(i).apply(extractor, harvest, publicBytes, time);
        }
      }
      fuel.spend(WORK_A_FACT + WORK_A_MATCH * matched.size() + extractor.work() - before);
      matched.clear();
      harvest.nextFact();
    } while (harvest.gathered() < facts.size() && fuel.isLeft());

    boolean complete = harvest.gathered() == facts.size();
    for (Harvest.Sheaf sheaf : harvest.sheaves()) {
      SharedExtract extract = sheaf.extract();
      extract.putDown();
      if (complete && !sheaf.isHeavy()) {
        extract.succeeded(position, sheaf.undefined());
        if (sheaf.undefined() > 0 && !extract.readers().isEmpty()) {
          withUndefined.add(extract);
        }
      }
    }
    works.unclaimed().reweigh(selection, position, harvest, harvest.bytes());
    return complete;
  }
}
