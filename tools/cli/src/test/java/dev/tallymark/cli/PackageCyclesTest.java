package dev.tallymark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaClass;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class PackageCyclesTest {
  private static final Path KNOWN =
      Path.of(
          System.getProperty("tallymark.home"),
          "tools/cli/src/test/resources/packages-in-cycles.txt");

  private final Map<String, Set<String>> uses = new TreeMap<>();

  @Test
  void noFurtherPackageIsInACycle() throws IOException {
    for (JavaClass type : ModuleOrderTest.CODE) {
      Set<String> used = uses.computeIfAbsent(type.getPackageName(), _ -> new HashSet<>());
      for (Dependency dependency : type.getDirectDependenciesFromSelf()) {
        used.add(dependency.getTargetClass().getPackageName());
      }
      used.remove(type.getPackageName());
    }
    List<String> known =
        Files.readAllLines(KNOWN).stream().filter(line -> !line.startsWith("#")).toList();

    assertThat(uses.keySet().stream().filter(this::reachesItself))
        .containsExactlyInAnyOrderElementsOf(known);
  }

  private boolean reachesItself(String start) {
    var reached = new HashSet<String>();
    var open = new ArrayDeque<>(List.of(start));
    while (!open.isEmpty()) {
      uses.getOrDefault(open.remove(), Set.of()).stream().filter(reached::add).forEach(open::add);
    }
    return reached.contains(start);
  }
}
