package dev.tallymark.node.fleet;

import dev.tallymark.language.core.LinkedText;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What giving a program other readers means for its importers, and for theirs. Nothing, unless it
 * shuts somebody out.
 *
 * @param restrictions with the program's new readers, and those of the importers that follow
 * @param following the importers of the program's own author, which lose the same readers
 * @param inTheWay other authors' importers, which would go on showing the rules to those readers
 */
public record NewReaders(
    Restrictions restrictions,
    SortedMap<String, Deployment> following,
    SortedMap<String, Deployment> inTheWay) {
  private record Importer(Deployment program, LinkedText.Import text) {}

  public static NewReaders of(Fleet fleet, Change.SetReaders set) {
    Deployment first = fleet.withOrigin(set.origin()).findFirst().orElseThrow();
    Restrictions held = fleet.revisions().restrictions();
    Restrictions next = held.withReaders(first.name(), set.groups());
    var following = new TreeMap<String, Deployment>();
    var inTheWay = new TreeMap<String, Deployment>();
    if (next.admitsAll(first.name(), held.readersOf(first.name()))) {
      return new NewReaders(next, following, inTheWay);
    }
    Map<String, List<Importer>> importers = importersByName(fleet);
    var narrowed = new ArrayDeque<>(List.of(first.name()));
    while (narrowed.poll() instanceof String name) {
      Groups admitted = next.readersOf(name).orElseThrow();
      for (Importer importer : importers.getOrDefault(name, List.of())) {
        String own = importer.program.name();
        if (next.admitsAll(name, next.readersOf(own)) || !ImportRules.isProgram(importer.text)) {
          continue;
        }
        if (importer.program.author().equals(first.author())) {
          Groups left = next.readersOf(own).map(admitted::sharedWith).orElse(admitted);
          next = next.withReaders(own, Optional.of(left));
          following.put(own, importer.program);
          narrowed.add(own);
        } else {
          inTheWay.put(own, importer.program);
        }
      }
    }
    return new NewReaders(next, following, inTheWay);
  }

  private static Map<String, List<Importer>> importersByName(Fleet fleet) {
    var importers = new HashMap<String, List<Importer>>();
    for (Deployment program : fleet.programs().values()) {
      if (!QuestionName.isQuestion(program.name())) {
        ImportRules.everImportedBy(program)
            .forEach(
                text ->
                    importers
                        .computeIfAbsent(text.name(), _ -> new ArrayList<>())
                        .add(new Importer(program, text)));
      }
    }
    return importers;
  }
}
