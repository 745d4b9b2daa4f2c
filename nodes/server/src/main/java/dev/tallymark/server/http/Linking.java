package dev.tallymark.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.language.core.LinkedText;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.link.Linker;
import dev.tallymark.language.parse.Parser;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Groups;
import dev.tallymark.node.fleet.ImportRules;
import dev.tallymark.node.fleet.Modules;
import dev.tallymark.node.fleet.RuleModule;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.question.Ask;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/** Links the texts that calls bring with what they import, and checks who may read that. */
final class Linking {
  private final Exchange exchange;
  private final Fleet fleet;

  /** In a rehearsal, the programs that are to be deployed or replaced first. */
  private final Map<String, Linker.Found> supposed = new HashMap<>();

  private Linking(Session<Tally> session) {
    exchange = session.exchange();
    fleet = session.ask(machines -> machines.catalog().current());
    for (Rehearsal.Program program :
        exchange.rehearsal().map(Rehearsal::programs).orElse(List.of())) {
      var source = new Source(program.name() + ".dl", program.text().source());
      var linked = new LinkedText(linked(source, deployed(program.name())).text());
      supposed.put(program.name(), new Linker.Found(0, program.text(), Optional.of(linked)));
    }
  }

  /**
   * With the newest versions of its imports, as this node knows them. Throws if the caller may not
   * read what the rules do.
   */
  static Source link(Session<Tally> session, Source draft) {
    return link(session, draft, Optional.empty());
  }

  /** The same for a text that is to take the place of a program's, if there is one. */
  static Source link(Session<Tally> session, Source text, Optional<Deployment> held) {
    Source linked = new Linking(session).linked(text, held);
    session.exchange().reads().requireRules(linked);
    return linked;
  }

  /** The very text of the program with this name keeps the versions that it was deployed with. */
  static Source linkAs(String name, Session<Tally> session, Source program) {
    if (!(ProgramCalls.programs(session).get(name) instanceof Deployment held)) {
      return link(session, program);
    }
    session.exchange().reads().requireProgram(held);
    return new LinkedText(held.source()).ownText().equals(program.text())
        ? new Source(program.name(), held.source())
        : link(session, program, Optional.of(held));
  }

  /** Only a question that names a module or a program waits to hear of the newest versions. */
  static void linkQuestion(
      Session<Tally> session, Source question, Ask.Options options, Consumer<Source> then) {
    Runnable link =
        () -> {
          Optional<Deployment> about = options.about().map(ProgramCalls.programs(session)::get);
          about.ifPresent(session.exchange().reads()::requireProgram);
          then.accept(
              options
                  .schemaOf()
                  .map(name -> linkAs(name, session, question))
                  .orElseGet(() -> link(session, question, about)));
        };
    if (options.schemaOf().isEmpty()
        && options.about().isEmpty()
        && Parser.imports(question.text()).isEmpty()) {
      link.run();
    } else {
      ProgramCalls.current(session, link);
    }
  }

  static Source link(
      Modules modules, Source program, Function<String, Optional<Linker.Found>> programs) {
    Source linked = modules.link(program, programs);
    String rules = new LinkedText(linked.text()).rules();
    if (rules.length() > program.text().length()
        && rules.getBytes(UTF_8).length > ProgramCalls.MAX_SOURCE_BYTES) {
      throw new Problem(
          413,
          "With its modules, the program has over %d KiB. Import fewer, or split the largest."
              .formatted(ProgramCalls.MAX_SOURCE_BYTES >> 10));
    }
    return linked;
  }

  /**
   * Words the refusals of the {@link ImportRules} for a new text of the program with this name.
   *
   * @param readers those of a new program
   */
  static void requireAllowed(
      Session<Tally> session, String name, String linked, Optional<Groups> readers) {
    Fleet fleet = session.ask(machines -> machines.catalog().current());
    if (!ImportRules.isFreeForProgram(fleet, name)) {
      throw new Problem(
          409,
          "`%s` is the name of a module, and an import could not tell the two apart. Nothing was changed. Choose another name, or delete that module first."
              .formatted(name));
    }
    Optional<Groups> shownTo =
        fleet.programs().containsKey(name)
            ? fleet.revisions().restrictions().readersOf(name)
            : readers;
    if (ImportRules.exposedBy(fleet, name, new LinkedText(linked), shownTo).orElse(null)
        instanceof String restricted) {
      throw new Problem(
          403,
          "This would show the rules of `%s` to others than its readers. Nothing was changed. Give this program those readers, or some of them. To share the rules, open it afterwards."
              .formatted(restricted));
    }
  }

  private Source linked(Source text, Optional<Deployment> held) {
    return link(fleet.revisions().modules(), text, name -> program(name, held));
  }

  private Optional<Linker.Found> program(String name, Optional<Deployment> importer) {
    Optional<Deployment> running = deployed(name);
    if (fleet.revisions().modules().byName().get(name) instanceof RuleModule module
        && running.filter(program -> meansProgram(program, module, importer)).isEmpty()) {
      return Optional.empty();
    }
    running.ifPresent(
        program -> {
          if (exchange.reads().rights().isRestricted(program)) {
            exchange.remarks().withObjectProperty("restricted_imports").put(name, program.author());
          }
          exchange.reads().requireProgram(program);
        });
    return Optional.ofNullable(supposed.get(name)).or(() -> running.flatMap(ImportedPrograms::of));
  }

  /** Before formats 11, a module and a program could have one name. */
  private static boolean meansProgram(
      Deployment program, RuleModule module, Optional<Deployment> importer) {
    Optional<Boolean> has =
        importer
            .flatMap(one -> new LinkedText(one.source()).imported(program.name()))
            .map(ImportRules::isProgram);
    if (has.isEmpty() && !program.author().equals(module.author())) {
      throw new Problem(
          409,
          "`%s` is both %s's program and %s's module. Have one of them deleted, or import the rules that you mean under another name."
              .formatted(program.name(), program.author(), module.author()));
    }
    return has.orElse(false);
  }

  private Optional<Deployment> deployed(String name) {
    return Optional.ofNullable(fleet.programs().get(name));
  }
}
