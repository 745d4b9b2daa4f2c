package dev.tallymark.cli.remote;

import java.io.IOException;
import java.util.Stack;
import picocli.CommandLine.Command;
import picocli.CommandLine.IParameterConsumer;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code tallymark seal}. */
@Command(name = "seal", description = "Shows an answer's evidence: each depot's close and count.")
public final class SealCommand extends RemoteCommand {
  /** Takes the word as it is, even if it begins like an option. */
  static final class Id implements IParameterConsumer {
    @Override
    public void consumeParameters(Stack<String> words, ArgSpec parameter, CommandSpec command) {
      parameter.setValue(words.pop());
    }
  }

  @Parameters(
      paramLabel = "SEAL",
      parameterConsumer = SealCommand.Id.class,
      description = "Its id, as `tail` prints it.")
  private String id;

  @Override
  Exit run(Fleet fleet) throws IOException, InterruptedException {
    JsonNode seal = fleet.asAnalyst().get("/v1/seals/" + segment(id));
    var table = new Table("DEPOT", "STREAM", "CLOSED THROUGH", "FACTS");
    seal.path("marks")
        .forEach(
            mark ->
                table.row(
                    mark.path("depot").asString(),
                    mark.path("stream").asString(),
                    Times.show(mark.path("through").asLong()),
                    mark.path("count").asLong()));
    seal.path("written_off").forEach(depot -> table.row(depot.asString(), "", "written off", ""));
    return show(seal, () -> table.print(out()));
  }
}
