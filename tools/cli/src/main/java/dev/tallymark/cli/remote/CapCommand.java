package dev.tallymark.cli.remote;

import dev.tallymark.server.Json;
import java.io.IOException;
import java.io.PrintWriter;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code tallymark cap}. */
@Command(
    name = "cap",
    description = "Shows or sets the caps on how many blinded values the depots may disclose.",
    footer =
        "%nA cap counts from when it is first set, and two depots count each value.%nExample: tallymark cap --author ann 20000")
public final class CapCommand extends RemoteCommand {
  private static final class Scope {
    @Option(names = "--program", paramLabel = "NAME", description = "Caps one program.")
    @Nullable String program;

    @Option(
        names = "--author",
        paramLabel = "NAME",
        description = "Caps all that one person asks for.")
    @Nullable String author;

    @Option(names = "--fleet", description = "Caps all programs together.")
    boolean fleet;
  }

  @ArgGroup private @Nullable Scope scope;

  @Parameters(arity = "0..1", paramLabel = "VALUES", description = "The most values, or `none`.")
  private @Nullable String values;

  @Override
  Exit run(Fleet fleet) throws IOException, InterruptedException {
    JsonNode reply =
        scope == null && values == null
            ? fleet.asAnalyst().get("/v1/blinding")
            : fleet.asAdmin().call("PUT", "/v1/blinding/caps", body().toString());
    return show(reply, () -> print(reply.path("caps"), out()));
  }

  static void print(JsonNode caps, PrintWriter out) {
    if (caps.isEmpty()) {
      out.println("There is no cap on disclosures.");
      return;
    }
    var table = new Table("CAP ON", "VALUES", "DRAWN");
    for (JsonNode cap : caps) {
      String scope =
          cap.has("program")
              ? "program " + cap.get("program").asString()
              : cap.has("author") ? "author " + cap.get("author").asString() : "the fleet";
      table.row(scope, cap.path("values").asLong(), cap.path("drawn").asLong());
    }
    table.print(out);
  }

  private ObjectNode body() {
    if (scope == null || values == null || !values.matches("none|\\d{1,18}")) {
      throw Failure.usage("Give --program NAME, --author NAME or --fleet, and a number or `none`.");
    }
    ObjectNode body =
        Json.object().put("values", values.equals("none") ? null : Long.valueOf(values));
    if (scope.fleet) {
      return body;
    }
    return scope.program != null
        ? body.put("program", scope.program)
        : body.put("author", scope.author);
  }
}
