package dev.tallymark.language.rules;

import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.declare.Declarations;
import dev.tallymark.language.declare.Signature;
import dev.tallymark.language.syntax.Expr;
import dev.tallymark.language.syntax.Goal;
import dev.tallymark.language.syntax.Name;
import dev.tallymark.language.syntax.Statement;
import dev.tallymark.language.text.Findings;
import dev.tallymark.language.text.Spelling;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Resolves an atom: finds its relation, and puts its arguments in the order of the columns. */
record Atoms(Declarations declarations, Findings findings) {

  /** Empty after an error. The arguments are still as written, with wildcards in the gaps. */
  Optional<Item.Read> resolve(Goal.Atom atom) {
    if (atom.relation().text().equals("tick") && !declarations.declares("tick")) {
      return tick(atom);
    }
    return declarations
        .find(atom.relation())
        .flatMap(signature -> findings.attempt(() -> read(atom, signature)));
  }

  Optional<Item.Read> resolve(Statement.Head head) {
    return resolve(head.atom()).flatMap(read -> findings.attempt(() -> checkHead(head, read)));
  }

  private Item.Read read(Goal.Atom atom, Signature signature) {
    String name = "`" + signature.name() + "`";
    boolean isReference = signature.relation().isReference();
    if (isReference && !declarations.isDeclaredReference(signature)) {
      findings.add(
          Diagnostic.error(
              "unknown-relation", "a reference has no late rows", atom.span(), "not declared"));
    } else if (isReference && atom.time().isEmpty()) {
      findings.add(
          Diagnostic.error(
                  "state", name + " is a reference, and needs a time", atom.span(), "when?")
              .help("write `" + atom.span().text() + " @ t`"));
    } else if (signature.isState() && atom.time().isEmpty()) {
      findings.add(
          Diagnostic.error("state", name + " is a state, and needs a time", atom.span(), "when?")
              .help("write `" + atom.span().text() + " @ t`"));
    } else if (!signature.isState() && !isReference && atom.time().isPresent()) {
      findings.add(
          Diagnostic.error(
                  "state",
                  name + " is not a state, so it takes no `@`",
                  atom.time().get().span(),
                  "remove this")
              .help(
                  signature.isFromSchema()
                      ? "its times are in its columns"
                      : "declare it with `.state`, or give it a `time` column"));
    }
    List<Expr> arguments =
        atom.columns()
            .map(c -> byName(atom, c, signature))
            .orElseGet(() -> byPosition(atom, signature));
    int wanted = declared(signature).size();
    if (arguments.size() != signature.sorts().size()
        || (isReference && atom.columns().isEmpty() && atom.arguments().size() > wanted)) {
      findings.add(
          Diagnostic.error(
                  "arity",
                  name
                      + " has "
                      + wanted
                      + (wanted == 1 ? " column" : " columns")
                      + ", not "
                      + atom.arguments().size(),
                  atom.span(),
                  "wrong number of arguments")
              .help(
                  "it is `"
                      + outline(signature)
                      + "`"
                      + (wanted > 3
                          ? "; in a body, `" + signature.name() + "{column: x}` names only some"
                          : "")));
    }
    return new Item.Read(signature, arguments, atom.time(), atom.span());
  }

  /** Columns with defaults may be left out. Arguments that do not fit stay as they are. */
  private List<Expr> byPosition(Goal.Atom atom, Signature signature) {
    Optional<List<Integer>> columns =
        signature.isFromSchema()
            ? declarations.layout(signature).columnsFor(atom.arguments().size())
            : Optional.empty();
    if (columns.isEmpty()) {
      return atom.arguments();
    }
    var arguments =
        new ArrayList<Expr>(
            Collections.nCopies(signature.sorts().size(), new Expr.Wildcard(atom.span())));
    for (int i = 0; i < columns.get().size(); i++) {
      arguments.set(columns.get().get(i), atom.arguments().get(i));
    }
    return arguments;
  }

  private String outline(Signature signature) {
    return declared(signature).stream()
        .collect(Collectors.joining(", ", signature.name() + "(", ")"));
  }

  /** The names of the columns that a rule may name, in the order in which they are written. */
  private List<String> declared(Signature signature) {
    return declarations.layout(signature).written().stream()
        .filter(column -> Reference.isDeclared(signature.relation(), column))
        .map(signature.columnNames()::get)
        .toList();
  }

