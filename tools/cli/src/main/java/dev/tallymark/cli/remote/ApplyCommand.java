package dev.tallymark.cli.remote;

import dev.tallymark.client.Calls;
import dev.tallymark.client.Refused;
import dev.tallymark.server.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code tallymark apply}. */
@Command(
    name = "apply",
    description = "Makes the fleet run the modules and programs in a folder.",
    footer = {
      "%nEach NAME.dl is deployed or replaced, unless it is unchanged. One with no .output is a module.",
      "Example: tallymark apply programs --wait"
    })
public final class ApplyCommand extends RemoteCommand {
  private static final Duration LOOK = Duration.ofMillis(200);
  private static final int FILES_AT_ONCE = 16;
  private static final int LOOKS_A_NOTE = 25;

  private enum Action {
    UNCHANGED,
    DEPLOY,
    REPLACE,
    DELETE,
    REFUSED,
    /** It imports something that was refused. */
    SKIPPED
  }

  @Parameters(paramLabel = "DIR", description = "The folder. Those inside it are not read.")
  private Path folder;

  @Option(names = "--plan", description = "Only says what it would do.")
  private boolean plan;

  @Option(names = "--wait", description = "Waits until all the programs are live.")
  private boolean waits;

  @Option(names = "--prune", description = "Deletes your other programs, with their answers.")
  private boolean prune;

  private final Map<String, Action> actions = new HashMap<>();
  private final ObjectNode report = Json.object();
  private final ArrayNode steps = report.putArray("steps");
  private volatile Exit exit = Exit.DONE;

  /** As the fleet had them before, by name. */
  private Map<String, JsonNode> modules = Map.of();

  private Map<String, JsonNode> programs = Map.of();

  @Override
  Exit run(Fleet fleet) throws IOException, InterruptedException {
    List<RuleFolder.Entry> entries = RuleFolder.read(folder);
    if (entries.isEmpty()) {
      throw Failure.usage(folder + " has no file NAME.dl with a module or a program.");
    }
    Calls tally = fleet.asAnalyst();
    modules = byName(tally.get("/v1/modules").path("modules"));
    programs = byName(tally.get("/v1/programs").path("programs"));
    for (List<RuleFolder.Entry> batch : RuleFolder.inBatches(entries, FILES_AT_ONCE)) {
      List<Action> done = Together.each(batch, entry -> apply(entry, fleet));
      for (int i = 0; i < batch.size(); i++) {
        actions.put(batch.get(i).name(), done.get(i));
        tell(done.get(i), batch.get(i).kind(), batch.get(i).name());
      }
    }
    Set<String> wanted =
        entries.stream()
            .filter(entry -> !entry.isModule())
            .map(RuleFolder.Entry::name)
            .collect(Collectors.toSet());
    if (prune && exit == Exit.DONE) {
      deleteAllBut(actions.keySet(), fleet);
    } else if (prune) {
      note("Nothing is deleted, since not every file was taken.");
    }
    if (waits && !plan && exit == Exit.DONE) {
      awaitLive(wanted, tally);
    }
    show(report.put("plan", plan), () -> {});
    return exit;
  }

  private Action apply(RuleFolder.Entry entry, Fleet fleet)
      throws IOException, InterruptedException {
    if (entry.imports().stream()
        .map(actions::get)
        .anyMatch(done -> done == Action.REFUSED || done == Action.SKIPPED)) {
      return Action.SKIPPED;
    }
    if (entry.isModule()
        && programs.containsKey(entry.name())
        && !modules.containsKey(entry.name())) {
      note(
          entry.file()
              + " has no .output, but a program of that name runs. Delete that first, if this is to be a module.");
      exit = Exit.NO;
      return Action.REFUSED;
    }
    try {
      return entry.isModule() ? putModule(entry, fleet.asAnalyst()) : putProgram(entry, fleet);
    } catch (Refused e) {
      Failure failure = Failure.ofCall(e);
      note(
          entry.file()
              + ": "
              + String.valueOf(failure.getMessage())
                  .replaceAll("--> [\\w-]+\\.dl:", "--> " + entry.name() + ".dl:"));
      exit = failure.exit();
      return Action.REFUSED;
    }
  }

