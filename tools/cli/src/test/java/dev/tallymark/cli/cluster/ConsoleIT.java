package dev.tallymark.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import dev.tallymark.server.Json;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real browser against a real fleet. The steps are in {@code tools/console/src/test/browser}. */
class ConsoleIT {
  private static final Path CONSOLE = Shell.HOME.resolve("tools/console");

  @Test
  void theConsoleWorksInABrowser(@TempDir Path temp) throws Exception {
    Path chromium = requireBrowser();
    try (var cluster =
        Cluster.up(temp, "--depots", 3, "--tallies", 2, "--clock", "manual", "--proxy")) {
      browse(chromium, cluster, "NODE_EXTRA_CA_CERTS=", "");
      assertThat(cluster.node("d000-a").entry().get("start").toString())
          .as("a depot's class path")
          .doesNotContain("tallymark-console");
      cluster.node("d000-a").get("/").is(404);
      for (String outside : List.of("..%2Findex.html", "..%2F..%2Fpom.js", "nothing.js")) {
        cluster.node("t0").get("/assets/" + outside).is(404);
      }
    }
  }

  @Test
  void andWithTlsSparesAndARetention(@TempDir Path temp) throws Exception {
    Path chromium = requireBrowser();
    String options = "--depots 2 --tallies 2 --clock manual --tls --spares --retain 7d";
    try (var cluster = Cluster.up(temp, (Object[]) options.split(" "))) {
      String authority =
          Json.MAPPER.readTree(cluster.dir().resolve("cluster.json")).path("authority").asString();
      browse(
          chromium,
          cluster,
          "NODE_EXTRA_CA_CERTS=" + Files.writeString(temp.resolve("authority.pem"), authority),
          "");
    }
  }

  @Test
  void andForSeveralPeopleOfWhomOneSignsInByOidc(@TempDir Path temp) throws Exception {
    Path chromium = requireBrowser();
    String options = "--depots 2 --tallies 3 --clock manual --spares --oidc-issuer ";
    try (var provider = new IdentityProvider();
        var cluster = Cluster.up(temp, (Object[]) (options + provider.issuer()).split(" "))) {
      var claims =
          provider
              .claims("ann", "tallymark-analyst")
              .claim("groups", List.of("finance"))
              .expirationTime(Date.from(Instant.now().plus(Duration.ofHours(1))));
      browse(chromium, cluster, "OIDC_TOKEN=" + provider.sign(claims), "teams");
    }
  }

  @Test
  void andDoesNotMisleadWhileDepotsAndTwinsFail(@TempDir Path temp) throws Exception {
    Path chromium = requireBrowser();
    try (var cluster = Cluster.up(temp, "--depots", 3, "--tallies", 3, "--clock", "manual")) {
      browse(chromium, cluster, "FAULTS=yes", "faults");
    }
  }

  @Test
  void andShowsAndReadsReferences(@TempDir Path temp) throws Exception {
    Path chromium = requireBrowser();
    Path tables = Files.createDirectory(temp.resolve("tables"));
    Files.createFile(tables.resolve("zone.facts"));
    Path schema = Shell.HOME.resolve("examples/carrier/room/schema.dl");
    Object[] options = {
      "--schema", schema, "--static", tables, "--depots", 1, "--office", "--clock", "manual"
    };
    try (var cluster = Cluster.up(temp, options)) {
      browse(chromium, cluster, "OFFICE=yes", "references");
    }
  }

  /** Runs the tests whose files have {@code only} in their names. */
  private static void browse(Path chromium, Cluster cluster, String variable, String only)
      throws Exception {
    Shell.succeed(
        Shell.run(
            "env",
            "CLUSTER=" + cluster.dir().resolve("cluster.json"),
            "CHROMIUM=" + chromium,
            variable,
            "NO_COLOR=1",
            CONSOLE.resolve("build.sh"),
            "npm",
            "run",
            "browser",
            only + ".test"));
  }

  private static Path requireBrowser() {
    if (!Files.exists(CONSOLE.resolve("node_modules/playwright-core"))) {
      lacking("npm");
    }
    return chromium().orElseGet(() -> lacking("Chromium, on the PATH or in $CHROMIUM"));
  }

  private static Optional<Path> chromium() {
    Stream<Path> onPath =
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .flatMap(
                directory ->
                    Stream.of("chromium", "chromium-browser", "google-chrome")
                        .map(name -> Path.of(directory, name)));
    return Stream.concat(Stream.ofNullable(System.getenv("CHROMIUM")).map(Path::of), onPath)
        .filter(Files::isExecutable)
        .findFirst();
  }

  private static <T> T lacking(String what) {
    String message = "*** THE CONSOLE IS NOT TESTED IN A BROWSER: that needs " + what + " ***";
    assertThat(System.getenv("CI")).as(message).isNullOrEmpty();
    System.err.println(message);
    return abort(message);
  }
}
