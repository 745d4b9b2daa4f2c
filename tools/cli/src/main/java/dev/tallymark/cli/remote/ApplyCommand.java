package dev.tallymark.cli.remote;

import dev.tallymark.client.Calls;
import dev.tallymark.client.Refused;
import dev.tallymark.server.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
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
    SKIPPED;

    boolean isChange() {
      return this == DEPLOY || this == REPLACE;
    }
  }

  @Parameters(paramLabel = "DIR", description = "The folder. Those inside it are not read.")
  private Path folder;

  @Option(names = "--plan", description = "Only says what it would do.")
  private boolean plan;

  @Option(names = "--wait", description = "Waits until all the programs are live.")
  private boolean waits;

  @Option(names = "--prune", description = "Deletes your other programs, with their answers.")
  private boolean prune;

  // As `deploy --no-handover`, which says why it is off.
  @Option(
      names = "--no-handover",
      description =
          "In each program that is replaced, nothing catches up on the rows that the old version"
              + " was waiting on.")
  private boolean noHandover;

  /** What is to be done with each file, and then what was done. */
  private final Map<String, Action> actions = new HashMap<>();

  private final ObjectNode report = Json.object();
  private final ArrayNode steps = report.putArray("steps");
  private volatile Exit exit = Exit.DONE;

  /** By name, each after those that it imports. */
  private final Map<String, RuleFolder.Entry> files = new LinkedHashMap<>();

  /** What the modules outside the folder import. */
  private final Map<String, List<String>> otherImports = new HashMap<>();

  /** As the fleet had them before, by name. */
  private Map<String, JsonNode> programs = Map.of();

  /** The programs that {@code --prune} would delete. */
  private List<String> unwanted = List.of();

  @Override
  Exit run(Fleet fleet) throws IOException, InterruptedException {
    List<RuleFolder.Entry> entries = RuleFolder.read(folder, name -> importsOfModule(name, fleet));
    if (entries.isEmpty()) {
      throw Failure.usage(folder + " has no file NAME.dl with a module or a program.");
    }
    entries.forEach(entry -> files.put(entry.name(), entry));
    Calls tally = fleet.asAnalyst();
    programs = byName(tally.get("/v1/programs").path("programs"));
    if (prune) {
      unwanted = ownWithNoFile(tally);
    }
    List<List<RuleFolder.Entry>> batches = RuleFolder.inBatches(entries, FILES_AT_ONCE);
    for (List<RuleFolder.Entry> batch : batches) {
      take(batch, entry -> check(entry, fleet));
    }
    for (List<RuleFolder.Entry> batch : batches) {
      if (!plan) {
        take(batch, entry -> put(entry, fleet));
      }
      batch.forEach(entry -> tell(actionOn(entry.name()), entry.kind(), entry.name()));
    }
    if (prune && exit == Exit.DONE) {
      deleteUnwanted(fleet);
    } else if (prune) {
      note("Nothing is deleted, since not every file was taken.");
    }
    if (waits && !plan && exit == Exit.DONE) {
      awaitLive(
          entries.stream().filter(entry -> !entry.isModule()).map(RuleFolder.Entry::name).toList(),
          tally);
    }
    show(report.put("plan", plan), () -> {});
    return exit;
  }

  private List<String> importsOfModule(String name, Fleet fleet)
      throws IOException, InterruptedException {
    if (otherImports.get(name) instanceof List<String> known) {
      return known;
    }
    List<String> imports = List.of();
    try {
      JsonNode module = fleet.asAnalyst().get(ModuleCommand.path(name));
      imports = module.path("imports").valueStream().map(JsonNode::asString).toList();
    } catch (Refused e) {
      if (e.status() != 404) {
        throw e;
      }
    }
    otherImports.put(name, imports);
    return imports;
  }

  private void take(List<RuleFolder.Entry> batch, Together.Job<RuleFolder.Entry, Action> step)
      throws IOException, InterruptedException {
    List<Action> outcomes = Together.each(batch, entry -> attempt(entry, step));
    for (int i = 0; i < batch.size(); i++) {
      actions.put(batch.get(i).name(), outcomes.get(i));
    }
  }

  private Action attempt(RuleFolder.Entry entry, Together.Job<RuleFolder.Entry, Action> step)
      throws IOException, InterruptedException {
    if (actionOn(entry.name()) != Action.REFUSED
        && entry.needs().stream()
            .map(this::actionOn)
            .anyMatch(done -> done == Action.REFUSED || done == Action.SKIPPED)) {
      return Action.SKIPPED;
    }
    try {
      return step.run(entry);
    } catch (Refused e) {
      return refuse(
          entry.file(),
          String.valueOf(Failure.ofCall(e).getMessage())
              .replace("`handover=false`", "`--no-handover`"));
    }
  }

  private Action refuse(Object subject, String why) {
    note(subject + ": " + why);
    exit = Exit.NO;
    return Action.REFUSED;
  }

  private Action actionOn(String name) {
    return actions.getOrDefault(name, Action.UNCHANGED);
  }

  /** Has the fleet rehearse the file, as if the changes to its imports had been made. */
  private Action check(RuleFolder.Entry entry, Fleet fleet)
      throws IOException, InterruptedException {
    String path =
        "/v1/drafts/%ss/%s%s"
            .formatted(entry.kind(), segment(entry.name()), noHandover ? "?handover=false" : "");
    ObjectNode body = Json.object().put("source", entry.text());
    ArrayNode imports = body.putArray("imports");
    changedImports(entry)
        .forEach(one -> imports.addObject().put("name", one.name()).put("source", one.text()));
    JsonNode reply;
    try {
      reply = fleet.asAnalyst().call("POST", path, body.toString());
    } catch (Refused e) {
      // It takes the admin to change a critical program, but not to find it unchanged.
      if (e.status() != 403 || entry.isModule() || !isCritical(entry.name())) {
        throw e;
      }
      reply = fleet.asAdminIfKnown().call("POST", path, body.toString());
    }
    for (String name : entry.imports()) {
      if (objectionToImport(name, reply.path("imports").path(name)).orElse(null)
          instanceof String objection) {
        return refuse(entry.file(), objection);
      }
    }
    return Action.valueOf(reply.path("action").asString().toUpperCase(Locale.ROOT));
  }

  /** Also those that it imports through others. */
  private List<RuleFolder.Entry> changedImports(RuleFolder.Entry entry) {
    var reached = new HashSet<>(entry.needs());
    var wanted = new ArrayDeque<>(entry.needs());
    while (wanted.poll() instanceof String name) {
      if (files.get(name) instanceof RuleFolder.Entry imported) {
        imported.needs().stream().filter(reached::add).forEach(wanted::add);
      }
    }
    return files.values().stream()
        .filter(file -> reached.contains(file.name()) && actionOn(file.name()).isChange())
        .toList();
  }

  /** {@code linked} says what the fleet takes the name for, and what the running program has. */
  private Optional<String> objectionToImport(String name, JsonNode linked) {
    String kind = linked.path("kind").asString("");
    if (unwanted.contains(name) && kind.equals("program")) {
      return Optional.of(
          "it imports `%s`, which has no file, so --prune would delete that.".formatted(name));
    }
    if (kind.isEmpty()) {
      return Optional.empty();
    }
    if (files.get(name) instanceof RuleFolder.Entry file) {
      return Optional.of(
              "the fleet would give it the %s `%s`, and not the %s in %s. Delete that %1$s, or rename the file."
                  .formatted(kind, name, file.kind(), file.file()))
          .filter(_ -> !kind.equals(file.kind()));
    }
    String was = linked.path("was").asString(kind);
    return Optional.of(
            "it imports the %s `%s`, but that name is now a %s's. If you want those rules, take them once with `tallymark deploy --replace`."
                .formatted(was, name, kind))
        .filter(_ -> !kind.equals(was));
  }

  private Action put(RuleFolder.Entry entry, Fleet fleet) throws IOException, InterruptedException {
    Action action = actionOn(entry.name());
    if (action.isChange() && entry.isModule()) {
      fleet.asAnalyst().call("PUT", ModuleCommand.path(entry.name()), entry.text());
    } else if (action.isChange()) {
      String query =
          action == Action.DEPLOY ? "" : "?replace=true" + (noHandover ? "&handover=false" : "");
      asOwnerOf(entry.name(), fleet)
          .call("PUT", program(entry.name()) + query, entry.text())
          .path("warnings")
          .forEach(warning -> note("warning: " + entry.name() + ": " + warning.asString()));
    }
    return action;
  }

  private Calls asOwnerOf(String name, Fleet fleet) {
    return isCritical(name) ? fleet.asAdminIfKnown() : fleet.asAnalyst();
  }

  private boolean isCritical(String name) {
    return programs.get(name) instanceof JsonNode program
        && ProgramsCommand.needsAdmin(program.path("priority").asString(""));
  }

  private List<String> ownWithNoFile(Calls tally) throws IOException, InterruptedException {
    String caller = tally.get("/v1/me").path("name").asString();
    Set<String> named = RuleFolder.names(folder);
    return programs.entrySet().stream()
        .filter(one -> one.getValue().path("author").asString().equals(caller))
        .map(Map.Entry::getKey)
        .filter(name -> !named.contains(name) && !files.containsKey(name))
        .toList();
  }

  private void deleteUnwanted(Fleet fleet) throws IOException, InterruptedException {
    for (String name : unwanted) {
      try {
        if (!plan) {
          delete(asOwnerOf(name, fleet), program(name));
        }
        tell(Action.DELETE, "program", name);
      } catch (Refused e) {
        tell(refuse(name, String.valueOf(Failure.ofCall(e).getMessage())), "program", name);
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
