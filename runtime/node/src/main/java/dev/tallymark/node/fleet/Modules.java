package dev.tallymark.node.fleet;

import dev.tallymark.language.core.LinkedText;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.link.Linker;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** A fleet's modules, by name. None imports itself, or one that is not here. */
public record Modules(SortedMap<String, RuleModule> byName) {
  public static final Modules NONE = new Modules(Collections.emptySortedMap());

  public static final String LIMITS =
      "A fleet has up to 1,000 modules with 2 million characters, and an analyst a tenth of that.";

  /** Every node holds them all. */
  private static final int MOST = 1_000;

  private static final int MOST_CHARACTERS = 2_000_000;
  private static final int ANALYSTS_TO_FILL = 10;

  /** With the newest versions of the modules that it imports. */
  public Source link(Source program) {
    return link(program, _ -> Optional.empty());
  }

  /** The same, where those of its own imports that {@code programs} finds are programs. */
  public Source link(Source program, Function<String, Optional<Linker.Found>> programs) {
    return Linker.link(program, name -> programs.apply(name).or(() -> find(name)), this::find);
  }

  private Optional<Linker.Found> find(String name) {
    return Optional.ofNullable(byName.get(name))
        .map(module -> new Linker.Found(module.version(), module.text()));
  }

  /** The modules that import this one directly. */
  public List<String> importersOf(String name) {
    return byName.entrySet().stream()
        .filter(one -> one.getValue().text().imports().contains(name))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Unchecked. A module keeps its first author. */
  public Modules after(Change.PutModule put) {
    return after(put, 0);
  }

  /** The same version of the fleet with these modules, for a rehearsal. */
  public Fleet supposedIn(Fleet fleet) {
    return fleet.with(fleet.version(), fleet.programs(), fleet.revisions().with(this));
  }

  private Modules after(Change.PutModule put, int removedVersion) {
    RuleModule held =
        byName.getOrDefault(put.name(), new RuleModule(removedVersion, put.by(), put.text()));
    return new Modules(
        PagedMap.of(byName)
            .with(put.name(), new RuleModule(held.version() + 1, held.author(), put.text())));
  }

  static Transition put(Fleet fleet, Change.PutModule put) {
    Modules held = fleet.revisions().modules();
    if (!held.mayChange(put.name(), put.by(), put.admin())) {
      return Transition.unchanged(fleet, false);
    }
    if (held.byName.get(put.name()) instanceof RuleModule same
        && same.text().source().equals(put.text().source())) {
      return Transition.unchanged(fleet, true);
    }
    Modules next =
        held.after(put, held.byName.containsKey(put.name()) ? 0 : lastImported(fleet, put.name()));
    boolean allowed =
        held.byName.keySet().containsAll(put.text().imports())
            && !held.leadTo(put.text().imports(), put.name())
            && fits(next.byName.values().stream(), 1)
            && (put.admin() || fits(next.of(put.by()), ANALYSTS_TO_FILL));
    return allowed ? next.putInto(fleet) : Transition.unchanged(fleet, false);
  }

  /** A program's earlier versions outlive the modules that they import, and can be restored. */
  private static int lastImported(Fleet fleet, String module) {
    return fleet.programs().values().stream()
        .flatMap(program -> program.history().stream())
        .mapToInt(version -> new LinkedText(version.source()).imports().getOrDefault(module, 0))
        .max()
        .orElse(0);
  }

  static Transition remove(Fleet fleet, Change.RemoveModule remove) {
    Modules held = fleet.revisions().modules();
    if (!held.byName.containsKey(remove.name())) {
      return Transition.unchanged(fleet, true);
    }
    return held.mayChange(remove.name(), remove.by(), remove.admin())
            && held.importersOf(remove.name()).isEmpty()
        ? new Modules(PagedMap.of(held.byName).without(remove.name())).putInto(fleet)
        : Transition.unchanged(fleet, false);
  }

  private boolean leadTo(List<String> imports, String name) {
    var wanted = new ArrayDeque<>(imports);
    var seen = new HashSet<>(imports);
    while (wanted.poll() instanceof String next && byName.get(next) instanceof RuleModule module) {
      module.text().imports().stream().filter(seen::add).forEach(wanted::add);
    }
    return seen.contains(name);
  }

  private boolean mayChange(String name, String by, boolean admin) {
    return admin || !(byName.get(name) instanceof RuleModule held) || held.author().equals(by);
  }

  private Stream<RuleModule> of(String author) {
    return byName.values().stream().filter(module -> module.author().equals(author));
  }

  private static boolean fits(Stream<RuleModule> modules, int shares) {
    var sizes = modules.mapToInt(module -> module.text().source().length()).summaryStatistics();
    return sizes.getCount() <= MOST / shares && sizes.getSum() <= MOST_CHARACTERS / shares;
  }

  private Transition putInto(Fleet fleet) {
    return Transition.changed(
        fleet.with(fleet.version() + 1, fleet.programs(), fleet.revisions().with(this)));
  }
}
