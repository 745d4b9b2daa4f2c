package dev.tallymark.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.ProgramOptions;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

/**
 * What is said to leave the depots goes by the stored plans, whatever this build would plan (K36).
 */
class RunningPlanTest {
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema", ".stream scan(depot: symbol owner, at: time clock, route: symbol)"))
          .orElseThrow();
  private static final String TIMES = ".decl o(at: time) .output o o(t) :- scan{at: t}.";
  private static final String ROUTES = ".decl o(route: symbol) .output o o(r) :- scan{route: r}.";

  @Test
  void theStoredPlansOfAllRunsAreDescribed() throws Exception {
    assertThat(leaves(runPlannedAs(TIMES))).contains("\"at\"").doesNotContain("route");
    assertThat(leaves(runPlannedAs(ROUTES))).contains("route").doesNotContain("\"at\"");
    assertThat(leaves(runPlannedAs(TIMES), runPlannedAs(ROUTES))).contains("\"at\"", "route");
  }

  private static Deployment runPlannedAs(String rules) {
    CompiledProgram compiled =
        CompiledProgram.compile(SCHEMA, 1, new Source("p", rules), StartPoint.BEGINNING)
            .orElseThrow();
    return new Deployment(1, "p", TIMES, 0).with(ProgramOptions.DEFAULT.withCompiled(compiled));
  }

  private static String leaves(Deployment... runs) throws Exception {
    var done = new CompletableFuture<Optional<ObjectNode>>();
    new CompilingExaminer(SmallFleet.genesis(SCHEMA, 1, 0, 2, 1))
        .describe("ann", List.of(runs), done::complete);
    return done.get().orElseThrow().path("leaves").toString();
  }
}
