package dev.tallymark.language.declare;

import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.syntax.Name;
import dev.tallymark.language.syntax.Statement;
import dev.tallymark.language.syntax.Tree;
import dev.tallymark.language.text.Findings;
import dev.tallymark.language.text.Limits;
import dev.tallymark.language.text.Spelling;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The built-in types and those of {@code .type}, which may be declared in any order. */
public final class Sorts {
  private final Findings findings;
  private final Map<String, Statement> declared = new LinkedHashMap<>();

  /** Empty for a type whose declaration has an error, which has been reported. */
  private final Map<String, Optional<Sort>> resolved = new LinkedHashMap<>();

  private final Set<String> resolving = new HashSet<>();

  /**
   * @param inherited the schema's types. They stand for their primitives, unless declared anew.
   */
  Sorts(Tree tree, Map<String, Type> inherited, Findings findings) {
    this.findings = findings;
    for (Type type : Type.values()) {
      resolved.put(Sort.nameOf(type), Optional.of(Sort.primitive(type)));
    }
    var names = new ArrayList<Name>();
    for (Statement statement : tree.statements()) {
      if (statement instanceof Statement.Subtype subtype) {
        declare(subtype.name(), statement, names);
      } else if (statement instanceof Statement.Union union) {
        declare(union.name(), statement, names);
      }
    }
    inherited.forEach(
        (name, type) -> {
          if (!declared.containsKey(name)) {
            resolved.put(name, Optional.of(Sort.primitive(type)));
          }
        });
    names.forEach(this::find);
  }

  /** The primitive behind each declared type. */
  Map<String, Type> primitives() {
    var primitives = new LinkedHashMap<String, Type>();
    for (String name : declared.keySet()) {
      resolved
          .getOrDefault(name, Optional.empty())
          .ifPresent(sort -> primitives.put(name, sort.primitive()));
    }
    return Collections.unmodifiableMap(primitives);
  }

  private void declare(Name name, Statement statement, List<Name> names) {
    // Soufflé has no `time`, so its programs may have one of their own.
    if (name.text().equals("time")) {
      resolved.remove("time");
    }
    Statement first = declared.get(name.text());
    if (first != null) {
      findings.add(
          Diagnostic.error(
                  "duplicate",
                  "type `" + name.text() + "` is declared twice",
                  name.span(),
                  "again here")
              .label(first.span(), "first here"));
    } else if (resolved.containsKey(name.text())) {
      findings.add(
          Diagnostic.error(
              "duplicate",
              "`" + name.text() + "` is a built-in type",
              name.span(),
              "choose another name"));
    } else if (declared.size() == Limits.TYPES) {
      findings.add(
          Limits.exceeded(
              "there are more than " + Limits.TYPES + " types", name.span(), "use fewer"));
    } else {
      declared.put(name.text(), statement);
      names.add(name);
    }
  }

  /** Empty after an error. */
  public Optional<Sort> find(Name name) {
    Optional<Sort> sort = resolved.get(name.text());
    if (sort != null) {
      return sort;
    }
    Statement statement = declared.get(name.text());
    if (statement == null) {
      return refuse(unknown(name));
    }
    if (resolving.size() == Limits.NESTING) {
      return refuse(tooDeep(name));
    }
    if (!resolving.add(name.text())) {
      return refuse(
          Diagnostic.error(
              "type",
              "type `" + name.text() + "` is defined by itself",
              name.span(),
              "the cycle closes here"));
    }
    sort =
        statement instanceof Statement.Subtype s ? subtype(s) : union((Statement.Union) statement);
    resolving.remove(name.text());
    resolved.put(name.text(), sort);
    return sort;
  }

  private Optional<Sort> subtype(Statement.Subtype subtype) {
    return find(subtype.parent())
        .flatMap(parent -> subtype(subtype.name(), parent, subtype.parent().span()));
  }

  private Optional<Sort> subtype(Name name, Sort parent, Span parentSpan) {
    if (parent.members().size() > 1) {
      return refuse(
          Diagnostic.error("type", "a union cannot have subtypes", parentSpan, "a union")
              .help("make `" + name.text() + "` a subtype of one of its members"));
    }
    var lineage = new ArrayList<>(parent.members().iterator().next().lineage());
    if (lineage.size() == Limits.NESTING) {
      return refuse(tooDeep(name));
    }
    lineage.add(name.text());
    return Optional.of(
        new Sort(name.text(), parent.primitive(), Set.of(new Sort.Base(List.copyOf(lineage)))));
  }

  private Optional<Sort> union(Statement.Union union) {
    var sorts = union.members().stream().map(this::find).flatMap(Optional::stream).toList();
    if (sorts.size() < union.members().size()) {
      return Optional.empty();
    }
    Type primitive = sorts.getFirst().primitive();
    var members = new HashSet<Sort.Base>();
    var seen = new HashSet<String>();
    for (int i = 0; i < sorts.size(); i++) {
      Type other = sorts.get(i).primitive();
      if (!Sort.primitive(other).isWithin(Sort.primitive(primitive))) {
        return refuse(
            Diagnostic.error(
                    "type",
                    "the members of a union must have the same primitive type",
                    union.members().get(i).span(),
                    "this is `" + Sort.nameOf(other) + "`")
                .label(
                    union.members().getFirst().span(), "this is `" + Sort.nameOf(primitive) + "`"));
      }
    }
    sorts.stream()
        .filter(sort -> seen.add(sort.name()))
        .forEach(sort -> members.addAll(sort.members()));
    return Optional.of(new Sort(union.name().text(), primitive, Set.copyOf(members)));
  }

  private Diagnostic unknown(Name name) {
    var error =
        Diagnostic.error(
            "unknown-type", "unknown type `" + name.text() + "`", name.span(), "not declared");
    var known = new LinkedHashSet<>(resolved.keySet());
    known.addAll(declared.keySet());
    return switch (name.text()) {
      case "string", "text" -> error.help("did you mean `symbol`?");
      case "int", "integer", "long" -> error.help("did you mean `number`?");
      case "timestamp", "date" -> error.help("did you mean `time`?");
      default ->
          Spelling.suggest(
              error,
              name.text(),
              known,
              "the built-in types are symbol, number, unsigned, float and time");
    };
  }

  private static Diagnostic tooDeep(Name name) {
    return Limits.exceeded(
        "types are nested more than " + Limits.NESTING + " deep", name.span(), "use fewer levels");
  }

  private Optional<Sort> refuse(Diagnostic diagnostic) {
    findings.add(diagnostic);
    return Optional.empty();
  }
}
