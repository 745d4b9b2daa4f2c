package dev.tallymark.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The shape of the code, as ARCHITECTURE.md draws it. */
class ModuleOrderTest {
  /** Each module may use those on earlier lines, and none beside it or after it. */
  private static final List<List<String>> ORDER =
      List.of(
          List.of("input"),
          List.of("language", "seal", "client"),
          List.of("analyzer", "oracle", "connect", "storage"),
          List.of("engine"),
          List.of("node"),
          List.of("depot", "tally", "catalog", "fakes"),
          List.of("server", "simulator", "bench"),
          List.of("proxy", "workbench"),
          List.of("cli"));

  static final JavaClasses CODE =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.tallymark");

  @Test
  void eachModuleUsesOnlyThoseBeforeIt() {
    for (int line = 0; line < ORDER.size(); line++) {
      for (String module : ORDER.get(line)) {
        String[] forbidden =
            packages(
                ORDER.stream()
                    .skip(line)
                    .flatMap(List::stream)
                    .filter(other -> !other.equals(module)));
        noClasses()
            .that()
            .resideInAnyPackage(packages(Stream.of(module)))
            .should()
            .dependOnClassesThat()
            .resideInAnyPackage(forbidden)
            .allowEmptyShould(true)
            .check(CODE);
      }
    }
  }

  @Test
  void theProductDoesNotUseTheLaboratory() {
    String[] laboratory = packages(Stream.of("fakes", "oracle", "simulator", "bench", "workbench"));
    noClasses()
        .that()
        .resideOutsideOfPackages(laboratory)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(laboratory)
        .check(CODE);
  }

  @Test
  void everyClassIsInAModuleOfTheOrder() {
    noClasses()
        .should()
        .resideOutsideOfPackages(packages(ORDER.stream().flatMap(List::stream)))
        .check(CODE);
  }

  @Test
  void stateMachinesAreHandedTheirWorld() {
    noClasses()
        .that()
        .resideInAnyPackage(
            packages(Stream.of("seal", "storage", "node", "depot", "tally", "catalog")))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "io.vertx..", "io.netty..", "org.rocksdb..", "java.net..", "java.nio.file..")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .dependOnClassesThat()
        .areAssignableTo(Thread.class)
        .check(CODE);
  }

  private static String[] packages(Stream<String> modules) {
    return modules.map(module -> "dev.tallymark." + module + "..").toArray(String[]::new);
  }
}
