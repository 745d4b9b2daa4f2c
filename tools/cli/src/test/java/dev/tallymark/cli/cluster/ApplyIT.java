package dev.tallymark.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A folder of rules goes through its life, as a deployment from git would take it. */
class ApplyIT {
  private static final String BASE = ".decl valid(p: symbol) valid(p) :- scan{parcel: p, at: %d}.";

  @Test
  void theFleetFollowsTheFolder(@TempDir Path temp) throws Exception {
    Path folder = Files.createDirectory(temp.resolve("rules"));
    Files.writeString(folder.resolve("schema.dl"), Files.readString(Cluster.SCHEMA));
    Files.writeString(folder.resolve("z.dl"), BASE.formatted(1));
    Files.writeString(folder.resolve("y.dl"), ".import z .decl ok(p: symbol) ok(p) :- z.valid(p).");
    Files.writeString(folder.resolve("b.dl"), importing("y", "ok"));
    Files.writeString(folder.resolve("a.dl"), importing("b", "o"));
    Files.writeString(folder.resolve("c.dl"), ".decl o(n: number) .output o o(1).");
    try (Cluster cluster = Cluster.up(temp, "--depots", 1, "--tallies", 1, "--clock", "manual")) {
      Node tally = cluster.node("t0");
      String scans = Cluster.scan("P1", "d000", 1) + "\n" + Cluster.scan("P2", "d000", 20);
      cluster.node("d000-a").insist("POST", "/v1/facts/scan", scans).is(200);
      cluster.closeAll(10);
      Shell.succeed(
          Shell.tallymark(
              "deploy",
              folder.resolve("c.dl"),
              "--name",
              "admins",
              "--admin",
              "-c",
              cluster.dir()));

      List<String> first =
          steps("deploy", "module z", "module y", "program b", "program a", "program c");
      assertThat(apply(cluster, folder, 0, "--plan")).isEqualTo(first);
      tally.insist("GET", "/v1/modules/z", "").is(404);
      assertThat(apply(cluster, folder, 0, "--wait")).isEqualTo(first);
      assertThat(tally.insist("GET", "/v1/programs/a/rows", "").text()).contains("P1");
      assertThat(apply(cluster, folder, 0)).hasSize(5).allMatch(it -> it.startsWith("unchanged"));

      // Somebody else's change to a module counts, as one in the folder does.
      Files.writeString(folder.resolve("z.dl"), BASE.formatted(20));
      Shell.succeed(Shell.tallymark("module", "put", folder.resolve("z.dl"), "-c", cluster.dir()));
      assertThat(apply(cluster, folder, 0, "--wait"))
          .filteredOn(it -> !it.startsWith("unchanged"))
          .isEqualTo(steps("replace", "program b", "program a"));
      Shell.eventually(
          "the new rules' row",
          () -> tally.insist("GET", "/v1/programs/a/rows", "").text().contains("P2"));

      Files.writeString(folder.resolve("c.dl"), "");
      assertThat(apply(cluster, folder, 1, "--prune")).contains("refused module c");
      tally.insist("GET", "/v1/programs/c", "").is(200);

      Files.delete(folder.resolve("c.dl"));
      Files.writeString(folder.resolve("b.dl"), importing("y", "nothing"));
      for (String mode : List.of("--plan", "--wait")) {
        assertThat(apply(cluster, folder, 1, "--prune", mode))
            .contains("refused program b", "skipped program a")
            .noneMatch(it -> it.startsWith("delete"));
      }
      Files.writeString(folder.resolve("b.dl"), importing("y", "ok"));
      assertThat(apply(cluster, folder, 0, "--prune", "--plan")).contains("delete program c");
      tally.insist("GET", "/v1/programs/c", "").is(200);
      assertThat(apply(cluster, folder, 0, "--prune")).contains("delete program c");
      tally.insist("GET", "/v1/programs/c", "").is(404);
      tally.insist("GET", "/v1/programs/admins", "").is(200);

      Files.writeString(folder.resolve("z.dl"), BASE.formatted(30));
      Files.writeString(folder.resolve("d.dl"), ".decl o(");
      assertThat(apply(cluster, folder, 1)).anyMatch(it -> it.contains("d.dl:1"));
      tally.insist("GET", "/v1/modules/z", "").includes("{\"version\": 2}");
    }
  }

