package dev.tallymark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Security;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The build runs every test that is written, and its scripts work however they are called. */
class BuildScriptsTest {
  private static final Path HOME = Path.of(System.getProperty("tallymark.home"));
  private static final String ANNOTATION =
      "@(Test|ParameterizedTest|RepeatedTest|TestFactory|TestTemplate|Property|Example)\\b";
  private static final Pattern ANY_TEST = Pattern.compile("(?m)^ +" + ANNOTATION);
  private static final Pattern INNER_TEST = Pattern.compile("(?m)^ {4,}" + ANNOTATION);
  private static final Pattern HIDDEN_TEST =
      Pattern.compile("(?m)^ +" + ANNOTATION + ".*\\n( +@.*\\n)* +(private|static) ");
  private static final Pattern INCLUDE = Pattern.compile("<include>\\*\\*/\\*(\\w+\\.java)<");

  @TempDir private Path temp = Path.of("");

  @Test
  void everyClassThatHasTestsIsOneThatMavenRuns() throws IOException {
    var neverRun = new ArrayList<Path>();
    int classes = 0;
    for (Path module : modules()) {
      List<String> suffixes = suffixesThatRunIn(module);
      for (Path file : testSources(module)) {
        String source = Files.readString(file);
        if (ANY_TEST.matcher(source).find()) {
          classes++;
          if (suffixes.stream().noneMatch(file.toString()::endsWith) || hidesATest(source)) {
            neverRun.add(HOME.relativize(file));
          }
        }
      }
    }
    assertThat(classes).isGreaterThan(100);
    assertThat(neverRun).as("classes with tests that never run").isEmpty();
  }

  /** They are loaded by name, so no jar's dependencies show them. */
  @Test
  void aReleasesRuntimeHasTheModulesOfKerberos() throws Exception {
    String jlink =
        Files.readAllLines(HOME.resolve("bin/release")).stream()
            .filter(line -> line.startsWith("jlink "))
            .findFirst()
            .orElseThrow();
    assertThat(jlink.split("[,\"]", -1))
        .contains(
            Security.getProviders("SaslClientFactory.GSSAPI")[0].getClass().getModule().getName(),
            Class.forName("com.sun.security.auth.module.Krb5LoginModule").getModule().getName());
  }

  @Test
  void theMavenWrapperDoesNotRunItselfWhenItIsOnThePath() throws Exception {
    Path maven = Files.writeString(temp.resolve("mvn"), "#!/bin/sh\nexit 42\n");
    assertThat(maven.toFile().setExecutable(true)).isTrue();
    var builder = new ProcessBuilder(HOME.resolve("bin/mvn").toString());
    builder
        .environment()
        .compute("PATH", (_, rest) -> HOME.resolve("bin") + ":" + temp + ":" + rest);
    Process wrapper = builder.start();
    try {
      assertThat(wrapper.waitFor(30, TimeUnit.SECONDS)).isTrue();
      assertThat(wrapper.exitValue()).isEqualTo(42);
    } finally {
      wrapper.destroyForcibly();
    }
  }

  /** JUnit passes over private and static methods, and inner classes that are not marked. */
  private static boolean hidesATest(String source) {
    return HIDDEN_TEST.matcher(source).find()
        || (INNER_TEST.matcher(source).find()
            && !source.contains("@Nested")
            && !source.contains("@Group"));
  }

  private static List<String> suffixesThatRunIn(Path module) throws IOException {
    var suffixes = new ArrayList<String>();
    INCLUDE
        .matcher(Files.readString(HOME.resolve("pom.xml")))
        .results()
        .forEach(include -> suffixes.add(include.group(1)));
    if (Files.readString(module.resolve("pom.xml")).contains("maven-failsafe-plugin")) {
      suffixes.add("IT.java");
    }
    return suffixes;
  }

  private static List<Path> modules() throws IOException {
    try (Stream<Path> folders = Files.walk(HOME, 2)) {
      return folders.filter(folder -> Files.isDirectory(folder.resolve("src/test/java"))).toList();
    }
  }

  private static List<Path> testSources(Path module) throws IOException {
    try (Stream<Path> files = Files.walk(module.resolve("src/test/java"))) {
      return files.filter(file -> file.toString().endsWith(".java")).toList();
    }
  }
}