  private List<Expr> byName(Goal.Atom atom, List<Name> given, Signature signature) {
    List<String> columns = signature.columnNames();
    var arguments =
        new ArrayList<Expr>(Collections.nCopies(columns.size(), new Expr.Wildcard(atom.span())));
    var seen = new HashMap<String, Name>();
    for (int i = 0; i < given.size() && !findings.isFull(); i++) {
      Name column = given.get(i);
      int position = columns.indexOf(column.text());
      Name first = seen.putIfAbsent(column.text(), column);
      if (position < 0 || !Reference.isDeclared(signature.relation(), position)) {
        var error =
            Diagnostic.error(
                "unknown-column",
                "`" + signature.name() + "` has no column `" + column.text() + "`",
                column.span(),
                "unknown column");
        findings.add(
            Spelling.suggest(
                error, column.text(), declared(signature), "it is `" + outline(signature) + "`"));
      } else if (first != null) {
        findings.add(
            Diagnostic.error(
                    "duplicate",
                    "column `" + column.text() + "` is given twice",
                    column.span(),
                    "again here")
                .label(first.span(), "first here"));
      } else {
        arguments.set(position, atom.arguments().get(i));
      }
    }
    return arguments;
  }

  private Item.Read checkHead(Statement.Head head, Item.Read read) {
    Signature signature = read.signature();
    String name = "`" + head.atom().relation().text() + "`";
    boolean changes = head.effect() != Statement.Effect.DERIVE;
    if (signature.isFromSchema() || signature.relation().kind() instanceof Relation.Tick) {
      findings.add(
          Diagnostic.error(
                  "misplaced",
                  "a rule cannot add to " + name,
                  read.span(),
                  signature.isFromSchema() ? "an input of the schema" : "built in")
              .help("declare a relation of your own with `.decl`"));
      return read;
    }
    if (signature.isState() && !changes) {
      findings.add(
          Diagnostic.error(
                  "state",
                  "a rule for state " + name + " must insert or delete",
                  read.span(),
                  "neither `+` nor `-`")
              .help("write `+" + read.span().text() + "` or `-" + read.span().text() + "`"));
    } else if (changes && !signature.isState()) {
      findings.add(
          Diagnostic.error(
                  "state",
                  name + " is not a state, so it takes no `+` or `-`",
                  read.span(),
                  "changes it")
              .help("declare it with `.state`, and give the time of the change with `@ t`"));
    }
    for (int i = 0; i < read.arguments().size(); i++) {
      if (read.arguments().get(i) instanceof Expr.Wildcard wildcard) {
        findings.add(
            Diagnostic.error(
                    "ungrounded",
                    "the head gives column `" + signature.columnNames().get(i) + "` no value",
                    wildcard.span(),
                    "a head needs every column")
                .help("put a constant there, or a variable that the body binds"));
      }
    }
    return read;
  }

  private Optional<Item.Read> tick(Goal.Atom atom) {
    if (atom.columns().isPresent() || atom.time().isPresent() || atom.arguments().size() != 2) {
      findings.add(
          Diagnostic.error("arity", "`tick` takes a period and a time", atom.span(), "here")
              .help("write `tick(1h, w)`"));
      return Optional.empty();
    }
    Expr written = atom.arguments().getFirst();
    Optional<Long> period = constant(written).filter(p -> p > 0);
    if (period.isEmpty()) {
      findings.add(
          Diagnostic.error(
                  "type",
                  "the period of `tick` must be a positive constant",
                  written.span(),
                  "here")
              .help("write `tick(1h, w)`"));
    }
    return period.map(
        p ->
            new Item.Read(
                Signature.tick(p, atom.span()),
                atom.arguments().subList(1, 2),
                Optional.empty(),
                atom.span()));
  }

  private static Optional<Long> constant(Expr expr) {
    return switch (expr) {
      case Expr.Duration d -> Optional.of(d.millis());
      case Expr.Whole w when w.value().bitLength() < Long.SIZE ->
          Optional.of(w.value().longValue());
      case Expr.Call c when c.arguments().size() == 2 ->
          constant(c.arguments().get(0))
              .flatMap(
                  a -> constant(c.arguments().get(1)).flatMap(b -> Terms.fold(c.functor(), a, b)));
      default -> Optional.empty();
    };
  }
}
