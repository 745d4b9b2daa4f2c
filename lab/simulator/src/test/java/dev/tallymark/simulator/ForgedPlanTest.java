package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.share.OutlineCheck;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.KnownSchema;
import dev.tallymark.node.fleet.SchemaChanges;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A depot goes by its own schema, whatever the tally nodes have put in the catalog. */
class ForgedPlanTest {
  private static final String HEAD = ".decl o(s: symbol) .output o ";

  @Test
  void everyWayOutForAProtectedValueIsRefused() throws IOException {
    for (String rule :
        List.of(
            "o(n) :- scan{signer: n}.",
            "o(substr(n, 0, 1)) :- scan{signer: n}.",
            "o(s) :- scan{status: s, signer: n}, n < \"m\".",
            "o(s) :- scan{status: s, signer: n}, match(\"k.*\", n).",
            "o(r) :- scan{signer: r}, route_stop(r, _).",
            "o(n) :- scan_late{signer: n}.",
            "o(n) :- scan{depot: d, at: t, signer: n}, !{ scan{depot: d, at: u}, t < u, u <= t + 1h }.",
            "o(p) :- scan{parcel: p, status: \"lost\"}.",
            "o(substr(p, 0, 3)) :- scan{parcel: p}.")) {
      assertThat(OutlineCheck.refusal(forged(HEAD + rule).outline(), schema(northgate())))
          .as(rule)
          .isPresent();
    }
  }

  @Test
  void theProgramIsSuspendedAndTheOthersGoOn() throws IOException {
    var fleet = new ScriptedFleet(1, 2, 1);
    Deployment honest = fleet.deploy("hit", HEAD + "o(p) :- scan{parcel: p, signer: \"kim\"}.");
    String source = HEAD + "o(n) :- scan{signer: n}.";
    fleet.catalog.apply(new Change.AddProgram("who", source, 0, true).with(forged(source)));
    fleet.signedScan("P", "d000", HOUR, "kim");

    Deployment who = new Reviser(fleet, "t0").now("who");
    assertThat(fleet.answers("t0", who)).isEmpty();
    assertThat(fleet.tally("t0").node().suspended(who).orElseThrow()).contains("refuses its plan");
    assertThat(fleet.answers("t0", honest)).hasSize(1);
  }

  @Test
  void laterNewsOfTheSchemaCannotOpenAnAddedColumn() {
    String text = ".stream s(d: symbol owner, at: time clock%s)";
    Schema founding = schema(text.formatted(""));
    var known = new KnownSchema(founding);
    known.learn(
        grown(SchemaChanges.NONE, founding, text.formatted(", pin: symbol private = \"\"")));

    String open = text.formatted(", pin: symbol = \"\"");
    var forger = new KnownSchema(founding);
    forger.learn(grown(SchemaChanges.NONE, founding, open));
    known.learn(grown(forger.changes(), forger.newest(), open + " .static more(x: number)"));
    assertThat(known.newest().streams().getFirst().columns().getLast().role())
        .isEqualTo(Column.Role.PRIVATE);
  }

  private static SchemaChanges grown(SchemaChanges changes, Schema current, String text) {
    return changes.followedBy(new Source("schema.dl", text), current).orElseThrow();
  }

  /** A plan for a schema that protects nothing. */
  private static CompiledProgram forged(String source) throws IOException {
    String open = northgate().replace(" blinded,", ",").replace("symbol private", "symbol");
    return CompiledProgram.compile(schema(open), 1, new Source("who", source), StartPoint.BEGINNING)
        .orElseThrow();
  }

  private static Schema schema(String text) {
    return Language.schema(new Source("schema.dl", text)).orElseThrow();
  }

  private static String northgate() throws IOException {
    return Files.readString(
        Path.of(System.getProperty("tallymark.home"), "examples/northgate/schema.dl"));
  }
}