  private Action putModule(RuleFolder.Entry entry, Calls tally)
      throws IOException, InterruptedException {
    String path = ModuleCommand.path(entry.name());
    boolean exists = modules.containsKey(entry.name());
    if (exists && tally.get(path).path("source").asString().equals(entry.text())) {
      return Action.UNCHANGED;
    }
    if (!plan) {
      tally.call("PUT", path, entry.text());
    }
    return exists ? Action.REPLACE : Action.DEPLOY;
  }

  private Action putProgram(RuleFolder.Entry entry, Fleet fleet)
      throws IOException, InterruptedException {
    Calls tally = fleet.asAnalyst();
    String path = program(entry.name());
    boolean exists = programs.containsKey(entry.name());
    if (exists) {
      JsonNode running = tally.get(path);
      if (running.path("source").asString().equals(entry.text())
          && areCurrent(entry.imports(), running.path("imports"), tally)) {
        return Action.UNCHANGED;
      }
    }
    if (!plan) {
      (exists ? ProgramsCommand.asOwnerOf(entry.name(), fleet) : tally)
          .call("PUT", path + (exists ? "?replace=true" : ""), entry.text())
          .path("warnings")
          .forEach(warning -> note("warning: " + entry.name() + ": " + warning.asString()));
    } else if (entry.imports().isEmpty()
        || actions.values().stream().allMatch(Action.UNCHANGED::equals)) {
      // The fleet can check it only against the imports that it has.
      tally.call("POST", "/v1/drafts/estimate", entry.text());
    }
    return exists ? Action.REPLACE : Action.DEPLOY;
  }

  /** Whether a program has the newest versions of these, and of the modules that they import. */
  private boolean areCurrent(List<String> imports, JsonNode held, Calls tally)
      throws IOException, InterruptedException {
    for (String name : imports) {
      if (actions.getOrDefault(name, Action.UNCHANGED) != Action.UNCHANGED) {
        return false;
      }
      boolean isModule = modules.containsKey(name);
      if (!isModule && !programs.containsKey(name)) {
        // A program goes on with the text of one that has been deleted.
        continue;
      }
      JsonNode newest = tally.get(isModule ? ModuleCommand.path(name) : program(name));
      List<String> further =
          isModule
              ? newest.path("imports").valueStream().map(JsonNode::asString).toList()
              : List.of();
      if (held.path(name).asInt() != newest.path("version").asInt(1)
          || !areCurrent(further, held, tally)) {
        return false;
      }
    }
    return true;
  }

  private void deleteAllBut(Set<String> wanted, Fleet fleet)
      throws IOException, InterruptedException {
    String caller = fleet.asAnalyst().get("/v1/me").path("name").asString();
    for (Map.Entry<String, JsonNode> other : programs.entrySet()) {
      String name = other.getKey();
      if (!wanted.contains(name) && other.getValue().path("author").asString().equals(caller)) {
        if (!plan) {
          delete(ProgramsCommand.asOwnerOf(name, fleet), program(name));
        }
        tell(Action.DELETE, "program", name);
      }
    }
  }

  private void awaitLive(Collection<String> names, Calls tally)
      throws IOException, InterruptedException {
    var behind = new ArrayList<>(names);
    for (int look = 1; !behind.isEmpty(); ) {
      JsonNode program = tally.get(program(behind.getLast()));
      if (program.has("suspended")) {
        note(behind.removeLast() + " is " + ProgramsCommand.state(program));
        exit = Exit.NO;
      } else if (isLive(program.path("meters"))) {
        behind.removeLast();
      } else {
        if (look++ % LOOKS_A_NOTE == 0) {
          note(
              "Waiting for %s, which is %s."
                  .formatted(behind.getLast(), ProgramsCommand.state(program)));
        }
        Thread.sleep(LOOK);
      }
    }
  }

  /** Until every shard has the program, it has no meter of work. */
  private static boolean isLive(JsonNode meters) {
    return meters.has("work") && !meters.has("backfill");
  }

  private void tell(Action action, String kind, String name) {
    String word = action.name().toLowerCase(Locale.ROOT);
    steps.addObject().put("name", name).put("kind", kind).put("action", word);
    if (!json) {
      say("%-9s %s %s".formatted(word, kind, name));
      out().flush();
    }
  }

  private static Map<String, JsonNode> byName(JsonNode list) {
    var byName = new TreeMap<String, JsonNode>();
    list.forEach(one -> byName.put(one.path("name").asString(), one));
    return byName;
  }
}