  @Test
  void thePlanIsWhatHappensAndAnImportIsItsText(@TempDir Path temp) throws Exception {
    Path folder = Files.createDirectory(temp.resolve("rules"));
    String base = ".decl o(p: symbol) .output o o(p) :- scan{parcel: p, depot: d}, region(d, _)%s.";
    String top = ".import mid " + importing("base", "o");
    Files.writeString(folder.resolve("base.dl"), base.formatted(""));
    Files.writeString(folder.resolve("mid.dl"), importing("base", "o"));
    Files.writeString(folder.resolve("top.dl"), top);
    try (Cluster cluster = Cluster.up(temp, "--depots", 1, "--tallies", 1, "--clock", "manual")) {
      Node tally = cluster.node("t0");
      apply(cluster, folder, 0);

      // The same version, with another text.
      tally.insist("DELETE", "/v1/programs/base", "").is(204);
      Files.writeString(folder.resolve("base.dl"), base.formatted(", p != \"X\""));
      tally.insist("PUT", "/v1/programs/base", base.formatted(", p != \"X\"")).is(201);
      assertThat(planAndApply(cluster, folder, 0))
          .containsExactly("unchanged program base", "replace program mid", "replace program top");

      // Another version, with the same text.
      cluster.closeAll(10);
      tally.as(cluster.adminToken()).insist("PUT", "/v1/statics/region", "d000\tmoved\n").is(200);
      String regions = ".decl o(d: symbol) .output o o(d) :- scan{depot: d}, region(d, _).";
      tally.insist("PUT", "/v1/programs/after?start=1000", regions).is(201);
      assertThat(
              tally
                  .get("/v1/programs/after/versions")
                  .json()
                  .at("/versions/0/tables/region")
                  .asInt())
          .isEqualTo(2);
      tally.insist("DELETE", "/v1/programs/after", "");
      Files.writeString(folder.resolve("top.dl"), top + " // a remark");
      assertThat(planAndApply(cluster, folder, 0, "--no-handover"))
          .containsExactly(
              "unchanged program base", "unchanged program mid", "replace program top");
      assertThat(apply(cluster, folder, 0)).allMatch(it -> it.startsWith("unchanged"));

      // The plan knows what a new module holds, and that a version keeps its columns.
      Files.writeString(folder.resolve("z.dl"), BASE.formatted(1));
      Files.writeString(folder.resolve("slip.dl"), importing("z", "nothing"));
      Files.writeString(folder.resolve("top.dl"), ".decl o(n: number) .output o o(1).");
      assertThat(planAndApply(cluster, folder, 1))
          .contains("deploy module z", "refused program slip", "refused program top");
      Files.delete(folder.resolve("slip.dl"));

      Files.writeString(folder.resolve("top.dl"), importing("z", "valid"));
      assertThat(planAndApply(cluster, folder, 0, "--no-handover")).contains("replace program top");
      assertThat(tally.get("/v1/programs/top/versions").json().get("versions").valueStream())
          .last()
          .matches(version -> !version.get("handover").asBoolean());

      // The folder's module may be imported through one that is not in the folder.
      String outside = ".import z .decl ok(p: symbol) ok(p) :- z.valid(p).";
      tally.insist("PUT", "/v1/modules/outside", outside).is(201);
      Files.writeString(folder.resolve("top.dl"), importing("outside", "ok"));
      apply(cluster, folder, 0);
      Files.writeString(folder.resolve("z.dl"), BASE.formatted(2));
      assertThat(planAndApply(cluster, folder, 0))
          .contains("replace module z", "replace program top");

      Files.writeString(folder.resolve("z.dl"), BASE.formatted(1) + " .output valid");
      assertThat(planAndApply(cluster, folder, 1))
          .contains("refused program z", "skipped program top");
      Files.writeString(folder.resolve("z.dl"), BASE.formatted(1));

      // Neither a program with a file is pruned, nor one that a file imports.
      Files.writeString(folder.resolve("top.dl"), ".static vip(p: symbol) " + top);
      assertThat(planAndApply(cluster, folder, 1, "--prune")).contains("refused program top");
      Files.writeString(folder.resolve("top.dl"), ".static vip(p: symbol)");
      assertThat(planAndApply(cluster, folder, 0, "--prune")).noneMatch(it -> it.contains("top"));
      Files.delete(folder.resolve("base.dl"));
      assertThat(planAndApply(cluster, folder, 1, "--prune")).contains("refused program mid");
      tally.insist("GET", "/v1/programs/top", "").is(200);
      tally.insist("GET", "/v1/programs/base", "").is(200);
    }
  }

  /** The steps, which must be those of the plan. */
  private static List<String> planAndApply(
      Cluster cluster, Path folder, int status, String... options) throws Exception {
    Predicate<String> isStep = line -> line.matches("\\w+ (module|program) \\w+");
    String[] planning =
        Stream.concat(Stream.of(options), Stream.of("--plan")).toArray(String[]::new);
    List<String> planned =
        apply(cluster, folder, status, planning).stream().filter(isStep).toList();
    assertThat(apply(cluster, folder, status, options)).filteredOn(isStep).isEqualTo(planned);
    return planned;
  }

  private static String importing(String name, String relation) {
    return ".import %s .decl o(p: symbol) .output o o(p) :- %s.%s(p)."
        .formatted(name, name, relation);
  }

  private static List<String> steps(String action, String... subjects) {
    return Stream.of(subjects).map(subject -> action + " " + subject).toList();
  }

  private static List<String> apply(Cluster cluster, Path folder, int status, String... options)
      throws Exception {
    Shell.Outcome outcome =
        Shell.tallymark(
            Stream.concat(Stream.of("apply", folder, "-c", cluster.dir()), Stream.of(options))
                .toArray());
    assertThat(outcome.status()).as(outcome.output()).isEqualTo(status);
    return outcome
        .output()
        .lines()
        .filter(line -> !line.startsWith("warning") && !line.startsWith("Waiting"))
        .map(line -> line.replaceAll(" +", " "))
        .toList();
  }
}
