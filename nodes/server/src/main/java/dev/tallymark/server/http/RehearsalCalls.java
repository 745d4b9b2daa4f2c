package dev.tallymark.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.language.core.LinkedText;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.link.ModuleText;
import dev.tallymark.language.parse.Parser;
import dev.tallymark.node.fleet.Bearer;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.ImportRules;
import dev.tallymark.node.fleet.RuleModule;
import dev.tallymark.server.Json;
import dev.tallymark.server.host.Supervisor;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Says whether putting a module or a program would change anything, and refuses it as the real call
 * would, since that call's own code runs, as a {@link Rehearsal}.
 */
record RehearsalCalls(
    Supervisor<Tally> supervisor,
    Bodies bodies,
    DraftCalls drafts,
    ModuleCalls modules,
    ProgramCalls programs,
    VersionCalls versions) {
  /** A text with all its imports, of which JSON may double each character. */
  private static final int MAX_BODY_BYTES = 1 << 20;

  private static final int MAX_IMPORTS = 256;

  void module(Exchange exchange) {
    String name = ModuleCalls.validName(exchange.path("name"));
    rehearse(
        exchange,
        (session, source) -> {
          RuleModule held = ModuleCalls.modules(session).byName().get(name);
          if (held != null && held.text().source().equals(source.text())) {
            exchange.reply(200, reply("unchanged"));
          } else {
            exchange.endRehearsalWith(reply(held == null ? "deploy" : "replace"));
            modules.checkAndPut(session, name, source);
          }
        });
  }

  void program(Exchange exchange) {
    rehearse(
        exchange,
        (session, source) -> {
          Optional<Deployment> held = ProgramCalls.namedEvenIfUnreadable(session);
          held.ifPresent(exchange.reads()::requireProgram);
          var linked = new LinkedText(Linking.link(session, source, held).text());
          Optional<LinkedText> running = held.map(program -> new LinkedText(program.source()));
          if (running.filter(linked::hasSameTextsAs).isPresent()) {
            exchange.reply(200, reply("unchanged", linked, running));
          } else if (held.isPresent()) {
            exchange.endRehearsalWith(reply("replace", linked, running));
            versions.replace(session, held.get(), source.text());
          } else {
            exchange.endRehearsalWith(reply("deploy", linked, running));
            programs.put(exchange, then -> then.accept(source.text().getBytes(UTF_8)));
          }
        });
  }

  private void rehearse(Exchange exchange, BiConsumer<Session<Tally>, Source> then) {
    bodies.object(
        exchange,
        MAX_BODY_BYTES,
        body -> {
          Source source = sourceOf(exchange.path("name"), body);
          List<JsonNode> imports = body.path("imports").valueStream().toList();
          if (imports.size() > MAX_IMPORTS) {
            throw new Problem(413, "A rehearsal has up to %d `imports`.".formatted(MAX_IMPORTS));
          }
          Consumer<Rehearsal> begin =
              rehearsal -> {
                exchange.rehearse(rehearsal);
                Session<Tally> session = ProgramCalls.managing(exchange, supervisor);
                ProgramCalls.current(session, () -> then.accept(session, source));
              };
          Bearer bearer = exchange.bearer();
          if (imports.isEmpty()) {
            begin.accept(supposing(imports, bearer));
          } else {
            drafts.analyze(exchange, _ -> supposing(imports, bearer), begin);
          }
        });
  }

  private static Rehearsal supposing(List<JsonNode> imports, Bearer bearer) {
    var modules = new ArrayList<Change.PutModule>();
    var programs = new ArrayList<Rehearsal.Program>();
    for (JsonNode one : imports) {
      String name = one.path("name").asString("");
      Source source = sourceOf(name, one);
      if (Parser.hasOutput(source.text())) {
        programs.add(new Rehearsal.Program(name, Drafts.accepted(ModuleText.ofProgram(source))));
      } else {
        ModuleText text = Drafts.accepted(ModuleText.parse(source));
        modules.add(
            new Change.PutModule(
                ModuleCalls.validName(name), text, bearer.name(), bearer.isAdmin()));
      }
    }
    return new Rehearsal(modules, programs);
  }

  private static Source sourceOf(String name, JsonNode holder) {
    if (!holder.path("source").isString()) {
      throw new Problem(
          400, "A rehearsal takes a `source`, and `imports` that each have a `name` and one.");
    }
    String text = holder.get("source").stringValue();
    if (text.getBytes(UTF_8).length > ProgramCalls.MAX_SOURCE_BYTES) {
      throw new Problem(
          413, "A source has up to %d KiB.".formatted(ProgramCalls.MAX_SOURCE_BYTES >> 10));
    }
    return new Source(name + ".dl", ProgramCalls.decode(text.getBytes(UTF_8)));
  }

  private static ObjectNode reply(String action) {
    return Json.object().put("action", action);
  }

  private static ObjectNode reply(String action, LinkedText linked, Optional<LinkedText> running) {
    ObjectNode reply = reply(action);
    ObjectNode imports = reply.putObject("imports");
    for (String name : Parser.imports(linked.ownText())) {
      ObjectNode kinds = imports.putObject(name);
      linked.imported(name).ifPresent(one -> kinds.put("kind", kindOf(one)));
      running.flatMap(text -> text.imported(name)).ifPresent(one -> kinds.put("was", kindOf(one)));
    }
    return reply;
  }

  private static String kindOf(LinkedText.Import imported) {
    return ImportRules.isProgram(imported) ? "program" : "module";
  }
}
